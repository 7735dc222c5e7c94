package io.interlock.core;

import java.util.function.Supplier;

/** Input that a user can correct. The message names the element and the cause, and is shown without a stack trace. */
public class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns the result of {@code parser}, and prefixes the message of its input error with {@code sourceName}. */
    public static <T> T prefixErrors(String sourceName, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (InvalidInputException e) {
            throw new InvalidInputException(sourceName + ": " + e.getMessage(), e);
        }
    }
}
