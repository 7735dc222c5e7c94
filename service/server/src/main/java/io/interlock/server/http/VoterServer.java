package io.interlock.server.http;

import io.interlock.replication.ReplicationStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Serves the health checks and metrics of a log-only voter. It knows no users, so it has no API. */
public final class VoterServer implements AutoCloseable {
    private final Vertx vertx = ApiServer.createVertx(1);
    private final Supplier<ReplicationStatus> status;
    private final PrometheusMeterRegistry registry;

    private VoterServer(Supplier<ReplicationStatus> status, PrometheusMeterRegistry registry) {
        this.status = status;
        this.registry = registry;
    }

    public static VoterServer start(
            HttpSettings settings, Supplier<ReplicationStatus> status, PrometheusMeterRegistry registry) {
        HttpServerOptions options = ApiServer.createOptions(settings);
        Gauge.builder("interlock.replica.ready", () -> status.get().isReady() ? 1 : 0)
                .description("1 if this replica is ready")
                .register(registry);
        VoterServer server = new VoterServer(status, registry);
        try {
            server.vertx
                    .createHttpServer(options)
                    .requestHandler(server::handleRequest)
                    .listen()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            return server;
        } catch (CompletionException e) {
            server.close();
            throw ApiServer.createListenError(options, e);
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private void handleRequest(HttpServerRequest request) {
        ReplicationStatus current = status.get();
        switch (String.valueOf(request.path())) {
            case "/metrics" -> sendText(request, registry.scrape());
            case "/health/live" -> sendText(request, "live\n");
            case "/health/ready" -> {
                if (current.isReady()) {
                    sendText(request, "ready\n");
                } else {
                    sendUnavailable(request, current.detail());
                }
            }
            default -> sendUnavailable(request, current.replicaId() + " is a log-only voter; use another replica");
        }
    }

    private static void sendText(HttpServerRequest request, String text) {
        request.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
                .end(text);
    }

    /** Clients repeat a request with this status on another replica. */
    private static void sendUnavailable(HttpServerRequest request, String detail) {
        request.response()
                .setStatusCode(503)
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/problem+json")
                .end(JsonObject.of(
                                "type", "about:blank", "title", "Service Unavailable", "status", 503, "detail", detail)
                        .encode());
    }
}
