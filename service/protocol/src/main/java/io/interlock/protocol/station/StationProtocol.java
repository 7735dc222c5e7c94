package io.interlock.protocol.station;

/** The constants of the station link that {@code station_link.proto} specifies. */
public final class StationProtocol {
    public static final int VERSION = 1;
    public static final int MAX_FRAME_BYTES = 1 << 20;
    public static final int MAX_POINTS = 20_000;
    public static final int MAX_SNAPSHOT_COMMANDS = 1024;

    /** The number of ended commands whose status a snapshot repeats. */
    public static final int RECENT_COMMAND_COUNT = 64;

    /** The value of a sensor whose measurement is unusable. */
    public static final int BAD_QUALITY_VOLTS = -1;

    private StationProtocol() {}
}
