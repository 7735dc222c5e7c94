package io.interlock.protocol.gateway;

import java.util.List;

/**
 * One gateway's connection to an IEC 104 outstation that allows a single active connection.
 *
 * @param stations the sorted ids of the stations that share the connection; the first identifies the outstation
 * @param timeSinceStartNs the time since STARTDT was confirmed, if {@link Phase#isStarted}
 */
public record ConnectionState(List<String> stations, boolean isProxied, Phase phase, long timeSinceStartNs) {
    /** A stage in the life cycle of the connection. */
    public enum Phase {
        DOWN,
        /** Down, because the outstation closed the connection while it was started. */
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
