package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.StationLink;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides when one common address is polled, and explains a cycle that is too slow to stay fresh. */
final class PollSchedule {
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

    private final RequestSender sender;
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

    PollSchedule(RequestSender sender, RandomGenerator random, long intervalNs, long nowNs) {
        this.sender = sender;
        this.random = random;
        this.intervalNs = intervalNs;
        dueTimeNs = nowNs;
        earliestTimeNs = nowNs;
        latestTimeNs = nowNs;
    }

    long getSendTimeNs() {
        return sendTimeNs;
    }

    /** A poll would disturb a select or the interrogation of another master, so it waits while the readings stay fresh. */
    boolean isDue(boolean isStationBusy, long nowNs) {
        return nowNs - (isUrgent ? earliestTimeNs : dueTimeNs) >= 0 && (!isStationBusy || nowNs - latestTimeNs >= 0);
    }

    /** Returns true if an earlier poll has completed, and its readings are about to expire or have expired. */
    boolean isNearlyStale(long nowNs) {
        return answeredSendTimeNs != null && nowNs - answeredSendTimeNs > MAX_AGE_NS - AGE_MARGIN_NS;
    }

    void requestEarlyPoll() {
        isUrgent = true;
    }

    /** Like {@link #scheduleEarlyPoll}, even if the station is busy. */
    void scheduleImmediatePoll(long nowNs) {
        latestTimeNs = nowNs;
        scheduleEarlyPoll(nowNs);
    }

    /** Like {@link #requestEarlyPoll}, for a caller that no frame or timer follows. */
    void scheduleEarlyPoll(long nowNs) {
        if (!isUrgent) {
            isUrgent = true;
            sender.scheduleTimer(earliestTimeNs - nowNs);
        }
    }

    void recordRequest(long nowNs) {
        sendTimeNs = nowNs;
        dueTimeNs = nowNs + intervalNs;
        earliestTimeNs = nowNs + MIN_INTERVAL_NS;
        isUrgent = false;
    }

    void recordReply(long nowNs) {
        long durationNs = nowNs - sendTimeNs;
        answeredSendTimeNs = sendTimeNs;
        // A station that answers in batches is quick whenever a poll arrives just before a batch.
        longestDurationNs = Math.max(
                durationNs,
                Math.min(MAX_AGE_NS / 2, longestDurationNs - longestDurationNs / LONGEST_DURATION_DECAY_DIVISOR));
        latestTimeNs = sendTimeNs + Math.min(MAX_DEFERRED_INTERVAL_NS, MAX_AGE_NS - AGE_MARGIN_NS - longestDurationNs);
        slowReplyCount = durationNs > getMaxReplyDurationNs() ? slowReplyCount + 1 : 0;
        sender.scheduleTimer((isUrgent ? earliestTimeNs : dueTimeNs) - nowNs);
    }

    /** The random delay keeps two masters from colliding again. */
    void recordBusyRejection(long nowNs) {
        long delayNs = random.nextLong(MIN_INTERVAL_NS, MAX_BUSY_DELAY_NS);
        dueTimeNs = nowNs + delayNs;
        earliestTimeNs = dueTimeNs;
        sender.scheduleTimer(delayNs);
    }

    boolean isTooSlow() {
        return slowReplyCount >= SLOW_REPLIES_BEFORE_PROBLEM;
    }

    String describeSlowReply() {
        return "takes longer than " + NANOSECONDS.toMillis(getMaxReplyDurationNs())
                + " ms, so readings become stale; set interrogationGroup to a group of only the listed points, set singleActiveConnection, or lower interrogationIntervalMs";
    }

    private long getMaxReplyDurationNs() {
        return Math.min(MAX_AGE_NS / 2, MAX_AGE_NS - intervalNs);
    }
}
