package io.interlock.server.http.routing;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Buffers request bodies, within a limit for each request and a limit for those of all unanswered requests together. */
final class BodyReader {
    /** One user gets half, which exceeds the largest model upload. */
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 5;

    /** Bodies up to this size do not count toward the total, so that uploads never cause a command to be shed. */
    private static final int UNCOUNTED_BYTES = 4 << 10;

    private static final long BASE_TIMEOUT_MS = 10_000;

    private static final long MIN_BYTES_PER_MS = 1_000;

    private static final Pattern EMPTY_BODY = Pattern.compile("\\s*+(\\{\\s*+}\\s*+)?");

    private final SharedQuota quota = new SharedQuota(MAX_TOTAL_BYTES);

    /** Passes the body to {@code handler}, and charges it until that has a result. Must run on the event loop of {@code request}. */
    <T> CompletableFuture<T> readBody(
            HttpServerRequest request, Route route, String client, Function<Buffer, CompletableFuture<T>> handler) {
        if (route.method().equals(HttpMethod.GET)) {
            request.resume();
            return handler.apply(Buffer.buffer());
        }
        int maxBytes = route.maxBodyBytes();
        checkHeaders(request, route);
        CompletableFuture<Buffer> result = new CompletableFuture<>();
        Vertx vertx = Vertx.currentContext().owner();
        long timeoutMs = BASE_TIMEOUT_MS + maxBytes / MIN_BYTES_PER_MS;
        long timerId = vertx.setTimer(
                timeoutMs,
                ignored -> result.completeExceptionally(
                        new ProblemException(408, "The body did not arrive within " + timeoutMs / 1_000 + " s")));
        Buffer body = Buffer.buffer();
        request.handler(chunk -> {
            if (result.isDone()) {
                return;
            }
            int newLength = body.length() + chunk.length();
            if (newLength > maxBytes) {
                result.completeExceptionally(createSizeError(route));
            } else if (quota.tryAcquire(client, countBytes(newLength) - countBytes(body.length()))) {
                body.appendBuffer(chunk);
            } else {
                result.completeExceptionally(new ProblemException(429, "Too many uploads are in progress"));
            }
        });
        request.exceptionHandler(error -> result.completeExceptionally(
                new ProblemException(400, "The body is incomplete: " + error.getMessage())));
        request.endHandler(ignored -> {
            if (route.requestBody() == null
                    && !EMPTY_BODY.matcher(body.toString()).matches()) {
                result.completeExceptionally(new ProblemException(
                        400,
                        "This request takes no body; its query parameters are "
                                + route.queryParameters().keySet()));
            } else {
                result.complete(body);
            }
        });
        request.resume();
        return result.whenComplete((value, error) -> vertx.cancelTimer(timerId))
                .thenCompose(handler)
                .whenComplete((value, error) -> quota.release(client, countBytes(body.length())));
    }

    private static void checkHeaders(HttpServerRequest request, Route route) {
        String encoding = Objects.requireNonNullElse(request.getHeader(HttpHeaders.CONTENT_ENCODING), "identity");
        if (!encoding.equalsIgnoreCase("identity") && !(encoding.equalsIgnoreCase("gzip") && route.acceptsGzip())) {
            throw new ProblemException(415, "This request does not accept the Content-Encoding " + encoding);
        }
        // Netty has validated the number.
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (length != null && Long.parseLong(length) > route.maxBodyBytes()) {
            throw createSizeError(route);
        }
    }

    private static ProblemException createSizeError(Route route) {
        return new ProblemException(
                413,
                "The body exceeds " + route.maxBodyBytes() + " bytes"
                        + (route.acceptsGzip() ? "; compress it with gzip" : ""));
    }

    private static int countBytes(int bodyLength) {
        return Math.max(0, bodyLength - UNCOUNTED_BYTES);
    }
}
