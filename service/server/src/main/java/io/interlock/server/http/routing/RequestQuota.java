package io.interlock.server.http.routing;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the heap that requests hold, from their header until their response is read. Thread-safe. */
final class RequestQuota {
    /** Covers the objects of a stream, and the part of its body that {@link BodyReader} does not count. */
    private static final int REQUEST_OVERHEAD_BYTES = 8 << 10;

    private static final int HEADER_OVERHEAD_BYTES = 128;

    /** Separate from the other two, so that clients without a token cannot lock out users. */
    private final SharedQuota userQuota =
            new SharedQuota(Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 8));

    private final SharedQuota anonymousQuota = new SharedQuota(32 << 20);

    /** For the responses to requests that were not admitted. */
    private final SharedQuota rejectionQuota = new SharedQuota(32 << 20);

    /** The charge for one request. Used on the event loop of its connection. */
    final class Reservation {
        private final HttpServerRequest request;
        private final Promise<Void> streamClosure = Promise.promise();
        private @Nullable SharedQuota quota;
        private String client;
        private long byteCount;

        Reservation(HttpServerRequest request) {
            this.request = request;
            client = request.remoteAddress().hostAddress();
            // The URI is also held as a path, as its segments and as parameters.
            byteCount = REQUEST_OVERHEAD_BYTES
                    + 4L * requireNonNullElse(request.uri(), "").length();
            request.headers()
                    .forEach((name, value) ->
                            byteCount += HEADER_OVERHEAD_BYTES + 2L * (name.length() + value.length()));
            request.response().closeHandler(streamClosure::tryComplete);
        }

        /** Charges {@code user}, or the client's address if it is null. Throws status 429 if that quota is exhausted. */
        void admitRequest(@Nullable String user) {
            SharedQuota selected = user == null ? anonymousQuota : userQuota;
            String owner = requireNonNullElse(user, client);
            if (!selected.tryAcquire(owner, byteCount)) {
                throw new ProblemException(429, "Too many requests of this client are unanswered or unread");
            }
            quota = selected;
            client = owner;
        }

        /** Returns whether the admitted request's client is still within its quota. */
        boolean hasCapacity() {
            return requireNonNull(quota).hasCapacity(client);
        }

        /**
         * Ends the response with {@code write}, which has {@code totalBytes}, {@code unchargedBytes} of them in no other quota.
         * If not even a rejection fits, it closes the connection instead.
         */
        Future<Void> endResponse(int unchargedBytes, int totalBytes, Supplier<Future<Void>> write) {
            if (quota == null) {
                if (!rejectionQuota.tryAcquire(client, byteCount)) {
                    ResponseQuota.closeSocket(request);
                    return Future.succeededFuture();
                }
                quota = rejectionQuota;
            }
            quota.addAmount(client, unchargedBytes);
            byteCount += unchargedBytes;
            Future<Void> written = Future.future(promise -> write.get().onComplete(promise));
            // An HTTP/2 stream also stays open while the client does not end its request.
            releaseAfter(ResponseQuota.limitReadTime(
                    request, totalBytes, isMultiplexed() ? streamClosure.future() : written));
            return written;
        }

        /** Ends the reservation of a request whose handler wrote the response itself, or whose client has left. */
        void releaseAtClose() {
            releaseAfter(isMultiplexed() ? streamClosure.future() : Future.succeededFuture());
        }

        /** An HTTP/1 connection has one request at a time, so the connection limit bounds those. */
        private boolean isMultiplexed() {
            return request.version() == HttpVersion.HTTP_2;
        }

        private void releaseAfter(Future<Void> end) {
            end.onComplete(result -> {
                if (quota != null) {
                    quota.release(client, byteCount);
                }
            });
        }
    }
}
