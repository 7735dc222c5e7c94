package io.interlock.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.RandomScenario;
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
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.TestCommand;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Tries every pair of a permit and a command on tiny networks. An {@link ExposureOracle} separates two questions: whether
 * the rows of {@link Exposure} cover each conflict, and whether the {@link ExposedRegions} find each exposed permit.
 */
class ExposureRowsTest {
    private static final long SEED_COUNT = Long.getLong("exposureRows.seeds", 4_000);

    /** In these networks, a close brings the source that explains a live sensor behind an unknown or a traveling disconnector. */
    private static final long[] RARE_SEEDS = {18_254, 25_648};

    @Test
    void coversEveryConflictAndNeedsEveryExposure() {
        List<Exposure> soleExposures = Stream.concat(
                        streamSeeds()
                                .boxed()
                                .<Set<Exposure>>mapMulti((seed, results) -> forEachPair(
                                        seed, pair -> pair.checkConflicts().forEach(results))),
                        Stream.of(true, false)
                                .flatMap(isOpening -> createEarthedPair(isOpening).checkConflicts().stream()))
                .filter(exposures -> exposures.size() == 1)
                .flatMap(Set::stream)
                .distinct()
                .toList();
        GridModel model = createEarthedPair(true).scenario().getModel();
        assertThat(soleExposures)
                .hasSameElementsAs(Stream.of(ExposureTable.of(model, true), ExposureTable.of(model, false))
                        .flatMap(table -> Arrays.stream(Category.Condition.values())
                                .flatMap(condition -> streamGroups(table, table.getGroups(condition))
                                        .mapToObj(table::getExposure)))
                        .toList());
    }

    @Test
    void findsEveryExposedPermitWhereverASearchEnds() {
        LongAdder exposedCount = new LongAdder();
        streamSeeds().forEach(seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            forEachPair(seed, pair -> exposedCount.add(pair.checkRegions(random)));
        });

        assertThat(exposedCount.sum()).isGreaterThan(SEED_COUNT);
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

            assertThat(new Pair(scenario, TestCommand.closeDevice("P"), TestCommand.openDevice("X"), 0)
                            .checkConflicts())
                    .isNotEmpty();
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

        assertThat(new Pair(scenario, TestCommand.closeDevice("P"), TestCommand.closeDevice("X"), 0).checkConflicts())
                .isNotEmpty();
    }

    /**
     * <pre>
     * G - g - X (command) - a - P (permit to open) - b - line
     *                  live sensor              live sensor
     * </pre>
     */
    @Test
    void exposesADisconnectorWhoseLiveSensorsASourceExplains() {
        Scenario scenario = new Scenario(new TestNetworkBuilder()
                        .addSource("G", "g")
                        .addBreaker("X", "g", "a", Position.OPEN)
                        .addDisconnector("P", "a", "b", Position.CLOSED)
                        .addLine("L", "b", "c")
                        .addSensor("VA", "a")
                        .addSensor("VB", "b")
                        .buildDefinition())
                .setReading("VA", Reading.LIVE)
                .setReading("VB", Reading.LIVE)
                .addPermit(TestCommand.openDevice("P"), Phase.DISPATCHED);

        assertThat(new Pair(scenario, TestCommand.openDevice("P"), TestCommand.closeDevice("X"), 0).checkConflicts())
                .isNotEmpty();
    }

    /**
     * <pre>
     * G - a - U (in travel) - b - B (closed) - c -+- P (permit) - d - load
     *                                             +- X (command) - e - load, live sensor
     * </pre>
     */
    @Test
    void exposesACloseWhoseSideLosesItsLastLoad() {
        Scenario scenario = createFeeder(
                        new TestNetworkBuilder()
                                .addBreaker("B", "b", "c", Position.CLOSED)
                                .addBreaker("X", "c", "e", Position.CLOSED)
                                .addLoad("other", "e")
                                .addSensor("V", "e"),
                        Reading.INTERMEDIATE)
                .setReading("V", Reading.LIVE);

        assertThat(new Pair(scenario, TestCommand.closeDevice("P"), TestCommand.openDevice("X"), 0).checkConflicts())
                .isNotEmpty();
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

    /** {@code permit} is dispatched in {@code scenario}. */
    private record Pair(Scenario scenario, TestCommand permit, TestCommand command, long seed) {
        /**
         * Asserts that each conflict has an exposure, and returns those of each conflict. The rows for a
         * close cover every gain of an obligation. Those for an open device cover the gains of a rule that the oracle counts.
         */
        Collection<Set<Exposure>> checkConflicts() {
            Map<Object, Set<Exposure>> exposuresByConflict = new HashMap<>();
            for (Obligation obligation : listGainedObligations()) {
                Category category = obligation.category();
                if (command.isClose() || isCountedByOracle(category.rule())) {
                    Set<Exposure> exposures = exposuresByConflict.computeIfAbsent(
                            command.isClose() ? category : List.of(category.rule(), category.isRetained()),
                            unused -> new HashSet<>());
                    (command.isClose() ? Exposure.listForClose(category) : Exposure.listForOpen(category))
                            .stream().filter(createOracle()::isExposed).forEach(exposures::add);
                }
            }
            assertThat(exposuresByConflict).as(this::toString).doesNotContainValue(Set.of());
            return exposuresByConflict.values();
        }

        /** Returns the number of exposures of the permit, whether or not its rules have them. */
        int checkRegions(SplittableRandom random) {
            Prover prover = random.nextBoolean() ? createSearch() : claim -> List.of();
            Traversal traversal = new Traversal(scenario.getModel(), new RandomStepCounter(random));
            traversal.getGraphs().setNodeStepLimit(random.nextBoolean() ? random.nextInt(3) : 512);
            ExposedRegions regions =
                    new ExposedRegions(getMovement(command), getFacts(), new ClaimChecker(prover, traversal));
            SwitchMovement permitted = getMovement(permit);
            Category category = new Category(
                    ReasonCode.TAGGED, false, false, false, Phase.DISPATCHED, permitted.kind(), permit.isClose());
            Obligation obligation = new Obligation(
                    scenario.getState().getOutstanding(permitted.device()).getFirst(), permitted, category, 0);
            ExposureOracle oracle = createOracle();
            long[] groups = streamGroups(getTable(), getTable().getGroups(getMovement(command)))
                    .toArray();
            int exposedCount = 0;
            for (long group : groups) {
                Exposure exposure = getTable().getExposure(group);
                if (oracle.isExposed(exposure)) {
                    exposedCount++;
                    IntList devices = new IntArrayList();
                    boolean isListed =
                            (!regions.addLocalDevices(exposure, devices) || devices.contains(permitted.device()))
                                    && regions.findDevices(exposure).contains(permitted.device());
                    boolean isExcluded =
                            regions.excludesPermit(obligation, group | groups[random.nextInt(groups.length)], 128);
                    assertThat(isListed && !isExcluded)
                            .as(() -> exposure + ", isListed " + isListed + ", " + this)
                            .isTrue();
                }
            }
            return exposedCount;
        }

        private List<Obligation> listGainedObligations() {
            ProofSearch search = createSearch();
            Gain gain = new Gain(getMovement(command));
            List<Obligation> obligations = new PermitIndex(
                            scenario.getState(), RuleModes.DEFAULTS, new SweepingSupportCache(scenario.getState()))
                    .listObligations(
                            getMovement(permit).device(), getTable(), getTable().getGroups(gain.movement()));
            obligations.removeIf(obligation -> {
                Claim claim = obligation.createClaim(Claim.Kind.NO_CONFLICT, obligation.selectReadings(getFacts()));
                return search.solveFormula(gain.deriveFormula(claim.formula()), claim.facts())
                        instanceof Solution.Proof;
            });
            return obligations;
        }

        /** Holds have no mode, so a conflict by a hold hides those by other rules. */
        private boolean isCountedByOracle(ReasonCode rule) {
            return isBlockedWithOnly(rule) && (rule == ReasonCode.TAGGED || !isBlockedWithOnly(ReasonCode.TAGGED));
        }

        private boolean isBlockedWithOnly(ReasonCode lockedRule) {
            RandomScenario.RULES.forEach(
                    rule -> scenario.setMode(rule, rule == lockedRule ? RuleMode.LOCKED : RuleMode.DO_NOT_CHECK));
            return !new Oracle(scenario.getOracleState())
                    .findBlockingPermits(command)
                    .isEmpty();
        }

        private ExposureOracle createOracle() {
            return new ExposureOracle(getFacts(), getMovement(command), getMovement(permit));
        }

        private ProofSearch createSearch() {
            return new ProofSearch(scenario.getState().getWorkspace(), 100_000);
        }

        private ExposureTable getTable() {
            return ExposureTable.of(scenario.getModel(), command.isClose());
        }

        private Facts getFacts() {
            return new Facts(scenario.getState());
        }

        private SwitchMovement getMovement(TestCommand testCommand) {
            return SwitchMovement.of(scenario.getModel(), Scenario.toCommand(testCommand, scenario.getModel()));
        }
    }

    /** Returns a mask with one bit for each of {@code groups} that has an exposure. */
    private static LongStream streamGroups(ExposureTable table, long groups) {
        return LongStream.iterate(groups, mask -> mask != 0, mask -> mask & (mask - 1))
                .map(Long::lowestOneBit)
                .filter(group -> table.getExposure(group) != null);
    }

    /**
     * Opening C takes the certain voltage from an unknown earth, which keeps a possible source.
     *
     * <pre>
     * load D -- P (open) -- earth E (unknown) -+- C -- source G1
     *                                          +- U (unknown) -- source G2
     * </pre>
     */
    private static Pair createEarthedPair(boolean isOpening) {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addLoad("D", "near")
                .addDisconnector("P", "near", "far", Position.OPEN)
                .addEarthingSwitch("E", "far", Position.OPEN)
                .addDisconnector("U", "far", "second", Position.OPEN)
                .addSource("G1", "first")
                .addSource("G2", "second");
        if (isOpening) {
            builder.addLoadBreakSwitch("C", "far", "first", Position.CLOSED);
        } else {
            builder.addDisconnector("C", "far", "first", Position.CLOSED);
        }
        TestCommand permit = TestCommand.closeDevice("P");
        Scenario scenario = new Scenario(builder.buildDefinition())
                .setReading("E", Reading.BAD_QUALITY)
                .setReading("U", Reading.BAD_QUALITY)
                .addPermit(permit, Phase.DISPATCHED);
        return new Pair(scenario, permit, TestCommand.openDevice("C"), 0);
    }

    private static LongStream streamSeeds() {
        return LongStream.concat(LongStream.range(0, SEED_COUNT), LongStream.of(RARE_SEEDS))
                .parallel();
    }

    private static void forEachPair(long seed, Consumer<Pair> check) {
        Scenario scenario = createScenario(new SplittableRandom(seed));
        GridModel model = scenario.getModel();
        List<TestCommand> commands = IntStream.range(0, model.getSwitchCount())
                .filter(device -> !scenario.getState().getReading(device).isUnknown())
                .mapToObj(device -> new TestCommand(
                        model.getPoints().getId(device), scenario.getState().getReading(device) == Reading.OPEN, false))
                .toList();
        // Only DISCONNECTOR_IN_TRAVEL has other rows for a synchronizing close.
        Stream<TestCommand> synchronizingCloses = commands.stream()
                .filter(command -> command.isClose()
                        && command.device().startsWith("B")
                        && commands.size() < model.getSwitchCount())
                .map(command -> new TestCommand(command.device(), true, true));
        for (TestCommand permit :
                Stream.concat(commands.stream(), synchronizingCloses).toList()) {
            scenario.addPermit(permit, Phase.DISPATCHED);
            commands.stream()
                    .filter(command -> !command.device().equals(permit.device()))
                    .forEach(command -> check.accept(new Pair(scenario, permit, command, seed)));
            scenario.removePermit(permit);
        }
    }

    private static Scenario createScenario(SplittableRandom random) {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        Map<String, Reading> readings = new TreeMap<>();
        int nodeCount = random.nextInt(3, 7);
        int edgeCount = nodeCount + random.nextInt(2);
        for (int index = 1; index <= edgeCount; index++) {
            // The last edges close loops in the tree of the others.
            int number = index < nodeCount ? index : random.nextInt(1, nodeCount);
            String node = "n" + number;
            String other = "n" + random.nextInt(number);
            Position position = random.nextBoolean() ? Position.CLOSED : Position.OPEN;
            switch (random.nextInt(index < nodeCount ? 8 : 16)) {
                case 0 -> builder.addLine("L" + index, node, other);
                case 1, 2, 3 -> builder.addBreaker("B" + index, node, other, position);
                case 4, 5 -> builder.addDisconnector("Q" + index, node, other, position);
                case 6, 7 -> {
                    builder.addDisconnector("Q" + index, node, other, position);
                    readings.put("Q" + index, random.nextBoolean() ? Reading.STALE : Reading.INTERMEDIATE);
                }
                default -> {}
            }
        }
        for (int index = 0; index < nodeCount; index++) {
            String node = "n" + random.nextInt(nodeCount);
            switch (random.nextInt(4)) {
                case 0 -> builder.addSource("G" + index, node);
                case 1 -> builder.addLoad("D" + index, node);
                case 2 ->
                    builder.addEarthingSwitch(
                            "E" + index, node, random.nextInt(3) == 0 ? Position.OPEN : Position.CLOSED);
                default -> {
                    builder.addSensor("V" + index, node);
                    readings.put("V" + index, Reading.LIVE);
                }
            }
        }
        Scenario scenario = new Scenario(builder.buildDefinition());
        readings.forEach(scenario::setReading);
        random.ints(random.nextInt(3), 0, nodeCount).forEach(number -> scenario.addHold("n" + number));
        return scenario;
    }
}
