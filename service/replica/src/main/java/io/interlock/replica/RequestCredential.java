package io.interlock.replica;

import io.interlock.protocol.http.LogTime;
import org.jspecify.annotations.Nullable;

/**
 * What the leader checks again when it runs an operation, because the receiving replica authenticated it earlier, and on
 * an older state.
 *
 * @param tokenHash the hash of the local token, which must still be registered; null for other credentials
 * @param validityMs how long the credential remains valid, from the submission of the operation
 * @param deadline the log time after which the client no longer wants a request decided; null if it has stated none
 */
public record RequestCredential(
        @Nullable String tokenHash,
        long validityMs,
        @Nullable LogTime deadline) {
    /** For the replica's own operations. */
    public static final RequestCredential INTERNAL = new RequestCredential(null, Long.MAX_VALUE);

    public RequestCredential(@Nullable String tokenHash, long validityMs) {
        this(tokenHash, validityMs, null);
    }

    public RequestCredential withDeadline(LogTime newDeadline) {
        return new RequestCredential(tokenHash, validityMs, newDeadline);
    }
}
