package io.interlock.server.process;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.GridSettings;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.storage.FileStorage;
import io.interlock.server.http.HttpSettings;
import io.interlock.transport.Addresses;
import io.interlock.transport.ListenAddressCheck;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of {@code interlock replica}. A null setting has its default.
 *
 * @param id the id in this replica's certificate
 * @param peers the {@code host:port} at which each replica, this one included, accepts other replicas
 * @param gatewayAddress the {@code host:port} at which this replica accepts gateways
 * @param peerListenAddress the address to bind for other replicas, if it differs from the one in {@code peers}
 * @param leaderTimeoutMs how long a follower waits for a silent leader
 * @param requestTimeoutMs the time after which an unanswered request gets status 503
 * @param maxPendingRequestsPerUser the unanswered requests of one user beyond which more get status 429
 * @param liveVoltagePercent the initial value of the replicated setting
 * @param snapshotIntervalEntries the number of log entries between snapshots
 * @param historyRetentionHours how long the telemetry that replays past decisions is kept
 * @param historyMaxMegabytes the disk space of that telemetry, beyond which its oldest part is deleted early
 * @param clusterId the id that the data directory must have; see {@link ClusterIdFile}
 * @param logOnly whether this replica only stores the log and votes
 */
public record ReplicaConfiguration(
        String id,
        Path dataDirectory,
        Path tlsDirectory,
        Map<String, String> peers,
        String gatewayAddress,
        HttpSettings http,
        @Nullable String peerListenAddress,
        @Nullable Integer leaderTimeoutMs,
        @Nullable Integer requestTimeoutMs,
        @Nullable Integer maxPendingRequestsPerUser,
        @Nullable Double liveVoltagePercent,
        @Nullable Integer snapshotIntervalEntries,
        @Nullable Integer historyRetentionHours,
        @Nullable Integer historyMaxMegabytes,
        @Nullable Long clusterId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean logOnly) {
    public static final String LOG_DIRECTORY_NAME = "log";

    private static final int DEFAULT_HISTORY_RETENTION_HOURS = 720;
    private static final long DEFAULT_HISTORY_MAX_BYTES = 125_000_000_000L;

    public ReplicaConfiguration {
        peers = Collections.unmodifiableMap(new TreeMap<>(peers));
        if (!peers.containsKey(id)) {
            throw new InvalidInputException("peers has no address for this replica's id '" + id + "'");
        }
        peers.values().forEach(Addresses::parse);
        Addresses.parse(gatewayAddress);
        checkMinimum("historyRetentionHours", historyRetentionHours, 1);
        checkMinimum("historyMaxMegabytes", historyMaxMegabytes, 500);
    }

    private static void checkMinimum(String name, @Nullable Integer value, int minimum) {
        if (value != null && value < minimum) {
            throw new InvalidInputException(name + " is " + value + ", expected at least " + minimum);
        }
    }

    /** Returns a configuration with all defaults. */
    public static ReplicaConfiguration of(
            String id,
            Path dataDirectory,
            Path tlsDirectory,
            Map<String, String> peers,
            String gatewayAddress,
            HttpSettings http) {
        return new ReplicaConfiguration(
                id,
                dataDirectory,
                tlsDirectory,
                peers,
                gatewayAddress,
                http,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    public boolean runsLogOnly() {
        return Boolean.TRUE.equals(logOnly);
    }

    /** Returns the storage of the replicated log. */
    public FileStorage createLogStorage() {
        return new FileStorage(dataDirectory.resolve(LOG_DIRECTORY_NAME));
    }

    /** Blocks for name lookups. Plain HTTP is meant for loopback. */
    void checkListenAddresses() {
        Map<String, String> listenAddresses = new TreeMap<>(Map.of(
                peerListenAddress == null ? "peers." + id : "peerListenAddress",
                createReplicationSettings().listenAddress(),
                "gatewayAddress",
                gatewayAddress));
        if (http.certificate() != null) {
            listenAddresses.put("http.address", http.address());
        }
        ListenAddressCheck.findLoopbackName(listenAddresses, peers.values()).ifPresent(cause -> {
            throw new InvalidInputException(cause);
        });
    }

    Duration getHistoryRetention() {
        return Duration.ofHours(Objects.requireNonNullElse(historyRetentionHours, DEFAULT_HISTORY_RETENTION_HOURS));
    }

    /** By default the history leaves three quarters of a small disk to the log and the decisions. */
    long computeHistoryMaxBytes() {
        long diskBytes = dataDirectory.toFile().getTotalSpace();
        long defaultBytes =
                diskBytes == 0 ? DEFAULT_HISTORY_MAX_BYTES : Math.min(DEFAULT_HISTORY_MAX_BYTES, diskBytes / 4);
        return historyMaxMegabytes == null ? defaultBytes : historyMaxMegabytes * 1_000_000L;
    }

    ReplicaSettings createReplicaSettings() {
        return new ReplicaSettings(
                id,
                gatewayAddress,
                new GridSettings(
                        Objects.requireNonNullElse(liveVoltagePercent, ReplicaSettings.DEFAULT_LIVE_VOLTAGE_PERCENT)),
                Objects.requireNonNullElse(requestTimeoutMs, ReplicaSettings.DEFAULT_REQUEST_TIMEOUT_MS),
                Objects.requireNonNullElse(
                        maxPendingRequestsPerUser, ReplicaSettings.DEFAULT_MAX_PENDING_REQUESTS_PER_USER));
    }

    ReplicationSettings createReplicationSettings() {
        try {
            return new ReplicationSettings(
                    id,
                    peerListenAddress == null ? Objects.requireNonNull(peers.get(id)) : peerListenAddress,
                    peers,
                    Objects.requireNonNullElse(leaderTimeoutMs, ReplicationSettings.DEFAULT_LEADER_TIMEOUT_MS),
                    Objects.requireNonNullElse(
                            snapshotIntervalEntries, ReplicationSettings.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES),
                    false,
                    runsLogOnly());
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(String.valueOf(e.getMessage()), e);
        }
    }
}
