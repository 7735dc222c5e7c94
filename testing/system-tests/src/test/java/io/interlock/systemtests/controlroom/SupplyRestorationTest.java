package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.testing.RestorationTrial;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.generator.storm.Storm;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.systemtests.harness.Cli;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.workload.SimulatorClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Restores a cluster's grid after a storm. {@code -Drestoration.stations=420} runs it at full size. */
@ExtendWith(ClusterLogReporter.class)
class SupplyRestorationTest {
    private static final long SEED = 1;
    private static final int OPERATOR_COUNT = 40;

    @Test
    void restoresSupplyWithConcurrentOperators(@TempDir Path directory) {
        ModelDefinition model = GridGenerator.generate(Integer.getInteger("restoration.stations", 40), SEED);
        RestorationTrial trial = new RestorationTrial(model, SEED);
        Set<String> restorable = trial.findRestorableLoads();
        try (TestCluster cluster = TestCluster.start(directory, model);
                SimulatorClient simulator = new SimulatorClient(cluster.getClusterFile())) {
            cluster.updateField("/settings", "{'travelTimePercent': 1}");
            Session session = cluster.openSession("operator1");
            applyStorm(trial, session, simulator);
            int silentCount = trial.getStorm().getSilentStations().size();
            assertThat(awaitPlan(session, silentCount).restoredLoadCount())
                    .as("loads restored without a release")
                    .isLessThan(restorable.size() / 2);
            Cli.runSuccessfully(
                    "trips",
                    "release",
                    "--all",
                    "--justification",
                    "patrolled",
                    "--cluster",
                    directory.resolve("cluster.json"),
                    "--user",
                    "operator1");
            runOrders(cluster, awaitPlan(session, silentCount), silentCount);
            runOrders(cluster, awaitPlan(session, silentCount), silentCount);

            Set<String> closed = Set.copyOf(simulator.getTrueState().closedDevices());
            PhysicalGrid field = new PhysicalGrid(
                    model,
                    device -> closed.contains(model.switches().get(device).id()));
            long restoredCount = model.loads().stream()
                    .filter(load -> restorable.contains(load.id()) && field.isLive(field.getNodeIndex(load.node())))
                    .count();
            System.out.printf("Restored %d of %d restorable loads%n", restoredCount, restorable.size());
            assertThat(100.0 * restoredCount / restorable.size()).isBetween(99.0, 100.0);
            assertThat(simulator.getAccidents().count()).isZero();
        }
    }

    private static void applyStorm(RestorationTrial trial, Session session, SimulatorClient simulator) {
        Storm storm = trial.getStorm();
        Map<String, Indication> indications = new LinkedHashMap<>();
        storm.getChangedPositions()
                .forEach((device, position) -> simulator.updateDevice(
                        device, new DeviceUpdate(Indication.valueOf(position.name()), null, null)));
        trial.getTags()
                .forEach(tag -> session.addTag(
                                new Request.AddTag(tag.id(), tag.kind(), tag.device(), tag.node(), null, tag.note()))
                        .join());
        storm.badQualityDevices().forEach(device -> indications.put(device, Indication.BAD_QUALITY));
        storm.chatteringDevices().forEach(device -> indications.put(device, Indication.INTERMEDIATE));
        indications.forEach(
                (device, indication) -> simulator.updateDevice(device, new DeviceUpdate(indication, null, null)));
        storm.getSilentStations().forEach(station -> simulator.updateStation(station, new StationUpdate(true, null)));
    }

    private static SupplyPlan awaitPlan(Session session, int silentCount) {
        Plans.waitForLinks(session, silentCount);
        return session.createSupplyPlan(new SupplyRequest(null, null)).join();
    }

    private static void runOrders(TestCluster cluster, SupplyPlan plan, int silentCount) {
        List<CompletableFuture<?>> results = new ArrayList<>();
        try (ExecutorService operators = Executors.newFixedThreadPool(OPERATOR_COUNT)) {
            for (SupplyPlan.PlannedOrder order : plan.orders()) {
                Session session = cluster.openSession("operator" + (order.number() % OPERATOR_COUNT + 1));
                results.add(CompletableFuture.allOf(order.waitsFor().stream()
                                .map(number -> results.get(number - 1))
                                .toArray(CompletableFuture<?>[]::new))
                        .thenRunAsync(() -> Plans.runSteps(session, order.steps(), silentCount), operators));
            }
            results.forEach(CompletableFuture::join);
        }
    }
}
