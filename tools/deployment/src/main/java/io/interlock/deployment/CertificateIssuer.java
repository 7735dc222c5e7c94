package io.interlock.deployment;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.transport.CertificateAuthority;
import io.interlock.transport.CertificateAuthority.Credentials;
import io.interlock.transport.Identity;
import io.interlock.transport.TlsFiles;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** Keeps the cluster's certificate authority in a directory, and writes the TLS files of processes and stations. */
public final class CertificateIssuer {
    static final String CERTIFICATE_FILE_NAME = "ca.pem";
    private static final String KEY_FILE_NAME = "ca.key";
    private static final int MAX_PEM_BYTES = 1 << 20;

    private final CertificateAuthority authority;

    private CertificateIssuer(CertificateAuthority authority) {
        this.authority = authority;
    }

    public static CertificateIssuer create(Path authorityDirectory) {
        CertificateAuthority authority = CertificateAuthority.generate();
        writeCredentials(
                authority.getCredentials(),
                authorityDirectory.resolve(CERTIFICATE_FILE_NAME),
                authorityDirectory.resolve(KEY_FILE_NAME));
        return new CertificateIssuer(authority);
    }

    public static CertificateIssuer open(Path authorityDirectory) {
        return new CertificateIssuer(new CertificateAuthority(new Credentials(
                readPem(authorityDirectory.resolve(CERTIFICATE_FILE_NAME)),
                readPem(authorityDirectory.resolve(KEY_FILE_NAME)))));
    }

    /** Writes the authority's certificate, and a certificate and key for each identity, valid for HTTPS on {@code hosts}. */
    public void writeTlsFiles(Path tlsDirectory, List<Identity> identities, List<String> hosts) {
        writeTrustedAuthority(tlsDirectory.resolve(CERTIFICATE_FILE_NAME));
        // An fsync for each of thousands of stations takes half a minute, and a lost file can be issued again.
        identities.parallelStream().forEach(identity -> {
            TlsFiles files = TlsFiles.locate(tlsDirectory, identity);
            Credentials credentials = authority.issueCertificate(identity, hosts);
            FileAccess.writeUnsynced(
                    files.privateKey(), encodePem(credentials.privateKeyPem()), FileAccess.SECRET_PERMISSIONS);
            FileAccess.writeUnsynced(
                    files.certificate(), encodePem(credentials.certificatePem()), FileAccess.DEFAULT_PERMISSIONS);
        });
    }

    /** Returns the HTTPS hosts of the certificate of {@code identity} in the first of {@code tlsDirectories} that has one. */
    public static List<String> findHosts(Identity identity, List<Path> tlsDirectories) {
        for (Path directory : tlsDirectories) {
            Path file = TlsFiles.locate(directory, identity).certificate();
            if (Files.exists(file)) {
                try {
                    return CertificateAuthority.listHosts(
                            parseCertificates(readPem(file)).getFirst());
                } catch (CertificateException e) {
                    throw new InvalidInputException(
                            "cannot read the hosts of " + file + " (" + e.getMessage() + "); pass --host", e);
                }
            }
        }
        return List.of();
    }

    /** Keeps a bundle that trusts this authority beside others, and replaces a single other authority. */
    private void writeTrustedAuthority(Path file) {
        String pem = authority.getCredentials().certificatePem();
        try {
            List<X509Certificate> trusted = Files.exists(file) ? parseCertificates(readPem(file)) : List.of();
            if (trusted.containsAll(parseCertificates(pem))) {
                return;
            }
            if (trusted.size() > 1) {
                throw new InvalidInputException(
                        "%s trusts %d other authorities; put this one in it, in place of any that it replaces"
                                .formatted(file, trusted.size()));
            }
        } catch (CertificateException e) {
            throw new InvalidInputException(
                    "cannot read " + file + " (" + e.getMessage() + "); repair or delete it", e);
        }
        FileAccess.writeAtomically(file, encodePem(pem));
    }

    private static List<X509Certificate> parseCertificates(String pem) throws CertificateException {
        List<X509Certificate> certificates =
                CertificateFactory.getInstance("X.509")
                        .generateCertificates(new ByteArrayInputStream(encodePem(pem)))
                        .stream()
                        .map(X509Certificate.class::cast)
                        .toList();
        if (certificates.isEmpty()) {
            throw new CertificateException("it has no certificate");
        }
        return certificates;
    }

    private static void writeCredentials(Credentials credentials, Path certificateFile, Path keyFile) {
        FileAccess.writeSecret(keyFile, encodePem(credentials.privateKeyPem()));
        FileAccess.writeAtomically(certificateFile, encodePem(credentials.certificatePem()));
    }

    private static String readPem(Path file) {
        return new String(FileAccess.readBytes(file, MAX_PEM_BYTES), StandardCharsets.US_ASCII);
    }

    private static byte[] encodePem(String pem) {
        return pem.getBytes(StandardCharsets.US_ASCII);
    }
}
