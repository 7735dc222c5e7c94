package io.interlock.faultharness.grid;

/** The value of a point. ON is a closed switch or a live sensor. */
public enum Value {
    OFF,
    ON,
    UNKNOWN;

    public static Value fromBoolean(boolean isOn) {
        return isOn ? ON : OFF;
    }
}
