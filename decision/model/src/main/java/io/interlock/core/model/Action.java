package io.interlock.core.model;

/** The direction of a switching command. */
public enum Action {
    OPEN,
    CLOSE;

    /** Returns OPEN, CLOSE or SYNCHRONIZE, for a text that has no separate field for {@code synchronize}. */
    public String formatCommand(boolean synchronize) {
        return synchronize ? "SYNCHRONIZE" : name();
    }
}
