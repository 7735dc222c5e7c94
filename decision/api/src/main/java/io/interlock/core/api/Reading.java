package io.interlock.core.api;

/** The effective reading of a point: a known value, or the cause for which it is unknown. */
public enum Reading {
    OPEN,
    CLOSED,
    DEAD,
    LIVE,
    /** A fresh report that the contact is in travel. */
    INTERMEDIATE,
    FAULTY,
    BAD_QUALITY,
    NEVER_REPORTED,
    /** The station's watermark is older than the freshness limit. */
    STALE,
    UNREACHABLE,
    /** A change that an interrogation has not confirmed yet. */
    UNCONFIRMED,
    /** The station is executing a command that has no outstanding permit, as after a restore. */
    COMMAND_PENDING;

    public boolean isUnknown() {
        return ordinal() > LIVE.ordinal();
    }

    /** Returns true for a closed switch or a live sensor. */
    public boolean isActive() {
        return this == CLOSED || this == LIVE;
    }

    /** Returns true if the station reports that the contact is moving, or that it is about to move it. */
    public boolean isInTravel() {
        return this == INTERMEDIATE || this == COMMAND_PENDING;
    }
}
