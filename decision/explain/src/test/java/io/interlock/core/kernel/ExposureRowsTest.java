package io.interlock.core.kernel;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.TestCommand;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Tries every pair of a permit and a command on tiny networks with many unknown disconnectors, where one row of {@link
 * Exposure} is often the only one that finds the permit.
 */
class ExposureRowsTest {
    private static final long SEED_COUNT = Long.getLong("exposureRows.seeds", 4_000);
    private static final int NODE_COUNT = 6;

    @Test
    void exposesEveryPermitThatACommandEndangers() {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .parallel()
                        .map(ExposureRowsTest::checkSeed)
                        .sum())
                .isGreaterThan(SEED_COUNT);
    }

    /**
     * <pre>
     * G - a -+- U (unknown) -+- b - line - c - P (permit) - d - load
     *        +- X (command) -+
     * </pre>
     */
    @Test
    void exposesACloseBehindADisconnectorThatLosesItsBypass() {
        for (Reading reading : List.of(Reading.STALE, Reading.INTERMEDIATE)) {
            Scenario scenario = createFeeder(
                    new TestNetworkBuilder()
                            .addBreaker("X", "a", "b", Position.CLOSED)
                            .addLine("L", "b", "c"),
                    reading);

            assertThat(checkPair(scenario, TestCommand.closeDevice("P"), TestCommand.openDevice("X"), 0))
                    .isPositive();
        }
    }

    /**
     * <pre>
     * G - a - U (unknown) - b -+- B (closed)  -+- c - P (permit) - d - load
     *                          +- X (command) -+
     * </pre>
     */
    @Test
    void exposesACloseWhoseBayGainsAnUnknownDisconnector() {
        Scenario scenario = createFeeder(
                new TestNetworkBuilder()
                        .addBreaker("B", "b", "c", Position.CLOSED)
                        .addDisconnector("X", "b", "c", Position.OPEN),
                Reading.STALE);

        assertThat(checkPair(scenario, TestCommand.closeDevice("P"), TestCommand.closeDevice("X"), 0))
                .isPositive();
    }

    private static Scenario createFeeder(TestNetworkBuilder builder, Reading disconnectorReading) {
        builder.addSource("G", "a")
                .addDisconnector("U", "a", "b", Position.CLOSED)
                .addBreaker("P", "c", "d", Position.OPEN)
                .addLoad("load", "d");
        return new Scenario(builder.buildDefinition())
                .setReading("U", disconnectorReading)
                .addPermit(TestCommand.closeDevice("P"), Phase.DISPATCHED);
    }

    /** Returns the number of endangered permits and obligations. */
    private static long checkSeed(long seed) {
        Scenario scenario = createScenario(new SplittableRandom(seed));
        GridModel model = scenario.getModel();
        List<TestCommand> commands = IntStream.range(0, model.getSwitchCount())
                .filter(device -> !scenario.getState().getReading(device).isUnknown())
                .mapToObj(device -> new TestCommand(
                        model.getPoints().getId(device), scenario.getState().getReading(device) == Reading.OPEN, false))
                .toList();
        long count = 0;
        for (TestCommand permit : commands) {
            scenario.addPermit(permit, Phase.DISPATCHED);
            for (TestCommand command : commands) {
                count += command.equals(permit) ? 0 : checkPair(scenario, permit, command, seed);
            }
            scenario.removePermit(permit);
        }
        return count;
    }

    /** The rows for a close cover every gain. Those for an open device cover only the gains that the oracle counts. */
    private static int checkPair(Scenario scenario, TestCommand permit, TestCommand command, long seed) {
        GridModel model = scenario.getModel();
        Facts facts = new Facts(scenario.getState());
        SwitchMovement movement = SwitchMovement.of(model, Scenario.toCommand(command, model));
        int device = model.getPoints().requireIndex(permit.device());
        ProofSearch search = new ProofSearch(scenario.getState().getWorkspace(), 100_000);
        ExposedRegions regions =
                new ExposedRegions(movement, facts, new ClaimChecker(search, new Traversal(model, new WorkMeter())));
        List<Obligation> obligations = new PermitIndex(
                        scenario.getState(), scenario.getModes(), new SweepingSupportCache(scenario.getState()))
                .listObligations(device, ExposureTable.getGroups(movement));
        Predicate<Obligation> isExposed = obligation -> requireNonNull(
                        command.isClose()
                                ? Exposure.listForClose(obligation.category())
                                : Exposure.listForOpen(obligation.category()))
                .stream()
                .anyMatch(exposure -> {
                    IntList devices = new IntArrayList();
                    return !regions.addDevices(exposure, devices) || devices.contains(device);
                });
        Supplier<String> description = () -> "seed " + seed + ": " + command + "\n" + scenario;
        obligations.removeIf(obligation -> {
            Claim claim = obligation.createClaim(Claim.Kind.NO_CONFLICT, obligation.selectReadings(facts));
            return search.solveFormula(new Gain(movement).deriveFormula(claim.formula()), claim.facts())
                    instanceof Solution.Proof;
        });
        if (command.isClose()) {
            assertThat(obligations).as(description).allMatch(isExposed);
            return obligations.size();
        } else if (new Oracle(scenario.getOracleState())
                .findBlockingPermits(command)
                .isEmpty()) {
            return 0;
        }
        assertThat(obligations).as(description).anyMatch(isExposed);
        return 1;
    }

    private static Scenario createScenario(SplittableRandom random) {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        Map<String, Reading> readings = new TreeMap<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            String node = "n" + index;
            // The first edge closes a loop in the tree of the others.
            String other = "n" + (index == 0 ? 1 + random.nextInt(NODE_COUNT - 1) : random.nextInt(index));
            Position position = random.nextInt(3) == 0 ? Position.CLOSED : Position.OPEN;
            switch (random.nextInt(8)) {
                case 0 -> builder.addLine("L" + index, node, other);
                case 1, 2, 3 -> builder.addBreaker("B" + index, node, other, position);
                case 4, 5 -> builder.addDisconnector("Q" + index, node, other, position);
                default -> {
                    builder.addDisconnector("Q" + index, node, other, position);
                    readings.put("Q" + index, random.nextBoolean() ? Reading.STALE : Reading.INTERMEDIATE);
                }
            }
            switch (random.nextInt(8)) {
                case 0, 1 -> builder.addSource("G" + index, node);
                case 2, 3 -> builder.addLoad("D" + index, node);
                case 4 -> builder.addEarthingSwitch("E" + index, node, Position.CLOSED);
                case 5 -> {
                    builder.addSensor("V" + index, node);
                    readings.put("V" + index, Reading.LIVE);
                }
                default -> {}
            }
        }
        Scenario scenario = new Scenario(builder.buildDefinition());
        readings.forEach(scenario::setReading);
        return scenario;
    }
}
