package io.interlock.core.api;

/** The effect of a safety tag. */
public enum TagKind {
    /** Forbids every command on a device. */
    DO_NOT_OPERATE,
    /** Forbids energizing a section from any end. */
    HOLD,
    /** Counts as a closed earthing switch on a section. */
    PORTABLE_EARTH
}
