package io.interlock.transport;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** The private certificate authority of one cluster. It issues ECDSA P-256 certificates. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    /** Lets a node whose wall clock is far behind still connect. */
    private static final Instant NOT_BEFORE = Instant.EPOCH;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** A certificate and its PKCS #8 private key, both in PEM form. */
    public record Credentials(String certificatePem, String privateKeyPem) {}

    private final Credentials credentials;
    private final X509CertificateHolder certificate;
    private final PrivateKey privateKey;

    /** Loads an authority from the result of {@link #getCredentials}. */
    public CertificateAuthority(Credentials credentials) {
        this.credentials = credentials;
        try {
            certificate = new X509CertificateHolder(decodePem(credentials.certificatePem()));
            privateKey = KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(decodePem(credentials.privateKeyPem())));
        } catch (IOException | GeneralSecurityException e) {
            throw new UncheckedIOException(
                    "cannot load the certificate authority: " + e.getMessage(), new IOException(e));
        }
    }

    public static CertificateAuthority generate() {
        try {
            KeyPair keys = generateKeyPair();
            X500Name name = new X500Name("CN=Interlock CA " + UUID.randomUUID());
            X509v3CertificateBuilder builder = createBuilder(name, name, keys, VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertificateAuthority(signCertificate(builder, keys, keys.getPrivate()));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create the certificate authority", e);
        }
    }

    public Credentials getCredentials() {
        return credentials;
    }

    /** Issues a certificate for {@code identity} that is also valid for HTTPS on the names or addresses in {@code hosts}. */
    public Credentials issueCertificate(Identity identity, List<String> hosts) {
        return issueCertificate(identity, hosts, VALIDITY);
    }

    Credentials issueCertificate(Identity identity, List<String> hosts, Duration validity) {
        List<GeneralName> names = new ArrayList<>();
        names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity.toUri()));
        hosts.forEach(host -> names.add(
                new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host)));
        try {
            KeyPair keys = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubject(),
                            new X500Name("CN=Interlock " + identity.role().getLabel()),
                            keys,
                            validity)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(names.toArray(GeneralName[]::new)));
            return signCertificate(builder, keys, privateKey);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for " + identity, e);
        }
    }

    /** Returns the names and addresses for which the certificate is valid for HTTPS. */
    public static List<String> listHosts(X509Certificate certificate) throws CertificateParsingException {
        return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                .flatMap(Collection::stream)
                .filter(name -> name.getFirst().equals(GeneralName.dNSName)
                        || name.getFirst().equals(GeneralName.iPAddress))
                .map(name -> (String) name.get(1))
                .toList();
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    @SuppressWarnings("JavaUtilDate") // Bouncy Castle's builder takes Date.
    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(NOT_BEFORE),
                        Date.from(Instant.now().plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static Credentials signCertificate(X509v3CertificateBuilder builder, KeyPair keys, PrivateKey issuerKey)
            throws IOException, OperatorCreationException {
        byte[] encoded = builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
                .getEncoded();
        return new Credentials(
                encodePem("CERTIFICATE", encoded),
                encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    private static byte[] decodePem(String text) throws IOException {
        try (PemReader reader = new PemReader(new StringReader(text))) {
            PemObject object = reader.readPemObject();
            if (object == null) {
                throw new IOException("no PEM block found");
            }
            return object.getContent();
        }
    }
}
