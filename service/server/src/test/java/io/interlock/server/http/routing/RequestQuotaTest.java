package io.interlock.server.http.routing;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpClosedException;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Counts how much a client that neither reads responses nor gets its requests answered can make the server hold. */
@Timeout(300)
class RequestQuotaTest {
    private static final int ATTEMPT_COUNT = 3_000;

    private final CompletableFuture<Object> pendingReply = new CompletableFuture<>();
    private final AtomicInteger uploadCount = new AtomicInteger();
    private final TestDispatcher dispatcher = new TestDispatcher(
            Route.define(HttpMethod.GET, "/small", "")
                    .setAccess(Route.Access.PUBLIC)
                    .replyWith(String.class, exchange -> CompletableFuture.completedFuture("x".repeat(16_000))),
            Route.define(HttpMethod.POST, "/large", "")
                    .replyWith(String.class, exchange -> CompletableFuture.completedFuture("x".repeat(200_000))),
            Route.define(HttpMethod.POST, "/upload", "")
                    .acceptBody(String.class, 1 << 20)
                    .replyWith(String.class, exchange -> {
                        uploadCount.incrementAndGet();
                        return pendingReply;
                    }));
    private final HttpClientAgent stalledClient = dispatcher.createStalledClient();

    @AfterEach
    void closeDispatcher() {
        dispatcher.close();
    }

    @Test
    void closesTheConnectionOfUnreadErrors() {
        assertThatThrownBy(() -> findFirstOtherStatus(HttpMethod.GET, "/" + "a".repeat(8_000), 404))
                .isInstanceOfAny(HttpClosedException.class, IOException.class);
    }

    @Test
    void shedsAnAddressWithUnreadSmallResponsesButServesItsUsers() {
        assertThat(findFirstOtherStatus(HttpMethod.GET, "/small", 200)).isEqualTo(429);
        assertThat(getStatus(HttpMethod.POST, "/large")).isEqualTo(200);

        stalledClient.close().await();
        assertThat(waitUntil(() -> getStatus(HttpMethod.GET, "/small"), status -> status != 429))
                .isEqualTo(200);
    }

    @Test
    void shedsAUserWithUnreadRepliesToWrites() {
        assertThat(findFirstOtherStatus(HttpMethod.POST, "/large", 200)).isIn(429, 503);
        assertThat(getStatus(HttpMethod.POST, "/large")).isEqualTo(200);
    }

    @Test
    void releasesEachResponseThatWasRead() {
        assertThat(IntStream.range(0, ATTEMPT_COUNT).map(index -> getStatus(HttpMethod.GET, "/small")))
                .containsOnly(200);
    }

    @Test
    void chargesABodyUntilItsRequestIsAnswered() {
        Buffer body = Buffer.buffer(new byte[1 << 20]);
        long maxUploadCount = Runtime.getRuntime().maxMemory() / 8 / body.length();
        Future<HttpClientResponse> response;
        do {
            int previousCount = uploadCount.get();
            response = dispatcher
                    .createRequest(HttpMethod.POST, "/upload", "alice")
                    .send(body);
            waitUntil(response::isComplete, isAnswered -> isAnswered || uploadCount.get() > previousCount);
        } while (!response.isComplete() && uploadCount.get() < maxUploadCount);

        assertThat(response.result()).extracting(HttpClientResponse::statusCode).isEqualTo(429);
    }

    private int findFirstOtherStatus(HttpMethod method, String path, int usualStatus) {
        return IntStream.range(0, ATTEMPT_COUNT)
                .map(index -> stalledClient
                        .request(method, path)
                        .compose(request -> request.putHeader("Authorization", "Bearer alice")
                                .send())
                        .await()
                        .statusCode())
                .filter(status -> status != usualStatus)
                .findFirst()
                .orElse(usualStatus);
    }

    private int getStatus(HttpMethod method, String path) {
        return dispatcher.createRequest(method, path, "bob").send().await().statusCode();
    }
}
