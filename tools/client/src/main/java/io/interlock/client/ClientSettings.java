package io.interlock.client;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.net.PemTrustOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of an {@link InterlockClient}.
 *
 * @param urls the base URLs of the replicas
 * @param caCertificatePem the PEM certificate to trust for HTTPS; the JVM's trust store if null
 * @param retryDelayMs the time without a response after which a request is also sent to another replica
 * @param timeoutMs the time after which a request fails with status 503, retries included; long-running calls get 2 minutes more.
 *     No leader decides any other logged request once this time, or at least 3 s, has passed
 */
public record ClientSettings(List<String> urls, @Nullable String caCertificatePem, long retryDelayMs, long timeoutMs) {
    public static final long DEFAULT_RETRY_DELAY_MS = 50;
    public static final long DEFAULT_TIMEOUT_MS = 10_000;
    private static final int MAX_CERTIFICATE_BYTES = 1 << 20;

    /** Copies leave after this part of the retry delay, so that a successor has them before its election. */
    private static final int COPY_DELAY_DIVISOR = 10;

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
        String pem = caCertificate == null
                ? null
                : new String(FileAccess.readBytes(caCertificate, MAX_CERTIFICATE_BYTES), StandardCharsets.UTF_8);
        return new ClientSettings(urls, pem, DEFAULT_RETRY_DELAY_MS, DEFAULT_TIMEOUT_MS);
    }

    public static ClientSettings of(ClusterFile cluster) {
        String caCertificate = cluster.caCertificate();
        return cluster.caCertificatePem() == null && caCertificate != null
                ? of(cluster.getReplicaUrls(), Path.of(caCertificate))
                : new ClientSettings(
                        cluster.getReplicaUrls(),
                        cluster.caCertificatePem(),
                        DEFAULT_RETRY_DELAY_MS,
                        DEFAULT_TIMEOUT_MS);
    }

    long getCopyDelayMs() {
        return Math.ceilDiv(retryDelayMs, COPY_DELAY_DIVISOR);
    }

    public ClientSettings withUrls(List<String> newUrls) {
        return new ClientSettings(newUrls, caCertificatePem, retryDelayMs, timeoutMs);
    }

    /** Makes {@code options} trust the certificate, and returns them. */
    public HttpClientOptions applyTrust(HttpClientOptions options) {
        return caCertificatePem == null
                ? options
                : options.setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(caCertificatePem)));
    }

    public ClientSettings withRetryDelayMs(long newRetryDelayMs) {
        return new ClientSettings(urls, caCertificatePem, newRetryDelayMs, timeoutMs);
    }

    public ClientSettings withTimeoutMs(long newTimeoutMs) {
        return new ClientSettings(urls, caCertificatePem, retryDelayMs, newTimeoutMs);
    }
}
