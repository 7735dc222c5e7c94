package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.cli.Main;
import io.interlock.client.ClientSettings;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.Programs;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.transport.PortAllocator;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Uses each client command, and the manual's curl walk-through, on a real cluster. Each test restores what it switches. */
@ExtendWith(ClusterLogReporter.class)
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

    @BeforeEach
    void waitForAllLinks() {
        cluster.waitForAllLinks();
    }

    @Test
    void runsTheCurlWalkThrough() throws IOException {
        Programs.requireProgram("curl");
        Programs.requireProgram("jq");
        String script = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../../docs/api.md")))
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
    void acceptsUniqueNamesForIds() {
        JsonNode hit = parseJson(runCommand(0, "search S1.132.L1.Q8 --json")).get(0);
        String device =
                (hit.get("name").asText() + " at " + hit.get("stationName").asText()).replace(' ', '~');
        String station = hit.get("stationName").asText().replace(' ', '~');

        assertThat(queryJson(1, "/device", "submit close " + device)).isEqualTo("S1.132.L1.Q8");
        assertThat(runCommand(1, "check close " + device)).contains("CLOSE S1.132.L1.Q8", "EARTH_ENERGIZED");
        assertThat(runCommand(0, "plan isolate line l1")).contains("S1.132.L1.Q8");
        runCommand(0, "plan clear close " + device);
        runCommand(0, "plan supply --station " + station);
        runCommand(0, "stations show " + station);
        assertThat(runCommand(2, "submit close Nowhere")).contains("no device 'Nowhere'");
    }

    @Test
    void endsSilentlyOnlyIfTheReaderHasClosedThePipe() throws IOException {
        ProcessBuilder builder = Cli.createProcessBuilder("stations", "--cluster", directory.resolve("cluster"))
                .redirectErrorStream(false);
        Process piped = builder.start();
        piped.getInputStream().close();
        Process full = builder.redirectOutput(new File("/dev/full")).start();

        assertThat(new String(piped.getErrorStream().readAllBytes(), UTF_8)).doesNotContain("error");
        assertThat(piped.onExit().join().exitValue()).isEqualTo(141);
        assertThat(new String(full.getErrorStream().readAllBytes(), UTF_8)).contains("cannot write");
        assertThat(full.onExit().join().exitValue()).isEqualTo(2);
    }

    @Test
    void switchesWithAnOverride() {
        assertThat(runCommand(1, "check open S1.33.F1.Q0"))
                .contains("LOAD_INTERRUPTION", "ENERGIZED -> DEAD")
                .containsPattern("Loads lost: \\w+ feeder");
        assertThat(runCommand(2, "submit shut S1.33.F1.Q0"))
                .contains("shut", "interlock submit --help")
                .hasLineCount(2);
        assertThat(runCommand(1, "submit open S4.33.F1.Q0")).contains("interlock override request d-");
        String decision = queryJson(1, "/decisionId", "submit open S1.33.F1.Q0");
        String override = queryJson(0, "/id", "override request " + decision + " --justification agreed");
        runCommand(3, "override approve " + override);
        assertThat(runCommand(0, "inbox")).doesNotContain(override);
        assertThat(runCommand(0, "inbox --user admin1")).doesNotContain(override);
        assertThat(runCommand(0, "inbox --user operator2")).containsPattern(override + " +operator1 .*: agreed");
        assertThat(runCommand(0, "override show " + override)).contains("agreed", "ENERGIZED -> DEAD", "Loads lost");
        runCommand(0, "override approve " + override + " --user operator2");
        assertThat(runCommand(0, "override")).contains(override, "APPROVED");
        String permit = queryJson(0, "/permitId", "submit open S1.33.F1.Q0 --override " + override);
        assertThat(runCommand(0, "permits")).contains(permit, "ISSUED");
        assertThat(runCommand(0, "dispatch " + permit + " --wait --request-id once"))
                .contains("COMPLETED");
        assertThat(runCommand(0, "dispatch " + permit + " --request-id once")).contains("replayed", "is COMPLETED");
        String issue = queryJson(0, "/decisionId", "permits show " + permit);
        assertThat(runCommand(0, "decisions show " + issue)).contains("PERMITTED", "is COMPLETED");
        assertThat(queryJson(0, "/permitState", "decisions show " + issue)).isEqualTo("COMPLETED");
        assertThat(runCommand(0, "decisions --device s1.33.f1.q0 --by OPERATOR1"))
                .containsPattern(issue + ".* PERMITTED +COMPLETED");
        assertThat(runCommand(2, "decisions --station Nowhere")).contains("no station 'Nowhere'");
        String unused = queryJson(0, "/id", "override request " + decision + " --justification agreed");
        assertThat(runCommand(0, "override reject " + unused + " --reason late --user operator2"))
                .contains("REJECTED");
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
    void sendsNoStepOfAScheduleTwiceUnderOneRequestId() throws IOException {
        Files.writeString(directory.resolve("cycle.csv"), "device,action\nS12.132.D2B.Q0,open\nS12.132.D2B.Q0,close\n");
        runCommand(0, "schedule run @cycle.csv --request-id cycle");
        String decisions = runCommand(0, "decisions --device S12.132.D2B.Q0 --json");

        assertThat(runCommand(1, "schedule run @cycle.csv --request-id cycle"))
                .contains("An earlier run with this --request-id sent step 1");
        assertThat(runCommand(0, "decisions --device S12.132.D2B.Q0 --json"))
                .isEqualTo(decisions)
                .contains("cycle-step-1", "cycle-step-2");
    }

    @Test
    void plansAnOutageUnderTags() throws IOException {
        Files.writeString(directory.resolve("unsafe.csv"), "Device;Action\nS1.132.L1.Q0;Open\nS1.132.L1.Q8;Close\n");
        assertThat(runCommand(1, "schedule run @unsafe.csv")).contains("2. CLOSE S1.132.L1.Q8: REFUSED");
        Files.writeString(directory.resolve("plan.json"), runCommand(0, "plan isolate line L1 --json"));
        runCommand(0, "schedule check @plan.json");
        assertThat(runCommand(0, "schedule run @plan.json")).contains("3. OPEN S1.132.L1.Q0: COMPLETED", "9. CLOSE");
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
    void restoresATrippedFeederAndClearsARefusal() throws IOException {
        cluster.updateField("/devices/S3.33.F1.Q0", "{'position': 'OPEN'}");
        waitUntil(() -> runCommand(0, "trips --station S3"), output -> output.contains("TRIPPED"));
        assertThat(runCommand(0, "plan supply --load S3.F1")).contains("0 orders", "has tripped", "topology only");
        runCommand(2, "trips release --justification patrolled");
        runCommand(0, "trips release S3.33.F1.Q0 --justification patrolled");
        runCommand(2, "plan supply --max-step-percent 0");
        runCommand(2, "sources mark-unavailable nonexistent --justification fault");
        String source = cluster.openSession("operator1")
                .getSupervision()
                .listSources(null)
                .join()
                .getFirst()
                .id();
        runCommand(0, "sources mark-unavailable " + source.toLowerCase(Locale.ROOT) + " --justification turbine");
        assertThat(runCommand(0, "sources")).contains(": turbine");
        runCommand(0, "sources mark-available " + source + " --justification repaired");
        assertThat(runCommand(0, "sources")).contains(source).doesNotContain("turbine");
        Files.writeString(directory.resolve("supply.json"), runCommand(0, "plan supply --load S3.F1 --json"));
        assertThat(runCommand(2, "schedule run @supply.json --order 2")).contains("no order 2");
        assertThat(runCommand(0, "schedule run @supply.json --order 1")).contains("1. CLOSE S3.33.F1.Q0: COMPLETED");

        assertThat(runCommand(1, "check open S1.132.L1.Q9")).contains("plan clear open S1.132.L1.Q9");
        Files.writeString(directory.resolve("remedy.json"), runCommand(0, "plan clear open S1.132.L1.Q9 --json"));
        assertThat(runCommand(0, "schedule run @remedy.json")).contains("2. OPEN S1.132.L1.Q9: COMPLETED");
        Files.writeString(directory.resolve("reversal.json"), runCommand(0, "plan reverse @remedy.json --json"));
        assertThat(runCommand(0, "schedule run @reversal.json")).contains("2. CLOSE S1.132.L1.Q0: COMPLETED");
    }

    @Test
    void runsAScheduleThroughAnOverride() throws IOException {
        Files.writeString(directory.resolve("feeder.csv"), "device,action\nS4.33.F1.Q0,open\nS4.33.F1.Q0,close\n");
        assertThat(runCommand(1, "schedule run @feeder.csv"))
                .contains("1. OPEN S4.33.F1.Q0: NEEDS OVERRIDE", "2. CLOSE S4.33.F1.Q0: PERMITTED");
        CompletableFuture<String> output = CompletableFuture.supplyAsync(
                () -> runCommand(0, "schedule run @feeder.csv --override-justification agreed"),
                Thread.ofPlatform()::start);
        String override = waitForOverrideRequest("S4.33.F1.Q0");
        assertThat(runCommand(0, "stations show S4")).containsPattern("CLOSED +S4.33.F1.Q0");
        runCommand(0, "override approve " + override + " --user operator2");
        assertThat(output.join())
                .contains(override, "1. OPEN S4.33.F1.Q0: COMPLETED", "2. CLOSE S4.33.F1.Q0: COMPLETED");
    }

    @Test
    void checksAnOrderAgainAfterTheWaitForAnOverride() throws IOException {
        Files.writeString(directory.resolve("feeders.csv"), "device,action\nS5.33.F1.Q0,open\nS5.33.F2.Q0,open\n");
        String order = queryJson(0, "/id", "orders create @feeders.csv --title feeders");
        CompletableFuture<String> output = CompletableFuture.supplyAsync(
                () -> runCommand(1, "orders run " + order + " --override-justification agreed"),
                Thread.ofPlatform()::start);
        String override = waitForOverrideRequest("S5.33.F1.Q0");
        Session other = cluster.openSession("operator2");
        String tag = other.addTag(
                        new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "S5.33.F2.Q0", null, null, "Defective drive"))
                .join()
                .id();
        try {
            other.approveOverride(override).join();
            assertThat(output.join()).contains("Defective drive").doesNotContain("COMPLETED");
        } finally {
            other.removeTag(tag).join();
            runCommand(0, "orders cancel " + order);
        }
    }

    private String waitForOverrideRequest(String device) {
        return waitUntil(
                        () -> cluster.openSession("operator2").listOverrides().join().stream()
                                .filter(override -> override.device().equals(device))
                                .toList(),
                        overrides -> !overrides.isEmpty())
                .getFirst()
                .id();
    }

    @Test
    void runsHandsOverAndReversesAnOrder() throws IOException {
        Files.writeString(directory.resolve("outage.json"), runCommand(0, "plan isolate line L1 --json"));
        String order = queryJson(0, "/id", "orders create @outage.json --title outage --require-approval");
        assertThat(runCommand(2, "orders run " + order)).contains("AWAITING_APPROVAL");
        runCommand(0, "orders approve " + order + " --user operator2");

        String device = queryJson(0, "/steps/3/device", "orders show " + order);
        String tag = cluster.openSession("operator1")
                .addTag(new Request.AddTag("order tag", TagKind.DO_NOT_OPERATE, device, null, null, "test"))
                .join()
                .id();
        assertThat(runCommand(1, "orders run " + order)).contains("4. OPEN " + device + ": REFUSED");
        cluster.openSession("operator1").removeTag(tag).join();

        assertThat(runCommand(0, "orders run " + order + " --to-step 2").lines())
                .hasSize(2);
        runCommand(0, "orders hand-over " + order + " operator3");
        assertThat(runCommand(0, "inbox --user operator3")).containsPattern("HANDOVER +" + order + " +operator1");
        assertThat(runCommand(3, "orders run " + order)).contains("run by 'operator3'");
        assertThat(runCommand(0, "orders run " + order + " --user operator3")).startsWith("3. ");
        waitUntil(() -> runCommand(0, "orders"), text -> !text.contains(order));
        runCommand(0, "orders export " + order + " --output @outage.csv");
        assertThat(directory.resolve("outage.csv")).content().contains("operator1", "operator3");

        String rejected = queryJson(0, "/id", "orders reverse " + order);
        assertThat(runCommand(0, "orders check " + rejected)).contains("Side effect: Earths that are removed");
        runCommand(0, "orders reject " + rejected + " --reason premature --user operator2");
        assertThat(runCommand(0, "orders show " + rejected)).contains("CANCELLED", "premature", device);
        String reversal = queryJson(0, "/id", "orders reverse " + order);
        runCommand(0, "orders approve " + reversal + " --user operator2");
        runCommand(0, "orders run " + reversal);
        assertThat(runCommand(0, "schedule check @outage.csv")).contains("is safe");
    }

    @Test
    void stopsAnOrderAtATripAndKeepsItsRecord() throws IOException {
        String breaker = "S3.33.F2.Q0";
        Files.writeString(directory.resolve("close.csv"), "device,action\n" + breaker + ",close\n");
        String inPosition = queryJson(0, "/id", "orders create @close.csv --title closed");
        runCommand(0, "orders run " + inPosition);
        assertThat(runCommand(0, "orders show " + inPosition)).contains("COMPLETED", "already in position");

        tripBreaker(breaker);
        assertThat(runCommand(0, "orders show " + inPosition)).contains("tripped");
        Files.writeString(
                directory.resolve("test.csv"), "device,action\n%1$s,close\nS3.33.F1.Q0,open\n".formatted(breaker));
        String order = queryJson(0, "/id", "orders create @test.csv --title reclose");
        assertThat(runCommand(1, "orders run " + order)).contains("has tripped");
        runCommand(0, "trips release " + breaker + " --justification patrolled");
        runCommand(0, "orders run " + order + " --to-step 1 --override-justification test");
        tripBreaker(breaker);
        assertThat(runCommand(1, "orders run " + order + " --override-justification test"))
                .contains("has stopped", "tripped");
        runCommand(0, "orders resume " + order + " --justification permanent");
        runCommand(0, "trips withdraw " + breaker + " --justification broken");
        assertThat(runCommand(0, "trips release --all --station S3 --justification patrolled"))
                .contains("Released 0");
        runCommand(0, "orders cancel " + order);
        assertThat(runCommand(0, "orders show " + order)).contains("CANCELLED", "by operator1", "tripped");
        cluster.updateField("/devices/" + breaker, "{'position': 'CLOSED'}");
    }

    @Test
    void reportsTheOutcomeOfARepeatedReleaseOfAllTrips() {
        String breaker = "S3.33.F3.Q0";
        String command = "trips release --all --station S3 --justification patrolled --request-id repeated-release";
        tripBreaker(breaker);
        assertThat(runCommand(0, command)).contains("Released 1");
        runCommand(0, command);
        cluster.updateField("/devices/" + breaker, "{'position': 'CLOSED'}");
        waitUntil(() -> runCommand(0, "trips --station S3"), output -> !output.contains(breaker));
        tripBreaker(breaker);

        assertThat(runCommand(1, command)).contains("earlier attempt", breaker);

        cluster.updateField("/devices/" + breaker, "{'position': 'CLOSED'}");
        waitUntil(() -> runCommand(0, "trips --station S3"), output -> !output.contains(breaker));
    }

    private void tripBreaker(String breaker) {
        cluster.updateField("/devices/" + breaker, "{'position': 'OPEN'}");
        waitUntil(() -> runCommand(0, "trips --station S3"), output -> output.contains(breaker));
    }

    @Test
    void releasesACommandInDoubtWithTwoUsers() {
        // The station's backlog, with the result of the command, is lost in its restart.
        cluster.updateField("/devices/S1.132.L1.Q0", "{'stuck': 'AT_START'}");
        cluster.updateField("/stations/S1", "{'silent': true}");
        String permit = queryJson(0, "/permitId", "submit open S1.132.L1.Q0 --dispatch");
        waitUntil(() -> runCommand(0, "permits show " + permit), text -> text.contains("IN_DOUBT"));
        cluster.restartStation("S1");
        cluster.updateField("/stations/S1", "{'silent': false}");
        cluster.updateField("/devices/S1.132.L1.Q0", "{'stuck': 'NONE'}");
        waitUntil(
                () -> runCommand(0, "stations show S1"),
                Pattern.compile("CLOSED +S1.132.L1.Q0").asPredicate());

        String release = "permits release " + permit + " --drive-disabled --justification locked";
        // A change of leader restarts the wait for the delivery deadline.
        assertThat(retryCommand(release, "before its delivery deadline")).contains("IN_DOUBT");
        assertThat(retryCommand(release + " --user operator2", "before its delivery deadline"))
                .contains("RELEASED");
        assertThat(runCommand(0, "permits")).doesNotContain(permit);
    }

    @Test
    void repeatsAnyLoggedCommandUnderItsKey() {
        String command = "tags add do_not_operate --device S7.33.F1.Q0 --note repeated --request-id repeated-tag";
        String tag = queryJson(0, "/id", command);

        assertThat(queryJson(0, "/id", command)).isEqualTo(tag);
        runCommand(0, "tags remove " + tag + " --request-id repeated-removal");
        runCommand(0, "tags remove " + tag + " --request-id repeated-removal");
    }

    @Test
    void repeatsAnApprovalUnderItsKey() {
        String change = queryJson(0, "/id", "user create lee --role viewer --justification j --user admin1");
        String command = "changes approve " + change + " --user admin2 --request-id repeated-approval";

        assertThat(queryJson(0, "/state", command)).isEqualTo("APPLIED");
        assertThat(queryJson(0, "/state", command)).isEqualTo("APPLIED");
    }

    @Test
    void failsIfItCannotWriteItsOutput() {
        ProcessBuilder command = Cli.createProcessBuilder("rules", "--cluster", cluster.getDirectory())
                .redirectOutput(new File("/dev/full"));

        assertThat(Cli.runProcess(command).exitCode()).isEqualTo(2);
    }

    @Test
    void keepsTextInThePosixLocaleAndRejectsInvalidBytes() {
        assertThat(checkInPosixLocale("M\\303\\274ller")).contains("Müller");
        assertThat(checkInPosixLocale("M\\374ller")).contains("not valid text");
    }

    private static String checkInPosixLocale(String escapedName) {
        ProcessBuilder launcher = new ProcessBuilder(
                "bash",
                "-c",
                "../../tools/cli/src/main/distribution/bin/interlock check open \"$(printf \"$0\")\" --cluster \"$1\"",
                escapedName,
                cluster.getDirectory().toString());
        launcher.environment()
                .putAll(Map.of(
                        "LC_ALL",
                        "C",
                        "JAVA_HOME",
                        System.getProperty("java.home"),
                        "INTERLOCK_CLASSPATH",
                        Stream.of(System.getProperty("java.class.path").split(":", -1))
                                .filter(entry -> new File(entry).exists())
                                .collect(Collectors.joining(":"))));
        return Cli.runProcess(launcher).output();
    }

    @Test
    void addsAndRemovesANewReplica() throws IOException {
        Cli.runSuccessfully(
                "certificate",
                "replica",
                "r4",
                "--authority",
                cluster.getLocalCluster().getDirectory().getAuthorityDirectory(),
                "--output",
                directory.resolve("r4/tls"));
        try (PortAllocator ports = new PortAllocator()) {
            String peerAddress = "127.0.0.1:" + ports.allocatePorts(1);
            String httpAddress = "127.0.0.1:" + ports.allocatePorts(1);
            ObjectNode configuration = (ObjectNode)
                    parseJson(Files.readString(cluster.getDirectory().resolve("r1/replica.json")));
            configuration.put("id", "r4").put("gatewayAddress", "127.0.0.1:" + ports.allocatePorts(1));
            configuration.withObjectProperty("peers").put("r4", peerAddress);
            configuration.withObjectProperty("http").put("address", httpAddress);
            Path file = Files.writeString(directory.resolve("r4/replica.json"), configuration.toString());
            Process replica = Cli.createProcessBuilder("replica", "--config", file)
                    .redirectOutput(directory.resolve("r4.log").toFile())
                    .start();
            try (InterlockClient client = InterlockClient.connect(
                    ClientSettings.of(List.of("http://" + httpAddress), null).withTimeoutMs(120_000))) {
                Session session = client.openSession(cluster.getClusterFile().getToken("operator1"));
                String decision = queryJson(1, "/decisionId", "submit close S1.132.L1.Q8");
                runCommand(0, "cluster add r4 " + peerAddress + " --user admin1");
                waitUntil(
                        () -> runCommand(0, "cluster"),
                        Pattern.compile("r4 .* true").asPredicate());
                assertThat(session.getDecision(decision).join().device()).isEqualTo("S1.132.L1.Q8");
                waitUntil(() -> session.getStatus().join(), ServiceStatus::ready);
                if ("r4".equals(session.getStatus().join().leaderId())) {
                    transferLeadership();
                }
                retryCommand("cluster remove r4 --user admin1", "which is no majority");
                waitUntil(() -> runCommand(0, "cluster"), members -> !members.contains("r4"));
            } finally {
                replica.destroyForcibly().onExit().join();
            }
        }
        assertThat(runCommand(1, "submit close S1.132.L1.Q8")).contains("REFUSED");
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
        // A replica checks a known token against its local state.
        cluster.waitForReplication();
        runCommand(3, "submit close S2.132.L1.Q8 --token-file @own-token");
        applyChange("user update kim --role operator --disabled");
        assertThat(runCommand(0, "user")).containsPattern("kim +OPERATOR +true");
        cluster.waitForReplication();
        runCommand(3, "submit close S2.132.L1.Q8 --token-file @token");
    }

    @Test
    void changesRulesSensorsAndTheModelWithTwoAdministrators() throws IOException {
        runCommand(3, "rules set earth_spread locked --justification j");
        String change = queryJson(0, "/id", "rules set earth_spread locked --justification j --user admin1");
        runCommand(3, "changes approve " + change + " --user admin1");
        assertThat(runCommand(0, "changes")).contains(change, "set EARTH_SPREAD to LOCKED for the grid");
        assertThat(runCommand(0, "changes show " + change + " --user admin2"))
                .containsPattern("EARTH_SPREAD for \\d+ switches: \\w+ -> LOCKED");
        runCommand(0, "changes reject " + change + " --user admin2");
        assertThat(runCommand(0, "changes history")).containsPattern(change + ".* REJECTED +admin1 +admin2");
        applyChange("rules set earth_spread locked --station S9");
        assertThat(runCommand(0, "rules")).containsPattern("EARTH_SPREAD +LOCKED +station S9");

        applyChange("sensors suspend S1.132.L2.VT --minutes 10");
        assertThat(runCommand(0, "sensors")).contains("S1.132.L2.VT");
        applyChange("sensors resume S1.132.L2.VT");

        Files.writeString(
                directory.resolve("new.json"),
                Json.format(MODEL).replace(MODEL.stations().getLast().name(), "Renamed"));
        change = queryJson(0, "/id", "model propose @new.json --justification j --user admin1");
        assertThat(runCommand(0, "changes show " + change + " --user admin2"))
                .contains(MODEL.stations().getLast().name() + " -> Renamed");
        runCommand(0, "model download --output @proposed.json --user admin2 --change " + change);
        runCommand(0, "changes approve " + change + " --user admin2");
        runCommand(0, "model download --output @active.json");
        assertThat(directory.resolve("active.json")).hasSameTextualContentAs(directory.resolve("proposed.json"));
        assertThat(runCommand(0, "search renamed")).containsPattern("STATION +S20");
        cluster.waitForAllLinks();
    }

    @Test
    void managesTheCluster() {
        // The status is a sample of each replica's local state, which may fall into an election or a pause.
        Cli.Result status = waitUntil(
                () -> executeCommand("status"),
                result -> result.exitCode() == 0 && result.output().contains("LEADER"));
        assertThat(status.output()).contains("20/20").hasLineCount(4);
        assertThat(runCommand(0, "stations")).hasLineCount(21);
        assertThat(runCommand(0, "stations links")).contains("FRESH", "g1,g2");
        runCommand(3, "backup --output @backup.gz");
        assertThat(directory.resolve("backup.gz")).doesNotExist();
        runCommand(0, "backup --output @backup.gz --user admin1");
        assertThat(directory.resolve("backup.gz")).isNotEmptyFile();

        String oldLeader = cluster.findLeader();
        transferLeadership();
        waitUntil(cluster::findLeader, leader -> !leader.equals(oldLeader));
        assertThat(runCommand(2, "cluster add r4 no-port --user admin1")).contains("host:port");
        runCommand(0, "cluster add r1 " + queryJson(0, "/0/address", "cluster") + " --user admin1");
        runCommand(3, "cluster remove r1");
        assertThat(runCommand(0, "cluster")).contains("r1", "r2", "r3");
    }

    private static void transferLeadership() {
        retryCommand("cluster transfer-leadership --user admin1", "HTTP 503");
    }

    @Test
    void replaysADecisionAndFindsItInTheJournal() throws IOException {
        String tag = queryJson(0, "/id", "tags add do_not_operate --device S20.33.F1.Q0 --note painting");
        JsonNode refusal = parseJson(runCommand(1, "submit open S20.33.F1.Q0 --user operator2 --json"));
        runCommand(0, "tags remove " + tag);
        String version = refusal.path("networkVersion").asText();

        assertThat(runCommand(0, "replay")).contains("This replica can replay");
        assertThat(runCommand(0, "replay show --station s20 --at " + version))
                .contains("NOT LIVE", "version " + version, "painting");
        assertThat(runCommand(1, "replay check open S20.33.F1.Q0 --at " + version))
                .contains(
                        "Would have been REFUSED",
                        refusal.at("/reasons/0/message").asText());
        assertThat(runCommand(0, "replay show --at 2999-01-01T00:00:00Z"))
                .contains("S12")
                .doesNotContain("painting");
        assertThat(runCommand(2, "replay show --at 2001-01-01T00:00:00Z")).contains("history starts at");
        assertThat(runCommand(2, "replay show --at yesterday")).contains("\"at\" is \"yesterday\"");
        assertThat(runCommand(0, "journal --device S20.33.F1.Q0 --kind tag,decision"))
                .containsSubsequence("ADDED", "operator1", "REFUSED", "operator2", "REMOVED");
        assertThat(runCommand(0, "journal --by the\u00a0restore")).doesNotContain("operator1");
        assertThat(runCommand(0, "journal --station S20 --event removed"))
                .contains("painting")
                .hasLineCount(2);
        runCommand(0, "journal export --by operator2 --station S20 --delimiter semicolon --output @journal.csv");
        assertThat(Files.readString(directory.resolve("journal.csv")))
                .contains("\"DECISION\";\"REFUSED\"")
                .doesNotContain("ADDED");
        assertThat(runCommand(2, "journal export --time-zone Mars --output @journal.csv"))
                .contains("timeZone");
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

    /** Returns the output of a command, which must exit with {@code expectedExitCode}. */
    private static String runCommand(int expectedExitCode, String commandLine) {
        return requireExitCode(expectedExitCode, commandLine, executeCommand(commandLine));
    }

    /** Repeats a command while it prints {@code transientError}. It must then succeed. */
    private static String retryCommand(String commandLine, String transientError) {
        return requireExitCode(
                0,
                commandLine,
                waitUntil(
                        () -> executeCommand(commandLine),
                        result -> !result.output().contains(transientError)));
    }

    private static String requireExitCode(int expectedExitCode, String commandLine, Cli.Result result) {
        assertThat(result.exitCode()).as("%s: %s", commandLine, result.output()).isEqualTo(expectedExitCode);
        return result.output();
    }

    /** Runs a command in this JVM. "@name" stands for a file in the test's directory, and "~" for a space. */
    private static Cli.Result executeCommand(String commandLine) {
        String[] arguments = Stream.of((commandLine + " --cluster @cluster --timeout-ms 60000").split(" "))
                .map(word -> word.startsWith("@")
                        ? directory.resolve(word.substring(1)).toString()
                        : word.replace('~', ' '))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        return new Cli.Result(exitCode, output.toString());
    }
}
