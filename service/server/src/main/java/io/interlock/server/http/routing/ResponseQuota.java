package io.interlock.server.http.routing;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;
import io.vertx.core.internal.http.HttpServerRequestInternal;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the response bytes that clients have not read yet, in total, by client and in time. Thread-safe. */
public final class ResponseQuota {
    private static final long CAPACITY_BYTES = 32 << 20;

    /** A smaller write is never refused, so that slow readers block neither previews nor heartbeats. */
    static final int UNCOUNTED_BYTES = 16 << 10;

    private static final long BASE_TIMEOUT_MS = 30_000;
    private static final long RESET_TIMEOUT_MS = 1_000;
    private static final long MIN_BYTES_PER_MS = 50;

    private final SharedQuota quota = new SharedQuota(CAPACITY_BYTES);

    public boolean hasCapacity(String client) {
        return quota.hasCapacity(client);
    }

    /** Starts {@code write} of {@code byteCount} bytes, or returns false. Aborts the response if it is read too slowly. */
    public boolean tryWrite(String client, HttpServerRequest request, int byteCount, Supplier<Future<Void>> write) {
        if (byteCount <= UNCOUNTED_BYTES) {
            var unused = write.get();
            return true;
        }
        if (!quota.tryAcquire(client, byteCount)) {
            return false;
        }
        limitReadTime(request, byteCount, Future.future(promise -> write.get().onComplete(promise)))
                .onComplete(result -> quota.release(client, byteCount));
        return true;
    }

    /** Returns the end of {@code transfer}, and aborts the response if that fails or takes too long for {@code byteCount}. */
    static Future<Void> limitReadTime(HttpServerRequest request, int byteCount, Future<Void> transfer) {
        return transfer.timeout(BASE_TIMEOUT_MS + byteCount / MIN_BYTES_PER_MS, TimeUnit.MILLISECONDS)
                .recover(error -> abortResponse(request));
    }

    /** Frees the unsent bytes of a response. A reset does that only on HTTP/2, and only if the client reads its socket. */
    static Future<Void> abortResponse(HttpServerRequest request) {
        if (request.version() != HttpVersion.HTTP_2) {
            closeSocket(request);
        } else if (!request.response().closed()) {
            request.response().reset(Http2Error.INTERNAL_ERROR.code());
            return ((HttpServerRequestInternal) request)
                    .context()
                    .timer(RESET_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .andThen(result -> {
                        if (!request.response().closed()) {
                            closeSocket(request);
                        }
                    });
        }
        return Future.succeededFuture();
    }

    /** Unlike {@code HttpConnection.close}, it does not wait until the client has read what is queued. */
    static void closeSocket(HttpServerRequest request) {
        Channel channel = ((HttpServerConnection) request.connection())
                .channelHandlerContext()
                .channel();
        channel.eventLoop().execute(() -> {
            ChannelHandlerContext firstHandler = channel.pipeline().firstContext();
            if (firstHandler != null) {
                var unused = firstHandler.close();
            }
        });
    }
}
