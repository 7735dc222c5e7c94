package io.interlock.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SigningKeyCacheTest {
    private final JWKSet oldKeys = new JWKSet();
    private final AtomicLong clockNs = new AtomicLong();
    private volatile CompletableFuture<JWKSet> response = CompletableFuture.completedFuture(oldKeys);
    private final SigningKeyCache cache = new SigningKeyCache(() -> response.get(), clockNs::get);

    @BeforeEach
    void loadOldKeys() {
        assertThat(cache.getKeys(keys -> true).join()).isSameAs(oldKeys);
        response = new CompletableFuture<>();
    }

    @Test
    void servesCachedKeysWhileProviderHangs() {
        clockNs.set(SigningKeyCache.REFRESH_INTERVAL.toNanos() * 2);
        CompletableFuture<JWKSet> unknownKey = cache.getKeys(keys -> false);
        assertThat(cache.getKeys(keys -> true).getNow(null)).isSameAs(oldKeys);
        assertThat(unknownKey).isNotDone();

        JWKSet newKeys = new JWKSet();
        response.complete(newKeys);
        assertThat(unknownKey.join()).isSameAs(newKeys);
        assertThat(cache.getKeys(keys -> true).getNow(null)).isSameAs(newKeys);
    }

    @Test
    void limitsDownloadsForUnknownKeys() {
        clockNs.set(SigningKeyCache.MIN_DOWNLOAD_INTERVAL.toNanos() - 1);
        assertThat(cache.getKeys(keys -> false).getNow(null)).isSameAs(oldKeys);
    }

    @Test
    void rejectsKeysAfterALongOutage() {
        clockNs.set(SigningKeyCache.MAX_KEY_AGE.toNanos());
        response.completeExceptionally(new IOException("connection refused"));
        assertThatThrownBy(() -> cache.getKeys(keys -> true).join()).hasMessageContaining("connection refused");
    }
}
