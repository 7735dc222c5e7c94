package io.interlock.server.http;

import static io.interlock.protocol.http.PathSegments.encodeSegment;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.Problem;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the running server against its own OpenAPI description, and its answers to bad requests. */
class ApiContractTest {
    private static final String ENCODED_STATION = encodeSegment(TestReplica.STATION);
    private static TestReplica replica;
    private static JsonNode description;

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws Exception {
        replica = new TestReplica(directory, null);
        description = replica.requestJson("GET", "/openapi.json", "", "");
    }

    @AfterAll
    static void stopReplica() {
        replica.close();
    }

    @Test
    void servesEveryDescribedOperationWithItsDescribedSecurity() {
        assertThat(description.get("paths").size()).isGreaterThan(40);
        description
                .get("paths")
                .forEachEntry((path, operations) -> operations.forEachEntry((method, operation) -> {
                    String concretePath = path.replaceAll("\\{\\w+}", "main.js");
                    assertThat(operation.has("security")).as(path).isEqualTo(path.startsWith("/v1/"));
                    assertThat(replica.sendRequest(method.toUpperCase(Locale.ROOT), concretePath, "", "")
                                    .statusCode())
                            .as("%s %s", method, path)
                            .isEqualTo(operation.has("security") ? 401 : 200);
                }));
    }

    @Test
    void repliesMatchTheirSchemas() {
        JsonNode permitted = callOperation(
                "post", "/v1/commands", "", "operator", "{'requestId':'a','device':'Q0','action':'OPEN'}");
        JsonNode refused = callOperation(
                "post", "/v1/commands", "", "operator", "{'requestId':'b','device':'Q9','action':'OPEN'}");
        String permitId = permitted.at("/permit/id").asText();
        assertThat(refused.at("/reasons/0/code").asText()).isEqualTo("POSITION_UNKNOWN");
        assertThat(refused.get("permit").isNull()).isTrue();
        callOperation("post", "/v1/what-if", "", "operator", "{'device':'Q0','action':'OPEN'}");
        callOperation("post", "/v1/replay/what-if", "", "operator", "{'device':'Q0','action':'OPEN'}");
        callOperation("get", "/v1/replay/stations/{station}/diagram", ENCODED_STATION, "operator", "");
        callOperation("post", "/v1/tags", "", "operator", "{'kind':'DO_NOT_OPERATE','device':'Q9','note':'n'}");
        callOperation("post", "/v1/schedules", "", "operator", "{'steps':[{'device':'Q9','action':'OPEN'}]}");
        callOperation("post", "/v1/reversals", "", "operator", "{'steps':[{'device':'Q9','action':'OPEN'}]}");
        callOperation("post", "/v1/remedies", "", "operator", "{'device':'Q9','action':'OPEN'}");
        callOperation("post", "/v1/supply-plans", "", "operator", "{}");
        callOperation(
                "post", "/v1/source-marks", "", "operator", "{'source':'G','unavailable':true,'justification':'j'}");
        callOperation("post", "/v1/switch-releases", "", "operator", "{'devices':['Q0'],'justification':'j'}");
        callOperation("post", "/v1/plans", "", "operator", "{'goal':'RESTORE','equipment':'BUSBAR','id':'n2'}");
        callOperation(
                "post",
                "/v1/changes",
                "",
                "admin1",
                "{'action':{'type':'setRuleMode','rule':'EARTH_SPREAD','mode':'LOCKED'},'justification':'j'}");
        callOperation(
                "get", "/v1/decisions/{decisionId}", refused.get("decisionId").asText(), "operator", "");
        callOperation("get", "/v1/stations/{station}/diagram", ENCODED_STATION, "operator", "");
        callOperation("get", "/v1/stations/{station}/coloring", ENCODED_STATION, "operator", "");
        callOperation("get", "/v1/stations/{station}/power", ENCODED_STATION, "operator", "");
        assertThat(callOperation(
                                "post",
                                "/v1/element-names",
                                "",
                                "operator",
                                "{\"kind\": \"SWITCH\", \"ids\": [\"Q0\", \"removed\"]}")
                        .findValuesAsText("id"))
                .containsExactly("Q0");
        description.get("paths").forEachEntry((path, operations) -> {
            if (!path.contains("{")
                    && !List.of("/v1/search", "/v1/element").contains(path)
                    && operations
                            .at("/get/responses/200/content/application~1json")
                            .has("schema")) {
                callOperation("get", path, "", "admin1", "");
            }
        });
        callOperation("delete", "/v1/permits/{permitId}", permitId, "operator", "");
        callOperation("post", "/v1/permits/{permitId}/dispatch", permitId, "operator", "{'requestId':'c'}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST | /v1/commands           | operator | {'requestId':'x','device':'Q7','action':'OPEN'} | 404 | Q7
            POST | /v1/commands           | operator | {'requestId':'x','device':'Q0','action':'SHUT'} | 400 | SHUT
            POST | /v1/commands           | operator | {'device':'Q0','action':'OPEN'}                 | 400 | requestId
            POST | /v1/commands           | operator | ``                                              | 400 | requestId
            POST | /v1/permits/p/dispatch | operator | {'requestId':'x','permitId':'q'}                | 400 | permitId
            POST | /v1/permits/p/dispatch | operator | [1]                                             | 400 | expected
            POST | /v1/permits/p/dispatch | operator | null                                            | 400 | expected
            POST | /v1/schedules          | operator | device,operation                                | 400 | action
            GET  | /v1/decisions?usr=a    | operator | ``                                              | 400 | usr
            GET  | /v1/decisions?from=now | operator | ``                                              | 400 | now
            GET  | /v1/events?types=all   | operator | ``                                              | 400 | colors
            GET  | /v1/events?after=-1    | operator | ``                                              | 400 | -1
            GET  | /v1/status             | nobody   | ``                                              | 401 | token
            GET  | /v1/backup             | operator | ``                                              | 403 | ADMINISTRATOR
            GET  | /v1/events?station=Z   | operator | ``                                              | 404 | Z
            GET  | /v1/element?name=Q7    | operator | ``                                              | 404 | Q7
            GET  | /v1/decisions/d7       | operator | ``                                              | 404 | d7
            GET  | /v1/changes/c7/model   | admin1   | ``                                              | 404 | c7
            GET  | /console/..%2Fmain.js  | operator | ``                                              | 404 | ../main.js
            GET  | /v2                    | operator | ``                                              | 404 | /v2
            PUT  | /v1/commands           | operator | ``                                              | 405 | POST
            """)
    void answersBadRequestsWithAProblemDocument(
            String method, String path, String token, String body, int status, String cause) {
        HttpResponse<String> response = replica.sendRequest(method, path, token, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
        assertThat(response.headers().firstValue("content-type")).contains(Problem.MEDIA_TYPE);
        assertThat(Json.read(response.body().getBytes(UTF_8), Problem.class).detail())
                .contains(cause);
    }

    @Test
    void limitsSizeAndNesting() {
        assertThat(replica.sendRequest("POST", "/v1/commands", "operator", " ".repeat(5 << 20))
                        .statusCode())
                .isEqualTo(413);
        assertThat(replica.sendRequest("POST", "/v1/commands", "nobody", " ".repeat(5 << 20))
                        .statusCode())
                .isEqualTo(401);
        assertThat(replica.sendRequest("POST", "/v1/permits/p/dispatch", "operator", "{'a':".repeat(9000))
                        .statusCode())
                .isEqualTo(400);
        assertThat(replica.sendRequest("GET", "/v1/decisions/" + "d".repeat(17_000), "operator", "")
                        .statusCode())
                .isEqualTo(400);
    }

    @Test
    void restrictsTheConsoleToItsOwnFilesAndTheReplicas() {
        assertThat(replica.sendRequest("GET", "/", "", "")
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .startsWith("default-src 'none'; script-src 'self';")
                .endsWith("connect-src 'self' https://peer.example:8443");
    }

    @Test
    void requiresHttpsOffLoopback() {
        assertThatThrownBy(() -> ApiServer.start(HttpSettings.createPlain("0.0.0.0:0", List.of()), null, null))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("requires http.certificate");
    }

    @Test
    void exportsEveryMetricOfTheAlertRules() throws IOException {
        replica.requestJson(
                "POST", "/v1/commands", "operator", "{'requestId':'metrics','device':'Q9','action':'CLOSE'}");
        List<String> names = Pattern.compile("\\b(interlock|disk)_(?!gateway_)\\w+")
                .matcher(Files.readString(Path.of("../../operations/alerts.yml")))
                .results()
                .map(result -> "\n" + result.group())
                .toList();
        assertThat(names).isNotEmpty();
        assertThat(replica.sendRequest("GET", "/metrics", "", "").body())
                .contains(names)
                .containsPattern("interlock_refusals_total.reason=\"POSITION_UNKNOWN\". [1-9]");
    }

    @Test
    void rejectsAnUnpairedSurrogate() {
        assertThat(replica.sendRequest("POST", "/v1/permits/p/dispatch", "operator", "{'requestId': '\\ud800'}")
                        .body())
                .contains("400", "unpaired surrogate");
    }

    @Test
    void timesOutAnIncompleteBody() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), replica.port)) {
            socket.setSoTimeout(120_000);
            socket.getOutputStream()
                    .write(
                            "POST /v1/commands HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer operator\r\nContent-Length: 9\r\n\r\n{"
                                    .getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 408");
        }
    }

    private static JsonNode callOperation(String method, String path, String pathParameter, String token, String body) {
        JsonNode operation = description.get("paths").get(path).get(method);
        if (!body.isEmpty()) {
            assertMatchesSchema(operation.get("requestBody"), TestReplica.parseJson(body.replace('\'', '"')));
        }
        JsonNode reply = replica.requestJson(
                method.toUpperCase(Locale.ROOT), path.replaceAll("\\{\\w+}", pathParameter), token, body);
        assertMatchesSchema(operation.at("/responses/200"), reply);
        return reply;
    }

    private static void assertMatchesSchema(JsonNode bodyDescription, JsonNode value) {
        ObjectNode schema =
                bodyDescription.at("/content/application~1json/schema").deepCopy();
        schema.set("$defs", description.at("/components/schemas").deepCopy());
        // The description allows future fields. This test does not.
        schema.findParents("properties").forEach(object -> ((ObjectNode) object).put("additionalProperties", false));
        JsonSchemaOptions options = new JsonSchemaOptions()
                .setDraft(Draft.DRAFT202012)
                .setBaseUri("app://test")
                .setOutputFormat(OutputFormat.Basic);
        OutputUnit result = Validator.create(
                        JsonSchema.of(new JsonObject(schema.toString().replace("#/components/schemas/", "#/$defs/"))),
                        options)
                .validate(Buffer.buffer(value.toString()).toJsonValue());
        assertThat(result.getValid()).as("%s: %s", value, result).isTrue();
    }
}
