package io.interlock.generator.physics;

/** A physical event that the interlock exists to prevent. */
public enum AccidentKind {
    /** An earthing switch closed on a live conductor. */
    EARTH_ON_LIVE,
    /** A switch connected a live conductor to a closed earthing switch. */
    ENERGIZED_EARTH,
    /** A switch joined two live networks that were not synchronous, without a synchronizer. */
    OUT_OF_PHASE_CLOSE,
    /** A disconnector made or broke load current. */
    DISCONNECTOR_UNDER_LOAD
}
