package io.interlock.oracle;

/** The classes of readings that the specification distinguishes. */
public enum OracleReading {
    /** An open switch or a dead sensor. */
    INACTIVE,
    /** A closed switch or a live sensor. */
    ACTIVE,
    /** Unknown without evidence of a change, as at a silent station. A permit retains the last known value. */
    UNAVAILABLE,
    /** A faulty contact, or an unconfirmed other value. */
    CONTRADICTED,
    /** A fresh report of travel. */
    IN_TRAVEL;

    public static OracleReading of(boolean isActive) {
        return isActive ? ACTIVE : INACTIVE;
    }

    public boolean isUnknown() {
        return this != INACTIVE && this != ACTIVE;
    }
}
