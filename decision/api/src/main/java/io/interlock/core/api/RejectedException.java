package io.interlock.core.api;

import io.interlock.core.InvalidInputException;
import io.interlock.core.format.FormatLevelException;
import io.interlock.core.model.IdIndex;

/** Carries a {@link Rejection}. */
public final class RejectedException extends InvalidInputException {
    private static final long serialVersionUID = 1L;

    private final Rejection.Kind kind;

    public RejectedException(Rejection.Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public static RejectedException createInvalid(String message) {
        return new RejectedException(Rejection.Kind.INVALID, message);
    }

    public static RejectedException createForbidden(String message) {
        return new RejectedException(Rejection.Kind.FORBIDDEN, message);
    }

    /** Returns the index of {@code id}, or throws the result of {@link #createNotFound}. */
    public static int requireIndex(IdIndex elements, String elementType, String id) {
        int index = elements.findIndex(id);
        if (index == IdIndex.ABSENT) {
            throw createNotFound(elementType, id);
        }
        return index;
    }

    public static RejectedException createNotFound(String elementType, String id) {
        return new RejectedException(Rejection.Kind.NOT_FOUND, "There is no " + elementType + " '" + id + "'");
    }

    public static RejectedException createMissing(String message) {
        return new RejectedException(Rejection.Kind.NOT_FOUND, message);
    }

    public static RejectedException createConflict(String message) {
        return new RejectedException(Rejection.Kind.CONFLICT, message);
    }

    public static RejectedException createUpgradePending(FormatLevelException cause) {
        return createConflict(
                cause.getMessage() + " until every replica is upgraded; 'interlock status' names the remaining ones");
    }

    public Rejection getRejection() {
        return new Rejection(kind, String.valueOf(getMessage()));
    }
}
