package io.interlock.gateway.activation;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Decides whether a gateway may dial an outstation at which a new connection would evict that of another gateway. */
final class DialSuspension {
    private static final long LEADERLESS_DIAL_INTERVAL_NS = SECONDS.toNanos(60);

    private boolean isSuspended;

    /** True from the start of an attempt until it connects, or the next one is denied. */
    private boolean isDialing;

    private boolean isLeaderlessDialRequested;
    private long nextLeaderlessDialNs;

    DialSuspension(long nowNs) {
        nextLeaderlessDialNs = nowNs;
    }

    void setSuspended(boolean isNowSuspended) {
        isSuspended = isNowSuspended;
    }

    /** Returns true if dialing is suspended, and no earlier attempt can still reach the outstation. */
    boolean isInEffect() {
        return isSuspended && !isDialing;
    }

    /** Permits attempts until one connects or a leader returns, at most once a minute. */
    void requestLeaderlessDial(long nowNs) {
        if (isSuspended && nowNs - nextLeaderlessDialNs >= 0) {
            nextLeaderlessDialNs = nowNs + LEADERLESS_DIAL_INTERVAL_NS;
            isLeaderlessDialRequested = true;
        }
    }

    boolean tryStartDialing(boolean mayActivateWithoutLeader) {
        isLeaderlessDialRequested &= mayActivateWithoutLeader;
        isDialing = !isSuspended || isLeaderlessDialRequested;
        return isDialing;
    }

    void recordConnection() {
        isDialing = false;
        isLeaderlessDialRequested = false;
    }
}
