package io.interlock.replica.sequencer;

import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.transport.Cancellable;
import org.jspecify.annotations.Nullable;

/** A command, dispatch or tag between its admission and its answer. The queues that pass it between threads publish its fields. */
final class CheckTask {
    /** The {@link #device} of all holds and portable earths. Each outdates the check of any other, so one runs at a time. */
    static final String NO_DEVICE = "";

    final QueuedRequest request;
    final String device;

    /** The leader has fired its timers up to this time, which is not before the arrival of the request. */
    long minLogTimeMs;

    /** Whether an attempt has exceeded the work limit for short checks. */
    boolean isLong;

    /** Whether the latest attempt has that limit. */
    boolean isLimited;

    /** The attempts that were outdated or blocked. */
    int repetitionCount;

    /** Null if the latest attempt was skipped, has exceeded its limit or has thrown. */
    @Nullable
    CheckResult result;

    boolean hasFailed;
    Cancellable timeout = () -> {};
    volatile boolean isOverdue;

    CheckTask(QueuedRequest request, String device) {
        this.request = request;
        this.device = device;
    }

    boolean isTag() {
        return device.equals(NO_DEVICE);
    }

    boolean isUrgent() {
        return request.priority().isUrgent();
    }

    String getUser() {
        return request.submission().user();
    }
}
