package io.interlock.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** TLS in which both ends present a certificate of the cluster's authority that names their {@link Identity}. */
final class MutualTls {
    private static final long HANDSHAKE_TIMEOUT_MS = 30_000;

    /** Verifies certificates, so that many stations reconnecting do not delay the open connections of a loop. */
    private static final Executor HANDSHAKE_EXECUTOR = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
            new DefaultThreadFactory("tls-handshake", true));

    /** A gateway needs its replicas before any station, so their handshakes do not queue behind those of stations. */
    private static final Executor REPLICA_HANDSHAKE_EXECUTOR =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("tls-replica-handshake", true));

    /** The suites of TLS 1.3, and those of TLS 1.2 with forward secrecy and authenticated encryption. */
    private static final List<String> CIPHER_SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

    private final TlsFiles files;
    private final CertificateMonitor certificates;
    private final SslContext serverContext;
    private final SslContext clientContext;
    private final KeyManagerFactory keyManager;

    /** The name that the server's certificate must have instead of an {@link Identity}. */
    private final @Nullable String foreignName;

    /** Shared by all copies, because a context for each of thousands of stations would take seconds to build. */
    private final Map<ClientSettings, SslContext> clientContexts;

    private record ClientSettings(
            boolean allowsTls12,
            List<String> additionalCipherSuites,
            @Nullable Path foreignAuthority) {}

    MutualTls(TlsFiles files, CertificateMonitor certificates, String... protocols) {
        this.certificates = certificates;
        this.files = files;
        foreignName = null;
        clientContexts = new ConcurrentHashMap<>();
        try {
            keyManager = KeyManagers.loadKeyManager(files);
            serverContext = buildContext(
                    SslContextBuilder.forServer(keyManager).clientAuth(ClientAuth.REQUIRE), files, protocols);
            // The identity in the certificate is checked instead of the host name.
            clientContext = buildContext(
                    SslContextBuilder.forClient().keyManager(keyManager).endpointIdentificationAlgorithm(null),
                    files,
                    protocols);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new UncheckedIOException(
                    "cannot load the TLS files of " + files.certificate() + ": " + e, new IOException(e));
        }
    }

    private MutualTls(MutualTls original, DialOptions options) {
        DialOptions.ForeignCertificate foreign = options.foreignCertificate();
        files = original.files;
        certificates = original.certificates;
        keyManager = original.keyManager;
        serverContext = original.serverContext;
        clientContexts = original.clientContexts;
        foreignName = foreign == null ? null : foreign.name();
        clientContext = clientContexts.computeIfAbsent(
                new ClientSettings(
                        options.allowsTls12(),
                        options.additionalCipherSuites(),
                        foreign == null ? null : foreign.authority()),
                original::buildClientContext);
    }

    MutualTls withDialOptions(DialOptions options) {
        return new MutualTls(this, options);
    }

    private SslContext buildClientContext(ClientSettings settings) {
        Path authority = Objects.requireNonNullElse(settings.foreignAuthority(), files.caCertificate());
        try {
            return SslContextBuilder.forClient()
                    // Stations renegotiate TLS 1.2 periodically, which Netty's BoringSSL engine answers by closing.
                    .sslProvider(settings.allowsTls12() ? SslProvider.JDK : null)
                    .keyManager(keyManager)
                    .endpointIdentificationAlgorithm(settings.foreignAuthority() == null ? null : "HTTPS")
                    .trustManager(authority.toFile())
                    .protocols(settings.allowsTls12() ? List.of("TLSv1.3", "TLSv1.2") : List.of("TLSv1.3"))
                    .ciphers(
                            Stream.concat(CIPHER_SUITES.stream(), settings.additionalCipherSuites().stream())
                                    .distinct()
                                    .toList(),
                            SupportedCipherSuiteFilter.INSTANCE)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UncheckedIOException(
                    "cannot load the certificate authority " + authority + ": " + e, new IOException(e));
        }
    }

    MutualTls selectProtocols(String... protocols) {
        return new MutualTls(files, certificates, protocols);
    }

    CertificateMonitor monitorCertificates() {
        certificates.addOwnFiles(files);
        return certificates;
    }

    private static SslContext buildContext(SslContextBuilder builder, TlsFiles files, String[] protocols)
            throws SSLException {
        return builder.trustManager(files.caCertificate().toFile())
                .protocols(protocols)
                .ciphers(CIPHER_SUITES, SupportedCipherSuiteFilter.INSTANCE)
                .build();
    }

    /** {@code expectedPeer} is null for an accepted connection. */
    SslHandler createHandler(ByteBufAllocator allocator, @Nullable Identity expectedPeer) {
        boolean dialsReplica = expectedPeer != null && expectedPeer.role() == Identity.Role.REPLICA;
        SslHandler handler = expectedPeer != null && foreignName != null
                ? clientContext.newHandler(allocator, foreignName, /* peerPort= */ -1, HANDSHAKE_EXECUTOR)
                : (expectedPeer == null ? serverContext : clientContext)
                        .newHandler(allocator, dialsReplica ? REPLICA_HANDSHAKE_EXECUTOR : HANDSHAKE_EXECUTOR);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
        var unused = handler.handshakeFuture().addListener(handshake -> {
            if (handshake.getNow() instanceof Channel channel) {
                certificates.addPeer(channel, handler.engine().getSession(), expectedPeer);
            }
        });
        return handler;
    }

    static Identity readPeerIdentity(SSLSession session) throws SSLException {
        X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
        try {
            return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .flatMap(name -> Identity.parseUri(String.valueOf(name.get(1))).stream())
                    .findFirst()
                    .orElseThrow(() ->
                            new SSLException("the peer certificate has no urn:interlock subject alternative name"));
        } catch (CertificateParsingException e) {
            throw new SSLException("the peer certificate is malformed", e);
        }
    }
}
