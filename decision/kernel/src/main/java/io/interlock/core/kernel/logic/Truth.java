package io.interlock.core.kernel.logic;

/** A value of three-valued logic. For a point, TRUE means closed or live. */
public enum Truth {
    FALSE,
    /** May differ between worlds. */
    UNCERTAIN,
    TRUE;

    public static Truth of(boolean value) {
        return value ? TRUE : FALSE;
    }

    /** With {@code bound} TRUE this selects the certain graph, and with UNCERTAIN the possible graph. */
    public boolean isAtLeast(Truth bound) {
        return this == TRUE || this == bound || bound == FALSE;
    }
}
