package io.interlock.core.explain;

/** Supplies reading ages for reason texts. Verdicts do not depend on them. */
@FunctionalInterface
public interface ReadingAges {
    ReadingAges UNAVAILABLE = point -> -1;

    /** Returns the age of the latest report of the station of {@code point}, or a negative value if there is none. */
    long getAgeMs(int point);
}
