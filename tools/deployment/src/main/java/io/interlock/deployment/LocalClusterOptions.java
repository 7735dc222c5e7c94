package io.interlock.deployment;

import io.interlock.core.InvalidInputException;
import io.interlock.simulator.rtu.BehaviorSelection;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The builder of the settings of a {@link LocalCluster}. */
public final class LocalClusterOptions {
    private static final int MAX_SITE_ROUND_TRIP_MS = 200;
    private static final int MAX_SITE_LOSS_PERCENT = 10;

    final Path modelFile;
    final Path directory;

    @Nullable
    Path rulesFile;

    @Nullable
    Integer replicaCount;

    @Nullable
    Integer gatewayCount;

    @Nullable
    Integer leaderTimeoutMs;

    int siteRoundTripMs;
    double siteLossPercent;
    int updateRate;
    int stationsPerProcess = SimulatedField.Settings.DEFAULT_STATIONS_PER_PROCESS;
    int iec104StationCount;
    int dnp3StationCount;
    final Map<DialedProtocol, BehaviorSelection> behaviors = new EnumMap<>(DialedProtocol.class);
    boolean isManualField;
    boolean addsLoading;
    boolean isHttps;
    boolean isShadow;
    boolean hasLogOnlyVoter;
    boolean hasScadaProxy;

    final Map<DialedProtocol, Path> externalFiles = new EnumMap<>(DialedProtocol.class);

    private LocalClusterOptions(Path modelFile, Path directory) {
        this.modelFile = modelFile;
        this.directory = directory.toAbsolutePath();
    }

    public static LocalClusterOptions of(Path modelFile, Path directory) {
        return new LocalClusterOptions(modelFile, directory);
    }

    public LocalClusterOptions withRules(@Nullable Path file) {
        rulesFile = file;
        return this;
    }

    public LocalClusterOptions withReplicas(@Nullable Integer count) {
        replicaCount = count;
        return this;
    }

    public LocalClusterOptions withLogOnlyVoter(boolean isEnabled) {
        hasLogOnlyVoter = isEnabled;
        return this;
    }

    public LocalClusterOptions withGateways(@Nullable Integer count) {
        gatewayCount = count;
        return this;
    }

    public LocalClusterOptions withLeaderTimeoutMs(@Nullable Integer timeoutMs) {
        leaderTimeoutMs = timeoutMs;
        return this;
    }

    /** Spreads the cluster over three simulated sites, unless {@code roundTripMs} is 0. */
    public LocalClusterOptions withSiteRoundTripMs(int roundTripMs) {
        if (roundTripMs < 0 || roundTripMs > MAX_SITE_ROUND_TRIP_MS) {
            throw new InvalidInputException(
                    "--site-round-trip-ms is %d, expected 0 to %d".formatted(roundTripMs, MAX_SITE_ROUND_TRIP_MS));
        }
        siteRoundTripMs = roundTripMs;
        return this;
    }

    /** Call it after {@link #withSiteRoundTripMs}. */
    public LocalClusterOptions withSiteLossPercent(double percent) {
        if (!(percent >= 0 && percent <= MAX_SITE_LOSS_PERCENT)) {
            throw new InvalidInputException(
                    "--site-loss-percent is %s, expected 0 to %d".formatted(percent, MAX_SITE_LOSS_PERCENT));
        }
        if (percent > 0 && siteRoundTripMs == 0) {
            throw new InvalidInputException("--site-loss-percent needs --site-round-trip-ms");
        }
        siteLossPercent = percent;
        return this;
    }

    public LocalClusterOptions withUpdateRate(int updatesPerSecond) {
        updateRate = updatesPerSecond;
        return this;
    }

    public LocalClusterOptions withStationsPerProcess(int count) {
        stationsPerProcess = count;
        return this;
    }

    /** Makes the first {@code count} stations of the model use IEC 104. */
    public LocalClusterOptions withIec104Stations(int count) {
        iec104StationCount = count;
        return this;
    }

    /** Makes the {@code count} stations that follow those of IEC 104 use DNP3. */
    public LocalClusterOptions withDnp3Stations(int count) {
        dnp3StationCount = count;
        return this;
    }

    /** Makes the stations in {@code file}, a gateway's object for {@code protocol}, external. */
    public LocalClusterOptions withExternalStations(DialedProtocol protocol, @Nullable Path file) {
        externalFiles.compute(protocol, (key, previous) -> file);
        return this;
    }

    /** Selects the behaviors of the simulated stations of {@code protocol}; see {@link BehaviorSelection}. */
    public LocalClusterOptions withBehaviors(DialedProtocol protocol, List<String> items) {
        behaviors.put(protocol, new BehaviorSelection(items));
        return this;
    }

    public LocalClusterOptions withScadaProxy(boolean isEnabled) {
        hasScadaProxy = isEnabled;
        return this;
    }

    public LocalClusterOptions withShadow(boolean isEnabled) {
        isShadow = isEnabled;
        return this;
    }

    public LocalClusterOptions withManualField(boolean isManual) {
        isManualField = isManual;
        return this;
    }

    public LocalClusterOptions withGeneratedLoading(boolean isEnabled) {
        addsLoading = isEnabled;
        return this;
    }

    public LocalClusterOptions withHttps(boolean isEnabled) {
        isHttps = isEnabled;
        return this;
    }
}
