package io.interlock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.core.api.Tokens;
import io.interlock.core.model.Position;
import io.interlock.protocol.codec.Json;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EventStreamTest {
    private static TestReplica replica;

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws Exception {
        replica = new TestReplica(directory, null);
    }

    @AfterAll
    static void stopReplica() {
        replica.close();
    }

    @Test
    void resumesAfterTheLastEventId() {
        String lastEventId;
        try (Stream<String> stream = replica.streamLines(replica.createRequest("/v1/events", "operator"))) {
            Iterator<String> lines = stream.iterator();
            assertThat(readEvent(lines, "colors").get("complete").asBoolean()).isTrue();
            assertThat(readEvent(lines, "link").get("status").asText()).isEqualTo("NEVER_REPORTED");
            submitCommand("first");
            assertThat(readEvent(lines, "decision").at("/resource/requestId").asText())
                    .isEqualTo("first");
            lastEventId = readField(lines, "id: ");
        }
        submitCommand("second");
        try (Stream<String> stream = replica.streamLines(
                replica.createRequest("/v1/events", "operator").header("Last-Event-ID", lastEventId))) {
            assertThat(readEvent(stream.iterator(), "decision")
                            .at("/resource/requestId")
                            .asText())
                    .isEqualTo("second");
        }
    }

    @Test
    void rejectsAnEventIdOfAnotherIncarnation() {
        try (Stream<String> stream = replica.streamLines(
                replica.createRequest("/v1/events", "operator").header("Last-Event-ID", "other-1"))) {
            assertThat(stream.findFirst().orElseThrow()).contains("409", "before a restore");
        }
    }

    @Test
    void stalledReaderDelaysNobodyAndLosesNothing() {
        // The events exceed the socket buffers, so the server's write to the stalled reader cannot complete.
        List<String> requestIds =
                IntStream.range(0, 6000).mapToObj(index -> "burst-" + index).toList();
        try (Stream<String> stalled =
                        replica.streamLines(replica.createRequest("/v1/events?types=decision", "operator"));
                Stream<String> active =
                        replica.streamLines(replica.createRequest("/v1/events?types=decision", "operator"))) {
            try (ExecutorService senders = Executors.newFixedThreadPool(32)) {
                requestIds.stream()
                        .map(id -> CompletableFuture.runAsync(() -> submitCommand(id), senders))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            for (Iterator<String> lines : List.of(active.iterator(), stalled.iterator())) {
                assertThat(requestIds.stream()
                                .map(id -> readEvent(lines, "decision")
                                        .at("/resource/requestId")
                                        .asText())
                                .collect(Collectors.toSet()))
                        .isEqualTo(Set.copyOf(requestIds));
            }
        }
    }

    @Test
    void oneUserGetsHalfOfTheStreams() {
        HttpRequest request =
                replica.createRequest("/v1/events?types=tag&after=0", "admin1").build();
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try {
            List<CompletableFuture<HttpResponse<InputStream>>> responses = Stream.generate(
                            () -> client.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()))
                    .limit(550)
                    .toList();

            assertThat(responses)
                    .filteredOn(response -> response.join().statusCode() == 200)
                    .hasSizeBetween(300, 512);
            try (Stream<String> stream = replica.streamLines(replica.createRequest("/v1/events?after=0", "admin2"))) {
                assertThat(readEvent(stream.iterator(), "heartbeat").has("networkVersion"))
                        .isTrue();
            }
        } finally {
            client.shutdownNow();
        }
    }

    @Test
    void sendsTheCompleteStateAfterAModelChange() {
        try (Stream<String> stream =
                replica.streamLines(replica.createRequest("/v1/events?types=colors", "operator"))) {
            Iterator<String> lines = stream.iterator();
            assertThat(readEvent(lines, "colors").get("sections").has("n3")).isFalse();
            String model = Json.format(TestReplica.createModel()
                    .addBreaker("Q5", "n2", "n3", Position.OPEN)
                    .buildDefinition());
            String changeId = replica.requestJson(
                            "POST", "/v1/model?requestId=propose&justification=new%20bay", "admin1", model)
                    .get("id")
                    .asText();
            replica.requestJson("POST", "/v1/changes/" + changeId + "/approve", "admin2", "{'requestId':'approve'}");
            assertThat(readEvent(lines, "colors").get("sections").fieldNames())
                    .toIterable()
                    .contains("bus", "n3");
        }
    }

    @Test
    void endsWhenItsTokenIsRevoked() {
        String request = "{'requestId':'issue','label':'l','tokenHash':'" + Tokens.hashToken("temporary") + "'}";
        String tokenId = replica.requestJson("POST", "/v1/tokens", "operator", request)
                .get("id")
                .asText();
        try (Stream<String> stream = replica.streamLines(replica.createRequest("/v1/events", "temporary"))) {
            Iterator<String> lines = stream.iterator();
            readEvent(lines, "heartbeat");
            replica.requestJson("DELETE", "/v1/tokens/" + tokenId + "?requestId=revoke", "operator", "");
            submitCommand("after-revocation");
            lines.forEachRemaining(line -> assertThat(line).doesNotContain("after-revocation"));
        }
    }

    private static void submitCommand(String requestId) {
        replica.requestJson(
                "POST", "/v1/commands", "operator", "{'requestId':'" + requestId + "','device':'Q9','action':'OPEN'}");
    }

    private static JsonNode readEvent(Iterator<String> lines, String type) {
        readField(lines, "event: " + type);
        return TestReplica.parseJson(readField(lines, "data: "));
    }

    private static String readField(Iterator<String> lines, String prefix) {
        return Stream.generate(lines::next)
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow()
                .substring(prefix.length());
    }
}
