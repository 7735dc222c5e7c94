package io.interlock.client;

import io.interlock.protocol.codec.ExtensibleCodes;
import io.interlock.protocol.http.Problem;
import java.io.IOException;

/**
 * An error response. Status 503 also stands for a timeout or a lost connection: the outcome is unknown until a retry
 * with the same {@code requestId} settles it. A refused command is a decision, not an exception.
 */
public final class ApiException extends RuntimeException {
    public static final int OVERLOADED = 429;
    public static final int UNAVAILABLE = 503;
    private static final int DEADLINE_PASSED = 410;
    private static final long serialVersionUID = 1L;

    private final int status;

    ApiException(int status, String detail) {
        super(detail + " (HTTP " + status + ")", null, false, false);
        this.status = status;
    }

    static ApiException fromResponse(int status, byte[] body) {
        try {
            // After a jump of log time, the next attempt of the call gets a later deadline.
            return new ApiException(
                    status == DEADLINE_PASSED ? UNAVAILABLE : status,
                    ExtensibleCodes.REPLY_READER.readValue(body, Problem.class).detail());
        } catch (IOException e) {
            return new ApiException(status, "the response is not a problem document; check the replica URL");
        }
    }

    public int getStatus() {
        return status;
    }

    public boolean isRetryable() {
        return status == OVERLOADED || status == UNAVAILABLE;
    }
}
