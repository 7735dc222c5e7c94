package io.interlock.client;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import java.io.OutputStream;
import java.util.concurrent.TimeoutException;

/** Copies a response to a blocking stream, with backpressure. Confined to the response's event loop. */
final class BodyCopier {
    /** An export with few matches sends nothing while it scans the archive. */
    static final long DOWNLOAD_IDLE_TIMEOUT_MS = 3_600_000;

    private final Context context = Vertx.currentContext();
    private final Promise<Void> end = Promise.promise();
    private final HttpClientResponse response;
    private final OutputStream output;
    private final long idleTimeoutMs;
    private Future<?> lastWrite = Future.succeededFuture();
    private long timerId;

    /** The copy fails if the server sends nothing for {@code idleTimeoutMs}. The time in {@code output} does not count. */
    BodyCopier(HttpClientResponse response, OutputStream output, long idleTimeoutMs) {
        this.response = response;
        this.output = output;
        this.idleTimeoutMs = idleTimeoutMs;
    }

    /** Nothing is written after the result is complete, so the caller can then resume from what was written. */
    Future<Void> copyBody() {
        startIdleTimer();
        response.exceptionHandler(end::tryFail).endHandler(end::tryComplete).handler(this::writeChunk);
        return end.future()
                .andThen(result -> context.owner().cancelTimer(timerId))
                .transform(result -> lastWrite.compose(written -> end.future()));
    }

    private void writeChunk(Buffer chunk) {
        if (end.future().isComplete()) {
            return;
        }
        context.owner().cancelTimer(timerId);
        response.pause();
        lastWrite = context.executeBlocking(() -> {
                    output.write(chunk.getBytes());
                    output.flush();
                    return chunk;
                })
                .onSuccess(written -> {
                    startIdleTimer();
                    response.resume();
                })
                .onFailure(this::abortCopy);
    }

    private void startIdleTimer() {
        if (!end.future().isComplete()) {
            timerId = context.owner()
                    .setTimer(
                            idleTimeoutMs,
                            id -> abortCopy(new TimeoutException("no data for " + idleTimeoutMs + " ms")));
        }
    }

    private void abortCopy(Throwable error) {
        end.tryFail(error);
        response.request().reset();
    }
}
