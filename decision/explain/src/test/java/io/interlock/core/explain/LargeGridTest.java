package io.interlock.core.explain;

import static io.interlock.oracle.TestCommand.closeDevice;
import static io.interlock.oracle.TestCommand.openDevice;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.Judgment;
import io.interlock.core.kernel.Kernel;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import io.interlock.oracle.TestCommand;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks on the generated grid of 420 stations, which is too large for the oracle. */
class LargeGridTest {
    private static final String LINE_BREAKER = "S1.132.L1.Q0";

    private final Scenario scenario = new Scenario(GridGenerator.generate(420, 1));
    private final GridModel model = scenario.getModel();
    private final TopologyState state = scenario.getState();
    private final SplittableRandom random = new SplittableRandom(1);

    /** G -[Q]- n0 -[F1]- n1 ..., with a load at each node, and ten more behind breakers that have a permit to close. */
    @Test
    void listsEveryLoadOfALargeIsland() {
        int loadCount = 2_000;
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addSource("G", "g").addBreaker("Q", "g", "n0", Position.CLOSED);
        for (int index = 1; index <= loadCount; index++) {
            builder.addBreaker(
                            "F" + index,
                            "n" + (index <= 11 ? 0 : index - 1),
                            "n" + index,
                            index <= 10 ? Position.OPEN : Position.CLOSED)
                    .addLoad("D" + index, "n" + index);
        }
        Scenario island = new Scenario(builder.buildDefinition());
        IntStream.rangeClosed(1, 10).forEach(index -> island.addPermit(closeDevice("F" + index)));

        assertThat(island.checkCommand(openDevice("Q")).reasons())
                .flatExtracting(Reason::loads)
                .hasSize(loadCount);
    }

    @Test
    void opensABreakerInASilentGridWithPermitsThatNoOpeningEndangers() {
        silenceStations(100);
        scenario.addPermit(openDevice("S2.132.L1.Q0"))
                .addPermit(closeDevice("S2.132.L2.Q8"))
                .addPermit(openDevice("S2.132.L1.Q8"));
        assertThat(getReasons(openDevice(LINE_BREAKER))).isEmpty();
    }

    @Test
    void opensABreakerInASilentGridWithADisconnectorPermitThatKnownReadingsKeepSafe() {
        silenceStations(100);
        scenario.setReading("S2.132.L2.Q0", Reading.OPEN).addPermit(openDevice("S2.132.L2.Q9"));
        assertThat(getReasons(openDevice(LINE_BREAKER))).isEmpty();
    }

    @Test
    void provesThatAnOpeningInASilentGridCanEndTheSynchronismThatACloseNeeds() {
        silenceStations(100);
        scenario.setMode(ReasonCode.ENERGIZE_EARTHED, RuleMode.DO_NOT_CHECK)
                .addPermit(closeDevice("S2.132.L2.Q0"), Phase.DISPATCHED);
        assertThat(getReasons(openDevice(LINE_BREAKER))).singleElement().satisfies(reason -> {
            assertThat(reason.code()).isEqualTo(ReasonCode.PERMIT_CONFLICT);
            assertThat(reason.message()).contains("could then join two unsynchronized networks");
            assertThat(reason.undecided()).isFalse();
        });
    }

    @ParameterizedTest
    @CsvSource({"40, 10", "40, 50", "40, 100", "1000, 90"})
    void decidesEveryOpening(int permitCount, int silentPercentage) {
        issueRandomPermits(permitCount);
        silenceStations(silentPercentage);
        random.ints(0, model.getSwitchCount())
                .filter(device -> model.getSwitchKind(device).isLoadBreaking())
                .filter(device -> state.getOutstanding(device).isEmpty())
                .limit(200)
                .forEach(device -> assertThat(
                                getReasons(openDevice(model.getPoints().getId(device))))
                        .noneMatch(Reason::undecided));
    }

    /** Compares each command at the adjacent stations with its verdict on the same readings without the permit. */
    @ParameterizedTest
    @CsvSource({"S2.132.L2.Q0, true", "S2.132.L2.Q9, false", "S2.132.L2.Q9, true"})
    void blocksNoAdjacentStationWithACommandDispatchedBeforeItsStationFellSilent(String device, boolean isClose) {
        TestCommand dispatched = new TestCommand(device, isClose, false);
        scenario.setReading("S2.132.L2.Q0", Reading.OPEN).setReading(device, isClose ? Reading.OPEN : Reading.CLOSED);
        assertThat(getReasons(dispatched)).isEmpty();
        scenario.addPermit(dispatched, Phase.DISPATCHED);
        int point = model.getPoints().requireIndex(device);
        int station = model.getPointStation(point);
        model.getStationPoints(station)
                .forEach(silent -> scenario.setReading(model.getPoints().getId(silent), Reading.STALE));
        TopologyState control = state.copy();
        control.removeOutstanding(point, "P-" + device);
        CommandEvaluator withoutPermit = new CommandEvaluator(control, RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE);

        assertThat(streamAdjacentSwitches(station).mapToObj(this::createCommand))
                .filteredOn(
                        command -> withoutPermit.checkCommand(command).reasons().isEmpty())
                .hasSizeGreaterThan(20)
                .allSatisfy(command -> assertThat(
                                scenario.createChecker().checkCommand(command).reasons())
                        .isEmpty());
    }

    private IntStream streamAdjacentSwitches(int station) {
        Adjacency adjacency = model.getAdjacency();
        return IntStream.range(0, model.getNodes().size())
                .filter(node -> model.getNodeStation(node) == station)
                .flatMap(node -> IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1)))
                .map(edge -> model.getNodeStation(adjacency.getTarget(edge)))
                .filter(other -> other != station)
                .distinct()
                .flatMap(other -> model.getStationPoints(other).intStream())
                .filter(model::isSwitch);
    }

    /** No search can finish in 100 steps, and the silent area is too large for the first exploration. */
    @Test
    void reportsNoUndecidedConflictWithAPermitOutsideTheInfluencedRegion() {
        issueRandomPermits(10);
        silenceStations(50);
        CommandEvaluator checker =
                new CommandEvaluator(state, RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE).withStepLimit(100);

        assertThat(checker.checkCommand(Scenario.toCommand(openDevice("S404.132.BC.Q0"), model))
                        .reasons())
                .isEmpty();
    }

    /** A new kernel has no proofs of the outstanding permits. */
    @Test
    void returnsTheSameVerdictWithAndWithoutCaches() {
        silenceStations(5);
        for (int step = 0; step < 1_500; step++) {
            Command command = drawCommand(step % 2 == 0 ? 1_500 : model.getSwitchCount());
            Verdict verdict = scenario.createChecker().checkCommand(command);
            if (step % 10 == 0 && verdict.reasons().stream().noneMatch(Reason::undecided)) {
                Judgment judgment = new Kernel(state, new SweepingSupportCache(state), new WorkMeter())
                        .judgeCommand(
                                new CommandRequest(command, null, Map.of(), RuleModes.DEFAULTS),
                                new ProofSearch(state.getWorkspace(), 100_000_000));
                assertThat(verdict.approval() == null).as("step %d", step).isEqualTo(judgment.authorization() == null);
            }
            issueIfPermitted(command, verdict);
            if (step % 4 == 0) {
                moveDevice(command);
            }
            // More changes than the state logs.
            for (int count = 0; step == 1_200 && count < 10_000; count++) {
                moveDevice(drawCommand(500));
            }
        }
    }

    private void issueRandomPermits(int permitCount) {
        while (state.listOutstandingDevices().length < permitCount) {
            Command command = drawCommand(model.getSwitchCount());
            issueIfPermitted(command, scenario.createChecker().checkCommand(command));
        }
    }

    private void moveDevice(Command command) {
        state.removeOutstanding(command.device(), "P");
        state.setReading(command.device(), command.isClose() ? Reading.CLOSED : Reading.OPEN);
    }

    private Command drawCommand(int deviceCount) {
        return createCommand(random.nextInt(deviceCount));
    }

    private Command createCommand(int device) {
        return new Command(device, state.getReading(device) == Reading.OPEN ? Action.CLOSE : Action.OPEN, false);
    }

    private void issueIfPermitted(Command command, Verdict verdict) {
        if (verdict.reasons().isEmpty()) {
            state.putOutstanding(
                    new OutstandingCommand("P", "alice", command, Phase.DISPATCHED, scenario.getVersion(), 0));
        }
    }

    private void silenceStations(int percentage) {
        for (int station = 0; station < model.getStations().size(); station++) {
            if (random.nextInt(100) < percentage) {
                model.getStationPoints(station)
                        .forEach(point -> scenario.setReading(model.getPoints().getId(point), Reading.STALE));
            }
        }
    }

    private List<Reason> getReasons(TestCommand command) {
        return scenario.checkCommand(command).reasons();
    }
}
