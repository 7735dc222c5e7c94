package io.interlock.server.http.routing;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Buffers request bodies, within a limit for each request and a limit for all partly received ones together. */
final class BodyReader {
    private static final int MAX_TOTAL_BYTES = 320 << 20;

    /** Bodies up to this size do not count toward the total, so that uploads never cause a command to be shed. */
    private static final int UNCOUNTED_BYTES = 4 << 10;

    private final Semaphore availableBytes = new Semaphore(MAX_TOTAL_BYTES);

    /** Must run on the event loop of {@code request}. */
    CompletableFuture<Buffer> readBody(HttpServerRequest request, int maxBytes) {
        CompletableFuture<Buffer> result = new CompletableFuture<>();
        Buffer body = Buffer.buffer();
        request.handler(chunk -> {
            if (result.isDone()) {
                return;
            }
            int newLength = body.length() + chunk.length();
            if (newLength > maxBytes) {
                result.completeExceptionally(new ProblemException(413, "The body exceeds " + maxBytes + " bytes"));
            } else if (availableBytes.tryAcquire(countBytes(newLength) - countBytes(body.length()))) {
                body.appendBuffer(chunk);
            } else {
                result.completeExceptionally(new ProblemException(429, "Too many uploads are in progress"));
            }
        });
        request.exceptionHandler(error -> result.completeExceptionally(
                new ProblemException(400, "The body is incomplete: " + error.getMessage())));
        request.endHandler(ignored -> result.complete(body));
        request.resume();
        return result.whenComplete((value, error) -> availableBytes.release(countBytes(body.length())));
    }

    private static int countBytes(int bodyLength) {
        return Math.max(0, bodyLength - UNCOUNTED_BYTES);
    }
}
