package io.interlock.core.api.telemetry;

/** A reported position of a switch or voltage class of a sensor. {@link #BAD_QUALITY} applies to both. */
public enum PointValue {
    OPEN,
    CLOSED,
    INTERMEDIATE,
    FAULTY,
    BAD_QUALITY,
    LIVE,
    DEAD,
    /** An event contradicts the last interrogation of a switch or sensor, and the next one has yet to settle it. */
    UNCONFIRMED
}
