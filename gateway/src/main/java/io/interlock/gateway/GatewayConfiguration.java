package io.interlock.gateway;

import io.interlock.core.InvalidInputException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of a gateway's configuration file. Addresses are {@code host:port}, and paths are relative to the file.
 *
 * @param stationAddress where the gateway accepts station links
 * @param replicas the address at which each replica accepts gateways, by replica id
 * @param metricsAddress where the gateway serves {@code /metrics}, or null for no endpoint
 */
public record GatewayConfiguration(
        String id,
        String tlsDirectory,
        String stationAddress,
        Map<String, String> replicas,
        @Nullable String metricsAddress,
        @Nullable Iec104 iec104,
        @Nullable Tuning tuning) {
    public GatewayConfiguration {
        if (replicas.isEmpty()) {
            throw new InvalidInputException("replicas must name at least one replica");
        }
    }

    /** Returns a configuration with default tuning, no metrics endpoint and no IEC 104 stations. */
    public static GatewayConfiguration of(
            String id, String tlsDirectory, String stationAddress, Map<String, String> replicas) {
        return new GatewayConfiguration(id, tlsDirectory, stationAddress, replicas, null, null, null);
    }

    /**
     * The IEC 60870-5-104 stations that the gateway dials.
     *
     * @param pointList the CSV file with the addresses of their points
     */
    public record Iec104(String pointList, List<Iec104Station> stations) {}

    /**
     * One IEC 60870-5-104 station.
     *
     * @param timeZone the zone of the station's time tags; UTC if null
     * @param plaintext true to connect without TLS, for a link that is protected by other means
     */
    public record Iec104Station(
            String station, String address, @Nullable String timeZone, boolean plaintext) {
        public static Iec104Station of(String station, String address) {
            return new Iec104Station(station, address, null, false);
        }
    }

    /**
     * Performance settings. Null selects the default.
     *
     * @param eventLoopCount the threads that serve stations
     * @param batchIntervalMs the minimum time between two batches to the leader
     * @param probeIntervalMs the time between two probes of a station link
     * @param interrogationIntervalMs the time between two general interrogations of an IEC 104 station
     * @param maxStationUpdatesPerSecond the rate above which the gateway delays reading from a station
     */
    public record Tuning(
            @Nullable Integer eventLoopCount,
            @Nullable Integer batchIntervalMs,
            @Nullable Integer probeIntervalMs,
            @Nullable Integer interrogationIntervalMs,
            @Nullable Integer maxStationUpdatesPerSecond) {}
}
