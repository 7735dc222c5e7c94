package io.interlock.server.warmup;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.Context;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of an operator to a plain HTTP server on the loopback interface. */
final class WarmUpClient {
    static final String HOST = "127.0.0.1";

    private final HttpClient client;
    private final Context context;
    private final int port;
    private final String token;

    WarmUpClient(Vertx vertx, HttpVersion version, int port, String token) {
        client = vertx.createHttpClient(
                new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));
        context = vertx.getOrCreateContext();
        this.port = port;
        this.token = token;
    }

    CompletableFuture<Decision> submitCommand(Request.Command command) {
        return sendRequest(HttpMethod.POST, "/v1/commands", command).thenApply(WarmUpClient::decodeDecision);
    }

    CompletableFuture<Buffer> submitCopy(Request.Command command) {
        return sendRequest(HttpMethod.POST, "/v1/commands", command, Map.of(ApiHeaders.COPY, "1"));
    }

    CompletableFuture<Decision> dispatchPermit(String permitId) {
        return sendRequest(
                        HttpMethod.POST,
                        "/v1/permits/" + permitId + "/dispatch",
                        new Request.Dispatch(permitId, permitId))
                .thenApply(WarmUpClient::decodeDecision);
    }

    /** Returns the body of the response, whatever its status. */
    CompletableFuture<Buffer> sendRequest(HttpMethod method, String path, Object body) {
        return sendRequest(method, path, body, Map.of());
    }

    private CompletableFuture<Buffer> sendRequest(
            HttpMethod method, String path, Object body, Map<String, String> headers) {
        Buffer content = method.equals(HttpMethod.GET) ? Buffer.buffer() : Buffer.buffer(Json.write(body));
        Promise<Buffer> reply = Promise.promise();
        context.runOnContext(ignored -> client.request(method, port, HOST, path)
                .onSuccess(request -> request.headers().addAll(headers))
                .compose(request -> request.putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token)
                        .putHeader(HttpHeaders.CONTENT_TYPE, ApiHeaders.JSON)
                        .send(content)
                        .compose(HttpClientResponse::body))
                .onComplete(reply));
        return reply.future().toCompletionStage().toCompletableFuture();
    }

    private static Decision decodeDecision(Buffer body) {
        return Json.read(body.getBytes(), Decision.class);
    }
}
