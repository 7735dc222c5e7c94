package io.interlock.systemtests.promises;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.deployment.AotCache;
import io.interlock.deployment.Deployment;
import io.interlock.deployment.DeploymentDirectory;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.RawHttp;
import io.interlock.systemtests.harness.RawHttp.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives {@code up}, {@code init} and {@code audit} through the documented names only, without the product's client. */
@ExtendWith(ClusterLogReporter.class)
class UpCommandTest {
    @TempDir
    Path directory;

    private Path modelFile;
    private Path clusterDirectory;
    private Process process;
    private JsonNode clusterFile;

    @BeforeEach
    void writeModel() {
        modelFile = directory.resolve("model.json");
        clusterDirectory = directory.resolve("my cluster");
        ClusterLogReporter.setClusterDirectory(clusterDirectory);
        ModelFiles.write(modelFile, PromiseGrid.buildModel());
    }

    @AfterEach
    void stopCluster() {
        if (process != null) {
            List<ProcessHandle> children = process.children().toList();
            process.destroy();
            process.onExit().join();
            assertThat(children).noneMatch(ProcessHandle::isAlive);
        }
    }

    /** A failed training run would only be logged, and would leave every start slow. */
    @Test
    void completesTheTrainingRunOfTheAotCache() {
        assertThat(Cli.runSuccessfully(AotCache.TRAINING_COMMAND, clusterDirectory))
                .contains("Leading term", "Warmed up");
    }

    @Test
    void servesCommandsAndResumesFromStoredData() throws IOException {
        startCluster();
        assertThat(process.children()).hasSize(3 + 2 + 1 + 3);
        assertThat(Files.getPosixFilePermissions(clusterDirectory.resolve("cluster.json")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        String command = "{'requestId': '=1+1', 'device': 'A.Q8', 'action': 'CLOSE'}";
        Response first = postJson(0, "/v1/commands", command);
        assertThat(first.getText("/outcome")).as(first.body()).isEqualTo("PERMITTED");
        assertThat(postJson(1, "/v1/permits/" + first.getText("/permit/id") + "/dispatch", "{'requestId': 'b'}")
                        .getText("/outcome"))
                .isEqualTo("DISPATCHED");
        Response conflict = postJson(2, "/v1/commands", command.replace("CLOSE", "OPEN"));
        assertThat(conflict.status()).isEqualTo(409);
        assertThat(conflict.contentType()).startsWith("application/problem+json");

        assertThat(Cli.runCommand("up", "--model", modelFile, "--directory", clusterDirectory)
                        .output())
                .contains("already running");

        stopCluster();
        Deployment deployment = new DeploymentDirectory(clusterDirectory).readDeployment();
        List<ServerSocket> otherPrograms = new ArrayList<>();
        for (Deployment.Host host : List.of(
                deployment.replicas().getFirst(),
                deployment.replicas().getLast(),
                deployment.gateways().getFirst(),
                deployment.simulator())) {
            otherPrograms.add(new ServerSocket(host.basePort(), 1, InetAddress.getLoopbackAddress()));
        }
        startCluster();
        for (ServerSocket socket : otherPrograms) {
            socket.close();
        }
        Response retry = postJson(2, "/v1/commands", command);
        assertThat(retry.getText("/decisionId")).isEqualTo(first.getText("/decisionId"));
        assertThat(retry.getText("/replayed")).isEqualTo("true");
        stopCluster();

        Path data = clusterDirectory.resolve("r2/data");
        assertThat(Cli.runSuccessfully("audit", "verify", "--data", data))
                .contains("2 archived, 2 replayed", "Mismatches: 0");
        assertThat(Cli.runSuccessfully("audit", "show", first.getText("/decisionId"), "--data", data))
                .contains("PERMITTED: CLOSE A.Q8", "confirmed", "OPEN in A: A.Q9, A.Q8");
        assertThat(Cli.runSuccessfully("audit", "export", "--format", "csv", "--data", data))
                .hasLineCount(3)
                .contains("\"'=1+1\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--iec104-stations", "--dnp3-stations"})
    void keepsTheVerificationsOfSimulatedStationsWhenResumed(String option) throws IOException {
        startCluster(option, 2);
        for (String user : List.of("operator1", "operator2")) {
            Response reply = sendRequest("POST", 0, "/v1/points/A.Q8/verify", user, "{'justification': 'site test'}");
            assertThat(reply.status()).as(reply.body()).isEqualTo(200);
        }
        stopCluster();

        startCluster(option, 2);

        assertThat(sendRequest("GET", 0, "/v1/points/A.Q8", "operator1", "").getText("/verified"))
                .isEqualTo("true");
    }

    @Test
    void cutsASiteOffWhileTheNetworkFileSaysSo() throws IOException {
        startCluster("--site-round-trip-ms", 2);
        Path file = clusterDirectory.resolve("network.json");
        Supplier<Boolean> isR3Ready = () -> sendRequest("GET", 0, "/v1/status", "operator1", "")
                .parseJson()
                .at("/members/2/isReady")
                .asBoolean();
        waitUntil(isR3Ready, isReady -> isReady);

        Files.writeString(file, "{\"isolatedSiteOf\": \"r3\"}");
        waitUntil(isR3Ready, isReady -> !isReady);

        Files.delete(file);
        waitUntil(isR3Ready, isReady -> isReady);
    }

    @Test
    void proxiesASharedOutstationOfWhichOneStationHasShadow() throws IOException {
        Files.writeString(directory.resolve("points.csv"), """
                station,point,type,common_address,address
                A,A.Q8,double,1,1
                B,B.Q9,double,2,1
                """);
        try (ServerSocket outstation = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            Path file = Files.writeString(directory.resolve("iec104.json"), """
                    {"pointList": "points.csv", "stations": [
                      {"station": "A", "address": "127.0.0.1:%1$d", "plaintext": true, "shadow": true},
                      {"station": "B", "address": "127.0.0.1:%1$d", "plaintext": true}]}
                    """.formatted(outstation.getLocalPort()));

            startCluster("--iec104-config", file, "--scada-proxy");

            assertThat(clusterFile.path("shadowStations")).map(JsonNode::asText).containsExactly("A");
            assertThat(clusterFile.at("/gateways/0/proxyAddresses").fieldNames())
                    .toIterable()
                    .containsExactlyInAnyOrder("A", "B");
        }
    }

    @Test
    void namesBadInputAndCreatesNothing() throws IOException {
        Path rulesFile =
                Files.writeString(directory.resolve("rules.json"), "{\"modes\": {\"LOAD_INTERUPTION\": \"LOCKED\"}}");
        Cli.Result badRules =
                Cli.runCommand("up", "--model", modelFile, "--directory", clusterDirectory, "--rules", rulesFile);
        assertThat(badRules.exitCode()).isEqualTo(2);
        assertThat(badRules.output()).contains("rules.json", "LOAD_INTERUPTION", "LOAD_INTERRUPTION");

        Files.writeString(
                modelFile, Files.readString(modelFile).replace("\"node2\":\"B.line\"", "\"node2\":\"B.missing\""));
        assertThat(Cli.runCommand("up", "--model", modelFile, "--directory", clusterDirectory)
                        .output())
                .contains("B.Q9", "B.missing");
        assertThat(clusterDirectory).doesNotExist();
    }

    @Test
    void initializesTrialWithoutGeneratingATokenForAHashedAdministrator() {
        Cli.runSuccessfully(
                "init",
                "--model=" + modelFile,
                "--directory=" + clusterDirectory,
                "--replicas=main1,backup1,third1",
                "--gateways=main2,backup2",
                "--simulator=field1",
                "--administrators=admin1=" + "0".repeat(64));
        assertThat(Json.read(clusterDirectory.resolve("tokens.json"), JsonNode.class)
                        .path("users")
                        .fieldNames())
                .toIterable()
                .contains("operator1", "admin2")
                .doesNotContain("admin1");
    }

    private void startCluster(Object... furtherArguments) throws IOException {
        Path logFile = directory.resolve("up.log");
        Path file = clusterDirectory.resolve("cluster.json");
        process = Cli.createProcessBuilder(Stream.concat(
                                Stream.of(
                                        "up",
                                        "--model",
                                        modelFile,
                                        "--directory",
                                        clusterDirectory,
                                        "--stations-per-process",
                                        2,
                                        "--update-rate",
                                        500),
                                Stream.of(furtherArguments))
                        .toArray())
                .redirectOutput(logFile.toFile())
                .start();
        waitUntil(() -> Files.exists(file), exists -> exists || !process.isAlive());
        assertThat(file).as(Files.readString(logFile)).exists();
        clusterFile = Json.read(file, JsonNode.class);
    }

    private Response postJson(int replicaIndex, String path, String body) {
        return sendRequest("POST", replicaIndex, path, "operator1", body);
    }

    private Response sendRequest(String method, int replicaIndex, String path, String user, String body) {
        return RawHttp.sendUntilAnswered(
                method,
                clusterFile.at("/replicas/" + replicaIndex + "/url").asText() + path,
                clusterFile.at("/users/" + user + "/token").asText(),
                body);
    }
}
