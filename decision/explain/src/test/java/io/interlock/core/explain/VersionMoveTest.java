package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.oracle.TestCommand;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One context jumps among the versions of a random history, and makes changes of its own that the next jump discards. */
class VersionMoveTest {
    private static final int SEED_COUNT = 600;
    private static final int VERSION_COUNT = 40;

    private record Sample(TopologyVersion version, List<List<Object>> values, Command command) {}

    @Test
    void logsEachKeyThatDiffersAndDecidesAsANewContextDoes() {
        LongStream.range(0, SEED_COUNT).parallel().forEach(VersionMoveTest::checkSeed);
    }

    @Test
    void rejectsTheVersionOfAnotherModel() {
        TopologyState state = new RandomScenario(1).getScenario().getState();
        TopologyState other = new RandomScenario(2).getScenario().getState();

        assertThatIllegalArgumentException().isThrownBy(() -> state.moveToNetwork(other.publishNetwork()));
        assertThat(state.openVersion(other.publishVersion()).getModel()).isSameAs(other.getModel());
    }

    private static void checkSeed(long seed) {
        RandomScenario generator = new RandomScenario(seed, 1 + (int) (seed % 3));
        Scenario scenario = generator.getScenario();
        List<Sample> samples = new ArrayList<>();
        for (int step = 0; step < VERSION_COUNT; step++) {
            generator.changeTags();
            TestCommand command = generator.generateCommand();
            TopologyState state = scenario.getState();
            samples.add(new Sample(
                    state.publishVersion(), listValues(state), Scenario.toCommand(command, scenario.getModel())));
            generator.recordOutcome(
                    command, scenario.checkCommand(command).reasons().isEmpty());
        }

        SplittableRandom random = new SplittableRandom(seed);
        TopologyState context = scenario.getState().copy();
        for (int step = 0; step < VERSION_COUNT; step++) {
            Sample sample = samples.get(random.nextInt(VERSION_COUNT));
            String description = "seed " + seed + ", step " + step;
            moveContext(context, sample, description);
            assertThat(decideCommand(context, scenario, sample.command()))
                    .as(description)
                    .isEqualTo(decideCommand(new TopologyState(sample.version()), scenario, sample.command()));
            context.setReading(random.nextInt(context.getModel().getSwitchCount()), Reading.OPEN);
            context.listOutstanding().stream()
                    .filter(permit -> random.nextBoolean())
                    .forEach(
                            permit -> context.removeOutstanding(permit.command().device(), permit.permitId()));
            var unused = decideCommand(context, scenario, sample.command());
        }
    }

    private static void moveContext(TopologyState context, Sample target, String description) {
        List<List<Object>> previous = listValues(context);
        long changeCount = context.getChangeCount();
        IntSet loggedKeys = new IntOpenHashSet();

        assertThat(context.openVersion(target.version())).isSameAs(context);

        assertThat(context.replayChanges(changeCount, loggedKeys::add)).isTrue();
        assertThat(listValues(context)).as(description).isEqualTo(target.values());
        assertThat(IntStream.range(0, previous.size())
                        .filter(key -> !previous.get(key).equals(target.values().get(key))))
                .as(description)
                .allMatch(loggedKeys::contains);
    }

    /** Returns, for each key, all that a view of the facts can derive its status from. */
    private static List<List<Object>> listValues(TopologyState state) {
        List<RecentTrips.Trip> trips = state.getRecentTrips().listTrips();
        return IntStream.range(0, state.getNodeKey(state.getModel().getNodes().size()))
                .mapToObj(key -> key >= state.getNodeKey(0)
                        ? List.<Object>of(state.getStatus(key))
                        : Arrays.<Object>asList(
                                state.getStatus(key),
                                state.getReading(key),
                                state.getOutstanding(key),
                                state.getRetainedReadings().listEntries(Long.MIN_VALUE).stream()
                                        .filter(entry -> entry.point() == key)
                                        .toList(),
                                trips.stream()
                                        .filter(trip -> trip.breaker() == key)
                                        .toList()))
                .toList();
    }

    /** Returns whether the command is authorized, and the permits that it preempts. */
    private static List<Object> decideCommand(TopologyState state, Scenario scenario, Command command) {
        Verdict verdict =
                new CommandEvaluator(state, scenario.getModes(), ReadingAges.UNAVAILABLE).checkCommand(command);
        return List.of(
                verdict.approval() != null,
                verdict.preemptions().stream().map(Verdict.Preemption::permitId).toList());
    }
}
