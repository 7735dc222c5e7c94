package io.interlock.simulator.grid;

import io.interlock.core.InvalidInputException;

/** An id that is not in the model. */
public final class UnknownElementException extends InvalidInputException {
    private static final long serialVersionUID = 1L;

    UnknownElementException(String message) {
        super(message);
    }
}
