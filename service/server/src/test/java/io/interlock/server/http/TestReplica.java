package io.interlock.server.http;

import static io.interlock.core.testing.Polling.waitUntil;
import static io.interlock.transport.TestPorts.findFreePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.Json;
import io.interlock.server.process.ClusterBootstrap;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.server.process.ReplicaProcess;
import io.interlock.transport.Identity;
import io.interlock.transport.TestCertificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A cluster of one replica in this JVM, without stations. Each user's token is the user's name. */
final class TestReplica implements AutoCloseable {
    static final String STATION = "../A 1+é?";
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final int port = findFreePort();
    private final ReplicaProcess process;

    TestReplica(Path directory, OidcSettings oidc) throws IOException {
        this(directory, oidc, Duration.ofDays(365));
    }

    TestReplica(Path directory, OidcSettings oidc, Duration certificateValidity) throws IOException {
        new TestCertificates(directory)
                .writeExpiringFiles(new Identity(Identity.Role.REPLICA, "r1"), certificateValidity);
        ReplicaConfiguration configuration = ReplicaConfiguration.of(
                "r1",
                directory.resolve("data"),
                directory,
                Map.of("r1", "127.0.0.1:" + findFreePort()),
                "127.0.0.1:0",
                new HttpSettings("127.0.0.1:" + port, null, null, List.of("https://peer.example:8443"), oidc));
        ClusterBootstrap.initialize(
                List.of(configuration),
                createModel().buildDefinition(),
                RuleModes.DEFAULTS,
                List.of(
                        createAccount("operator", Role.OPERATOR),
                        createAccount("admin1", Role.ADMINISTRATOR),
                        createAccount("admin2", Role.ADMINISTRATOR)));
        process = ReplicaProcess.start(configuration);
        assertThat(sendRequest("GET", "/health/ready", "", "").statusCode()).isEqualTo(200);
    }

    static TestNetworkBuilder createModel() {
        return new TestNetworkBuilder()
                .selectStation(STATION)
                .addSource("G", "bus")
                .addBreaker("Q0", "bus", "n1", Position.CLOSED)
                .addDisconnector("Q9", "n1", "n2", Position.CLOSED);
    }

    HttpRequest.Builder createRequest(String path, String token) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .timeout(Duration.ofMinutes(1));
        return token.isEmpty() ? builder : builder.header("Authorization", "Bearer " + token);
    }

    /** Single quotes in {@code body} stand for double quotes. */
    HttpResponse<String> sendRequest(String method, String path, String token, String body) {
        HttpRequest request = createRequest(path, token)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        return sendUntilAnswered(request, HttpResponse.BodyHandlers.ofString());
    }

    JsonNode requestJson(String method, String path, String token, String body) {
        HttpResponse<String> response = sendRequest(method, path, token, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return parseJson(response.body());
    }

    Stream<String> streamLines(HttpRequest.Builder request) {
        return sendUntilAnswered(request.build(), HttpResponse.BodyHandlers.ofLines())
                .body();
    }

    /** Retries as the API requires of a client: a replica answers 429 or 503 after a stall of its threads or disk. */
    static <T> HttpResponse<T> sendUntilAnswered(HttpRequest request, HttpResponse.BodyHandler<T> bodyHandler) {
        return waitUntil(
                () -> CLIENT.sendAsync(request, bodyHandler).join(),
                response -> response.statusCode() != 429 && response.statusCode() != 503);
    }

    static JsonNode parseJson(String text) {
        return Json.read(text.getBytes(UTF_8), JsonNode.class);
    }

    @Override
    public void close() {
        process.close();
    }

    static EntryContent.Account createAccount(String name, Role role) {
        return new EntryContent.Account(
                new User(name, List.of(role), true, List.of(), false), List.of(Tokens.hashToken(name)));
    }
}
