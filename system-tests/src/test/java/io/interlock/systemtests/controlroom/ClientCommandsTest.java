package io.interlock.systemtests.controlroom;

import static io.interlock.systemtests.harness.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.cli.Main;
import io.interlock.core.generator.GridGenerator;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.Programs;
import io.interlock.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses each client command, and the manual's curl walk-through, on a real cluster. Each test restores what it switches. */
class ClientCommandsTest {
    private static final ModelDefinition MODEL = GridGenerator.generate(20, 1);

    @TempDir
    private static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(Files.createDirectory(directory.resolve("cluster")), MODEL);
        cluster.updateField("/settings", "{'travelTimePercent': 1}");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void runsTheCurlWalkThrough() throws IOException {
        Programs.requireProgram("curl");
        Programs.requireProgram("jq");
        String script = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/api.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        Cli.Result result = Cli.runProcess(
                new ProcessBuilder("bash", "-euo", "pipefail", "-c", script).directory(directory.toFile()));
        assertThat(result.exitCode()).as(result.output()).isZero();
        assertThat(result.output()).contains("EARTH_ENERGIZED", "\"tour-3\"");
        runCommand(0, "submit close S1.132.L1.Q0 --dispatch --wait");
    }

    @Test
    void switchesWithAnOverride() {
        assertThat(runCommand(1, "check open S1.33.F1.Q0"))
                .contains("LOAD_INTERRUPTION", "ENERGIZED -> DEAD", "Loads lost");
        String decision = queryJson(1, "/decisionId", "submit open S1.33.F1.Q0");
        String override = queryJson(0, "/id", "override request " + decision + " --justification agreed");
        runCommand(3, "override approve " + override);
        runCommand(0, "override approve " + override + " --user operator2");
        assertThat(runCommand(0, "override")).contains(override, "APPROVED");
        String permit = queryJson(0, "/permitId", "submit open S1.33.F1.Q0 --override " + override);
        assertThat(runCommand(0, "permits")).contains(permit, "ISSUED");
        assertThat(runCommand(0, "dispatch " + permit + " --wait --request-id once"))
                .contains("COMPLETED");
        assertThat(runCommand(0, "dispatch " + permit + " --request-id once")).contains("replayed");
        assertThat(runCommand(1, "dispatch " + permit)).contains("PERMIT_USED");

        String cancelled = queryJson(0, "/permitId", "submit close S1.33.F1.Q0");
        assertThat(runCommand(2, "permits release " + cancelled + " --drive-disabled --justification j"))
                .contains("IN_DOUBT");
        runCommand(0, "cancel " + cancelled);
        assertThat(runCommand(0, "permits show " + cancelled)).contains("CANCELLED");
        runCommand(0, "submit close S1.33.F1.Q0 --dispatch --wait");

        assertThat(runCommand(0, "decisions --device S1.33.F1.Q0 --outcome refused"))
                .contains(decision)
                .hasLineCount(3);
        assertThat(runCommand(0, "decisions show " + decision)).contains("REFUSED");
        assertThat(runCommand(0, "events --types override --after 0 --count 3"))
                .containsSubsequence("REQUESTED", "APPROVED", "CONSUMED");
        runCommand(0, "decisions export --by operator1 --output @decisions.csv");
        assertThat(directory.resolve("decisions.csv")).content(UTF_8).contains(decision);
    }

    @Test
    void plansAnOutageUnderTags() throws IOException {
        Files.writeString(directory.resolve("unsafe.csv"), "Device;Action\nS1.132.L1.Q0;Open\nS1.132.L1.Q8;Close\n");
        assertThat(runCommand(1, "schedule run @unsafe.csv")).contains("2. CLOSE S1.132.L1.Q8: REFUSED");
        Files.writeString(directory.resolve("plan.json"), runCommand(0, "plan isolate line L1 --json"));
        runCommand(0, "schedule check @plan.json");
        assertThat(runCommand(0, "schedule run @plan.json")).contains("1. OPEN S1.132.L1.Q0: COMPLETED", "9. CLOSE");
        assertThat(runCommand(0, "stations show S1")).containsPattern("CLOSED +S1.132.L1.Q8");

        String earth = queryJson(0, "/id", "tags add portable_earth --line L1 --note \u001b[2Jtower");
        assertThat(runCommand(0, "tags")).contains("tower").doesNotContain("\u001b");
        runCommand(1, "plan restore line L1");
        runCommand(0, "tags remove " + earth);
        String hold = queryJson(0, "/id", "tags add hold --line L1 --note crew");
        runCommand(0, "tags join " + hold + " --user operator2");
        runCommand(0, "tags remove " + hold);
        assertThat(runCommand(1, "plan restore line L1")).contains("TAGGED");
        applyChange("tags remove-owner " + hold + " operator2");

        Files.writeString(directory.resolve("plan.json"), runCommand(0, "plan restore line L1 --json"));
        runCommand(0, "schedule run @plan.json");
    }

    @Test
    void limitsANewUserToAnArea() throws IOException {
        applyChange("user create kim --role operator --station S2");
        JsonNode proposal = parseJson(runCommand(0, "token issue kim laptop --justification j --user admin1 --json"));
        String secondShare = queryJson(
                0, "/secret", "changes approve " + proposal.at("/reply/id").asText() + " --user admin2");
        Files.writeString(directory.resolve("token"), secondShare);
        runCommand(3, "permits --token-file @token");
        Files.writeString(directory.resolve("token"), proposal.get("secret").asText() + "~" + secondShare + "\n");
        runCommand(1, "submit close S2.132.L1.Q8 --token-file @token");
        runCommand(3, "submit close S1.132.L1.Q8 --token-file @token");

        JsonNode created = parseJson(runCommand(0, "token create tablet --token-file @token --json"));
        Files.writeString(directory.resolve("own-token"), created.get("secret").asText());
        assertThat(runCommand(0, "token --token-file @own-token"))
                .contains("laptop", "tablet")
                .doesNotContain("admin1");
        runCommand(0, "token revoke " + created.at("/reply/id").asText() + " --user admin1");
        runCommand(3, "submit close S2.132.L1.Q8 --token-file @own-token");
        applyChange("user update kim --role operator --disabled");
        assertThat(runCommand(0, "user")).containsPattern("kim +OPERATOR +true");
        runCommand(3, "submit close S2.132.L1.Q8 --token-file @token");
    }

    @Test
    void changesRulesSensorsAndTheModelWithTwoAdministrators() throws IOException {
        runCommand(3, "rules set earth_spread locked --justification j");
        String change = queryJson(0, "/id", "rules set earth_spread locked --justification j --user admin1");
        runCommand(3, "changes approve " + change + " --user admin1");
        assertThat(runCommand(0, "changes")).contains(change);
        runCommand(0, "changes reject " + change + " --user admin2");
        applyChange("rules set earth_spread locked --station S9");
        assertThat(runCommand(0, "rules")).containsPattern("EARTH_SPREAD +LOCKED +station S9");

        applyChange("sensors suspend S1.132.L2.VT --minutes 10");
        assertThat(runCommand(0, "sensors")).contains("S1.132.L2.VT");
        applyChange("sensors resume S1.132.L2.VT");

        Files.writeString(
                directory.resolve("new.json"),
                Json.format(MODEL).replace(MODEL.stations().getLast().name(), "Renamed"));
        change = queryJson(0, "/id", "model propose @new.json --justification j --user admin1");
        runCommand(0, "model download --output @proposed.json --user admin2 --change " + change);
        runCommand(0, "changes approve " + change + " --user admin2");
        runCommand(0, "model download --output @active.json");
        assertThat(directory.resolve("active.json")).hasSameTextualContentAs(directory.resolve("proposed.json"));
        assertThat(runCommand(0, "search renamed")).containsPattern("STATION +S20");
        waitUntil(() -> runCommand(0, "status"), status -> status.contains("20/20"));
    }

    @Test
    void managesTheCluster() {
        assertThat(runCommand(0, "status")).contains("LEADER").hasLineCount(4);
        assertThat(runCommand(0, "stations")).hasLineCount(21);
        assertThat(runCommand(0, "stations links")).contains("FRESH", "g1,g2");
        runCommand(3, "backup --output @backup.gz");
        assertThat(directory.resolve("backup.gz")).doesNotExist();
        runCommand(0, "backup --output @backup.gz --user admin1");
        assertThat(directory.resolve("backup.gz")).isNotEmptyFile();

        String oldLeader = cluster.findLeader();
        runCommand(0, "cluster transfer-leadership --user admin1");
        waitUntil(cluster::findLeader, leader -> !leader.equals(oldLeader));
        assertThat(runCommand(2, "cluster add r4 no-port --user admin1")).contains("host:port");
        runCommand(0, "cluster add r1 " + queryJson(0, "/0/address", "cluster") + " --user admin1");
        runCommand(3, "cluster remove r1");
        assertThat(runCommand(0, "cluster")).contains("r1", "r2", "r3");
    }

    private static void applyChange(String proposal) {
        String change = queryJson(0, "/id", proposal + " --justification j --user admin1");
        assertThat(runCommand(0, "changes approve " + change + " --user admin2"))
                .contains("APPLIED");
    }

    private static String queryJson(int expectedExitCode, String pointer, String commandLine) {
        return parseJson(runCommand(expectedExitCode, commandLine + " --json"))
                .requiredAt(pointer)
                .asText();
    }

    private static JsonNode parseJson(String text) {
        return Json.read(text.getBytes(UTF_8), JsonNode.class);
    }

    /** Runs a command in this JVM and returns its output. "@name" stands for a file in the test's directory. */
    private static String runCommand(int expectedExitCode, String commandLine) {
        String[] arguments = Stream.of((commandLine + " --cluster @cluster --timeout-ms 60000").split(" "))
                .map(word -> word.startsWith("@")
                        ? directory.resolve(word.substring(1)).toString()
                        : word)
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertThat(exitCode).as("%s: %s", commandLine, output).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
