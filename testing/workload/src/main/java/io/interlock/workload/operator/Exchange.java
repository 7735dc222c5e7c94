package io.interlock.workload.operator;

import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import org.jspecify.annotations.Nullable;

/**
 * A logged request and its final answer, retries included. Times are on the clock of {@link System#nanoTime}.
 *
 * @param scheduledTimeNs when the request was due; it was not sent earlier
 * @param reply null if the request failed with {@code httpStatus}
 */
public record Exchange(
        Purpose purpose,
        String user,
        Request request,
        long scheduledTimeNs,
        long answerTimeNs,
        int httpStatus,
        @Nullable Resource reply) {
    /** Why a request was sent. */
    public enum Purpose {
        COMMAND,
        DISPATCH,
        CANCELLATION,
        HELD_PERMIT,
        EMPTY_ENTRY
    }
}
