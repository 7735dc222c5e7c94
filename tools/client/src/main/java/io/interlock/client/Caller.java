package io.interlock.client;

import static io.interlock.protocol.http.PathSegments.encodeSegment;

import io.interlock.client.ApiCall.RetryPolicy;
import io.interlock.core.api.Request;
import io.interlock.protocol.codec.ExtensibleCodes;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Encodes the requests and decodes the responses of one user. */
final class Caller {
    private final InterlockClient client;
    private final String token;

    private final Supplier<String> requestIds;

    Caller(InterlockClient client, String token) {
        this(client, token, () -> UUID.randomUUID().toString());
    }

    private Caller(InterlockClient client, String token, Supplier<String> requestIds) {
        this.client = client;
        this.token = token;
        this.requestIds = requestIds;
    }

    Caller withRequestIds(Supplier<String> newRequestIds) {
        return new Caller(client, token, newRequestIds);
    }

    static String encodeQuery(Map<String, String> parameters) {
        return parameters.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + encodeSegment(entry.getValue()))
                .collect(Collectors.joining("&", "?", ""));
    }

    String createRequestId() {
        return requestIds.get();
    }

    /** Posts a fast, logged request. One without a {@code requestId} gets one, because it may be sent several times. */
    <T> CompletableFuture<T> postJson(String uri, Object body, Class<T> replyType) {
        boolean lacksKey = body instanceof Request request && request.requestId() == null;
        return sendJson(HttpMethod.POST, lacksKey ? appendRequestId(uri) : uri, body, RetryPolicy.COPIED, replyType);
    }

    /** Posts a fast request that changes nothing. */
    <T> CompletableFuture<T> postQuery(String uri, Object body, Class<T> replyType) {
        return sendJson(HttpMethod.POST, uri, body, RetryPolicy.HEDGED, replyType);
    }

    /** Sends a logged request that has no field besides its path parameter and a new {@code requestId}. */
    <T> CompletableFuture<T> sendAction(HttpMethod method, String uri, Class<T> replyType) {
        return sendJson(method, appendRequestId(uri), Map.of(), RetryPolicy.COPIED, replyType);
    }

    <T> CompletableFuture<T> sendJson(
            HttpMethod method, String uri, Object body, RetryPolicy policy, Class<T> replyType) {
        return sendBytes(method, uri, ApiHeaders.JSON, Json.writeRequest(body), policy, replyType);
    }

    <T> CompletableFuture<T> getResource(String uri, Class<T> type) {
        return sendBytes(HttpMethod.GET, uri, ApiHeaders.JSON, new byte[0], RetryPolicy.HEDGED, type);
    }

    <T> CompletableFuture<T> getLargeResource(String uri, Class<T> type) {
        return sendBytes(HttpMethod.GET, uri, ApiHeaders.JSON, new byte[0], RetryPolicy.AFTER_FAILURE, type);
    }

    <T> CompletableFuture<List<T>> getList(String uri, Class<T[]> arrayType) {
        return getResource(uri, arrayType).thenApply(List::of);
    }

    <T> CompletableFuture<T> sendBytes(
            HttpMethod method, String uri, String contentType, byte[] body, RetryPolicy policy, Class<T> replyType) {
        ApiCall call = new ApiCall(method, uri, token, contentType, Buffer.buffer(body), policy);
        return client.executeCall(call, HttpClientResponse::body).thenApply(reply -> decodeReply(reply, replyType));
    }

    /** Copies a response to {@code output} as it arrives. A later retry would repeat output, so there is none. */
    CompletableFuture<Void> downloadTo(String uri, OutputStream output) {
        return downloadTo(uri, output, BodyCopier.DOWNLOAD_IDLE_TIMEOUT_MS);
    }

    CompletableFuture<Void> downloadTo(String uri, OutputStream output, long idleTimeoutMs) {
        ApiCall call =
                new ApiCall(HttpMethod.GET, uri, token, ApiHeaders.JSON, Buffer.buffer(), RetryPolicy.BEFORE_BODY);
        return client.executeCall(call, response -> new BodyCopier(response, output, idleTimeoutMs).copyBody());
    }

    private String appendRequestId(String uri) {
        return uri + encodeQuery(Map.of("requestId", createRequestId()));
    }

    private static <T> T decodeReply(Buffer reply, Class<T> type) {
        try {
            return ExtensibleCodes.REPLY_READER.readValue(reply.getBytes(), type);
        } catch (IOException e) {
            throw new UncheckedIOException("the response is not a valid " + type.getSimpleName(), e);
        }
    }
}
