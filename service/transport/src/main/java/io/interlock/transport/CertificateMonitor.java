package io.interlock.transport;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the certificate that expires first, among those of this process and of its connected peers. Open connections
 * survive an expiry, so nothing else shows it before the next restart. Thread-safe.
 */
public final class CertificateMonitor {
    public static final String METRIC_NAME = "interlock.certificate.expiry.timestamp.seconds";
    public static final String METRIC_DESCRIPTION = "First expiry of the own certificates and those of connected peers";

    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateMonitor.class);
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private record Expiry(Instant time, String owner) {}

    /** The keys are the files and the open channels. */
    private final Map<Object, Expiry> expiries = new ConcurrentHashMap<>();

    private final LogThrottle<String> logThrottle = new LogThrottle<>(Duration.ofDays(1));
    private volatile String warning = "";

    /** Checks now, and then periodically on {@code loop}. */
    public Cancellable startChecks(EventLoop loop) {
        checkExpiry(Instant.now());
        return loop.schedulePeriodically(CHECK_INTERVAL.toNanos(), () -> checkExpiry(Instant.now()));
    }

    /** Returns the warning of the last check, or an empty text. */
    public String getWarning() {
        return warning;
    }

    public long getFirstExpirySeconds() {
        return findFirstExpiry().map(expiry -> expiry.time().getEpochSecond()).orElse(Long.MAX_VALUE);
    }

    /** Adds the certificate chain that this process has loaded from {@code file}. */
    public void addChain(Path file) {
        addExpiry(file, readCertificates(file).stream(), "in " + file);
    }

    /** Also adds the authority that issued the chain. A bundle may keep others, which are no longer used. */
    void addOwnFiles(TlsFiles files) {
        addChain(files.certificate());
        X500Principal issuer = readCertificates(files.certificate()).getLast().getIssuerX500Principal();
        addExpiry(
                files.caCertificate(),
                readCertificates(files.caCertificate()).stream()
                        .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
                        .max(Comparator.comparing(CertificateMonitor::getExpiryTime))
                        .stream(),
                "in " + files.caCertificate());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    void addPeer(Channel channel, SSLSession session, @Nullable Identity expectedPeer) {
        try {
            addExpiry(
                    channel,
                    Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast),
                    "of " + (expectedPeer == null ? MutualTls.readPeerIdentity(session) : expectedPeer));
        } catch (SSLException e) {
            return; // The connection rejects such a peer.
        }
        channel.closeFuture().addListener(closure -> expiries.remove(channel));
    }

    void checkExpiry(Instant now) {
        String newWarning = findFirstExpiry()
                .filter(expiry -> expiry.time().isBefore(now.plus(WARNING_PERIOD)))
                .map(expiry -> "a certificate " + expiry.owner()
                        + (expiry.time().isAfter(now) ? " expires at " : " expired at ") + expiry.time()
                        + "; renew it, and restart its process")
                .orElse("");
        warning = newWarning;
        if (!newWarning.isEmpty() && logThrottle.tryLog(newWarning, System.nanoTime())) {
            LOGGER.warn("{}", newWarning);
        }
    }

    private Optional<Expiry> findFirstExpiry() {
        return expiries.values().stream().min(Comparator.comparing(Expiry::time).thenComparing(Expiry::owner));
    }

    private void addExpiry(Object key, Stream<X509Certificate> certificates, String owner) {
        certificates
                .map(CertificateMonitor::getExpiryTime)
                .min(Comparator.naturalOrder())
                .ifPresent(time -> expiries.put(key, new Expiry(time, owner)));
    }

    private static Instant getExpiryTime(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    private static List<X509Certificate> readCertificates(Path file) {
        try {
            return Stream.of(KeyManagers.readChain(file))
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (IOException | GeneralSecurityException e) {
            throw new UncheckedIOException("cannot read the certificates in " + file + ": " + e, new IOException(e));
        }
    }
}
