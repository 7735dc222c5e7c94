package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/** The kind of an {@link Alarm}. */
public enum AlarmCode {
    REPLY_CONTRADICTS_EVENT(false),
    FOREIGN_MASTER(false),
    WRONG_DEVICE_MOVED(false),
    VOLTAGE_CONTRADICTS_TOPOLOGY(false),
    /** A crew has applied a portable earth where earthing would have been refused. */
    PORTABLE_EARTH_UNSAFE(false),
    HELD_SECTION_LIVE(true),
    EARTHED_SECTION_LIVE(true),
    COMMAND_IN_DOUBT(true),
    COMMAND_FAILED(true),
    REPEATED_TRIP(true),
    LOADS_LOST(true),
    TRIP(true),
    /** Never sent: the client's substitute for a code that is newer than itself. */
    @SinceLevel(3)
    UNRECOGNIZED(false);

    private final boolean isOccurrence;

    AlarmCode(boolean isOccurrence) {
        this.isOccurrence = isOccurrence;
    }

    /** Returns true for a past event, which an acknowledgement ends, and false for a lasting condition. */
    public boolean isOccurrence() {
        return isOccurrence;
    }
}
