package io.interlock.gateway.relay;

/**
 * Dates the frames of a connection, which wait in the socket while the process is paused. The event loop polls its sockets
 * between two ticks of a periodic timer, so a frame arrived after the tick before the last, however the process stalled.
 */
public final class ArrivalClock {
    /** A frame that cannot have waited this long counts as having arrived when it is read. */
    private static final long MIN_PAUSE_MS = 300;

    private long previousTickMs;
    private long lastTickMs;

    public ArrivalClock(long nowMs) {
        previousTickMs = nowMs;
        lastTickMs = nowMs;
    }

    /** Call it only from one periodic timer of the socket's loop, with a period below half of {@link #MIN_PAUSE_MS}. */
    public void recordTick(long nowMs) {
        previousTickMs = lastTickMs;
        lastTickMs = nowMs;
    }

    /** Returns the arrival time of a frame that is read at {@code nowMs}: after a pause, the earliest possible one. */
    public long estimateArrivalMs(long nowMs) {
        return nowMs - previousTickMs >= MIN_PAUSE_MS ? previousTickMs : nowMs;
    }
}
