package io.interlock.gateway.driver;

import org.jspecify.annotations.Nullable;

/**
 * Interprets what a driver receives on its successive connections to one outstation. The driver frames, decodes, and matches
 * responses with requests. What they mean for readings, acknowledgements and commands is decided here. All methods run on one event loop.
 */
public interface OutstationListener {
    /** Returns why the outstation must not be dialed now, or null. */
    @Nullable
    String findDialObstacle();

    /** Until {@link StationConnection#acknowledgeThrough}, the connection acknowledges no frame before its timeout. */
    void onConnect(StationConnection connection);

    /** Returns the listener for the current connection's commands. */
    CommandListener getCommandListener();

    /** Data transfer has started, and the model has {@code station}. */
    StationListener onStationStart(String station);

    /** Receives an event that precedes the first catalog, and so {@link #onStationStart}. */
    void onEarlyEvent(
            String station, int pointIndex, int contactIndex, int rawValue, ObjectListener.EventDetails details);

    /** Follows the other callbacks of each frame that needs an acknowledgement. */
    void onFrameEnd(long nowNs);

    /** Runs several times a second while a connection is open, before its own timeouts are checked. */
    void onTimer(long nowNs);

    /** Receives why {@code station} cannot be fully read, or null. It may repeat the previous value. */
    void onProblem(String station, @Nullable String problem);

    void onClose();
}
