package io.interlock.gateway.stream;

/**
 * Converts the gateway's monotonic clock to the log time of one term, so that a reading never looks younger than it is.
 *
 * <p>A heartbeat with log time {@code L} that arrives at {@code r} proves that log time had reached {@code L} by then.
 * Log time never advances more slowly than real time, so for an instant {@code p}, before or after {@code r}, the
 * leader's {@code now - (L + p - r)} is at least the real time since {@code p}. Delay in the network or in the gateway
 * makes {@code r} later and the result older. So does a forward jump, until the next heartbeat.
 */
public final class LogClock {
    /** The rates of two monotonic clocks are assumed to differ by at most one part in this many. */
    private static final long DRIFT_DIVISOR = 1000;

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final long term;
    private long sampleLogTimeMs;
    private long sampleArrivalNs;
    private long latestArrivalNs;

    public LogClock(long term, long logTimeMs, long arrivalNs) {
        this.term = term;
        this.sampleLogTimeMs = logTimeMs;
        this.sampleArrivalNs = arrivalNs;
        this.latestArrivalNs = arrivalNs;
    }

    public long getTerm() {
        return term;
    }

    /** Keeps the sample if it gives a tighter bound than the current one. */
    public void addSample(long logTimeMs, long arrivalNs) {
        latestArrivalNs = arrivalNs;
        if (logTimeMs > toLogTimeMs(arrivalNs)) {
            sampleLogTimeMs = logTimeMs;
            sampleArrivalNs = arrivalNs;
        }
    }

    /** Returns the converted arrival time of the latest heartbeat. */
    public long getLatestLogTimeMs() {
        return toLogTimeMs(latestArrivalNs);
    }

    public long toLogTimeMs(long monotonicTimeNs) {
        long elapsedNs = monotonicTimeNs - sampleArrivalNs;
        return sampleLogTimeMs + Math.floorDiv(elapsedNs - Math.abs(elapsedNs) / DRIFT_DIVISOR, NANOS_PER_MILLI);
    }
}
