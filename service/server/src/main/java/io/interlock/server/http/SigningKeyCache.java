package io.interlock.server.http;

import com.nimbusds.jose.jwk.JWKSet;
import io.interlock.server.http.routing.ProblemException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The signing keys of an OpenID Connect provider. Unlike the cache of the JWT library, it blocks no caller during a
 * download, so a provider that hangs delays only the tokens of a key that is not cached. Thread-safe.
 */
final class SigningKeyCache {
    static final Duration REFRESH_INTERVAL = Duration.ofMinutes(5);
    static final Duration MIN_DOWNLOAD_INTERVAL = Duration.ofSeconds(10);
    /** Keys stay usable this long while the provider is unreachable. */
    static final Duration MAX_KEY_AGE = Duration.ofHours(12);

    private record CachedKeys(JWKSet keys, long downloadTimeNs) {}

    private final Callable<JWKSet> downloader;
    private final LongSupplier clockNs;
    private volatile @Nullable CachedKeys cached;
    private @Nullable CompletableFuture<JWKSet> download;
    private long downloadStartNs;

    SigningKeyCache(Callable<JWKSet> downloader, LongSupplier clockNs) {
        this.downloader = downloader;
        this.clockNs = clockNs;
    }

    /** Returns the cached keys if {@code hasKey} accepts them, and otherwise those of a recent download. */
    CompletableFuture<JWKSet> getKeys(Predicate<JWKSet> hasKey) {
        CachedKeys current = cached;
        return current != null
                        && clockNs.getAsLong() - current.downloadTimeNs() < MAX_KEY_AGE.toNanos()
                        && hasKey.test(current.keys())
                ? CompletableFuture.completedFuture(current.keys())
                : refreshKeys();
    }

    /** Starts a download, unless one is running or started within {@link #MIN_DOWNLOAD_INTERVAL}. */
    synchronized CompletableFuture<JWKSet> refreshKeys() {
        long nowNs = clockNs.getAsLong();
        if (download == null || (download.isDone() && nowNs - downloadStartNs >= MIN_DOWNLOAD_INTERVAL.toNanos())) {
            downloadStartNs = nowNs;
            download = CompletableFuture.supplyAsync(
                    this::downloadKeys, Thread.ofPlatform().daemon().name("oidc-keys")::start);
        }
        return download;
    }

    private JWKSet downloadKeys() {
        try {
            JWKSet keys = downloader.call();
            cached = new CachedKeys(keys, clockNs.getAsLong());
            return keys;
        } catch (Exception e) {
            throw new ProblemException(503, "Cannot load the keys of the OIDC provider: " + e.getMessage());
        }
    }
}
