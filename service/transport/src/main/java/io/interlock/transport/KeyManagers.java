package io.interlock.transport;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;

/**
 * Loads a certificate chain and its key. Netty's own loader passes the key through an in-memory PKCS #12 store, whose
 * key derivation costs 20 ms for each simulated station, and initializes Bouncy Castle in every process.
 */
final class KeyManagers {
    private static final Pattern PRIVATE_KEY_BLOCK =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----");

    private KeyManagers() {}

    static KeyManagerFactory loadKeyManager(TlsFiles files) throws IOException, GeneralSecurityException {
        Certificate[] chain = readChain(files.certificate());
        PrivateKey key =
                readPrivateKey(files.privateKey(), chain[0].getPublicKey().getAlgorithm());
        char[] password = {};
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("key", key, password, chain);
        KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
        factory.init(store, password);
        return factory;
    }

    static Certificate[] readChain(Path file) throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(file)) {
            Certificate[] chain = CertificateFactory.getInstance("X.509")
                    .generateCertificates(input)
                    .toArray(Certificate[]::new);
            if (chain.length == 0) {
                throw new IOException(file + " contains no certificate");
            }
            return chain;
        }
    }

    private static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException, GeneralSecurityException {
        Matcher block = PRIVATE_KEY_BLOCK.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
        if (!block.find()) {
            throw new IOException(file + " contains no unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
        }
        return KeyFactory.getInstance(algorithm)
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
    }
}
