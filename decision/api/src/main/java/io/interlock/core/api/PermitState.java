package io.interlock.core.api;

/** A stage in the life cycle of a permit. */
public enum PermitState {
    ISSUED,
    EXPIRED,
    CANCELLED,
    VOIDED,
    DISPATCHED,
    IN_DOUBT,
    COMPLETED,
    FAILED,
    RELEASED;

    /** Returns whether the device may still move, so that other commands must allow for both positions. */
    public boolean isOutstanding() {
        return this == ISSUED || isInField();
    }

    /** Returns whether the command was dispatched and has no result yet. */
    public boolean isInField() {
        return this == DISPATCHED || this == IN_DOUBT;
    }
}
