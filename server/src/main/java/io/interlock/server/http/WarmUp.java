package io.interlock.server.http;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.User;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.SampleDecision;
import io.interlock.server.http.routing.RequestDispatcher;
import io.interlock.server.http.routing.Route;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Loads and compiles the HTTP part of the command path, so that the first command does not pay for it. The requests go
 * to a temporary loopback server whose only route returns a constant and has no access to the replica.
 */
final class WarmUp {
    private static final int REQUEST_COUNT = 150;
    private static final String HOST = "127.0.0.1";
    private static final String TEXT = "warm-up";

    private WarmUp() {}

    static void exerciseCommandPath(Vertx vertx) {
        Decision decision = SampleDecision.createDecision();
        Route route = Route.define(HttpMethod.POST, "/v1/{permitId}", TEXT).replyWith(Decision.class, exchange -> {
            Request.Dispatch dispatch = exchange.bindBody(Request.Dispatch.class);
            Json.read(
                    Json.write(new Request.Command(dispatch.requestId(), TEXT, Action.OPEN, false, null, false)),
                    Request.Command.class);
            return CompletableFuture.completedFuture(decision);
        });
        User user = new User(TEXT, List.of(), false, List.of(), true);
        RequestDispatcher dispatcher = new RequestDispatcher(
                List.of(route),
                (token, access) -> CompletableFuture.completedFuture(user),
                () -> TEXT,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        HttpServer server = vertx.createHttpServer()
                .requestHandler(dispatcher)
                .listen(0, HOST)
                .await();
        for (HttpVersion version : List.of(HttpVersion.HTTP_1_1, HttpVersion.HTTP_2)) {
            HttpClient client = vertx.createHttpClient(
                    new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));
            Context context = vertx.getOrCreateContext();
            for (int index = 0; index < REQUEST_COUNT; index++) {
                Future.<Buffer>future(promise -> context.runOnContext(ignored ->
                                sendRequest(client, server.actualPort()).onComplete(promise)))
                        .await();
            }
            client.close().await();
        }
        server.close().await();
    }

    private static Future<Buffer> sendRequest(HttpClient client, int port) {
        return client.request(HttpMethod.POST, port, HOST, "/v1/" + TEXT)
                .compose(request -> request.putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + TEXT)
                        .send(Buffer.buffer(Json.write(new Request.Dispatch(TEXT, TEXT)))))
                .compose(HttpClientResponse::body);
    }
}
