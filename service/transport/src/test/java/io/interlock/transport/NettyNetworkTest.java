package io.interlock.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
    private static final Identity GATEWAY = new Identity(Identity.Role.GATEWAY, "g1");
    private static final Identity STATION = new Identity(Identity.Role.STATION, "Saint-Étienne / 1+2");
    private static final Framing FRAMING = Framing.ofLengthPrefix(1 << 16);

    private final NettyEventLoop loop = new NettyEventLoop("test");
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();

    @TempDir
    Path directory;

    private TestCertificates certificates;
    private String address;
    private Cancellable listener;

    @BeforeEach
    void startListener() throws IOException {
        certificates = new TestCertificates(directory);
        address = "127.0.0.1:" + TestPorts.findFreePort();
        listener = createNetwork(GATEWAY).listen(loop, address, FRAMING, () -> server);
    }

    @AfterEach
    void stopListener() {
        listener.cancel();
        loop.close();
    }

    @Test
    void authenticatesBothEndsAndDeliversFramesInOrder() throws Exception {
        connectStation(FRAMING);
        loop.execute(() -> {
            client.connection.send("first".getBytes(UTF_8));
            client.connection.send("second".getBytes(UTF_8));
            client.connection.close("done");
        });
        assertThat(server.takeEvent()).isEqualTo("frame first");
        assertThat(server.takeEvent()).isEqualTo("frame second");
        assertThat(server.takeEvent()).startsWith("close");
        assertThat(client.takeEvent()).isEqualTo("close done");
    }

    @Test
    void rejectsClientCertificateOfAnotherAuthority() throws Exception {
        var untrustedCredentials = CertificateAuthority.generate().issueCertificate(STATION, List.of());
        NettyNetwork.createWithTls(certificates.writeFiles(STATION, untrustedCredentials))
                .connect(loop, address, GATEWAY, FRAMING, client);
        // In TLS 1.3 the client finishes its handshake before the server checks its certificate.
        String event = client.takeEvent();
        assertThat(event.startsWith("open") ? client.takeEvent() : event).startsWith("close");
        assertThat(server.events).isEmpty();
    }

    @Test
    void negotiatesTls12OnlyIfAllowed() throws Exception {
        listener.cancel();
        listener = ((NettyNetwork) createNetwork(GATEWAY))
                .selectProtocols("TLSv1.2")
                .listen(loop, address, FRAMING, () -> server);
        createNetwork(STATION).connect(loop, address, GATEWAY, FRAMING, client);
        assertThat(client.takeEvent()).startsWith("close TLS handshake failed");
        createNetwork(STATION)
                .withDialOptions(new DialOptions(2_000, 8_000, true, List.of(), null))
                .connect(loop, address, GATEWAY, FRAMING, client);
        assertThat(client.takeEvent()).isEqualTo("open " + GATEWAY);
    }

    @Test
    void warnsOfTheFirstExpiryAmongItsOwnAndItsPeersCertificates() throws Exception {
        listener.cancel();
        listener = NettyNetwork.createWithTls(certificates.writeExpiringFiles(GATEWAY, Duration.ofDays(29)))
                .listen(loop, address, FRAMING, () -> server);
        NettyNetwork network =
                NettyNetwork.createWithTls(certificates.writeExpiringFiles(STATION, Duration.ofDays(31)));
        CertificateMonitor monitor = network.monitorCertificates();
        monitor.checkExpiry(Instant.now());
        assertThat(monitor.getWarning()).isEmpty();

        network.selectProtocols("TLSv1.3").connect(loop, address, GATEWAY, FRAMING, client);
        assertThat(client.takeEvent()).startsWith("open");
        monitor.checkExpiry(Instant.now());
        assertThat(monitor.getWarning()).startsWith("a certificate of gateway g1 expires at");

        loop.execute(() -> client.connection.close("done"));
        assertThat(client.takeEvent()).startsWith("close");
        monitor.checkExpiry(Instant.now().plus(Duration.ofDays(32)));
        assertThat(monitor.getWarning()).contains(directory + "/station-", "expired at");
    }

    @Test
    void rejectsServerWithAnotherIdentity() throws Exception {
        createNetwork(STATION).connect(loop, address, new Identity(Identity.Role.GATEWAY, "g2"), FRAMING, client);
        assertThat(client.takeEvent()).isEqualTo("close the peer is gateway g1, expected gateway g2");
    }

    @Test
    void closesConnectionOnOversizedFrame() throws Exception {
        connectStation(Framing.ofLengthPrefix(1 << 20));
        loop.execute(() -> client.connection.send(new byte[70_000]));
        assertThat(server.takeEvent()).isEqualTo("close frame of 70000 bytes exceeds the limit of 65536 bytes");
    }

    @Test
    void closesConnectionWhenSendQueueExceedsLimit() throws Exception {
        connectStation(FRAMING);
        loop.execute(() -> {
            for (int count = 0; count < 100; count++) {
                client.connection.send(new byte[60_000]);
            }
        });
        assertThat(client.takeEvent()).startsWith("close send queue exceeds the limit");
    }

    @Test
    void reconnectsAfterRefusedAttempt() throws Exception {
        listener.cancel();
        Reconnector.start(createNetwork(STATION), loop, address, GATEWAY, FRAMING, 10_000_000, client);
        assertThat(client.takeEvent()).startsWith("close cannot connect to " + address);
        listener = createNetwork(GATEWAY).listen(loop, address, FRAMING, () -> server);
        assertThat(server.takeEvent()).isEqualTo("open " + STATION);
    }

    @Test
    void reportsAddressInUse() {
        assertThatThrownBy(() -> NettyNetwork.createPlain().listen(loop, address, FRAMING, () -> server))
                .hasMessageStartingWith("cannot listen on " + address);
    }

    @Test
    void acceptsAStationAfterManyAbandonedHandshakes() throws Exception {
        for (int count = 0; count < 2 * HandshakeLimiter.MAX_PENDING_HANDSHAKES; count++) {
            new Socket(
                            InetAddress.getLoopbackAddress(),
                            Addresses.parse(address).getPort())
                    .close();
        }
        Reconnector.start(createNetwork(STATION), loop, address, GATEWAY, FRAMING, 100_000_000, client);
        assertThat(server.takeEvent()).isEqualTo("open " + STATION);
    }

    @Test
    void pausesAndResumesABulkSenderWithoutLosingFrames() throws Exception {
        connectStation(FRAMING);
        loop.execute(() -> server.connection.setReading(false));
        int frameCount = 0;
        while (sendIfWritable(createPayload(frameCount))) {
            frameCount++;
        }
        assertThat(server.events).isEmpty();
        loop.execute(() -> server.connection.setReading(true));
        for (int index = 0; index < frameCount; index++) {
            assertThat(server.takeEvent()).isEqualTo("frame " + createPayload(index));
        }
        assertThat(client.takeEvent()).isEqualTo("writable");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deliversAFrameLargerThanAllBuffers(boolean hasTls) throws Exception {
        Framing framing = Framing.ofLengthPrefix(32 << 20);
        listener.cancel();
        listener = (hasTls ? createNetwork(GATEWAY) : NettyNetwork.createPlain())
                .listen(loop, address, framing, () -> server);
        (hasTls ? createNetwork(STATION) : NettyNetwork.createPlain()).connect(loop, address, GATEWAY, framing, client);
        assertThat(client.takeEvent()).startsWith("open");
        assertThat(server.takeEvent()).startsWith("open");
        String payload = "0123456789abc".repeat(2_000_000);
        assertThat(sendIfWritable(payload)).isTrue();
        assertThat(server.takeEvent().equals("frame " + payload)).isTrue();
    }

    @Test
    void reassemblesTlsRecordsFromSmallSegments() throws Exception {
        try (SegmentingProxy proxy = new SegmentingProxy(address, 1, SegmentingProxy.NO_CORRUPTION)) {
            address = proxy.getAddress();
            connectStation(FRAMING);
            for (int index = 0; index < 5; index++) {
                assertThat(sendIfWritable(createPayload(index))).isTrue();
                assertThat(server.takeEvent()).isEqualTo("frame " + createPayload(index));
            }
        }
        assertThat(server.takeEvent()).startsWith("close");
    }

    @Test
    void deliversOnlyAnUnalteredPrefixOfACorruptedStream() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        Network network = createNetwork(STATION);
        List<String> payloads =
                IntStream.range(0, 100).mapToObj("%100d"::formatted).toList();
        int truncatedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            // The handshake takes under 4,000 bytes.
            try (SegmentingProxy proxy = new SegmentingProxy(address, seed, 4_000 + random.nextInt(2_000))) {
                network.connect(loop, proxy.getAddress(), GATEWAY, FRAMING, client);
                assertThat(client.takeEvent()).startsWith("open");
                assertThat(server.takeEvent()).startsWith("open");
                payloads.forEach(this::sendIfWritable);
                loop.execute(() -> client.connection.close("done"));
                int frameCount = 0;
                for (String event = server.takeEvent(); !event.startsWith("close"); event = server.takeEvent()) {
                    assertThat(event).isEqualTo("frame " + payloads.get(frameCount++));
                }
                truncatedCount += frameCount < payloads.size() ? 1 : 0;
                assertThat(client.takeEvent()).startsWith("close");
            }
        }
        // A TLS provider may ignore the version bytes of a record.
        assertThat(truncatedCount).isGreaterThan(50);
    }

    @Test
    void announcesInputBeforeItDeliversTheFrame() throws Exception {
        connectStation(FRAMING);
        loop.execute(() -> server.readableAction = () -> {
            server.events.add("readable");
            server.connection.send("probe".getBytes(UTF_8));
        });
        assertThat(sendIfWritable("update")).isTrue();
        assertThat(server.takeEvent()).isEqualTo("readable");
        assertThat(server.takeEvent()).isEqualTo("frame update");
        assertThat(client.takeEvent()).isEqualTo("frame probe");
    }

    @Test
    void deliversNoFrameAfterACloseBeforeTheRead() throws Exception {
        connectStation(FRAMING);
        loop.execute(() -> server.readableAction = () -> server.connection.close("done"));
        assertThat(sendIfWritable("update")).isTrue();
        assertThat(server.takeEvent()).isEqualTo("close done");
        assertThat(client.takeEvent()).startsWith("close");
    }

    @Test
    void rejectsAClientWithoutTls() throws Exception {
        NettyNetwork.createPlain().connect(loop, address, GATEWAY, FRAMING, client);
        assertThat(client.takeEvent()).startsWith("open");
        assertThat(sendIfWritable("plaintext")).isTrue();
        assertThat(client.takeEvent()).startsWith("close");
        assertThat(server.events).isEmpty();
    }

    @Test
    void rejectsServerCertificateOfAnotherAuthority() throws Exception {
        var untrustedCredentials = CertificateAuthority.generate().issueCertificate(GATEWAY, List.of());
        listener.cancel();
        listener = NettyNetwork.createWithTls(certificates.writeFiles(GATEWAY, untrustedCredentials))
                .listen(loop, address, FRAMING, () -> server);
        createNetwork(STATION).connect(loop, address, GATEWAY, FRAMING, client);
        assertThat(client.takeEvent()).startsWith("close TLS handshake failed: ");
        assertThat(server.events).isEmpty();
    }

    @Test
    void closesTheConnectionsOfAStoppedLoop() throws Exception {
        try (NettyEventLoop clientLoop = new NettyEventLoop("client")) {
            createNetwork(STATION).connect(clientLoop, address, GATEWAY, FRAMING, client);
            assertThat(client.takeEvent()).startsWith("open");
            assertThat(server.takeEvent()).startsWith("open");
        }
        assertThat(client.takeEvent()).startsWith("close");
        assertThat(server.takeEvent()).isEqualTo("close closed by the peer");
    }

    private static String createPayload(int index) {
        return (index + ",").repeat(index * 997 % 10_000);
    }

    private boolean sendIfWritable(String payload) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            boolean isWritable = client.connection.isWritable();
                            if (isWritable) {
                                client.connection.send(payload.getBytes(UTF_8));
                            }
                            return isWritable;
                        },
                        loop)
                .join();
    }

    private void connectStation(Framing framing) throws Exception {
        createNetwork(STATION).connect(loop, address, GATEWAY, framing, client);
        assertThat(client.takeEvent()).isEqualTo("open " + GATEWAY);
        assertThat(server.takeEvent()).isEqualTo("open " + STATION);
    }

    private Network createNetwork(Identity identity) throws IOException {
        return NettyNetwork.createWithTls(certificates.writeFiles(identity));
    }

    private static final class RecordingHandler implements ConnectionHandler {
        final BlockingQueue<String> events = new LinkedBlockingQueue<>();
        Connection connection;
        Runnable readableAction = () -> {};

        String takeEvent() throws InterruptedException {
            return events.poll(60, TimeUnit.SECONDS);
        }

        @Override
        public void onOpen(Connection openedConnection) {
            connection = openedConnection;
            events.add("open " + connection.getPeer());
        }

        @Override
        public void onReadable() {
            readableAction.run();
        }

        @Override
        public void onFrame(byte[] payload) {
            events.add("frame " + new String(payload, UTF_8));
        }

        @Override
        public void onWritable() {
            events.add("writable");
        }

        @Override
        public void onClose(String reason) {
            events.add("close " + reason);
        }
    }
}
