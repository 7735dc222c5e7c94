package io.interlock.transport;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Network} connects to a device that is not part of the cluster.
 *
 * @param connectTimeoutMs how long the peer may take to accept the TCP connection
 * @param maxRetransmissionMs how long sent data may stay unacknowledged. The kernel then discards it and ends the connection, even
 *     if this process has closed the socket, is paused or has died
 * @param allowsTls12 whether to negotiate TLS 1.2 too, with its ECDHE suites with AEAD and {@code additionalCipherSuites}
 * @param foreignCertificate null if the peer has a certificate of the cluster's authority
 */
public record DialOptions(
        int connectTimeoutMs,
        int maxRetransmissionMs,
        boolean allowsTls12,
        List<String> additionalCipherSuites,
        @Nullable ForeignCertificate foreignCertificate) {
    /**
     * The certificate that proves a peer's identity instead of one of the cluster's authority.
     *
     * @param authority a PEM file with the trusted issuers, or with the peer's self-signed certificate
     * @param name a DNS name or IP address of the certificate, or its common name if it has no DNS name
     */
    public record ForeignCertificate(Path authority, String name) {}
}
