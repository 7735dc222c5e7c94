package io.interlock.core.api;

/** The reason that a request was not decided. It is not logged and changes nothing. */
public record Rejection(Kind kind, String message) {
    /** The class of a rejection. */
    public enum Kind {
        INVALID(400),
        FORBIDDEN(403),
        NOT_FOUND(404),
        CONFLICT(409);

        private final int httpStatus;

        Kind(int httpStatus) {
            this.httpStatus = httpStatus;
        }

        public int getHttpStatus() {
            return httpStatus;
        }
    }
}
