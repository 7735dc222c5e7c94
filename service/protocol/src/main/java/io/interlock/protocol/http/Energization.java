package io.interlock.protocol.http;

/** Whether a station, line or load has voltage, for the display. DEAD is no proof of isolation. */
public enum Energization {
    /** No source can reach it, or it is certainly connected to a dead sensor. */
    DEAD,
    UNKNOWN,
    /** It is certainly connected to a source or a live sensor. */
    ENERGIZED
}
