package io.interlock.gateway;

import static io.interlock.core.Ranges.checkNumber;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Addresses;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
        Path tlsDirectory,
        String stationAddress,
        Map<String, String> replicas,
        @Nullable String metricsAddress,
        @Nullable Iec104 iec104,
        @Nullable Tuning tuning) {
    public GatewayConfiguration {
        if (replicas.isEmpty()) {
            throw new InvalidInputException("replicas must name at least one replica");
        }
        checkAddress("stationAddress", stationAddress);
        replicas.forEach((replicaId, address) -> checkAddress("replicas." + replicaId, address));
        if (metricsAddress != null) {
            checkAddress("metricsAddress", metricsAddress);
        }
    }

    private static void checkAddress(String field, String address) {
        try {
            Addresses.parse(address);
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(field + ": " + exception.getMessage(), exception);
        }
    }

    Tuning getTuning() {
        return tuning == null ? new Tuning(null, null, null, null, null) : tuning;
    }

    /** Returns a configuration with default tuning, no metrics endpoint and no IEC 104 stations. */
    public static GatewayConfiguration of(
            String id, Path tlsDirectory, String stationAddress, Map<String, String> replicas) {
        return new GatewayConfiguration(id, tlsDirectory, stationAddress, replicas, null, null, null);
    }

    /**
     * The IEC 60870-5-104 stations that the gateway dials.
     *
     * @param pointList the CSV file with the addresses of their points
     * @param link the window sizes and timeouts; those of the standard if null
     */
    public record Iec104(
            Path pointList,
            List<Iec104Station> stations,
            @Nullable LinkParameters link) {
        public Iec104 {
            Set<String> stationIds = new HashSet<>();
            for (Iec104Station station : stations) {
                if (!stationIds.add(station.station())) {
                    throw new InvalidInputException("station '" + station.station() + "' is listed twice");
                }
            }
        }
    }

    /**
     * One IEC 60870-5-104 station.
     *
     * @param timeZone the zone of the station's time tags; UTC if null
     * @param plaintext true to connect without TLS, for a link that is protected by other means
     */
    public record Iec104Station(
            String station, String address, @Nullable String timeZone, boolean plaintext) {
        public Iec104Station {
            checkAddress("address", address);
            parseZone(timeZone);
        }

        private static ZoneId parseZone(@Nullable String timeZone) {
            try {
                return timeZone == null ? ZoneOffset.UTC : ZoneId.of(timeZone);
            } catch (DateTimeException exception) {
                throw new InvalidInputException(
                        "timeZone is '" + timeZone + "', expected a zone such as UTC or Europe/London", exception);
            }
        }

        ZoneId getZone() {
            return parseZone(timeZone);
        }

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
            @Nullable Integer maxStationUpdatesPerSecond) {
        public Tuning {
            checkNumber("eventLoopCount", eventLoopCount, 1, 256);
            checkNumber("batchIntervalMs", batchIntervalMs, 1, 250);
            checkNumber("probeIntervalMs", probeIntervalMs, 20, 1000);
            checkNumber("interrogationIntervalMs", interrogationIntervalMs, 100, 500);
            checkNumber("maxStationUpdatesPerSecond", maxStationUpdatesPerSecond, 1000, Integer.MAX_VALUE);
        }

        int getEventLoopCount() {
            return Objects.requireNonNullElse(
                    eventLoopCount, Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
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
