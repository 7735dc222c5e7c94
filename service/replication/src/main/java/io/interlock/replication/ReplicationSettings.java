package io.interlock.replication;

import io.interlock.transport.Addresses;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings of one replica.
 *
 * @param replicaId the id in this replica's certificate
 * @param listenAddress the {@code host:port} at which it accepts other replicas
 * @param seedAddresses {@code host:port} by replica id, used until the replicated addresses are known
 * @param leaderTimeoutMs how long a follower waits for a silent leader; heartbeats and elections scale with it
 * @param snapshotIntervalEntries the number of entries between snapshots
 * @param replacesHost whether an administrator has declared that this empty replica replaces the lost host of its id
 * @param isLogOnly whether the replica keeps entries instead of a state, and leads only to hand over
 */
public record ReplicationSettings(
        String replicaId,
        String listenAddress,
        Map<String, String> seedAddresses,
        int leaderTimeoutMs,
        int snapshotIntervalEntries,
        boolean replacesHost,
        boolean isLogOnly) {
    public static final int DEFAULT_LEADER_TIMEOUT_MS = 50;
    public static final int DEFAULT_SNAPSHOT_INTERVAL_ENTRIES = 50_000;

    public ReplicationSettings {
        checkMember(replicaId, listenAddress);
        seedAddresses.forEach(ReplicationSettings::checkMember);
        checkRange("leaderTimeoutMs", leaderTimeoutMs, 20, 60_000);
        checkRange("snapshotIntervalEntries", snapshotIntervalEntries, 10, 1_000_000);
        seedAddresses = Collections.unmodifiableMap(new TreeMap<>(seedAddresses));
    }

    /** Returns the default settings. */
    public static ReplicationSettings of(String replicaId, String listenAddress, Map<String, String> seedAddresses) {
        return new ReplicationSettings(
                replicaId,
                listenAddress,
                seedAddresses,
                DEFAULT_LEADER_TIMEOUT_MS,
                DEFAULT_SNAPSHOT_INTERVAL_ENTRIES,
                false,
                false);
    }

    public ReplicationSettings withHostReplacement() {
        return new ReplicationSettings(
                replicaId, listenAddress, seedAddresses, leaderTimeoutMs, snapshotIntervalEntries, true, isLogOnly);
    }

    /** Returns this replica's entry in {@code seedAddresses}, or an empty text. */
    public String getOwnAddress() {
        return seedAddresses.getOrDefault(replicaId, "");
    }

    /** Throws {@link IllegalArgumentException} unless {@code replicaId} and {@code address} can name a member. */
    public static void checkMember(String replicaId, String address) {
        checkRange("the length of replicaId", replicaId.length(), 1, 256);
        checkRange("the length of address", address.length(), 1, 512);
        Addresses.parse(address);
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    name + " must be between " + minimum + " and " + maximum + ", but is " + value);
        }
    }
}
