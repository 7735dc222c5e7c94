package io.interlock.replica.archiving;

import io.interlock.core.api.Submission;
import org.jspecify.annotations.Nullable;

/** The idempotency key of a request. */
public record ReceiptKey(String user, String requestId) {
    /** Returns null if the request has no {@code requestId}. */
    public static @Nullable ReceiptKey of(Submission submission) {
        String requestId = submission.request().requestId();
        return requestId == null ? null : new ReceiptKey(submission.user(), requestId);
    }
}
