package io.interlock.client;

import io.interlock.core.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of an {@link InterlockClient}.
 *
 * @param urls the base URLs of the replicas
 * @param caCertificate the PEM certificate to trust for HTTPS; the JVM's trust store if null
 * @param retryDelayMs the time without a response after which a request is also sent to another replica
 * @param timeoutMs the time after which a request fails with status 503, retries included
 */
public record ClientSettings(List<String> urls, @Nullable Path caCertificate, long retryDelayMs, long timeoutMs) {
    public static final long DEFAULT_RETRY_DELAY_MS = 50;
    public static final long DEFAULT_TIMEOUT_MS = 10_000;

    public ClientSettings {
        if (urls.isEmpty()) {
            throw new InvalidInputException("urls must contain at least one replica URL");
        }
        if (retryDelayMs < 1 || timeoutMs < 1) {
            throw new InvalidInputException(
                    "retryDelayMs (%d) and timeoutMs (%d) must be positive".formatted(retryDelayMs, timeoutMs));
        }
        urls = List.copyOf(urls);
    }

    public static ClientSettings of(List<String> urls, @Nullable Path caCertificate) {
        return new ClientSettings(urls, caCertificate, DEFAULT_RETRY_DELAY_MS, DEFAULT_TIMEOUT_MS);
    }

    public static ClientSettings of(ClusterFile cluster) {
        String caCertificate = cluster.caCertificate();
        return of(cluster.getReplicaUrls(), caCertificate == null ? null : Path.of(caCertificate));
    }

    public ClientSettings withRetryDelayMs(long newRetryDelayMs) {
        return new ClientSettings(urls, caCertificate, newRetryDelayMs, timeoutMs);
    }

    public ClientSettings withTimeoutMs(long newTimeoutMs) {
        return new ClientSettings(urls, caCertificate, retryDelayMs, newTimeoutMs);
    }
}
