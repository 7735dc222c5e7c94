package io.interlock.server.http.routes;

import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.server.http.routing.SharedQuota;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Streams responses of any size from a thread each, which blocks while the client is slow. */
final class Downloads {
    private static final int MAX_CONCURRENT_DOWNLOADS = 4;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long WRITE_TIMEOUT_SECONDS = 30;

    private final SharedQuota quota = new SharedQuota(MAX_CONCURRENT_DOWNLOADS);

    /** Writes the result of {@code query} and ends the response. An error before the first chunk keeps its status. */
    <T> CompletableFuture<?> streamResponse(
            Exchange exchange, String mediaType, Supplier<CompletableFuture<T>> query, ContentWriter<T> writer) {
        String user = exchange.getUser().name();
        if (!quota.tryAcquire(user, 1)) {
            throw new ProblemException(429, "Too many downloads are in progress");
        }
        HttpServerResponse response =
                exchange.request().response().setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, mediaType);
        return query.get()
                // Only the state behind the read barrier has every confirmed revocation.
                .thenCompose(source -> exchange.authorizer().get().thenApply(ignored -> source))
                .thenAcceptAsync(
                        source -> writeResponse(source, writer, response),
                        Thread.ofPlatform().name("download").daemon()::start)
                .whenComplete((result, error) -> quota.release(user, 1))
                .thenRun(response::end);
    }

    private static <T> void writeResponse(T source, ContentWriter<T> writer, HttpServerResponse response) {
        try {
            writer.writeContent(source, new BufferedOutputStream(new ResponseStream(response), CHUNK_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    interface ContentWriter<T> {
        void writeContent(T source, OutputStream output) throws IOException;
    }

    private static final class ResponseStream extends OutputStream {
        private final HttpServerResponse response;

        ResponseStream(HttpServerResponse response) {
            this.response = response;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            try {
                response.write(Buffer.buffer(length).appendBytes(bytes, offset, length))
                        .toCompletionStage()
                        .toCompletableFuture()
                        .orTimeout(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
            } catch (CompletionException e) {
                throw new IOException("the client stopped reading the response", e);
            }
        }
    }
}
