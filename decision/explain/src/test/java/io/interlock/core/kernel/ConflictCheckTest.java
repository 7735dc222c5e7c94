package io.interlock.core.kernel;

import static io.interlock.core.kernel.network.Feature.LOAD;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;
import static io.interlock.core.kernel.network.Feature.UNHELD_SOURCE;
import static io.interlock.oracle.TestCommand.openDevice;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.Category.Condition;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.rules.HoldRule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The oracle's networks are too small for the limits of regions, the index and the routing of long paths. On larger grids, the
 * reference is a general search for the gain of every obligation of every permit.
 */
class ConflictCheckTest {
    private static final long FIRST_SEED = Long.getLong("conflicts.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("conflicts.seeds", 12);
    private static final int STATION_COUNT = 24;
    private static final int COMMANDS_PER_SEED = 400;
    private static final int MAX_PERMIT_COUNT = 40;
    private static final long STEP_LIMIT = 200_000;

    /** Lists all conflicts. */
    private record ExhaustiveProver(ProofSearch search) implements Prover {
        @Override
        public List<Step> findProof(Claim claim) {
            return search.findProof(claim);
        }

        @Override
        public int getRegionStepLimit(Claim conflict, SwitchMovement command) {
            return search.getRegionStepLimit(conflict, command);
        }

        @Override
        public boolean endsSearch(Claim conflict) {
            return false;
        }
    }

    @Test
    void findsEveryGainThatAlwaysCounts() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                        .parallel()
                        .map(ConflictCheckTest::checkSeed)
                        .sum())
                .isGreaterThan(10 * SEED_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"ISSUED, 2", "DISPATCHED, 1"})
    void endsEarlyOnlyAtAConflictThatRefusesTheCommand(Phase phase, int expectedCount) {
        Scenario scenario =
                createBypassedDisconnectors().addPermit(openDevice("Q1"), phase).addPermit(openDevice("Q2"), phase);
        ProofSearch search = new ProofSearch(scenario.getState().getWorkspace(), STEP_LIMIT);

        assertThat(listConflicts(scenario, "B", search)).hasSize(expectedCount);
        assertThat(listConflicts(scenario, "B", new ExhaustiveProver(search))).hasSize(2);
    }

    /**
     * <pre>
     * G - Q (command) - n0 - B1 - n1 - ... - n60 - E (permit to open)
     *                   held load                  held load at {@code secondLoadNode}
     * </pre>
     *
     * A line joins n0 and "spur", so no switch separates their loads. Without a proof, only the region excludes the permit.
     */
    @ParameterizedTest
    @CsvSource({"spur, 1", "n60, 0"})
    void endsAnIsolatedZoneOnlyAtASeparableHeldLoad(String secondLoadNode, int expectedCount) {
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addSource("G", "g").addDisconnector("Q", "g", "n0", Position.CLOSED);
        for (int index = 1; index <= 60; index++) {
            builder.addBreaker("B" + index, "n" + (index - 1), "n" + index, Position.CLOSED);
        }
        builder.addLine("L", "n0", "spur").addLoad("first", "n0").addLoad("second", secondLoadNode);
        Scenario scenario = new Scenario(
                        builder.addEarthingSwitch("E", "n60", Position.CLOSED).buildDefinition())
                .addHold("n0")
                .addHold(secondLoadNode)
                .addPermit(openDevice("E"), Phase.DISPATCHED);
        SwitchMovement command =
                SwitchMovement.of(scenario.getModel(), Scenario.toCommand(openDevice("Q"), scenario.getModel()));
        ClaimChecker checker =
                new ClaimChecker(claim -> List.of(), new Traversal(scenario.getModel(), new WorkMeter()));
        Exposure zone =
                new Exposure(View.ISOLATION, UNHELD_SOURCE | UNHELD_LOAD, SOURCE | LOAD, Exposure.Extent.TERMINAL);
        IntList devices = new IntArrayList();

        assertThat(new ExposedRegions(command, new Facts(scenario.getState()), checker).addLocalDevices(zone, devices))
                .isTrue();
        assertThat(devices.toIntArray()).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"Q1, Q2", "Q2, Q1"})
    void refusesAnOpeningForThePermitWithTheLongestWait(String earlierDevice, String laterDevice) {
        Scenario scenario = createBypassedDisconnectors()
                .addPermit(openDevice(earlierDevice), Phase.DISPATCHED)
                .addPermit(openDevice(laterDevice), Phase.DISPATCHED);

        assertThat(listConflicts(
                        scenario, "B", new ProofSearch(scenario.getState().getWorkspace(), STEP_LIMIT)))
                .map(claim -> claim.permit().permitId())
                .containsExactly("P-" + laterDevice);
    }

    /** Only an opening is exempt from holds while its position is unknown. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void protectsASilentDisconnectorFromViolatingAHold(boolean isBreaker, boolean expectsConflict) {
        Scenario scenario = createHeldSection(isBreaker)
                .setReading("P", Reading.STALE)
                .addPermit(openDevice("P"), Phase.DISPATCHED);

        assertThat(listHoldConflictIds(scenario).contains("P-P")).isEqualTo(expectsConflict);
    }

    @Test
    void protectsEachPermitOfOneDevice() {
        Scenario scenario = createHeldSection(true).addPermit(openDevice("P"), Phase.DISPATCHED);
        Command opening = Scenario.toCommand(openDevice("P"), scenario.getModel());
        scenario.getState()
                .putOutstanding(new OutstandingCommand(
                        "A", "bob", opening, Phase.DISPATCHED, scenario.getVersion(), scenario.getVersion()));

        assertThat(listHoldConflictIds(scenario)).containsExactly("A", "P-P");
        assertThat(scenario.getState().getOutstanding(opening.device()))
                .map(OutstandingCommand::permitId)
                .isSorted();
    }

    /**
     * <pre>
     * G - a -+- B (command) -+- b - load
     *        +- Q1 (permit) -+
     *        +- Q2 (permit) -+
     * </pre>
     */
    private static Scenario createBypassedDisconnectors() {
        return new Scenario(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("B", "a", "b", Position.CLOSED)
                .addDisconnector("Q1", "a", "b", Position.CLOSED)
                .addDisconnector("Q2", "a", "b", Position.CLOSED)
                .addLoad("load", "b")
                .buildDefinition());
    }

    /** G - g - X (command) - held - P (permit to open) - e - earth. */
    private static Scenario createHeldSection(boolean isBreaker) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addSource("G", "g")
                .addDisconnector("X", "g", "held", Position.CLOSED)
                .addEarthingSwitch("E", "e", Position.CLOSED);
        builder = isBreaker
                ? builder.addBreaker("P", "held", "e", Position.CLOSED)
                : builder.addDisconnector("P", "held", "e", Position.CLOSED);
        return new Scenario(builder.buildDefinition()).addHold("held");
    }

    private static List<String> listHoldConflictIds(Scenario scenario) {
        Prover prover = new ExhaustiveProver(new ProofSearch(scenario.getState().getWorkspace(), STEP_LIMIT));
        return listConflicts(scenario, "X", prover).stream()
                .filter(claim -> claim.rule() == ReasonCode.TAGGED)
                .map(claim -> claim.permit().permitId())
                .toList();
    }

    private static List<Claim> listConflicts(Scenario scenario, String openedDevice, Prover prover) {
        Command command = Scenario.toCommand(openDevice(openedDevice), scenario.getModel());
        return scenario.getState()
                .getKernel()
                .judgeCommand(new CommandRequest(command, null, Map.of(), scenario.getModes()), prover)
                .conflicts();
    }

    /** Returns the number of conflicts. */
    private static long checkSeed(long seed) {
        Scenario scenario = new Scenario(GridGenerator.generate(STATION_COUNT, seed));
        GridModel model = scenario.getModel();
        TopologyState state = scenario.getState();
        SplittableRandom random = new SplittableRandom(seed);
        for (int node = 0; node < model.getNodes().size(); node++) {
            if (random.nextInt(100) < (model.getNodeLoads(node).isEmpty() ? 5 : 70)) {
                scenario.addHold(model.getNodes().getId(node));
            }
        }
        PermitIndex index = new PermitIndex(state, RuleModes.DEFAULTS, new SweepingSupportCache(state));
        Deque<OutstandingCommand> permits = new ArrayDeque<>();
        long conflictCount = 0;
        for (int step = 0; step < COMMANDS_PER_SEED; step++) {
            if (random.nextInt(10) == 0) {
                model.getStationPoints(random.nextInt(STATION_COUNT))
                        .forEach(point -> scenario.setReading(model.getPoints().getId(point), Reading.STALE));
            }
            int device = random.nextInt(model.getSwitchCount());
            if (state.getReading(device).isUnknown() && random.nextBoolean()) {
                scenario.setReading(
                        model.getPoints().getId(device), random.nextInt(4) == 0 ? Reading.OPEN : Reading.CLOSED);
            }
            Command command =
                    new Command(device, state.getReading(device) == Reading.OPEN ? Action.CLOSE : Action.OPEN, false);
            if (state.getOutstanding(device).isEmpty()
                    && (!state.getReading(device).isUnknown()
                            || model.getSwitchKind(device).isLoadBreaking())) {
                conflictCount += checkCommand(state, index, command, "seed " + seed + ", step " + step);
                Phase phase = random.nextBoolean() ? Phase.ISSUED : Phase.DISPATCHED;
                permits.add(new OutstandingCommand("P" + step, "alice", command, phase, scenario.getVersion(), step));
                state.putOutstanding(permits.getLast());
            }
            if (permits.size() > MAX_PERMIT_COUNT) {
                completePermit(scenario, permits.removeFirst());
            }
        }
        return conflictCount;
    }

    private static void completePermit(Scenario scenario, OutstandingCommand permit) {
        Command command = permit.command();
        scenario.getState().removeOutstanding(command.device(), permit.permitId());
        scenario.setReading(
                scenario.getModel().getPoints().getId(command.device()),
                command.isClose() ? Reading.CLOSED : Reading.OPEN);
    }

    /** Checks {@code command} for conflicts whether or not it passes its own rules, and returns their number. */
    private static int checkCommand(TopologyState state, PermitIndex index, Command command, String description) {
        SwitchMovement movement = SwitchMovement.of(state.getModel(), command);
        Prover prover = new ExhaustiveProver(new ProofSearch(state.getWorkspace(), STEP_LIMIT));
        ClaimChecker checker = new ClaimChecker(prover, new Traversal(state.getModel(), new WorkMeter()));
        RuleCheck rules = new RuleCheck(movement, new Facts(state), checker);
        List<Claim> conflicts = new ConflictCheck(rules, new RecloseCheck(rules), index).findConflicts();
        for (int device : state.listOutstandingDevices()) {
            ExposureTable table = ExposureTable.of(state.getModel(), movement.isClose());
            for (Obligation obligation : index.listObligations(device, table, table.getGroups(movement))) {
                Claim unmoved =
                        obligation.createClaim(Claim.Kind.NO_CONFLICT, obligation.selectReadings(new Facts(state)));
                if (obligation.category().getCondition(movement.isClose(), movement.isOpening()) == Condition.ALWAYS
                        && !passesHoldsAfterOpening(state, obligation, movement, unmoved.facts())
                        && conflicts.stream()
                                .noneMatch(conflict -> obligation.permit().equals(conflict.permit())
                                        && conflict.rule() == unmoved.rule())) {
                    Formula gain = new Gain(movement).deriveFormula(unmoved.formula());
                    assertThat(new ProofSearch(state.getWorkspace(), STEP_LIMIT).solveFormula(gain, unmoved.facts()))
                            .as("%s: %s, %s", description, movement, obligation)
                            .isNotInstanceOf(Solution.Witness.class);
                }
            }
        }
        return conflicts.size();
    }

    private static boolean passesHoldsAfterOpening(
            TopologyState state, Obligation obligation, SwitchMovement movement, Facts retained) {
        return obligation.category().rule() == ReasonCode.TAGGED
                && obligation.permit().isDispatched()
                && obligation.movement().isOpening()
                && movement.isOpening()
                && new ProofSearch(state.getWorkspace(), STEP_LIMIT)
                                .solveFormula(
                                        new HoldRule()
                                                .defineViolation(obligation.movement(), RuleScope.of(state.getModel())),
                                        retained.withStatus(movement.device(), 0))
                        instanceof Solution.Proof;
    }
}
