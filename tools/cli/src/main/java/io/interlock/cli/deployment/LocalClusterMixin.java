package io.interlock.cli.deployment;

import io.interlock.core.InvalidInputException;
import io.interlock.deployment.DialedProtocol;
import io.interlock.deployment.LocalClusterOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that starts a local cluster. */
public final class LocalClusterMixin {
    @Mixin
    DeploymentMixin deploymentOptions = new DeploymentMixin();

    @Option(names = "--replicas", paramLabel = "N", description = "3 or 5. Default: 3.")
    @Nullable
    Integer replicaCount;

    @Option(
            names = "--log-only-voter",
            description = "Makes r3 a voter that only stores the log, as at a small third site.")
    boolean hasLogOnlyVoter;

    @Option(names = "--gateways", paramLabel = "N", description = "Default: 2.")
    @Nullable
    Integer gatewayCount;

    @Option(
            names = "--iec104-stations",
            paramLabel = "N|all",
            description = "Stations that speak IEC 60870-5-104. Default: 0.")
    String iec104Stations = "0";

    @Option(
            names = "--iec104-behavior",
            paramLabel = "[STATION=]NAME",
            split = ",",
            description = "Makes simulated IEC 104 stations imitate a real RTU, for example HIDDEN_TRAVEL, or mixed.")
    List<String> iec104Behaviors = new ArrayList<>();

    @Option(
            names = "--dnp3-stations",
            paramLabel = "N|all",
            description = "Stations that speak DNP3, after those of IEC 104. Default: 0.")
    String dnp3Stations = "0";

    @Option(
            names = "--dnp3-behavior",
            paramLabel = "[STATION=]NAME",
            split = ",",
            description = "The same as --iec104-behavior, for simulated DNP3 stations.")
    List<String> dnp3Behaviors = new ArrayList<>();

    @Option(
            names = "--site-round-trip-ms",
            paramLabel = "MS",
            description =
                    "Simulates three sites this far apart: r1, r4, g1 and the clients; r2, r5 and g2; and r3. Default: one site.")
    int siteRoundTripMs;

    @Option(
            names = "--site-loss-percent",
            paramLabel = "PERCENT",
            description = "The packets that are lost between those sites. Default: 0.")
    double siteLossPercent;

    @Option(names = "--https", description = "Serve the API over HTTPS. Cluster links always use TLS.")
    boolean isHttps;

    @Option(
            names = "--loading",
            description =
                    "Give a model without ratings the values of model generate --loading, so that stations report power.")
    boolean addsLoading;

    public boolean hasSites() {
        return siteRoundTripMs > 0;
    }

    public LocalClusterOptions createOptions(Path modelFile, Path directory) {
        return LocalClusterOptions.of(modelFile, directory)
                .withRules(deploymentOptions.rulesFile)
                .withReplicas(replicaCount)
                .withLogOnlyVoter(hasLogOnlyVoter)
                .withGateways(gatewayCount)
                .withLeaderTimeoutMs(deploymentOptions.leaderTimeoutMs)
                .withStationsPerProcess(deploymentOptions.stationsPerProcess)
                .withIec104Stations(parseStationCount("--iec104-stations", iec104Stations))
                .withDnp3Stations(parseStationCount("--dnp3-stations", dnp3Stations))
                .withBehaviors(DialedProtocol.IEC104, iec104Behaviors)
                .withBehaviors(DialedProtocol.DNP3, dnp3Behaviors)
                .withSiteRoundTripMs(siteRoundTripMs)
                .withSiteLossPercent(siteLossPercent)
                .withGeneratedLoading(addsLoading)
                .withHttps(isHttps);
    }

    private static int parseStationCount(String option, String value) {
        if (!value.matches("(?i)all|\\d{1,9}")) {
            throw new InvalidInputException(option + " is \"" + value + "\", expected a count or \"all\"");
        }
        return value.equalsIgnoreCase("all") ? Integer.MAX_VALUE : Integer.parseInt(value);
    }
}
