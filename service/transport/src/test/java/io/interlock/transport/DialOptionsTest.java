package io.interlock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dials a blocking socket that stands for a device with its own TCP and TLS. */
class DialOptionsTest implements ConnectionHandler {
    private static final Identity STATION = new Identity(Identity.Role.STATION, "A");
    private static final String CBC_SUITE = "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA256";
    private static final Framing FRAMING = Framing.ofLengthPrefix(1 << 20);

    private final NettyEventLoop loop = new NettyEventLoop("test");
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @TempDir
    Path directory;

    private ServerSocket server;
    private Connection connection;

    @AfterEach
    void closeSockets() throws IOException {
        loop.close();
        server.close();
    }

    /** A full receive buffer stands for a partition: the kernel keeps the data, and would deliver it after the close. */
    @Test
    void discardsDataThatThePeerDoesNotAcknowledge() throws Exception {
        server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        server.setReceiveBufferSize(4096);
        connect(NettyNetwork.createPlain(), new DialOptions(2_000, 200, false, List.of(), null));
        assertThat(takeEvent()).startsWith("open");

        loop.execute(() -> connection.send(new byte[500_000]));

        assertThat(takeEvent()).startsWith("close").contains("timed out");
    }

    /** The kernel drops each SYN while the accept queue is full. */
    @Test
    void connectsOnceToAPeerThatAcceptsAfterTheRetryInterval() throws Exception {
        server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        try (Socket first = new Socket(server.getInetAddress(), server.getLocalPort());
                Socket second = new Socket(server.getInetAddress(), server.getLocalPort())) {
            connect(NettyNetwork.createPlain(), new DialOptions(30_000, 8_000, false, List.of(), null));
            assertThat(events.poll(ConnectRace.RETRY_INTERVAL_MS + 300, TimeUnit.MILLISECONDS))
                    .isNull();
            server.accept().close();
            server.accept().close();

            assertThat(takeEvent()).startsWith("open");
            assertThat(events.poll(300, TimeUnit.MILLISECONDS)).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "rtu-a, true, open station A",
        "rtu-b, true, close TLS handshake failed",
        "rtu-a, false, close TLS handshake failed",
        ", true, close TLS handshake failed"
    })
    void acceptsAForeignCertificateAndSuiteOnlyAsConfigured(String name, boolean allowsSuite, String expectedEvent)
            throws Exception {
        Path authority = startTlsServer(CBC_SUITE);
        connectWithTls(allowsSuite, name == null ? null : new DialOptions.ForeignCertificate(authority, name));
        try (SSLSocket socket = (SSLSocket) server.accept()) {
            socket.startHandshake();
        } catch (SSLException | SocketException exception) {
            assertThat(expectedEvent).startsWith("close");
        }

        assertThat(takeEvent()).startsWith(expectedEvent);
    }

    @Test
    void keepsTheConnectionThroughRenegotiations() throws Exception {
        connectWithTls(
                true,
                new DialOptions.ForeignCertificate(startTlsServer("TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"), "rtu-a"));
        try (SSLSocket socket = (SSLSocket) server.accept()) {
            socket.setSoTimeout(60_000);
            socket.startHandshake();
            assertThat(takeEvent()).startsWith("open");
            for (int index = 0; index < 4; index++) {
                byte[] sessionId = socket.getSession().getId();
                socket.getSession().invalidate();
                socket.startHandshake();
                // The server processes the handshake only while it reads.
                for (int count = 0; Arrays.equals(sessionId, socket.getSession().getId()); count++) {
                    assertThat(count).isLessThan(1_000);
                    socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});
                    assertThat(takeEvent()).isEqualTo("frame");
                    assertThat(socket.getInputStream().readNBytes(5)).endsWith(7);
                }
            }
        }
    }

    /** Starts a TLS 1.2 server with only {@code cipherSuite}, and returns the file of its self-signed certificate. */
    private Path startTlsServer(String cipherSuite) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(2048);
        KeyPair keys = generator.generateKeyPair();
        X500Name name = new X500Name("CN=rtu-a");
        Certificate certificate = new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                name,
                                BigInteger.ONE,
                                Date.from(Instant.now().minusSeconds(3600)),
                                Date.from(Instant.now().plusSeconds(3600)),
                                name,
                                keys.getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate())));
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("key", keys.getPrivate(), new char[0], new Certificate[] {certificate});
        KeyManagerFactory keyManager = KeyManagerFactory.getInstance("SunX509");
        keyManager.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManager.getKeyManagers(), null, null);
        SSLServerSocket tlsServer = (SSLServerSocket)
                context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        tlsServer.setEnabledProtocols(new String[] {"TLSv1.2"});
        tlsServer.setEnabledCipherSuites(new String[] {cipherSuite});
        server = tlsServer;
        return Files.writeString(
                directory.resolve("rtu.pem"),
                "-----BEGIN CERTIFICATE-----\n" + Base64.getMimeEncoder().encodeToString(certificate.getEncoded())
                        + "\n-----END CERTIFICATE-----\n");
    }

    private void connectWithTls(boolean allowsSuite, DialOptions.ForeignCertificate certificate) throws IOException {
        connect(
                NettyNetwork.createWithTls(
                        new TestCertificates(directory).writeFiles(new Identity(Identity.Role.GATEWAY, "g1"))),
                new DialOptions(2_000, 8_000, true, allowsSuite ? List.of(CBC_SUITE) : List.of(), certificate));
    }

    private void connect(Network network, DialOptions options) {
        network.withDialOptions(options).connect(loop, "127.0.0.1:" + server.getLocalPort(), STATION, FRAMING, this);
    }

    private String takeEvent() throws InterruptedException {
        return events.poll(60, TimeUnit.SECONDS);
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        events.add("open " + connection.getPeer());
    }

    @Override
    public void onFrame(byte[] payload) {
        events.add("frame");
        connection.send(payload);
    }

    @Override
    public void onClose(String reason) {
        events.add("close " + reason);
    }
}
