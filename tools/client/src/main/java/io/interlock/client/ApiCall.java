package io.interlock.client;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;

/** One HTTP request, independent of the replica that receives it. */
record ApiCall(HttpMethod method, String uri, String token, String contentType, Buffer body, RetryPolicy retryPolicy) {
    /** When a request may be sent again. */
    enum RetryPolicy {
        /** Idempotent and fast: also sent to another replica after the retry delay. */
        HEDGED,
        /** Idempotent and long-running: sent again only after a failure. */
        AFTER_FAILURE,
        /** Idempotent, but its body is consumed as it arrives: sent again only after a failure before that body. */
        BEFORE_BODY,
        /** Not idempotent: sent again only if no connection was established. */
        IF_UNSENT
    }
}
