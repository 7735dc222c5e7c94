package io.interlock.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.protocol.codec.Gzip;
import io.interlock.protocol.codec.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestValidationTest {
    private static TestReplica replica;

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws IOException {
        replica = new TestReplica(directory, null);
    }

    @AfterAll
    static void stopReplica() {
        replica.close();
    }

    @Test
    void acceptsTheKeyOfAnOrderInTheQuery() {
        String order = "{'title': 'outage', 'steps': [{'device': 'Q0', 'action': 'OPEN'}]}";

        assertThat(replica.requestJson("POST", "/v1/orders?requestId=key", "operator", order))
                .isEqualTo(replica.requestJson("POST", "/v1/orders?requestId=key", "operator", order));
    }

    @Test
    void rejectsABodyThatARouteWouldIgnore() {
        assertThat(replica.sendRequest("POST", "/v1/cluster/leadership-transfer", "admin1", "{'target': 'r1'}")
                        .body())
                .contains("400", "takes no body", "target");
        assertThat(replica.sendRequest("POST", "/v1/cluster/leadership-transfer?target=r1", "admin1", "{ }\n")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void rejectsAUserWhoseNameDiffersOnlyInSpaces() {
        assertThat(proposeChange("{'type': 'createUser', 'user': {'name': 'operator\u00a0', 'roles': ['VIEWER']}}"))
                .contains("409", "already exists");
    }

    @Test
    void rejectsAModeForTheSubstituteOfNewerRules() {
        assertThat(proposeChange("{'type': 'setRuleMode', 'rule': 'UNRECOGNIZED', 'mode': 'LOCKED'}"))
                .contains("400", "no configurable mode");
    }

    private static String proposeChange(String action) {
        return replica.sendRequest(
                        "POST", "/v1/changes", "admin1", "{'action': " + action + ", 'justification': 'test'}")
                .body();
    }

    @ParameterizedTest
    @CsvSource({"Content-Encoding, gzip", "Content-Type, application/gzip"})
    void acceptsACompressedModel(String header, String value) {
        byte[] model = Json.write(TestReplica.createModel().addNodes(header).buildDefinition());

        HttpResponse<String> response = postBytes("/v1/model?justification=test", header, value, Gzip.compress(model));

        assertThat(response.body()).contains("PROPOSED");
        replica.requestJson(
                "DELETE",
                "/v1/changes/"
                        + TestReplica.parseJson(response.body()).get("id").asText(),
                "admin1",
                "");
    }

    @Test
    void rejectsAModelThatExpandsBeyondTheLimit() {
        byte[] member = Gzip.compress(" ".repeat(1 << 20).getBytes(UTF_8));
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        IntStream.range(0, 20_000).forEach(index -> body.writeBytes(member));

        assertThat(postBytes("/v1/model?justification=test", "Content-Encoding", "gzip", body.toByteArray())
                        .body())
                .contains("413", "expands to more than");
    }

    @Test
    void namesTheCauseOfAnUnreadableUpload() {
        byte[] model = Gzip.compress(Json.write(TestReplica.createModel().buildDefinition()));
        String path = "/v1/model?justification=test";

        assertThat(postBytes(path, "Content-Encoding", "gzip", Arrays.copyOf(model, model.length - 4))
                        .body())
                .contains("400", "not complete gzip data");
        assertThat(postBytes(path, "Content-Encoding", "br", model).body()).contains("415", "br");
        assertThat(postBytes("/v1/changes", "Content-Encoding", "gzip", model).body())
                .contains("415", "gzip");
    }

    private static HttpResponse<String> postBytes(String path, String header, String value, byte[] body) {
        return TestReplica.sendUntilAnswered(
                replica.createRequest(path, "admin1")
                        .header(header, value)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
