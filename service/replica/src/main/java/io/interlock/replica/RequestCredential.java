package io.interlock.replica;

import org.jspecify.annotations.Nullable;

/**
 * What the leader checks again when it runs an operation, because the receiving replica authenticated it earlier, and on
 * an older state.
 *
 * @param tokenHash the hash of the local token, which must still be registered; null for other credentials
 * @param validityMs how long the credential remains valid, from the submission of the operation
 */
public record RequestCredential(@Nullable String tokenHash, long validityMs) {
    /** For the replica's own operations. */
    public static final RequestCredential INTERNAL = new RequestCredential(null, Long.MAX_VALUE);
}
