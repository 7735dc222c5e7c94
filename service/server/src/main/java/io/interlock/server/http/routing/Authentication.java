package io.interlock.server.http.routing;

import io.interlock.core.api.User;
import io.interlock.replica.RequestCredential;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The result of checking a bearer token.
 *
 * @param tokenHash the hash of a local token; null for a JWT
 * @param expiry the end of a JWT's validity; null for a local token
 */
public record Authentication(
        User user, @Nullable String tokenHash, @Nullable Instant expiry) {
    /** Returns the credential for an operation that is submitted now. */
    RequestCredential createCredential() {
        long validityMs = expiry == null
                ? Long.MAX_VALUE
                : Duration.between(Instant.now(), expiry).toMillis();
        if (validityMs <= 0) {
            throw createExpiryError();
        }
        return new RequestCredential(tokenHash, validityMs);
    }

    public static ProblemException createExpiryError() {
        return new ProblemException(401, "The JWT has expired");
    }
}
