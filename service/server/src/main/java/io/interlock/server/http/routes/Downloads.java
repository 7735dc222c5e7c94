package io.interlock.server.http.routes;

import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ProblemException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Streams responses of any size from a worker thread, which blocks while the client is slow. */
final class Downloads {
    private static final int MAX_CONCURRENT_DOWNLOADS = 2;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long WRITE_TIMEOUT_SECONDS = 30;

    private final Semaphore slots = new Semaphore(MAX_CONCURRENT_DOWNLOADS);

    /** Ends the response when the future of {@code writer} completes. An error before the first chunk keeps its status. */
    CompletableFuture<?> streamResponse(
            Exchange exchange, String mediaType, Function<OutputStream, CompletableFuture<?>> writer) {
        if (!slots.tryAcquire()) {
            throw new ProblemException(429, MAX_CONCURRENT_DOWNLOADS + " downloads are already in progress");
        }
        HttpServerResponse response =
                exchange.request().response().setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, mediaType);
        return writer.apply(new BufferedOutputStream(new ResponseStream(response), CHUNK_BYTES))
                .whenComplete((result, error) -> slots.release())
                .thenRun(response::end);
    }

    /** Adapts {@code writer} to a stage of a future. The stage returns its argument. */
    static <T> Function<T, T> createStage(ContentWriter<T> writer) {
        return source -> {
            try {
                writer.writeContent(source);
                return source;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    interface ContentWriter<T> {
        void writeContent(T source) throws IOException;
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
