package io.interlock.core.loading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DcLoadFlowTest {
    /** The shunts that stand for the sources take a little of each transfer. */
    private static final double MAX_ERROR_MW = 0.5;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("loading.seeds", 30));
    }

    private static boolean isClosed(NetworkState state, int device) {
        return state.getReading(device) == Reading.CLOSED;
    }

    private static void toggleSwitch(NetworkState state, int device) {
        state.setReading(device, isClosed(state, device) ? Reading.OPEN : Reading.CLOSED);
    }

    private static double[] listPowers(GridModel model, IntToDoubleFunction powers) {
        return IntStream.range(0, model.getPowerPoints().size())
                .mapToDouble(powers)
                .toArray();
    }

    /** The state drifts away from the shared factorization, and each scenario moves up to six further switches. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithADenseLoadFlowAndWithAFreshFactorization(long seed) {
        Random random = new Random(seed);
        GridModel model = RandomGrids.createModel(random, 10);
        NetworkState state = RandomGrids.createState(model);
        for (int step = 0; step < 25; step++) {
            random.ints(3, 0, model.getSwitchCount())
                    .forEach(
                            device -> state.setReading(device, random.nextInt(6) == 0 ? Reading.OPEN : Reading.CLOSED));
            double[] presentMw = DenseLoadFlow.computePowers(model, device -> isClosed(state, device));
            NetworkState changed = new NetworkState(state.publishNetwork());
            Scenario scenario = new Scenario();
            random.ints(random.nextInt(1, 7), 0, model.getSwitchCount())
                    .distinct()
                    .forEach(device -> {
                        toggleSwitch(changed, device);
                        scenario.setPosition(device, isClosed(changed, device));
                    });
            double[] expectedMw = DenseLoadFlow.computePowers(model, device -> isClosed(changed, device), presentMw);

            DcLoadFlow flow = DcLoadFlow.of(state, PowerReadings.of(presentMw));
            double[] actualMw = listPowers(model, flow.solveScenario(scenario)::getPowerMw);

            assertThat(actualMw).as("step %d", step).containsExactly(expectedMw, within(MAX_ERROR_MW));
            assertThat(listPowers(model, flow.followState(changed)::getPowerMw))
                    .containsExactly(expectedMw, within(MAX_ERROR_MW));
            NetworkState fresh = new NetworkState(GridModel.compile(model.getDefinition()));
            IntStream.range(0, model.getSwitchCount())
                    .forEach(device -> fresh.setReading(device, state.getReading(device)));
            // The lowest rating is 40 MW.
            assertThat(listPowers(
                            model,
                            DcLoadFlow.of(fresh, PowerReadings.of(presentMw)).solveScenario(scenario)::getPowerMw))
                    .containsExactly(actualMw, within(40 * OverloadFindings.TOLERANCE));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void estimatesWhatIsNotMeasured(long seed) {
        Random random = new Random(seed);
        GridModel model = RandomGrids.createModel(random, 10);
        NetworkState state = RandomGrids.createState(model);
        int device = random.nextInt(model.getSwitchCount());
        double[] presentMw = DenseLoadFlow.computePowers(model, other -> isClosed(state, other));
        double missingShare = random.nextDouble(0.3, 1.3);
        double[] measuredMw = Arrays.stream(presentMw)
                .map(powerMw -> random.nextDouble() < missingShare ? Double.NaN : powerMw)
                .toArray();

        FlowCase result = DcLoadFlow.of(state, PowerReadings.of(measuredMw))
                .solveScenario(new Scenario().setPosition(device, !isClosed(state, device)));

        assertThat(listPowers(model, result::getPowerMw))
                .containsExactly(
                        DenseLoadFlow.computePowers(
                                model, other -> isClosed(state, other) != (other == device), presentMw),
                        within(MAX_ERROR_MW));
    }

    /** Three equal lines of 100 MW, each behind a breaker, supply a load of 150 MW. */
    private static NetworkState createParallelLines() {
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addRatedSource("G", "a", 1_000).addRatedLoad("D", "b", 150);
        for (int line = 0; line < 3; line++) {
            builder.addBreaker("Q" + line, "a", "a" + line, Position.CLOSED)
                    .addRatedLine("L" + line, "a" + line, "b", 10, 100);
        }
        return RandomGrids.createState(builder.buildModel());
    }

    private static DcLoadFlow createFlow(NetworkState state) {
        return DcLoadFlow.of(
                state,
                PowerReadings.of(DenseLoadFlow.computePowers(state.getModel(), device -> isClosed(state, device))));
    }

    @Test
    void redistributesTheMeasuredFlowAndNotThatOfTheModel() {
        NetworkState state = createParallelLines();
        PowerPoints points = state.getModel().getPowerPoints();
        double[] measuredMw = DenseLoadFlow.computePowers(state.getModel(), device -> true);
        // As a phase shifter would.
        double[] lineFlowsMw = {90, 60, 0};
        for (int line = 0; line < 3; line++) {
            measuredMw[points.getLinePoint(line, 0)] = lineFlowsMw[line];
            measuredMw[points.getLinePoint(line, 1)] = -lineFlowsMw[line];
        }

        FlowCase result =
                DcLoadFlow.of(state, PowerReadings.of(measuredMw)).solveScenario(new Scenario().setPosition(0, false));

        assertThat(result.listOverloads()).singleElement().satisfies(loading -> {
            assertThat(loading.branch()).isEqualTo(1);
            assertThat(loading.getBeforePercent()).isCloseTo(60, within(0.01));
            assertThat(loading.getAfterPercent()).isCloseTo(105, within(0.01));
        });
        assertThat(result.getLoading(2).afterMw()).isCloseTo(45, within(0.01));
    }

    @Test
    void findsTheWorstOverloadAfterOneFurtherTrip() {
        NetworkState state = createParallelLines();

        FlowCase.TripOverload worst = createFlow(state)
                .solveScenario(new Scenario().setPosition(0, false))
                .findWorstTripOverload(8);

        assertThat(worst.trippedBranch() + worst.loading().branch()).isEqualTo(1 + 2);
        assertThat(worst.loading().getBeforePercent()).isCloseTo(75, within(0.01));
        assertThat(worst.loading().getAfterPercent()).isCloseTo(150, within(0.01));
        state.setReading(0, Reading.OPEN);
        assertThat(createFlow(state)
                        .solveScenario(new Scenario().setPosition(0, true))
                        .findWorstTripOverload(8))
                .isNull();
    }
}
