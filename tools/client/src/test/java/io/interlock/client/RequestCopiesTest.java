package io.interlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Acknowledgement;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs the client against three scripted replicas, of which the first leads until it is paused. Each sheds status requests. */
class RequestCopiesTest {
    private static final Acknowledgement REPLY = new Acknowledgement(7);
    private static final int SUCCESSOR_INDEX = 2;

    private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
    private final List<Boolean> successorCopyFlags = new CopyOnWriteArrayList<>();
    private final List<Integer> attemptIndexes = new CopyOnWriteArrayList<>();
    private final AtomicInteger remainingShedCount = new AtomicInteger();
    private volatile boolean isLeaderPaused;
    private volatile int leaderIndex;

    @AfterEach
    void closeReplicas() {
        vertx.close().await();
    }

    @Test
    void takesTheAnswerToACopyAndThenPrefersTheNewLeader() {
        List<String> urls = IntStream.range(0, 3).mapToObj(this::startReplica).toList();
        // Copies leave after a tenth of the retry delay.
        try (InterlockClient client = InterlockClient.connect(
                ClientSettings.of(urls, null).withRetryDelayMs(10_000).withTimeoutMs(60_000))) {
            Session session = client.openSession("token");
            session.commitNoOperation().join();
            isLeaderPaused = true;

            assertThat(session.commitNoOperation())
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(REPLY);
            assertThat(successorCopyFlags).containsExactly(true);
            session.commitNoOperation().join();
            assertThat(successorCopyFlags).containsExactly(true, false);
        }
    }

    @Test
    void sendsCopiesDuringAnOverloadOnceTheLeaderIsSilent() {
        List<String> urls = IntStream.range(0, 3).mapToObj(this::startReplica).toList();
        try (InterlockClient client = InterlockClient.connect(
                ClientSettings.of(urls, null).withRetryDelayMs(4_000).withTimeoutMs(60_000))) {
            Session session = client.openSession("token");
            session.commitNoOperation().join();
            var unused = session.getStatus();
            session.commitNoOperation().join();
            isLeaderPaused = true;

            assertThat(session.commitNoOperation()).succeedsWithin(Duration.ofMinutes(1));
            assertThat(successorCopyFlags).containsExactly(true);
        }
    }

    @Test
    void repeatsALoggedRequestOnlyAtTheLeaderThatShedIt() {
        List<String> urls = IntStream.range(0, 3).mapToObj(this::startReplica).toList();
        try (InterlockClient client = InterlockClient.connect(
                ClientSettings.of(urls, null).withRetryDelayMs(500).withTimeoutMs(60_000))) {
            Session session = client.openSession("token");
            session.commitNoOperation().join();
            attemptIndexes.clear();
            remainingShedCount.set(2);

            assertThat(session.commitNoOperation()).succeedsWithin(Duration.ofMinutes(1));
            assertThat(attemptIndexes).containsExactly(0, 0, 0);
        }
    }

    @Test
    void allowsNoCopyForASecondAfterAnOverload() {
        RetryBudget budget = new RetryBudget();
        assertThat(budget.tryAcquireCopies()).isTrue();

        budget.recordOverload();
        budget.recordElapsedTime(1_000);
        assertThat(budget.tryAcquireCopies()).isFalse();

        budget.recordElapsedTime(60_000);
        assertThat(Stream.generate(budget::tryAcquireCopies).takeWhile(isGranted -> isGranted))
                .hasSize(700);
    }

    private String startReplica(int index) {
        return "http://127.0.0.1:"
                + vertx.createHttpServer()
                        .requestHandler(request -> handleRequest(index, request))
                        .listen(0, "127.0.0.1")
                        .await()
                        .actualPort();
    }

    private void handleRequest(int index, HttpServerRequest request) {
        boolean isProbe = request.path().startsWith("/health/");
        if (index == 0 && isLeaderPaused) {
            return;
        }
        boolean isAttempt = !isProbe && !request.headers().contains(ApiHeaders.COPY);
        if (isAttempt) {
            attemptIndexes.add(index);
        }
        boolean isShed = request.path().equals("/v1/status") || (isAttempt && remainingShedCount.getAndDecrement() > 0);
        if (index == SUCCESSOR_INDEX && isLeaderPaused && !isProbe && !isShed) {
            successorCopyFlags.add(request.headers().contains(ApiHeaders.COPY));
            leaderIndex = index;
        }
        request.response()
                .putHeader(ApiHeaders.ROLE, index == leaderIndex ? "LEADER" : "FOLLOWER")
                .setStatusCode(isProbe || (index == leaderIndex && !isShed) ? 200 : ApiException.OVERLOADED)
                .end(Buffer.buffer(Json.write(REPLY)));
    }
}
