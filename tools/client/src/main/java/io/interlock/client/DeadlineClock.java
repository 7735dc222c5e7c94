package io.interlock.client;

import io.interlock.core.api.Permit;
import io.interlock.protocol.http.LogTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A lower bound on the cluster's log time, from the replicas' responses. Confined to the client's event loop. */
final class DeadlineClock {
    /** After a stop of unknown length, log time jumps by more than this, but possibly by less than the real time. */
    private static final long MAX_EXTRAPOLATION_MS = Permit.LIFETIME_MS;

    private @Nullable LogTime latest;
    private long receivedNs;

    void recordTime(LogTime time, long nowNs) {
        if (latest == null
                || (time.incarnation() == latest.incarnation()
                        ? time.timeMs() > latest.timeMs()
                        : !time.equals(LogTime.UNKNOWN))) {
            latest = time;
            receivedNs = nowNs;
        }
    }

    boolean hasTime() {
        return latest != null;
    }

    /** Returns a log time that has passed at {@code instantNs}, or null if no replica has stated its time. */
    @Nullable
    LogTime findDeadline(long instantNs) {
        if (latest == null) {
            return null;
        }
        long intervalMs = Math.min(MAX_EXTRAPOLATION_MS, TimeUnit.NANOSECONDS.toMillis(instantNs - receivedNs));
        return new LogTime(latest.incarnation(), Math.max(0, latest.timeMs() + intervalMs));
    }
}
