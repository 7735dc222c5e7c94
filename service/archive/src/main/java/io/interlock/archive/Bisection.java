package io.interlock.archive;

import java.util.function.LongPredicate;

/** A binary search over network versions. */
final class Bisection {
    private Bisection() {}

    /** Returns the first version from {@code start} that satisfies the monotonic {@code predicate}, or the exclusive {@code end}. */
    static long findFirst(long start, long end, LongPredicate predicate) {
        long low = start;
        long high = end;
        while (low < high) {
            long middle = low + (high - low) / 2;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }
}
