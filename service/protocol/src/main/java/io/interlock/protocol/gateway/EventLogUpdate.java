package io.interlock.protocol.gateway;

import java.util.List;

/**
 * Appends to and truncates the {@link EventLog} of {@code station}, or replaces one of another generation.
 *
 * @param removedSequence the last event that the SCADA has acknowledged, or that has left a full buffer
 * @param lastSequence the sequence number of the last event, with which {@code asdus} end
 * @param hasBroadcastFailed true if the outstation has not answered a broadcast interrogation
 * @param isTransmitted true if the log has events, and a SCADA that is still connected has been sent all of them
 */
public record EventLogUpdate(
        String station,
        long generation,
        long removedSequence,
        long lastSequence,
        List<byte[]> asdus,
        boolean hasBroadcastFailed,
        boolean isTransmitted) {
    public long countBytes() {
        return asdus.stream().mapToLong(asdu -> asdu.length).sum();
    }

    /** Returns the update with only the first {@code asduCount} of {@link #asdus}. */
    EventLogUpdate truncate(int asduCount) {
        return new EventLogUpdate(
                station,
                generation,
                removedSequence,
                lastSequence - asdus.size() + asduCount,
                List.copyOf(asdus.subList(0, asduCount)),
                hasBroadcastFailed,
                false);
    }

    public EventLogUpdate withGeneration(long newGeneration) {
        return new EventLogUpdate(
                station, newGeneration, removedSequence, lastSequence, asdus, hasBroadcastFailed, isTransmitted);
    }
}
