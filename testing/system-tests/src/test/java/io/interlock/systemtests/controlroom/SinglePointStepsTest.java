package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.deployment.ChildProcess;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs steps on disconnectors with a {@code single} point, whose drive counts as moving after COMPLETED. Each test opens a
 * line's ends, and then closes the earthing switch beside the first disconnector.
 */
@ExtendWith(ClusterLogReporter.class)
class SinglePointStepsTest {
    private static final List<String> LINES = List.of("L1", "L2", "L3", "L4", "L5", "L6", "L7", "L8", "L9");

    @TempDir
    private static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        TestNetworkBuilder network = new TestNetworkBuilder().selectStation("A");
        for (String line : LINES) {
            network.addSource(line + ".G", line + ".g")
                    .addBreaker(line + ".Q0", line + ".g", line + ".1", Position.OPEN)
                    .addDisconnector(line + ".Q9", line + ".1", line + ".2", Position.CLOSED)
                    .addDisconnector(line + ".Q1", line + ".2", line + ".3", Position.CLOSED)
                    .addEarthingSwitch(line + ".Q8", line + ".2", Position.OPEN);
        }

        List.of("L7", "L8", "L9").forEach(line -> network.addLoad(line + ".D", line + ".3"));
        network.addSource("S.G", "S.g")
                .addSynchroCheckBreaker("S.Q0", "S.g", "S.1", Position.OPEN)
                .addLoad("S.D", "S.1");
        cluster = TestCluster.start(
                directory,
                network.buildDefinition(),
                options -> options.withIec104Stations(1).withGateways(1));
        List<Path> pointLists;
        try (Stream<Path> files = Files.walk(directory)) {
            pointLists = files.filter(file -> file.endsWith("points.csv")).toList();
        }
        for (Path file : pointLists) {
            Files.writeString(file, Files.readString(file).replaceAll("(\\.Q[19]\"?,\"?)double", "$1single"));
            assertThat(file).content().contains("single");
        }
        List<ChildProcess> processes = cluster.getLocalCluster().getProcesses().entrySet().stream()
                .filter(entry -> !cluster.getReplicaIds().contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        processes.forEach(ChildProcess::kill);
        Session session = cluster.openSession("operator1");
        waitUntil(() -> session.getStatus().join().freshStationCount() == 0);
        processes.forEach(ChildProcess::restart);
        waitUntil(() -> session.getStatus().join().freshStationCount() == 1);
        cluster.updateField("/settings", "{'travelTimePercent': 1}");
    }

    @AfterAll
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void runsASchedule() throws IOException {
        Path file = Files.write(directory.resolve("schedule.json"), Json.write(new Schedule(listSteps("L1"))));

        assertThat(Cli.runSuccessfully("schedule", "run", file, "--cluster", directory))
                .contains("3. CLOSE L1.Q8: COMPLETED");
    }

    @Test
    void runsAnOrder() {
        assertThat(Cli.runSuccessfully("orders", "run", createOrder("L2"), "--cluster", directory))
                .contains("3. CLOSE L2.Q8: COMPLETED");
    }

    @Test
    void waitsForTheDrivesOfEarlierCommandsBeforeTheFirstStep() throws IOException {
        Session session = cluster.openSession("operator1");
        List.of("L4.Q9", "L4.Q1", "L5.Q9", "L5.Q1").forEach(device -> openDevice(session, device));
        String orderId = session.getOrders()
                .createOrder("L5", listSteps("L5").subList(2, 3), false, List.of())
                .join()
                .id();
        Path file = Files.write(
                directory.resolve("earthing.json"),
                Json.write(new Schedule(listSteps("L4").subList(2, 3))));

        CompletableFuture<String> order = CompletableFuture.supplyAsync(
                () -> Cli.runSuccessfully("orders", "run", orderId, "--cluster", directory));

        assertThat(Cli.runSuccessfully("schedule", "run", file, "--cluster", directory))
                .contains("1. CLOSE L4.Q8: COMPLETED");
        assertThat(order.join()).contains("1. CLOSE L5.Q8: COMPLETED");
    }

    @Test
    void runsAnOrderInTheConsole() {
        try (Browser browser = new Browser()) {
            browser.signIn(cluster.getUrl("r1"), cluster.getClusterFile().getToken("operator1"));
            browser.openPage("orders?id=" + createOrder("L3"));
            browser.clickButton("Start");
            browser.runAllSteps();

            assertThat(browser.getScriptErrors()).isEmpty();
        }
    }

    @Test
    void waitsForADriveThatAnotherOperatorStartsDuringTheRun() throws InterruptedException {
        Session session = cluster.openSession("operator2");
        List<ScheduleStep> steps = new ArrayList<>(listSteps("L6"));
        steps.add(new ScheduleStep("L7.Q0", Action.CLOSE, false, null));
        String orderId = session.getOrders()
                .createOrder("L6", steps, false, List.of())
                .join()
                .id();
        CompletableFuture<String> run = CompletableFuture.supplyAsync(
                () -> Cli.runSuccessfully("orders", "run", orderId, "--cluster", directory));
        waitUntil(() -> session.getOrders().getOrder(orderId).join().completedStepCount() >= 2);

        // This drive must outlast that of step 2, for which the run is waiting.
        Thread.sleep(8_000);
        openDevice(session, "L7.Q9");

        assertThat(run.join()).contains("4. CLOSE L7.Q0: COMPLETED");
    }

    @Test
    void waitsForADispatchedCommandOfAnotherOperator() throws InterruptedException {
        Session session = cluster.openSession("operator2");
        String orderId = session.getOrders()
                .createOrder("L9", List.of(new ScheduleStep("L9.Q0", Action.CLOSE, false, null)), false, List.of())
                .join()
                .id();
        cluster.updateField("/devices/L9.Q9", "{'stuck': 'AT_START'}");
        session.submitCommand(new Request.Command("L9.Q9", "L9.Q9", Action.OPEN, false, null, true))
                .join();

        CompletableFuture<String> run = CompletableFuture.supplyAsync(
                () -> Cli.runSuccessfully("orders", "run", orderId, "--cluster", directory));
        // The first check of the run must meet the command while it is DISPATCHED.
        Thread.sleep(5_000);
        cluster.updateField("/devices/L9.Q9", "{'stuck': 'NONE', 'position': 'OPEN'}");

        assertThat(run.join()).contains("1. CLOSE L9.Q0: COMPLETED");
    }

    @Test
    void doesNotWaitForAnotherCloseOfTheSameBreakerWhichMayTrip() throws IOException {
        Path file = Files.write(
                directory.resolve("reclose.json"),
                Json.write(new Schedule(List.of(new ScheduleStep("S.Q0", Action.CLOSE, false, null)))));
        // A synchronizing close stays DISPATCHED, so a run that waited for it would take its whole 40 s.
        cluster.updateField("/devices/S.Q0", "{'stuck': 'AT_START'}");
        cluster.openSession("operator2")
                .submitCommand(new Request.Command("S.Q0", "S.Q0", Action.CLOSE, true, null, true))
                .join();

        Cli.Result result = CompletableFuture.supplyAsync(
                        () -> Cli.runCommand("schedule", "run", file, "--cluster", directory))
                .completeOnTimeout(new Cli.Result(0, "the run is still waiting"), 40, TimeUnit.SECONDS)
                .join();
        cluster.updateField("/devices/S.Q0", "{'stuck': 'NONE', 'position': 'CLOSED'}");

        assertThat(result.output()).contains("DEVICE_RESERVED");
    }

    @Test
    void waitsInTheConsoleForTheDriveOfAnotherOperator() {
        Session session = cluster.openSession("operator2");
        String orderId = session.getOrders()
                .createOrder("L8", List.of(new ScheduleStep("L8.Q0", Action.CLOSE, false, null)), false, List.of())
                .join()
                .id();
        try (Browser browser = new Browser()) {
            browser.signIn(cluster.getUrl("r1"), cluster.getClusterFile().getToken("operator1"));
            browser.openPage("orders?id=" + orderId);
            browser.clickButton("Start");
            openDevice(session, "L8.Q9");
            waitUntil(() -> (boolean) browser.executeScript("""
                    return document.querySelector('aside').textContent.includes('Step 1 is unsafe.')
                        && [...document.querySelectorAll('aside button:enabled')].some(button => button.textContent === 'Run all steps…');
                    """));

            browser.runAllSteps();
        }

        assertThat(session.getOrders().getOrder(orderId).join().completedStepCount())
                .isEqualTo(1);
    }

    private static void openDevice(Session session, String device) {
        session.awaitFieldResult(
                        session.submitCommand(new Request.Command(device, device, Action.OPEN, false, null, true))
                                .join()
                                .permit()
                                .id())
                .join();
    }

    private static String createOrder(String line) {
        return cluster.openSession("operator1")
                .getOrders()
                .createOrder(line, listSteps(line), false, List.of())
                .join()
                .id();
    }

    private static List<ScheduleStep> listSteps(String line) {
        return List.of(
                new ScheduleStep(line + ".Q9", Action.OPEN, false, null),
                new ScheduleStep(line + ".Q1", Action.OPEN, false, null),
                new ScheduleStep(line + ".Q8", Action.CLOSE, false, null));
    }
}
