package io.interlock.core.topology;

/** Bit flags for the equipment that a search can find at a node or in a component. */
public final class Features {
    public static final int NONE = 0;
    public static final int SOURCE = 1;
    public static final int LOAD = 1 << 1;
    /** An end of a line or transformer. */
    public static final int BRANCH = 1 << 2;
    /** A source that names an external network. */
    public static final int EXTERNAL = 1 << 3;

    public static final int LIVE_SENSOR = 1 << 4;
    /** A closed earthing switch or a portable earth. */
    public static final int EARTH = 1 << 5;
    /** An {@link #EARTH} that is portable or reads CLOSED, as opposed to one that a world only assumes closed. */
    public static final int REPORTED_EARTH = 1 << 6;

    public static final int VOLTAGE = SOURCE | LIVE_SENSOR;

    private Features() {}
}
