package io.interlock.core;

import org.jspecify.annotations.Nullable;

/** Range checks on input. Both bounds are inclusive, and a violation throws {@link InvalidInputException}. */
public final class Ranges {
    private Ranges() {}

    public static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw createError(name, value, minimum, maximum);
        }
    }

    /** Accepts a null {@code value}, which is an omitted field. Rejects NaN. */
    public static void checkNumber(String name, @Nullable Number value, int minimum, int maximum) {
        if (value != null && !(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
            throw createError(name, value, minimum, maximum);
        }
    }

    private static InvalidInputException createError(String name, Number value, long minimum, long maximum) {
        return new InvalidInputException(name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
}
