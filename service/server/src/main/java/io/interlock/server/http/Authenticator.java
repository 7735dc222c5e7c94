package io.interlock.server.http;

import io.interlock.core.api.Rejection;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.replica.ReplicaService;
import io.interlock.server.http.routing.Authentication;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.server.http.routing.Route.Access;
import io.vertx.core.Vertx;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Resolves a bearer token, local or JWT, to an enabled user of the replicated state. */
final class Authenticator {
    private final ReplicaService service;
    private final @Nullable JwtVerifier jwtVerifier;

    Authenticator(ReplicaService service, @Nullable OidcSettings oidc, Executor workers, Vertx vertx) {
        this.service = service;
        JwtVerifier verifier = oidc == null ? null : new JwtVerifier(oidc, workers);
        if (verifier != null) {
            vertx.setPeriodic(1, SigningKeyCache.REFRESH_INTERVAL.toMillis(), timerId -> verifier.refreshKeys());
        }
        jwtVerifier = verifier;
    }

    CompletableFuture<Authentication> authenticateToken(String token, Access access) {
        if (jwtVerifier != null && JwtVerifier.isJwt(token) && access != Access.USER) {
            throw new ProblemException(403, "This request needs a local token instead of a JWT");
        }
        return jwtVerifier != null && JwtVerifier.isJwt(token)
                ? jwtVerifier
                        .verifyToken(token)
                        .thenCompose(jwt -> findJwtUser(jwt.user())
                                .thenApply(user -> new Authentication(requireUser(user), null, jwt.expiry())))
                : service.authenticateToken(token)
                        .thenApply(user -> new Authentication(requireUser(user), Tokens.hashToken(token), null));
    }

    private static User requireUser(Optional<User> user) {
        return user.orElseThrow(() -> new ProblemException(401, Rejection.INVALID_TOKEN.message()));
    }

    /** Names must match exactly, because a provider may give two people names that differ only in case. */
    private CompletableFuture<Optional<User>> findJwtUser(String name) {
        return service.findUserIgnoringCase(name).thenApply(user -> {
            if (user.isPresent() && !user.get().name().equals(name)) {
                throw new ProblemException(
                        401,
                        "The JWT names the user '%s', which differs in letter case from the account '%s'; correct the name at the provider, or choose another oidc.userClaim"
                                .formatted(name, user.get().name()));
            }
            return user;
        });
    }
}
