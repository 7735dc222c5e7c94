package io.interlock.server.http.routing;

/** The time from the header of a request to its response. Thread-safe. */
public final class ExchangeTimer {
    private final long startNs = System.nanoTime();
    private volatile Runnable endListener = () -> {};

    public long getElapsedNs() {
        return System.nanoTime() - startNs;
    }

    /** Runs {@code listener} once the response is written. */
    public void setEndListener(Runnable listener) {
        endListener = listener;
    }

    /** Returns the elapsed time in nanoseconds. */
    long stopTimer() {
        endListener.run();
        return getElapsedNs();
    }
}
