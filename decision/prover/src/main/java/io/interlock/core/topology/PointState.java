package io.interlock.core.topology;

/** The three-valued state of a point. Active means closed for a switch and live for a sensor. */
public enum PointState {
    INACTIVE,
    ACTIVE,
    /** The reading is unknown, or the device has an outstanding command. */
    UNCERTAIN;

    public static PointState of(boolean active) {
        return active ? ACTIVE : INACTIVE;
    }

    /** Returns whether a switch in this state is an edge of the certain or the possible graph. */
    public boolean isInGraph(Certainty graph) {
        return this == ACTIVE || (this == UNCERTAIN && graph == Certainty.POSSIBLE);
    }
}
