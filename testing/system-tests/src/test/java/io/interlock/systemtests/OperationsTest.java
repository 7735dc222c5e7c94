package io.interlock.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.server.http.ApiServer;
import io.interlock.systemtests.harness.Programs;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.DescriptorBudget;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.TestCertificates;
import io.interlock.transport.TestPorts;
import io.interlock.transport.TlsFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** The service among the monitoring and hardening of a utility's hosts. */
class OperationsTest {
    private static final Identity REPLICA = new Identity(Identity.Role.REPLICA, "r1");
    private static final String MOUNT_NOEXEC =
            "unshare -rm sh -c 'mount -t tmpfs -o noexec tmpfs \"$0\" && exec \"$@\"' \"$0\" \"$@\"";

    static final class StoreOpener {
        private StoreOpener() {}

        public static void main(String[] arguments) {
            RocksDbStore.open(Path.of(arguments[0])).close();
        }
    }

    /** Serves HTTP and mutual TLS. After a line of input, it opens as many files as a replica's stores may. */
    static final class DescriptorConsumer {
        private DescriptorConsumer() {}

        public static void main(String[] arguments) throws IOException {
            TlsFiles files = TlsFiles.locate(Path.of(arguments[0]), REPLICA);
            NettyNetwork.createWithTls(files)
                    .listen(
                            new NettyEventLoop("test"),
                            "127.0.0.1:" + arguments[1],
                            Framing.ofLengthPrefix(1),
                            IdleHandler::new);
            System.out.println(ApiServer.createVertx(1)
                    .createHttpServer()
                    .requestHandler(request -> {})
                    .listen(0, "127.0.0.1")
                    .await()
                    .actualPort());
            System.in.read();
            List<InputStream> openFiles = new ArrayList<>();
            while (openFiles.size() < 2 * DescriptorBudget.STORE_FILES.getLimit()) {
                openFiles.add(Files.newInputStream(files.certificate()));
            }
            System.out.println("opened " + openFiles.size());
            System.exit(0);
        }
    }

    private static final class IdleHandler implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {}

        @Override
        public void onFrame(byte[] payload) {}

        @Override
        public void onClose(String reason) {}
    }

    @Test
    @Timeout(120)
    void keepsDescriptorsForItsStoresBesideIdleClients(@TempDir Path directory) throws Exception {
        new TestCertificates(directory).writeFiles(REPLICA);
        int tlsPort = TestPorts.findFreePort();
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 1024 && exec \"$@\"",
                        "sh",
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DescriptorConsumer.class.getName(),
                        directory.toString(),
                        String.valueOf(tlsPort))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<Socket> sockets = new ArrayList<>();
        try (BufferedReader output = process.inputReader(UTF_8)) {
            for (int port : List.of(Integer.parseInt(output.readLine()), tlsPort)) {
                for (int index = 0; index < 1_100; index++) {
                    InetAddress source = InetAddress.getByAddress(new byte[] {127, 0, 8, (byte) (1 + index % 60)});
                    sockets.add(new Socket(InetAddress.getLoopbackAddress(), port, source, 0));
                }
                // The last connection is rejected once all the others have been accepted.
                sockets.getLast().setSoTimeout(20_000);
                assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
            }
            process.getOutputStream().close();

            assertThat(output.readLine()).isEqualTo("opened 256");
        } finally {
            process.destroyForcibly();
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void logsNoTcpHealthCheckAndOneOfManyFailedHandshakes(@TempDir Path directory) throws Exception {
        Logger logger = (Logger) LoggerFactory.getLogger("io.interlock.transport.NettyConnection");
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        int port = TestPorts.findFreePort();
        Cancellable listener;
        try (NettyEventLoop loop = new NettyEventLoop("test")) {
            listener = NettyNetwork.createWithTls(new TestCertificates(directory).writeFiles(REPLICA))
                    .listen(loop, "127.0.0.1:" + port, Framing.ofLengthPrefix(1), IdleHandler::new);
            for (int index = 0; index < 10; index++) {
                sendProbe(port, 1, "");
                sendProbe(port, 2, "GET / HTTP/1.0\r\n\r\n");
            }
        } finally {
            logger.detachAppender(appender);
        }
        listener.cancel();

        assertThat(appender.list)
                .map(ILoggingEvent::getFormattedMessage)
                .filteredOn(message -> message.contains("/127.0.9."))
                .singleElement()
                .asString()
                .contains("/127.0.9.2:");
    }

    private static void sendProbe(int port, int sourceOctet, String text) throws IOException {
        InetAddress source = InetAddress.getByAddress(new byte[] {127, 0, 9, (byte) sourceOctet});
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port, source, 0)) {
            socket.getOutputStream().write(text.getBytes(UTF_8));
            socket.shutdownOutput();
            socket.getInputStream().readAllBytes();
        }
    }

    @Test
    void firesAlerts() throws Exception {
        assertSucceeds(
                Programs.requireProgram("promtool").toString(), "test", "rules", "../../operations/alerts.test.yml");
    }

    @Test
    void opensStoreWithNoexecTemporaryDirectory(@TempDir Path directory) throws Exception {
        String temporaryDirectory =
                Files.createDirectory(directory.resolve("tmp")).toString();
        assumeTrue(
                new ProcessBuilder("sh", "-c", MOUNT_NOEXEC, temporaryDirectory, "true")
                                .start()
                                .waitFor()
                        == 0,
                "mount namespaces are not available");
        Path dataDirectory = directory.resolve("data");
        assertSucceeds(
                "sh",
                "-c",
                MOUNT_NOEXEC,
                temporaryDirectory,
                System.getProperty("java.home") + "/bin/java",
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                StoreOpener.class.getName(),
                dataDirectory.resolve("archive").toString());
        assertThat(dataDirectory.toFile().list()).containsExactly("archive");
    }

    private static void assertSucceeds(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
