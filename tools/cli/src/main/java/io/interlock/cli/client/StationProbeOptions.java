package io.interlock.cli.client;

import io.interlock.cli.probe.ProbeReport;
import io.interlock.cli.probe.ProfileProbe;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of {@code stations probe}, and the probe that they describe. */
final class StationProbeOptions {
    @Parameters(paramLabel = "STATION", description = "The id of an IEC 104 or DNP3 station in that configuration.")
    private String station;

    @Option(
            names = "--gateway-config",
            required = true,
            paramLabel = "FILE",
            description = "A gateway's JSON configuration, for the station's address, point list and certificates.")
    private Path configurationFile;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for movements. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 600;

    @Option(
            names = "--no-cluster",
            description = "No cluster is running, so do not ask one whether a gateway serves the station.")
    boolean hasNoCluster;

    /** The probe would take events that the gateway then lacks, without a gap in its stream. */
    void requireNoGateway(Session session) {
        DialedOutstation outstation = findOutstation(readConfiguration());
        for (StationLink link : session.listLinks().join()) {
            if (outstation.listStationIds().contains(link.station())
                    && !link.gateways().isEmpty()) {
                throw new InvalidInputException(
                        "the gateways %s serve station '%s', and the probe would take its events. Remove it from their configuration first"
                                .formatted(link.gateways(), link.station()));
            }
        }
    }

    ProbeReport measureProfile(Consumer<String> promptListener) {
        if (waitSeconds <= 0) {
            throw new InvalidInputException("--wait is " + waitSeconds + ", expected a positive number");
        }
        GatewayConfiguration configuration = readConfiguration();
        DialedOutstation outstation = findOutstation(configuration);
        NettyNetwork network = outstation.getSettings().plaintext()
                ? NettyNetwork.createPlain()
                : NettyNetwork.createWithTls(TlsFiles.locate(
                        configuration.tlsDirectory(), new Identity(Identity.Role.GATEWAY, configuration.id())));
        try (NettyEventLoop loop = new NettyEventLoop("probe")) {
            return new ProfileProbe(loop, network, outstation, station, Duration.ofSeconds(waitSeconds), promptListener)
                    .measureProfile()
                    .join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    static Stream<String> formatReport(ProbeReport report) {
        StringJoiner settings = new StringJoiner(", ", "Settings for station " + report.station() + ": ", "");
        settings.setEmptyValue("Settings for station " + report.station() + ": none");
        if (report.eventQueue() != null) {
            settings.add("\"eventQueue\": \"" + report.eventQueue() + "\"");
        }
        if (report.maxCacheAgeMs() != null) {
            settings.add("\"maxCacheAgeMs\": " + report.maxCacheAgeMs());
        }
        if (report.mirrorsOriginator() != null) {
            settings.add("\"mirrorsOriginator\": " + report.mirrorsOriginator());
        }
        return Stream.concat(
                report.findings().stream(),
                Stream.of(
                        settings.toString(),
                        report.isComplete()
                                ? "A sample proves no bound. Have two people compare it with the RTU's documentation."
                                : "The other settings were not established; keep their defaults."));
    }

    private GatewayConfiguration readConfiguration() {
        return GatewayConfiguration.readFile(configurationFile);
    }

    private DialedOutstation findOutstation(GatewayConfiguration configuration) {
        Network network = NettyNetwork.createPlain();
        return Stream.<DialedOutstation>concat(
                        Stream.ofNullable(configuration.iec104())
                                .flatMap(iec104 -> iec104.loadOutstations(network::resolveAddresses).stream()),
                        Stream.ofNullable(configuration.dnp3())
                                .flatMap(dnp3 -> dnp3.loadOutstations(network::resolveAddresses).stream()))
                .filter(outstation -> outstation.listStationIds().contains(station))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        configurationFile + " has no IEC 104 or DNP3 station '" + station + "'"));
    }
}
