package io.interlock.protocol.gateway;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's connection to an IEC 104 outstation that allows a single active connection.
 *
 * @param stations the sorted ids of the stations that share the connection; the first identifies the outstation
 * @param timeSinceStartNs the time since STARTDT was confirmed, if {@link Phase#isStarted}. For a standby, the age of its connection
 * @param isDialingSuspended true if a {@link ReplicaToGateway.DialControl} is in effect, and no earlier attempt is outstanding
 * @param needsGrant true if the gateway has started the connection without a leader, and no grant has adopted it
 * @param ownerConnectionEpoch that of the last connection, if the gateway starts one only as the owner of the stations
 */
public record ConnectionState(
        List<String> stations,
        boolean isProxied,
        Phase phase,
        long timeSinceStartNs,
        @SinceLevel(value = 4, omittable = true) boolean isDialingSuspended,
        @SinceLevel(5) @Nullable Long ownerConnectionEpoch,
        @SinceLevel(value = 5, omittable = true) boolean needsGrant) {
    public ConnectionState(List<String> stations, boolean isProxied, Phase phase, long timeSinceStartNs) {
        this(stations, isProxied, phase, timeSinceStartNs, false, null, false);
    }

    /** A stage in the life cycle of the connection. */
    public enum Phase {
        DOWN,
        /** Down, because the outstation closed its single active connection while that was started. */
        ENDED_BY_STATION,
        /** Connected, without STARTDT. */
        STANDBY,
        /** STARTDT is not confirmed yet. */
        STARTING,
        ACTIVE,
        /** Started, but no ASDU has arrived for longer than any interrogation interval. */
        SILENT;

        public boolean isStarted() {
            return this == ACTIVE || this == SILENT;
        }

        public boolean isConnected() {
            return this != DOWN && this != ENDED_BY_STATION;
        }
    }
}
