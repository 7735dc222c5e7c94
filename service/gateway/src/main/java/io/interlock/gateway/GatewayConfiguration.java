package io.interlock.gateway;

import static io.interlock.core.Ranges.checkNumber;
import static io.interlock.gateway.driver.StationSettings.checkAddress;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.driver.StationSettings;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.protocol.codec.Json;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a gateway's configuration file. Addresses are {@code host:port}, and paths are relative to the file.
 *
 * @param dataDirectory holds the saved reports of the station links, and the write-ahead log of the IEC 104 and DNP3 stations
 * @param stationAddress where the gateway accepts station links
 * @param replicas the address at which each replica accepts gateways, by replica id
 * @param metricsAddress where the gateway serves {@code /metrics}, or null for no endpoint
 */
public record GatewayConfiguration(
        String id,
        Path tlsDirectory,
        @Nullable Path dataDirectory,
        String stationAddress,
        Map<String, String> replicas,
        @Nullable String metricsAddress,
        @Nullable Iec104Configuration iec104,
        @Nullable Dnp3Configuration dnp3,
        @Nullable Tuning tuning) {
    /** In a storm, that many IEC 104 stations use about half a core. */
    private static final int DIALED_STATIONS_PER_LOOP = 400;

    public GatewayConfiguration {
        if (replicas.isEmpty()) {
            throw new InvalidInputException("replicas must name at least one replica");
        }
        checkAddress("stationAddress", stationAddress);
        replicas.forEach((replicaId, address) -> checkAddress("replicas." + replicaId, address));
        if (metricsAddress != null) {
            checkAddress("metricsAddress", metricsAddress);
        }
        if (iec104 != null && dnp3 != null) {
            StationSettings.checkDistinctStations(Stream.concat(iec104.stations().stream(), dnp3.stations().stream())
                    .toList());
        }
    }

    /** Reads {@code file}. The default {@code dataDirectory} is beside it, and has the gateway's id in its name. */
    public static GatewayConfiguration readFile(Path file) {
        GatewayConfiguration read = Json.read(file, GatewayConfiguration.class);
        return new GatewayConfiguration(
                read.id,
                read.tlsDirectory,
                Objects.requireNonNullElse(read.dataDirectory, file.resolveSibling("data-" + read.id)),
                read.stationAddress,
                read.replicas,
                read.metricsAddress,
                read.iec104,
                read.dnp3,
                read.tuning);
    }

    int computeEventLoopCount(int coreCount) {
        int dialedCount = (iec104 == null ? 0 : iec104.stations().size())
                + (dnp3 == null ? 0 : dnp3.stations().size());
        int defaultCount = Math.clamp(
                Math.ceilDiv(dialedCount, DIALED_STATIONS_PER_LOOP), Math.clamp(coreCount / 2, 1, 4), coreCount);
        return Objects.requireNonNullElse(getTuning().eventLoopCount(), defaultCount);
    }

    Tuning getTuning() {
        return tuning == null ? new Tuning(null, null, null, null, null) : tuning;
    }

    /** Returns a configuration with default tuning, no metrics endpoint and no dialed stations. */
    public static GatewayConfiguration of(
            String id, Path tlsDirectory, String stationAddress, Map<String, String> replicas) {
        return new GatewayConfiguration(id, tlsDirectory, null, stationAddress, replicas, null, null, null, null);
    }

    /**
     * Performance settings. Null selects the default.
     *
     * @param eventLoopCount the threads that serve stations
     * @param batchIntervalMs the minimum time between two batches to the leader
     * @param probeIntervalMs the time between two probes of a station link
     * @param interrogationIntervalMs the time between two polls of an IEC 104 or DNP3 station
     * @param maxStationUpdatesPerSecond the rate above which the gateway delays reading from a station
     */
    public record Tuning(
            @Nullable Integer eventLoopCount,
            @Nullable Integer batchIntervalMs,
            @Nullable Integer probeIntervalMs,
            @Nullable Integer interrogationIntervalMs,
            @Nullable Integer maxStationUpdatesPerSecond) {
        public Tuning {
            checkNumber("eventLoopCount", eventLoopCount, 1, 256);
            checkNumber("batchIntervalMs", batchIntervalMs, 1, 250);
            checkNumber("probeIntervalMs", probeIntervalMs, 20, 1000);
            checkNumber("interrogationIntervalMs", interrogationIntervalMs, 100, 500);
            checkNumber("maxStationUpdatesPerSecond", maxStationUpdatesPerSecond, 1000, Integer.MAX_VALUE);
        }

        long getBatchIntervalNs() {
            return TimeUnit.MILLISECONDS.toNanos(Objects.requireNonNullElse(batchIntervalMs, 5));
        }

        long getProbeIntervalNs() {
            return TimeUnit.MILLISECONDS.toNanos(Objects.requireNonNullElse(probeIntervalMs, 200));
        }

        long getInterrogationIntervalNs() {
            return TimeUnit.MILLISECONDS.toNanos(Objects.requireNonNullElse(interrogationIntervalMs, 500));
        }

        int getMaxStationUpdatesPerSecond() {
            return Objects.requireNonNullElse(maxStationUpdatesPerSecond, 300_000);
        }
    }
}
