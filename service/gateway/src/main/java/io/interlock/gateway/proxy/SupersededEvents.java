package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * Finds the earlier event whose value a new one replaces. A successor could repeat it from a copy of the log, and so revert a
 * status at the SCADA, unless that copy has the new event too.
 */
final class SupersededEvents {
    /** Stands for all objects of a common address whose ASDU has an unknown layout. */
    private static final int UNKNOWN_ADDRESS = -1;

    /** In the order of the sequence numbers. */
    private final SequencedMap<ObjectKey, Long> sequencesByObject = new LinkedHashMap<>();

    /** The events up to this one are not in {@link #sequencesByObject}, and may be of any object. */
    private long untrackedSequence;

    private record ObjectKey(int commonAddress, int address) {}

    /** Records the event {@code sequence}, and returns the sequence number of the latest one that it may replace, or 0. */
    long addEvent(RawAsdu asdu, long sequence) {
        ProcessValues values = new ProcessValues(asdu);
        if (values.isMeasurement()) {
            // Polls soon correct a repeated measurement.
            return 0;
        }
        int[] addresses = values.getCount() > 0
                ? IntStream.range(0, values.getCount())
                        .map(values::readAddress)
                        .distinct()
                        .toArray()
                : new int[] {asdu.getObjectCount() == 1 ? asdu.getObjectAddress() : UNKNOWN_ADDRESS};
        long supersededSequence = untrackedSequence;
        for (int address : addresses) {
            Long previous = sequencesByObject.putLast(new ObjectKey(asdu.getCommonAddress(), address), sequence);
            supersededSequence = Math.max(supersededSequence, requireNonNullElse(previous, 0L));
        }
        while (sequencesByObject.size() > EventBuffer.CAPACITY) {
            untrackedSequence = sequencesByObject.pollFirstEntry().getValue();
        }
        return supersededSequence;
    }

    /** Takes the events up to {@code sequence} to be of any object. */
    void resetEvents(long sequence) {
        sequencesByObject.clear();
        untrackedSequence = sequence;
    }
}
