package io.interlock.core.model;

/** The direction of a switching command. */
public enum Action {
    OPEN,
    CLOSE;

    /** Returns whether this opens a load-breaking device, which is the one command that needs no fresh readings. */
    public boolean isOpening(SwitchKind kind) {
        return this == OPEN && kind.isLoadBreaking();
    }

    /** Returns OPEN, CLOSE or SYNCHRONIZE, for a text that has no separate field for {@code synchronize}. */
    public String formatCommand(boolean synchronize) {
        return synchronize ? "SYNCHRONIZE" : name();
    }
}
