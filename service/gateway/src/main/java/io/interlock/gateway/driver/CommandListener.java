package io.interlock.gateway.driver;

/** Receives what concerns the commands of one connection. Times are on {@link StationConnection#toStationClockMs its clock}. */
public interface CommandListener {
    /** Lets commands expire or send their next step. It runs after each command, frame and timer. */
    void advanceCommands(long nowMs);

    /** While it returns true, the driver defers requests that could void a selection. */
    boolean isSelectOutstanding();

    void onResponse(CommandResponse response, long nowMs);

    /** Precedes {@link StationListener#onPollEnd}. */
    void onPollEnd(int pollGroup, long sendTimeMs, long nowMs);
}
