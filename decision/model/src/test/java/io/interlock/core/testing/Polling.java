package io.interlock.core.testing;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for conditions on real threads. The timeout only ends a failing test; it is not a speed target. */
public final class Polling {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Polling() {}

    public static void waitUntil(BooleanSupplier condition) {
        waitUntil(condition::getAsBoolean, isMet -> isMet);
    }

    /** Returns the first value of {@code supplier} that satisfies {@code condition}. */
    public static <T> T waitUntil(Supplier<T> supplier, Predicate<T> condition) {
        long startNs = System.nanoTime();
        while (true) {
            T value = supplier.get();
            if (condition.test(value)) {
                return value;
            }
            if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
                throw new AssertionError("condition not met within " + TIMEOUT + "; last value: " + value);
            }
            LockSupport.parkNanos(Duration.ofMillis(25).toNanos());
        }
    }
}
