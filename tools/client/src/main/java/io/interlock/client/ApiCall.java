package io.interlock.client;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;

/** One HTTP request, independent of the replica that receives it. */
record ApiCall(HttpMethod method, String uri, String token, String contentType, Buffer body, RetryPolicy retryPolicy) {
    /** Covers the queue and the work of a whole-grid plan, and the validation of a model. */
    private static final long LONG_CALL_ALLOWANCE_MS = 120_000;

    private static final long MIN_UPLOAD_BYTES_PER_MS = 1_000;

    /** Returns how long an attempt in flight may outlast the client's timeout. */
    long getAllowanceMs() {
        return switch (retryPolicy) {
            case COPIED, HEDGED -> 0;
            case AFTER_FAILURE, IF_UNSENT -> LONG_CALL_ALLOWANCE_MS + body.length() / MIN_UPLOAD_BYTES_PER_MS;
            case BEFORE_BODY -> BodyCopier.DOWNLOAD_IDLE_TIMEOUT_MS;
        };
    }

    /** When a request may be sent again. */
    enum RetryPolicy {
        /** As {@link #HEDGED}, and logged: the followers also get a copy if the leader does not answer at once. */
        COPIED,
        /** Idempotent and fast: also sent to another replica after the retry delay. */
        HEDGED,
        /** Idempotent and long-running: sent again only after a failure. */
        AFTER_FAILURE,
        /** Idempotent, but its body is consumed as it arrives: sent again only after a failure before that body. */
        BEFORE_BODY,
        /** Not idempotent: sent again only if no connection was established. */
        IF_UNSENT;

        boolean isHedged() {
            return this == COPIED || this == HEDGED;
        }
    }
}
