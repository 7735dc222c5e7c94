package io.interlock.replica.clock;

/** A lower bound on the log time of the last applied term: each entry's time has passed when that entry is applied. */
public final class LogTimeLowerBound {
    private TermClock bound = new TermClock(-1, 0, 0, false);

    public void recordEntry(long term, long logTimeMs, long nowNs) {
        if (term != bound.term() || logTimeMs > getTimeMs(term, nowNs)) {
            bound = new TermClock(term, logTimeMs, nowNs, false);
        }
    }

    /** Returns 0 if no entry of {@code term} was the last to be recorded. Allows for clock rates that differ by 0.1%. */
    public long getTimeMs(long term, long nowNs) {
        long timeMs = bound.getTimeMs(nowNs);
        return term == bound.term() ? timeMs - Math.ceilDiv(timeMs - bound.startLogTimeMs(), 1_000) : 0;
    }
}
