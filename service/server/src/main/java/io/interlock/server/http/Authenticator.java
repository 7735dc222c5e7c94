package io.interlock.server.http;

import io.interlock.core.api.User;
import io.interlock.replica.ReplicaService;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.server.http.routing.Route.Access;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Resolves a bearer token, local or JWT, to an enabled user of the replicated state. */
final class Authenticator {
    private final ReplicaService service;
    private final @Nullable JwtVerifier jwtVerifier;

    Authenticator(ReplicaService service, @Nullable OidcSettings oidc, Executor workers) {
        this.service = service;
        this.jwtVerifier = oidc == null ? null : new JwtVerifier(oidc, workers);
    }

    CompletableFuture<User> authenticateToken(String token, Access access) {
        if (jwtVerifier != null && JwtVerifier.isJwt(token) && access != Access.USER) {
            throw new ProblemException(403, "This request needs a local token instead of a JWT");
        }
        CompletableFuture<Optional<User>> found = jwtVerifier != null && JwtVerifier.isJwt(token)
                ? jwtVerifier.verifyToken(token).thenCompose(service::findUser)
                : service.authenticateToken(token);
        return found.thenApply(user -> user.orElseThrow(() ->
                new ProblemException(401, "The token is unknown or revoked, or its user is unknown or disabled")));
    }
}
