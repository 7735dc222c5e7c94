package io.interlock.core.format;

import io.interlock.core.InvalidInputException;

/**
 * The versions of the record types in log entries, snapshots and messages. A cluster writes one level, which rises once
 * every member supports a higher one.
 */
public final class FormatLevel {
    /** The level of release 1.0.0. */
    public static final int OLDEST = 1;

    /** The level of release 4.0.0, the oldest that can be a peer. A leader raises a lower level before it decides anything. */
    public static final int OLDEST_WRITTEN = 4;

    /** The highest level that this software supports, at which a new cluster starts. */
    public static final int NEWEST = 5;

    private FormatLevel() {}

    /** Returns {@code level}, unless this software would apply its entries wrongly. */
    public static int requireSupported(int level) {
        if (level > NEWEST) {
            throw new InvalidInputException(
                    "format level " + level + " needs a newer release; this one supports " + NEWEST);
        }
        return level;
    }
}
