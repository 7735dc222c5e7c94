package io.interlock.core.model;

/** The kind of a switching device. */
public enum SwitchKind {
    BREAKER,
    LOAD_BREAK_SWITCH,
    DISCONNECTOR,
    EARTHING_SWITCH;

    public boolean isLoadBreaking() {
        return this == BREAKER || this == LOAD_BREAK_SWITCH;
    }
}
