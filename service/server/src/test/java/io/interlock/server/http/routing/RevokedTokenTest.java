package io.interlock.server.http.routing;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.RejectedException;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Revokes a token after the dispatcher has accepted the header of a request. */
@Timeout(120)
class RevokedTokenTest {
    private final CompletableFuture<Object> reply = new CompletableFuture<>();
    private final TestDispatcher dispatcher = new TestDispatcher(
            Route.define(HttpMethod.GET, "/read", "").replyWith(String.class, exchange -> reply),
            Route.define(HttpMethod.DELETE, "/token", "").replyWith(String.class, exchange -> reply),
            Route.define(HttpMethod.POST, "/write", "")
                    .acceptJson(String.class)
                    .replyWith(String.class, exchange -> CompletableFuture.completedFuture("written")));

    @AfterEach
    void closeDispatcher() {
        dispatcher.close();
    }

    @Test
    void rejectsADelayedBody() {
        HttpClientRequest request =
                dispatcher.createRequest(HttpMethod.POST, "/write", "alice").setChunked(true);
        request.write("{").await();
        revokeAcceptedToken();
        request.end("}").await();

        assertThat(request.response().await().statusCode()).isEqualTo(401);
    }

    @Test
    void withholdsAReadWhoseBarrierRevealsTheRevocation() {
        var response =
                dispatcher.createRequest(HttpMethod.GET, "/read", "alice").send();
        revokeAcceptedToken();
        reply.complete("state");

        assertThat(response.await().statusCode()).isEqualTo(401);
    }

    @Test
    void withholdsTheAbsenceOfAResource() {
        var response =
                dispatcher.createRequest(HttpMethod.GET, "/read", "alice").send();
        revokeAcceptedToken();
        reply.completeExceptionally(RejectedException.createNotFound("tag", "t1"));

        assertThat(response.await().statusCode()).isEqualTo(401);
    }

    @Test
    void confirmsAWriteThatRevokedItsOwnToken() {
        var response =
                dispatcher.createRequest(HttpMethod.DELETE, "/token", "alice").send();
        revokeAcceptedToken();
        reply.complete("revoked");

        assertThat(response.await().statusCode()).isEqualTo(200);
    }

    private void revokeAcceptedToken() {
        waitUntil(dispatcher.authenticationCount::get, count -> count > 0);
        dispatcher.revokedTokens.add("alice");
    }
}
