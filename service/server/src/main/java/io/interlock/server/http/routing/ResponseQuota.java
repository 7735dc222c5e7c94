package io.interlock.server.http.routing;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the response bytes that clients have not read yet, in total, by client and in time. Thread-safe. */
public final class ResponseQuota {
    private static final long CAPACITY_BYTES = 32 << 20;

    /** A smaller write is never refused, so that slow readers block neither previews nor heartbeats. */
    private static final int UNCOUNTED_BYTES = 16 << 10;

    private static final long BASE_TIMEOUT_MS = 30_000;
    private static final long MIN_BYTES_PER_MS = 50;

    private final SharedQuota quota = new SharedQuota(CAPACITY_BYTES);

    public boolean hasCapacity(String client) {
        return quota.hasCapacity(client);
    }

    /** Starts {@code write} of {@code byteCount} bytes, or returns false. Aborts the response if it is read too slowly. */
    public boolean tryWrite(String client, HttpServerResponse response, int byteCount, Supplier<Future<Void>> write) {
        if (byteCount <= UNCOUNTED_BYTES) {
            var unused = write.get();
            return true;
        }
        if (!quota.tryAcquire(client, byteCount)) {
            return false;
        }
        Future.<Void>future(promise -> write.get().onComplete(promise))
                .timeout(BASE_TIMEOUT_MS + byteCount / MIN_BYTES_PER_MS, TimeUnit.MILLISECONDS)
                .onFailure(error -> response.reset())
                .onComplete(result -> quota.release(client, byteCount));
        return true;
    }
}
