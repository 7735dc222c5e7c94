package io.interlock.simulator;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.transport.TestPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.simulator.SimulatorConfiguration.Grid;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.Identity;
import io.interlock.transport.TestCertificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The control API over HTTP. Network: {@code G--a--[..]--b==L==c--[a/b +é%]--d--V}. */
@Timeout(120)
class SimulatorProcessTest {
    private static final String DEVICE_PATH = "/devices/a%2Fb%20+%C3%A9%25";

    @TempDir
    Path directory;

    private final HttpClient client = HttpClient.newHttpClient();
    private SimulatorConfiguration configuration;
    private SimulatorProcess process;
    private String token = "secret";

    @BeforeEach
    void writeFilesAndStart() throws Exception {
        ModelFiles.write(
                directory.resolve("model.json"),
                new TestNetworkBuilder()
                        .addSource("G", "a")
                        .addBreaker("..", "a", "b", CLOSED)
                        .addLine("L", "b", "c")
                        .addBreaker("a/b +é%", "c", "d", CLOSED)
                        .addSensor("V", "d")
                        .buildDefinition());
        TestCertificates certificates = new TestCertificates(directory);
        certificates.writeFiles(SimulatorEnvironment.IDENTITY);
        certificates.writeFiles(new Identity(Identity.Role.STATION, "A"));

        configuration = new SimulatorConfiguration(
                directory,
                "127.0.0.1:" + findFreePort(),
                new Grid(
                        directory.resolve("model.json"),
                        directory.resolve("field.state"),
                        "127.0.0.1:" + findFreePort(),
                        token,
                        0,
                        false),
                List.of(new HostedStation("A", List.of(), null)),
                directory.resolve("record.jsonl"));
        startProcess();
    }

    @AfterEach
    void stopProcess() {
        process.close();
        client.close();
    }

    @Test
    void keepsPositionsOfArbitraryIdsAcrossRestart() throws Exception {
        assertThat(send("PUT", DEVICE_PATH, "{\"position\":\"OPEN\"}").statusCode())
                .isEqualTo(200);
        assertThat(send("PUT", "/devices/%2E%2E", "{\"position\":\"BAD_QUALITY\"}")
                        .statusCode())
                .isEqualTo(200);
        process.close();
        startProcess();
        assertThat(send("GET", "/state", "").body()).isEqualTo("{\"closedDevices\":[\"..\"],\"liveSensors\":[]}");
        assertThat(send("GET", "/devices/%2E%2E", "").body()).contains("BAD_QUALITY");
    }

    @Test
    void tripsLineAndRecordsTrueChanges() throws Exception {
        assertThat(send("POST", "/lines/L/trip", "").body()).isEqualTo("{\"openedBreakers\":[\"..\",\"a/b +é%\"]}");
        process.close();
        assertThat(Files.readAllLines(directory.resolve("record.jsonl")))
                .allMatch(line -> line.matches("\\{\"timeNs\":-?\\d+,\"type\":\"\\w+\",.*}"))
                .anyMatch(line -> line.endsWith("\"device\":\"..\",\"closed\":false,\"position\":\"OPEN\"}"))
                .anyMatch(line -> line.endsWith("\"sensor\":\"V\",\"live\":false,\"volts\":0}"));
    }

    @Test
    void forcesAndReleasesSensor() throws Exception {
        send("PUT", "/sensors/V", "{\"kv\":12}");
        assertThat(send("GET", "/sensors/V", "").body()).isEqualTo("{\"live\":true,\"kv\":12.0}");
        send("DELETE", "/sensors/V", "");
        assertThat(send("GET", "/sensors/V", "").body()).isEqualTo("{\"live\":true,\"kv\":132.0}");
    }

    @Test
    void rejectsBadRequestsAndChangesNothing() throws Exception {
        String initialState = send("GET", "/state", "").body();
        assertProblem(send("PUT", "/devices/Q7", "{\"position\":\"OPEN\"}"), 404, "Q7");
        assertProblem(send("PUT", DEVICE_PATH, "{\"position\":\"AJAR\"}"), 400, "AJAR");
        assertProblem(send("PUT", DEVICE_PATH, "{\"position\":\"OPEN\",\"chatterPeriodMs\":-1}"), 400, "chatter");
        assertProblem(send("PUT", DEVICE_PATH, " ".repeat(5000)), 413, "4096");
        assertProblem(send("PUT", "/sensors/V", "{}"), 400, "kv");
        assertProblem(send("PUT", "/stations/A", "{\"lagMs\":-1}"), 400, "lagMs");
        assertProblem(send("GET", "/missing", ""), 404, "/missing");
        assertThat(send("GET", "/state", "").body()).isEqualTo(initialState);
        token = "wrong";
        assertProblem(send("GET", "/state", ""), 401, "simulatorToken");
    }

    private void startProcess() throws IOException, InterruptedException {
        process = SimulatorProcess.start(configuration);
        while (send("PUT", "/stations/A", "{}").statusCode() == 503) {
            Thread.sleep(20);
        }
    }

    private static void assertProblem(HttpResponse<String> response, int expectedStatus, String expectedText) {
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
        assertThat(response.body()).contains(expectedText);
    }

    private HttpResponse<String> send(String method, String path, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + configuration.grid().controlAddress() + path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
}
