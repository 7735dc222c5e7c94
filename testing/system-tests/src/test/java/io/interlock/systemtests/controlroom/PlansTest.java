package io.interlock.systemtests.controlroom;

import static io.interlock.systemtests.controlroom.Plans.createPlan;
import static io.interlock.systemtests.controlroom.Plans.restoreLine;
import static io.interlock.systemtests.controlroom.Plans.runPlan;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.workload.SimulatorClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs generated plans against the simulator, whose own physical model counts the accidents. */
@ExtendWith(ClusterLogReporter.class)
class PlansTest {
    private static final int LINE_COUNT = 200;

    @Test
    void isolatesAndRestoresRandomLinesWithoutAnAccident(@TempDir Path directory) {
        ModelDefinition model = GridGenerator.generate(150, 1);
        List<ModelDefinition.Branch> lines = new ArrayList<>(model.lines());
        Collections.shuffle(lines, new Random(1));
        try (TestCluster cluster = TestCluster.start(directory, model, options -> options.withHttps(true));
                SimulatorClient simulator = new SimulatorClient(cluster.getClusterFile())) {
            cluster.updateField("/settings", "{'travelTimePercent': 0}");
            Session session = cluster.openSession("operator1");
            int executedCount = 0;
            while (executedCount < LINE_COUNT) {
                assertThat(lines)
                        .as("lines left after %d feasible plans", executedCount)
                        .isNotEmpty();
                String line = lines.removeLast().id();
                // A line whose outage would split the grid needs an override.
                Plan isolation = createPlan(session, PlanRequest.Goal.ISOLATE_AND_EARTH, line);
                if (!isolation.steps().isEmpty() && isolation.overrides().isEmpty()) {
                    assertThat(isolation.steps().getLast().device()).endsWith(".Q8");
                    runPlan(session, isolation);
                    restoreLine(session, line);
                    executedCount++;
                }
            }
            assertThat(simulator.getAccidents().count()).isZero();
        }
    }
}
