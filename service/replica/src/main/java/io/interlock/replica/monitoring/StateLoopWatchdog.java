package io.interlock.replica.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Detects a leader whose state thread is stuck, for example in a read from a failed disk. Its consensus thread
 * transfers the leadership if it can, but only a restart makes the replica usable again.
 */
public final class StateLoopWatchdog {
    /** Counted in checks and not in elapsed time, so that a pause of the whole process is no stall. */
    public static final int MAX_STALL_SECONDS = 10;

    /** Reaches back to the last check before a stall. */
    private static final int MAX_CHECKS_SINCE_LEADING = MAX_STALL_SECONDS + 2;

    private StateLoopWatchdog() {}

    /** Checks {@code stateLoop} each second from {@code watchdogLoop}, and runs {@code onStall} there. */
    public static Cancellable start(
            EventLoop watchdogLoop, Executor stateLoop, BooleanSupplier isLeader, Runnable onStall) {
        AtomicInteger missedCheckCount = new AtomicInteger();
        AtomicInteger checksSinceLeading = new AtomicInteger(MAX_CHECKS_SINCE_LEADING);
        return watchdogLoop.schedulePeriodically(SECONDS.toNanos(1), () -> {
            boolean hasLedRecently = checksSinceLeading.updateAndGet(
                            count -> isLeader.getAsBoolean() ? 0 : Math.min(count + 1, MAX_CHECKS_SINCE_LEADING))
                    < MAX_CHECKS_SINCE_LEADING;
            int missedCount = missedCheckCount.getAndIncrement();
            if (missedCount == 0) {
                stateLoop.execute(() -> missedCheckCount.set(0));
            } else if (missedCount >= MAX_STALL_SECONDS && hasLedRecently) {
                onStall.run();
            }
        });
    }
}
