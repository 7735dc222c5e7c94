package io.interlock.core.api;

/** The electrical state of a section. {@link #UNDEFINED} means that it reaches both a source and an earth. */
public enum Color {
    ENERGIZED,
    EARTHED,
    DEAD,
    UNDEFINED
}
