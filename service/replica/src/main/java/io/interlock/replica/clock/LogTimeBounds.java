package io.interlock.replica.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Upper bounds on the log time of recent terms, from which a new leader starts its clock.
 *
 * <p>A leader reads its clock after a probe was sent. Its log time is therefore at most the reported value plus the
 * time since that send (Cristian's round-trip argument), plus rounding and drift. Thread-safe.
 */
public final class LogTimeBounds {
    /** Exceeds the lifetime of a permit. */
    public static final long JUMP_MS = 31_000;

    /** Two monotonic clocks are assumed to differ in rate by at most one part in this many. */
    private static final long DRIFT_DIVISOR = 1_000;

    /** Covers the truncation of the reported time and of the elapsed time to milliseconds. */
    private static final long ROUNDING_MS = 2;

    /** A tighter sample is preferred to a newer one for this long, so that an error of the local clock cannot last. */
    private static final long MAX_SAMPLE_AGE_NS = 500_000_000;

    private static final int MAX_TERM_COUNT = 8;

    private final TreeMap<Long, Sample> sampleByTerm = new TreeMap<>();

    private record Sample(long logTimeMs, long probeSentNs) {
        long getUpperBoundMs(long nowNs) {
            long elapsedNs = nowNs - probeSentNs;
            return logTimeMs + NANOSECONDS.toMillis(elapsedNs + elapsedNs / DRIFT_DIVISOR) + ROUNDING_MS;
        }
    }

    /** Records that the leader of {@code term} read {@code logTimeMs} at or after the local {@code probeSentNs}. */
    public synchronized void addSample(long term, long logTimeMs, long probeSentNs) {
        sampleByTerm.merge(term, new Sample(logTimeMs, probeSentNs), LogTimeBounds::selectTighterSample);
        if (sampleByTerm.size() > MAX_TERM_COUNT) {
            sampleByTerm.pollFirstEntry();
        }
    }

    /** Returns an upper bound on the current log time of {@code term}, if a sample of that term exists. */
    public synchronized OptionalLong getUpperBoundMs(long term, long nowNs) {
        Sample sample = sampleByTerm.get(term);
        return sample == null ? OptionalLong.empty() : OptionalLong.of(sample.getUpperBoundMs(nowNs));
    }

    /** Returns the highest term that has a sample, or 0. */
    public synchronized long getLatestTerm() {
        return sampleByTerm.isEmpty() ? 0 : sampleByTerm.lastKey();
    }

    /**
     * Returns the clock for leading {@code term}. Only a bound of {@code lastLoggedTerm} counts, because the leader of
     * that term may have jumped past every bound of an earlier term.
     */
    public TermClock startClock(long term, long lastLoggedTerm, long lastLoggedTimeMs, long nowNs) {
        OptionalLong boundMs = getUpperBoundMs(lastLoggedTerm, nowNs);
        // A bound below the logged time proves that a clock broke the drift assumption, as in a suspended machine.
        boolean isBoundValid = boundMs.isPresent() && boundMs.getAsLong() >= lastLoggedTimeMs;
        return isBoundValid
                ? new TermClock(term, boundMs.getAsLong(), nowNs, false)
                : new TermClock(term, lastLoggedTimeMs + JUMP_MS, nowNs, true);
    }

    private static Sample selectTighterSample(Sample first, Sample second) {
        long laterNs = second.probeSentNs() - first.probeSentNs() > 0 ? second.probeSentNs() : first.probeSentNs();
        return first.getUpperBoundMs(laterNs) < second.getUpperBoundMs(laterNs)
                        && second.probeSentNs() - first.probeSentNs() < MAX_SAMPLE_AGE_NS
                ? first
                : second;
    }
}
