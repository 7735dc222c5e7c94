package io.interlock.workload.operator;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.generator.GridGenerator;
import io.interlock.workload.operator.Procedure.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Procedures, and the jobs that run them.
 *
 * <pre>
 * bus1--Q1--------+
 *                 a--Q0--b--Q9--c==L==d--R9--e--R0--bus3
 * bus2--Q2(open)--+             Q8(open)
 * </pre>
 */
class ProcedureTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addDisconnector("Q1", "bus1", "a", CLOSED)
            .addDisconnector("Q2", "bus2", "a", OPEN)
            .addBreaker("Q0", "a", "b", CLOSED)
            .addDisconnector("Q9", "b", "c", CLOSED)
            .addEarthingSwitch("Q8", "c", OPEN)
            .addLine("L", "c", "d")
            .addDisconnector("R9", "d", "e", CLOSED)
            .addBreaker("R0", "e", "bus3", CLOSED)
            .buildDefinition();

    private final List<Procedure> sequences = new ProcedureFinder(MODEL, getClosedDevices(MODEL)).findSequences();

    @Test
    void findsCircuitOutageBreakerOutagesAndBusbarTransfer() {
        assertThat(sequences)
                .extracting(procedure -> formatSteps(procedure.steps()))
                .containsExactly(
                        "OPEN Q0, OPEN R0, OPEN Q9, OPEN R9, CLOSE Q8",
                        "OPEN Q0, OPEN Q1, OPEN Q9",
                        "CLOSE Q2, OPEN Q1",
                        "OPEN R0, OPEN R9");
    }

    @Test
    void restoresInReverseOrderAfterRefusal() {
        Job job = new Job(sequences.getFirst(), "operator1");
        job.failStep(job.drawPrematureStep(new SplittableRandom(1)));
        List<Step> completedSteps = new ArrayList<>();
        while (!job.isFinished()) {
            Step step = job.getNextStep();
            if (step.device().id().equals("R9")) {
                job.failStep(step);
            } else {
                job.completeStep(step);
                completedSteps.add(step);
            }
        }
        assertThat(formatSteps(completedSteps)).isEqualTo("OPEN Q0, OPEN R0, OPEN Q9, CLOSE Q9, CLOSE R0, CLOSE Q0");
    }

    @Test
    void skewsWorkTowardFewStationsAndReservesEachDeviceOnce() {
        ModelDefinition model = GridGenerator.generate(100, 1);
        WorkPlanner planner = new WorkPlanner(model, getClosedDevices(model), new SplittableRandom(1));
        var countsByStation = Stream.generate(planner::drawStep)
                .limit(10_000)
                .collect(Collectors.groupingBy(step -> step.device().station(), Collectors.counting()));
        assertThat(countsByStation).hasSize(100);
        assertThat(countsByStation.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(5)
                        .reduce(0L, Long::sum))
                .isGreaterThan(3000);

        assertThat(Stream.generate(planner::reserveSequence)
                        .limit(1000)
                        .filter(Objects::nonNull)
                        .flatMap(procedure -> procedure.steps().stream())
                        .map(step -> step.device().id()))
                .hasSizeGreaterThan(1000)
                .doesNotHaveDuplicates();
    }

    private static Set<String> getClosedDevices(ModelDefinition model) {
        return model.switches().stream()
                .filter(device -> device.normalPosition() == CLOSED)
                .map(ModelDefinition.Switch::id)
                .collect(Collectors.toSet());
    }

    private static String formatSteps(List<Step> steps) {
        return steps.stream()
                .map(step -> step.action() + " " + step.device().id())
                .collect(Collectors.joining(", "));
    }
}
