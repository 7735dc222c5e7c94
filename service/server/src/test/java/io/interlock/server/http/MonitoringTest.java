package io.interlock.server.http;

import static io.interlock.core.testing.Polling.waitUntil;
import static io.interlock.transport.TestPorts.findFreePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import io.interlock.transport.Identity;
import io.interlock.transport.TestCertificates;
import io.interlock.transport.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What load balancers, reverse proxies and monitors see. */
class MonitoringTest {
    private static TestReplica replica;

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws IOException {
        replica = new TestReplica(directory, null, Duration.ofDays(29));
    }

    @AfterAll
    static void stopReplica() {
        replica.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "HEAD", "OPTIONS"})
    void reportsReadinessWithEachMethod(String method) {
        assertThat(replica.sendRequest(method, "/health/ready", "", "").statusCode())
                .isEqualTo(200);
    }

    @Test
    void reportsAMissingQuorumWithEachMethodOverHttp10AndTls(@TempDir Path directory) throws IOException {
        TlsFiles files = new TestCertificates(directory).writeFiles(new Identity(Identity.Role.REPLICA, "r1"));
        SslContext tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.caCertificate().toFile())
                .build();
        SocketFactory sockets = ((JdkSslContext) tls).context().getSocketFactory();
        int port = findFreePort();
        ReplicaConfiguration empty = ReplicaConfiguration.of(
                "r1",
                directory.resolve("data"),
                directory,
                Map.of("r1", "127.0.0.1:" + findFreePort()),
                "127.0.0.1:0",
                new HttpSettings("127.0.0.1:" + port, files.certificate(), files.privateKey(), List.of(), null));

        try (ReplicaProcess unused = ReplicaProcess.start(empty)) {
            for (String method : List.of("GET", "HEAD", "OPTIONS")) {
                assertThat(readHeader(sockets, port, method + " /health/ready HTTP/1.0\r\n"))
                        .as(method)
                        .startsWith("HTTP/1.0 503");
            }
        }
    }

    @Test
    void servesAnUnbufferedEventStreamOverHttp10() {
        assertThat(waitUntil(
                        () -> readHeader(
                                SocketFactory.getDefault(),
                                replica.port,
                                "GET /v1/events HTTP/1.0\r\nAuthorization: Bearer operator\r\n"),
                        header -> !header.contains(" 503 ")))
                .startsWith("HTTP/1.0 200")
                .contains("x-accel-buffering: no")
                .doesNotContain("chunked");
    }

    @Test
    void announcesTheExpiryOfItsCertificate() {
        waitUntil(
                () -> replica.requestJson("GET", "/v1/status", "operator", "")
                        .get("detail")
                        .asText(),
                detail -> detail.contains("replica-r1.pem expires at"));
        assertThat(replica.sendRequest("GET", "/metrics", "", "").body())
                .containsPattern("\ninterlock_certificate_expiry_timestamp_seconds [\\d.]+E9");
    }

    private static String readHeader(SocketFactory sockets, int port, String request) {
        try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .collect(Collectors.joining("\n"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
