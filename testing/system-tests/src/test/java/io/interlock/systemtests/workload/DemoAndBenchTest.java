package io.interlock.systemtests.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.core.api.ReasonCode;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.Cli;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoAndBenchTest {
    @TempDir
    Path directory;

    @Test
    void demoShowsEveryExpectedOutcome() {
        assertThat(Cli.runSuccessfully("demo", "--stations", 40))
                .contains(
                        "EARTH_NOT_ISOLATED",
                        "PERMIT_PREEMPTED",
                        "negative confirmation",
                        "kill -9",
                        "Every outcome was as expected");
    }

    @Test
    void workloadCausesAccidentsOnlyWithoutRules() throws IOException {
        JsonNode checked = runBench(Map.of(), 0);
        assertThat(checked.at("/safety/accidentCount").asInt(-1)).isZero();
        assertThat(checked.at("/rates/deviceMovements").asDouble()).isPositive();
        assertThat(checked.at("/outcomes/refusedCount").asInt()).isPositive();

        JsonNode unchecked = runBench(
                ReasonCode.RULES.stream().collect(Collectors.toMap(ReasonCode::name, rule -> "DO_NOT_CHECK")), 1);
        assertThat(unchecked.at("/safety/accidentCount").asInt()).isPositive();
    }

    @Test
    void benchRejectsOptionsThatCannotApplyToRunningCluster() {
        Cli.Result result = Cli.runCommand("bench", "--cluster", "cluster.json", "--rules", "rules.json");
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("--cluster cannot be combined with --rules");
    }

    @Test
    void restorationOpensInEmergenciesAndRespectsTags() throws IOException {
        JsonNode report = runBench(Map.of(), 0, "--scenario=restoration", "--holds=50", "--tags=100");

        assertThat(report.at("/emergencyOpenings/dispatchedCount").asInt()).isPositive();
        assertThat(report.at("/outcomes/dispatchedCount").asInt()).isPositive();
        assertThat(report.at("/outcomes/refusalsByReason/TAGGED").asInt()).isPositive();
        assertThat(report.at("/replicaLoad/meanStaleStationCount").asDouble()).isPositive();
        assertThat(report.at("/replicaLoad/longestRequestMs").asDouble()).isPositive();
    }

    /** Asserts no time and no count of failures, which depend on the machine. */
    @Test
    void everyKindOfHardTrafficReachesTheCluster() throws IOException {
        JsonNode report = runBench(
                Map.of(),
                0,
                "--scenario=reclosing,mass_silence,load_shedding,mixed_burst,hot_stations,model_update,consoles",
                "--command-rate=20",
                "--burst-size=50",
                "--burst-interval=6",
                "--consoles=10",
                "--pause-leader-after=9");

        assertThat(report.get("episodes").findValuesAsText("name"))
                .containsExactlyInAnyOrder(
                        "burst", "burst", "mass silence", "model proposal", "model activation", "pause");
        assertThat(report.get("episodes").findValues("error")).allMatch(JsonNode::isNull);
        assertThat(report.at("/latency/reclosing/count").asInt()).isPositive();
        assertThat(report.at("/latency/burst/count").asInt()).isEqualTo(100);
        assertThat(report.at("/outcomes/burstOutcomes/DISPATCHED").asInt()).isPositive();
        assertThat(report.at("/outcomes/burstOutcomes/PERMITTED").asInt()).isPositive();
        assertThat(report.at("/consoles/streamBytes").asLong()).isPositive();
        assertThat(report.at("/consoles/reads").fieldNames())
                .toIterable()
                .contains("preview", "search", "station view");
        assertThat(report.at("/consoles/failuresByStatus").fieldNames())
                .toIterable()
                .isSubsetOf("429", "503");
        assertThat(report.at("/timeBreakdown/operators/phases/deciding/maxMs").asDouble())
                .isPositive();
        assertThat(report.at("/timeBreakdown/bursts/count").asInt()).isPositive();
        assertThat(report.at("/timeBreakdown/limit/syncMs").asDouble()).isPositive();
    }

    @Test
    void timelineShowsTheTakeoverOfARestartedLeader() throws IOException, InterruptedException {
        Path timeline = directory.resolve("timeline.jsonl");
        JsonNode report = runBench(Map.of(), 0, "--restart-leader-after=1", "--timeline=" + timeline);

        assertThat(report.get("episodes").findValuesAsText("name")).containsExactly("restart");
        assertThat(report.get("episodes").findValues("error")).allMatch(JsonNode::isNull);
        Process script = new ProcessBuilder("../../scripts/show-timeline", timeline.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(script.inputReader().lines().collect(Collectors.joining("\n")))
                .contains("leader change")
                .containsPattern("r\\d \\+\\d+ \\([a-z_]+ \\d+");
        assertThat(script.waitFor()).isZero();
    }

    @Test
    void benchRejectsRestorationOptionWithoutTheScenario() {
        Cli.Result result = Cli.runCommand("bench", "--silent", "50");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).contains("--scenario restoration is required for --silent");
    }

    private JsonNode runBench(Map<String, String> ruleModes, int expectedExitCode, String... options)
            throws IOException {
        Path rulesFile = directory.resolve("rules.json");
        Json.write(rulesFile, Map.of("modes", ruleModes));
        Stream<Object> arguments = Stream.of(
                "bench",
                "--stations=40",
                "--update-rate=5000",
                "--warm-up=0",
                "--duration=12",
                "--json",
                "--rules",
                rulesFile);
        Cli.Result result =
                Cli.runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
        assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
        return Json.getMapper()
                .readTree(result.output().substring(result.output().indexOf('{')));
    }
}
