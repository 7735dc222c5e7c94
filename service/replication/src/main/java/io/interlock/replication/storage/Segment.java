package io.interlock.replication.storage;

import io.interlock.replication.model.HardState;

/**
 * A file of the write-ahead log.
 *
 * @param lengthBytes the end of its last valid frame
 * @param highestIndex the highest entry index written to it, or 0
 */
record Segment(long number, long lengthBytes, long highestIndex) {
    static String formatName(long number) {
        return FileNames.formatName(FileNames.SEGMENT_PREFIX, number);
    }

    /** Returns the checksum salt of the frames behind the header of segment {@code number}. */
    static long computeSalt(long number, HardState state) {
        return state.self().diskId() + number;
    }
}
