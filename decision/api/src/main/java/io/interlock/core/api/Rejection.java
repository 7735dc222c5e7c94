package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/** The reason that a request was not decided. It changes nothing, except that a conflict binds the {@code requestId}. */
public record Rejection(Kind kind, String message) {
    public static final Rejection INVALID_TOKEN =
            new Rejection(Kind.UNAUTHORIZED, "The token is unknown or revoked, or its user is unknown or disabled");

    /** The class of a rejection. */
    public enum Kind {
        INVALID(400),
        FORBIDDEN(403),
        NOT_FOUND(404),
        CONFLICT(409),
        @SinceLevel(value = 4, fallback = "FORBIDDEN")
        UNAUTHORIZED(401);

        private final int httpStatus;

        Kind(int httpStatus) {
            this.httpStatus = httpStatus;
        }

        public int getHttpStatus() {
            return httpStatus;
        }
    }
}
