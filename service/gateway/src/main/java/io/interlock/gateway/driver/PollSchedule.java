package io.interlock.gateway.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.StationLink;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides when one poll group is polled, and explains a cycle that is too slow to stay fresh. */
public final class PollSchedule {
    /** Without any reply data. Shortly after TCP's retransmission at about 6 s. The next one, at 13 s, would delay the recovery from a partition. */
    public static final long TIMEOUT_NS = SECONDS.toNanos(8);

    /** Limits the additional polls that a chattering contact can cause. */
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private static final long MAX_BUSY_DELAY_NS = MILLISECONDS.toNanos(140);
    private static final long MAX_AGE_NS = MILLISECONDS.toNanos(StationLink.MAX_AGE_MS);

    /** Covers the connection's timer interval and the way to the leader. */
    private static final long AGE_MARGIN_NS = MILLISECONDS.toNanos(250);

    /** A longer gap would make the leader take this stream for stalled, and change the gateway during a command. */
    private static final long MAX_DEFERRED_INTERVAL_NS = MILLISECONDS.toNanos(1500);

    /** A single slow reply is more likely a pause or a burst of events than a wrong setting. */
    private static final int SLOW_REPLIES_BEFORE_PROBLEM = 2;

    /** The longest duration loses one part in this many with each shorter reply, so that one pause does not shorten deferrals for good. */
    private static final int LONGEST_DURATION_DECAY_DIVISOR = 16;

    private final LongConsumer timerScheduler;
    private final RandomGenerator random;
    private final long intervalNs;
    private long sendTimeNs;
    private long dueTimeNs;
    private long earliestTimeNs;

    /** The last time at which a poll that takes as long as the longest recent one keeps the readings fresh. */
    private long latestTimeNs;

    private long longestDurationNs;

    private @Nullable Long answeredSendTimeNs;
    private boolean isUrgent;
    private int slowReplyCount;

    /** {@code timerScheduler} takes the delay in nanoseconds after which the connection must send its due requests. */
    public PollSchedule(LongConsumer timerScheduler, RandomGenerator random, long intervalNs, long nowNs) {
        this.timerScheduler = timerScheduler;
        this.random = random;
        this.intervalNs = intervalNs;
        dueTimeNs = nowNs;
        earliestTimeNs = nowNs;
        latestTimeNs = nowNs;
    }

    public long getSendTimeNs() {
        return sendTimeNs;
    }

    /** A poll would disturb a select or the interrogation of another master, so it waits while the readings stay fresh. */
    public boolean isDue(boolean isStationBusy, long nowNs) {
        return nowNs - (isUrgent ? earliestTimeNs : dueTimeNs) >= 0 && (!isStationBusy || nowNs - latestTimeNs >= 0);
    }

    /** Returns true if an earlier poll has completed, and its readings are about to expire or have expired. */
    public boolean isNearlyStale(long nowNs) {
        return answeredSendTimeNs != null && nowNs - answeredSendTimeNs > MAX_AGE_NS - AGE_MARGIN_NS;
    }

    public void requestEarlyPoll() {
        isUrgent = true;
    }

    /** Like {@link #scheduleEarlyPoll}, even if the station is busy. */
    public void scheduleImmediatePoll(long nowNs) {
        latestTimeNs = nowNs;
        scheduleEarlyPoll(nowNs);
    }

    /** Like {@link #requestEarlyPoll}, for a caller that no frame or timer follows. */
    public void scheduleEarlyPoll(long nowNs) {
        if (!isUrgent) {
            isUrgent = true;
            timerScheduler.accept(earliestTimeNs - nowNs);
        }
    }

    public void recordRequest(long nowNs) {
        sendTimeNs = nowNs;
        dueTimeNs = nowNs + intervalNs;
        earliestTimeNs = nowNs + MIN_INTERVAL_NS;
        isUrgent = false;
    }

    public void recordReply(long nowNs) {
        long durationNs = nowNs - sendTimeNs;
        answeredSendTimeNs = sendTimeNs;
        // A station that answers in batches is quick whenever a poll arrives just before a batch.
        longestDurationNs = Math.max(
                durationNs,
                Math.min(MAX_AGE_NS / 2, longestDurationNs - longestDurationNs / LONGEST_DURATION_DECAY_DIVISOR));
        latestTimeNs = sendTimeNs + Math.min(MAX_DEFERRED_INTERVAL_NS, MAX_AGE_NS - AGE_MARGIN_NS - longestDurationNs);
        slowReplyCount = durationNs > getMaxReplyDurationNs() ? slowReplyCount + 1 : 0;
        timerScheduler.accept((isUrgent ? earliestTimeNs : dueTimeNs) - nowNs);
    }

    /** The random delay keeps two masters from colliding again. */
    public void recordBusyRejection(long nowNs) {
        long delayNs = random.nextLong(MIN_INTERVAL_NS, MAX_BUSY_DELAY_NS);
        dueTimeNs = nowNs + delayNs;
        earliestTimeNs = dueTimeNs;
        timerScheduler.accept(delayNs);
    }

    public boolean isTooSlow() {
        return slowReplyCount >= SLOW_REPLIES_BEFORE_PROBLEM;
    }

    public String describeSlowReply(String remedy) {
        return "takes longer than " + NANOSECONDS.toMillis(getMaxReplyDurationNs()) + " ms, so readings become stale; "
                + remedy + ", or lower interrogationIntervalMs";
    }

    private long getMaxReplyDurationNs() {
        return Math.min(MAX_AGE_NS / 2, MAX_AGE_NS - intervalNs);
    }
}
