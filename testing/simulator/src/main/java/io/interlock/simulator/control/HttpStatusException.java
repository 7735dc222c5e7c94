package io.interlock.simulator.control;

import io.interlock.core.InvalidInputException;

/** A request that the caller can correct or repeat, with a status other than 400. */
final class HttpStatusException extends InvalidInputException {
    private static final long serialVersionUID = 1L;

    private final int status;

    HttpStatusException(int status, String message) {
        super(message);
        this.status = status;
    }

    int getStatus() {
        return status;
    }
}
