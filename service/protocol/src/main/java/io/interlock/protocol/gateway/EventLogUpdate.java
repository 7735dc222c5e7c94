package io.interlock.protocol.gateway;

import java.util.List;

/**
 * Appends to and truncates the {@link EventLog} of {@code station}, or replaces one of another generation.
 *
 * @param removedSequence the last event that the SCADA has acknowledged, or that has left a full buffer
 * @param lastSequence the sequence number of the last event, with which {@code asdus} end
 * @param hasBroadcastFailed true if the outstation has not answered a broadcast interrogation
 */
public record EventLogUpdate(
        String station,
        long generation,
        long removedSequence,
        long lastSequence,
        List<byte[]> asdus,
        boolean hasBroadcastFailed) {
    public long countBytes() {
        return asdus.stream().mapToLong(asdu -> asdu.length).sum();
    }

    public EventLogUpdate withGeneration(long newGeneration) {
        return new EventLogUpdate(station, newGeneration, removedSequence, lastSequence, asdus, hasBroadcastFailed);
    }
}
