package io.interlock.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Issues certificates of a new authority into one TLS directory. */
public final class TestCertificates {
    private final CertificateAuthority authority = CertificateAuthority.generate();
    private final Path directory;

    public TestCertificates(Path directory) {
        this.directory = directory;
    }

    /** Writes the files of {@code identity}. Its certificate is also valid for HTTPS on {@code hosts}. */
    public TlsFiles writeFiles(Identity identity, String... hosts) throws IOException {
        return writeFiles(identity, authority.issueCertificate(identity, List.of(hosts)));
    }

    /** Writes the files of {@code identity} with a certificate that expires after {@code validity}. */
    public TlsFiles writeExpiringFiles(Identity identity, Duration validity) throws IOException {
        return writeFiles(identity, authority.issueCertificate(identity, List.of(), validity));
    }

    /** Writes {@code credentials}, which another authority may have issued, as the files of {@code identity}. */
    public TlsFiles writeFiles(Identity identity, CertificateAuthority.Credentials credentials) throws IOException {
        TlsFiles files = TlsFiles.locate(directory, identity);
        Files.writeString(files.caCertificate(), authority.getCredentials().certificatePem());
        Files.writeString(files.certificate(), credentials.certificatePem());
        Files.writeString(files.privateKey(), credentials.privateKeyPem());
        return files;
    }
}
