package io.interlock.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.LogTime;
import io.interlock.protocol.http.Problem;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs the client against three scripted replicas. */
class ClientFailoverTest {
    private static final Acknowledgement REPLY = new Acknowledgement(7);
    private static final WhatIfRequest PREVIEW = new WhatIfRequest("Q0", Action.CLOSE, false, null, false);

    private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
    private final BlockingQueue<String> receivedBodies = new LinkedBlockingQueue<>();
    private InterlockClient client;

    @AfterEach
    void closeResources() {
        client.close();
        vertx.close().await();
    }

    @Test
    void repeatsTheSameRequestUntilAReplicaAnswers() {
        Session session = connect(60_000, List.of(request -> {}, failWith(503), ClientFailoverTest::sendReply));
        assertThat(session.commitNoOperation().join()).isEqualTo(REPLY);
        assertThat(Set.copyOf(receivedBodies)).singleElement().asString().contains("requestId");
    }

    @Test
    void givesItsFirstCallADeadlineAndRenewsItAfterAJumpOfLogTime() {
        List<LogTime> deadlines = new CopyOnWriteArrayList<>();
        Session session = connect(20_000, List.of(request -> {
            deadlines.add(LogTime.parseHeader(ApiHeaders.DEADLINE, request.getHeader(ApiHeaders.DEADLINE)));
            request.response().putHeader(ApiHeaders.LOG_TIME, "3:900000");
            if (deadlines.size() == 1) {
                failWith(410).accept(request);
            } else {
                sendReply(request);
            }
        }));

        assertThat(session.commitNoOperation().join()).isEqualTo(REPLY);

        assertThat(deadlines).map(LogTime::incarnation).containsExactly(3L, 3L);
        assertThat(deadlines.getFirst().timeMs()).isBetween(500_000L, 530_000L);
        assertThat(deadlines.getLast().timeMs()).isBetween(900_000L, 920_000L);
    }

    @Test
    void givesACommandWithoutAKeyOneForAllItsAttempts() {
        List<String> keys = new CopyOnWriteArrayList<>();
        Consumer<HttpServerRequest> recordKey = request -> keys.add(String.valueOf(request.getParam("requestId")));
        Session session = connect(60_000, List.of(recordKey, recordKey.andThen(failWith(409))));

        assertThatThrownBy(session.submitCommand(new Request.Command(null, "Q0", Action.OPEN, false, null, true))::join)
                .hasMessageContaining("HTTP 409");

        assertThat(keys).doesNotContain("null").containsOnly(keys.getFirst());
    }

    @Test
    void readsTheCodesAndFieldsOfANewerReplica() {
        Session session = connect(60_000, List.of(request -> request.response().end(formatPreview("REFUSED"))));
        assertThat(session.previewCommand(PREVIEW).join().reasons())
                .extracting(Reason::code, Reason::message)
                .containsExactly(tuple(ReasonCode.UNRECOGNIZED, "Too hot."));
    }

    @Test
    void neverGuessesAnUnknownOutcome() {
        Session session = connect(60_000, List.of(request -> request.response().end(formatPreview("DEFERRED"))));
        assertThatThrownBy(session.previewCommand(PREVIEW)::join).hasStackTraceContaining("DEFERRED");
    }

    @Test
    void readsAProblemWithAnExtensionMember() {
        Session session = connect(
                60_000, List.of(request -> request.response().setStatusCode(409).end("""
                {"type": "about:blank", "title": "Conflict", "status": 409, "detail": "scripted", "hint": 1}""")));
        assertThatThrownBy(session.commitNoOperation()::join).hasRootCauseMessage("scripted (HTTP 409)");
    }

    private static String formatPreview(String outcome) {
        return """
                {"outcome": "%s", "networkVersion": 1, "newField": [1], "reasons": [
                 {"code": "OVERHEATING", "mode": "LOCKED", "certainty": "CERTAIN", "message": "Too hot."}]}""".formatted(outcome);
    }

    @Test
    void failsOverAfterALostConnection() {
        assertThat(connect(60_000, List.of(ClientFailoverTest::closeConnection, ClientFailoverTest::sendReply))
                        .commitNoOperation()
                        .join())
                .isEqualTo(REPLY);
    }

    @Test
    void movesALongRunningCallAwayFromAPausedReplica() {
        HttpServer paused = vertx.createHttpServer()
                .requestHandler(request -> {})
                .listen(0, "127.0.0.1")
                .await();
        client = InterlockClient.connect(
                ClientSettings.of(List.of("http://127.0.0.1:" + paused.actualPort(), startReplica(failWith(404))), null)
                        .withTimeoutMs(60_000));
        assertThatThrownBy(client.openSession("token").getModel()::join).hasMessageContaining("HTTP 404");
    }

    @Test
    void doesNotRetryBadInput() {
        Session session = connect(60_000, List.of(failWith(409)));
        assertThatThrownBy(session.commitNoOperation()::join).hasRootCauseMessage("scripted (HTTP 409)");
        assertThat(receivedBodies).hasSize(1);
    }

    @Test
    void sendsAKeyWithReservedCharactersUnchanged() {
        Session session = connect(
                60_000,
                List.of(request -> request.response()
                        .setStatusCode(409)
                        .end(Buffer.buffer(Json.write(Map.of(
                                "type",
                                "about:blank",
                                "title",
                                "Conflict",
                                "status",
                                409,
                                "detail",
                                request.getParam("requestId")))))));
        assertThatThrownBy(session.withRequestIds(() -> "WO#1 & 5%+").cancelPermit("p-1")::join)
                .hasRootCauseMessage("WO#1 & 5%+ (HTTP 409)");
    }

    @Test
    void reportsAnUnknownOutcomeIfTheCredentialEndsAfterALostReply() {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        Session session = connect(60_000, List.of(request -> {
            if (isFirst.getAndSet(false)) {
                closeConnection(request);
            } else {
                failWith(401).accept(request);
            }
        }));
        assertThatThrownBy(session.commitNoOperation()::join)
                .hasMessageContaining("HTTP 401")
                .hasMessageEndingWith("(HTTP 503)");
        assertThatThrownBy(session.commitNoOperation()::join).hasRootCauseMessage("scripted (HTTP 401)");
    }

    @Test
    void reportsAnUnknownOutcomeAtTheTimeout() {
        assertThatThrownBy(connect(300, List.of(request -> {}, request -> {})).commitNoOperation()::join)
                .hasMessageContaining("HTTP 503");
    }

    @Test
    void neverRepeatsARequestWithoutIdempotencyKey() {
        Session session = connect(
                60_000,
                List.of(
                        ClientFailoverTest::closeConnection,
                        ClientFailoverTest::closeConnection,
                        ClientFailoverTest::closeConnection));
        assertThatThrownBy(session.getAdministration().transferLeadership()::join)
                .hasMessageContaining("HTTP 503");
        assertThat(receivedBodies).hasSize(1);
    }

    @Test
    void downloadsFromAnotherReplicaIfOneHasNoQuorum() {
        Session session = connect(
                60_000, List.of(failWith(503), request -> request.response().end("backup")));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        session.getAdministration().downloadBackup(output).join();
        assertThat(output.toString(UTF_8)).isEqualTo("backup");
    }

    @Test
    void neverRepeatsADownloadThatHasWrittenOutput() {
        CompletableFuture<HttpServerRequest> received = new CompletableFuture<>();
        Session session = connect(60_000, List.of(request -> {
            request.response().setChunked(true).write("part");
            received.complete(request);
        }));
        ByteArrayOutputStream output = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                closeConnection(received.join());
            }
        };
        assertThatThrownBy(session.getAdministration().downloadBackup(output)::join)
                .hasMessageContaining("HTTP 503");
        assertThat(output.toString(UTF_8)).isEqualTo("part");
    }

    @Test
    void limitsRetriesWhileTheClusterShedsLoad() {
        Session session = connect(
                60_000,
                List.of(request -> failWith(request.method().equals(HttpMethod.GET) ? 404 : 429)
                        .accept(request)));
        // This opens the connection. An attempt that times out while it waits for one is never received.
        assertThatThrownBy(session.getStatus()::join).hasMessageContaining("HTTP 404");
        receivedBodies.clear();
        long startNs = System.nanoTime();
        List<CompletableFuture<Acknowledgement>> calls =
                Stream.generate(session::commitNoOperation).limit(2000).toList();
        calls.forEach(call -> assertThatThrownBy(call::join).hasMessageContaining("HTTP 429"));
        int elapsedSeconds = 2 + (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
        assertThat(receivedBodies.size() - calls.size())
                .isBetween(1000, 1000 + calls.size() / 10 + 200 * elapsedSeconds);
    }

    @Test
    void failsPendingCallsWhenClosed() {
        CompletableFuture<Acknowledgement> call =
                connect(60_000, List.of(request -> {})).commitNoOperation();
        client.close();
        assertThatThrownBy(call::join).hasMessageContaining("closed");
    }

    @Test
    void resumesEventsWithoutLossOrRepetition() {
        Consumer<HttpServerRequest> streaming = request -> request.response()
                .end(
                        request.getParam("after") == null
                                ? "event: tag\ndata: 1\n\nid: 5\n\nevent: tag\ndata: 2\n\nevent: ta"
                                : "event: tag\ndata: 2\n\nevent: tag\ndata: " + request.getParam("after")
                                        + "\n\nid: 9\n\n");
        List<Integer> values = new CopyOnWriteArrayList<>();
        connect(60_000, List.of(streaming))
                .followEvents(Map.of(), event -> values.add(event.data().asInt()) && values.size() < 3)
                .join();
        assertThat(values).containsExactly(1, 2, 5);
    }

    @Test
    void resumesASilentEventStream() {
        Consumer<HttpServerRequest> streaming = request -> request.response()
                .setChunked(true)
                .write(request.getParam("after") == null ? "id: 5\n\n" : "event: tag\ndata: 1\n\nid: 6\n\n");

        assertThat(connect(60_000, List.of(streaming)).followEvents(Map.of(), event -> false))
                .succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void resumesEventsOnlyAfterASlowListenerHasReturned() {
        CompletableFuture<HttpServerRequest> first = new CompletableFuture<>();
        CompletableFuture<String> resumedAfter = new CompletableFuture<>();
        Consumer<HttpServerRequest> streaming = request -> {
            if (first.complete(request)) {
                request.response()
                        .setChunked(true)
                        .write("event: tag\ndata: 1\n\nid: 1\n\nevent: tag\ndata: 2\n\nid: 2\n\n");
            } else {
                resumedAfter.complete(request.getParam("after"));
                request.response().end("event: tag\ndata: 3\n\nid: 3\n\n");
            }
        };

        connect(60_000, List.of(streaming))
                .followEvents(Map.of(), event -> {
                    if (event.data().asInt() == 1) {
                        closeConnection(first.join());
                        resumedAfter
                                .copy()
                                .completeOnTimeout("", 1, TimeUnit.SECONDS)
                                .join();
                    }
                    return event.data().asInt() < 3;
                })
                .join();

        assertThat(resumedAfter).isCompletedWithValue("2");
    }

    @Test
    void appliesTheTimeoutToCancellations() {
        Session session = connect(300, List.of(request -> {}));

        assertThat(session.getOrders().cancelOrder("o-1", "test"))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withMessageContaining("HTTP 503");
    }

    @Test
    void reportsWhyAReplicaIsUnavailableInsteadOfALaterConnectionError() {
        AtomicBoolean hasAnswered = new AtomicBoolean();
        Session session = connect(3_000, List.of(request -> {
            if (hasAnswered.getAndSet(true)) {
                closeConnection(request);
            } else {
                failWith(503).accept(request);
            }
        }));

        assertThatThrownBy(session.commitNoOperation()::join).hasRootCauseMessage("scripted (HTTP 503)");
    }

    @Test
    void readsTheModeOfANewerRule() {
        Session session = connect(
                60_000, List.of(request -> request.response().end("{\"modes\": {\"OVERHEATING\": \"LOCKED\"}}")));

        assertThat(session.getAdministration().getRuleModes().join().modes()).containsOnlyKeys(ReasonCode.UNRECOGNIZED);
    }

    private static void sendReply(HttpServerRequest request) {
        request.response().end(Buffer.buffer(Json.write(REPLY)));
    }

    private static void closeConnection(HttpServerRequest request) {
        request.connection().close();
    }

    private static Consumer<HttpServerRequest> failWith(int status) {
        return request -> request.response()
                .setStatusCode(status)
                .end(Buffer.buffer(Json.write(new Problem("about:blank", "", status, "scripted"))));
    }

    private Session connect(long timeoutMs, List<Consumer<HttpServerRequest>> replicas) {
        client = InterlockClient.connect(
                ClientSettings.of(replicas.stream().map(this::startReplica).toList(), null)
                        .withTimeoutMs(timeoutMs));
        return client.openSession("token");
    }

    private String startReplica(Consumer<HttpServerRequest> behavior) {
        // As on a real replica, the stream limit exceeds the client's limit on pending calls.
        HttpServer server = vertx.createHttpServer(
                        new HttpServerOptions().setInitialSettings(new Http2Settings().setMaxConcurrentStreams(8192)))
                .requestHandler(request -> request.body().onSuccess(body -> {
                    if (request.path().startsWith("/health/")) {
                        request.response().putHeader(ApiHeaders.LOG_TIME, "3:500000");
                        request.response().end();
                    } else {
                        receivedBodies.add(body.toString());
                        behavior.accept(request);
                    }
                }));
        return "http://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort();
    }
}
