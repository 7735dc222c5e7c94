package io.interlock.core.explain;

import org.jspecify.annotations.Nullable;

/** Supplies reading ages for reason texts. Verdicts do not depend on them. */
@FunctionalInterface
public interface ReadingAges {
    ReadingAges UNAVAILABLE = point -> -1;

    /** Returns the age of the latest report of the station of {@code point}, or a negative value if there is none. */
    long getAgeMs(int point);

    /** Returns a clause that says why the station of {@code point} is not fresh, or null if no reason is known. */
    default @Nullable String describeOutage(int point) {
        return null;
    }

    /** Returns true if the station of {@code point} is connected, and only waits for the end of a quarantine. */
    default boolean isInQuarantine(int point) {
        return false;
    }
}
