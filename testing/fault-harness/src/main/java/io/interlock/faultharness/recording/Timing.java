package io.interlock.faultharness.recording;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits on the host's monotonic clock, which the simulator's record uses too. */
public final class Timing {
    private static final long POLL_INTERVAL_MS = 100;

    private Timing() {}

    public static void sleepMs(long durationMs) {
        sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs));
    }

    public static void sleepUntil(long timeNs) {
        while (System.nanoTime() < timeNs) {
            LockSupport.parkNanos(timeNs - System.nanoTime());
        }
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadlineNs) {
                return false;
            }
            sleepMs(POLL_INTERVAL_MS);
        }
        return true;
    }
}
