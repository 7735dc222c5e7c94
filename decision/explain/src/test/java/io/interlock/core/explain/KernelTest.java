package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.Judgment;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofCodec;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.TestCommand;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the kernel with the oracle while a {@link ProofForger} tries to deceive it. */
class KernelTest {
    private static final int SEEDS_PER_GROUP = Integer.getInteger("kernel.seeds", 100);
    private static final int COMMANDS_PER_SEED = 24;
    private static final long STEP_LIMIT = 1_000_000;

    /** From group 4 on, tags change, and aborted checks and diverged copies write to the caches. The last has trips and recloses. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void acceptsNoForgedProofAndEveryHonestOne(int group) {
        int forgeryCount = 0;
        long firstSeed = group == 6 ? RandomScenario.FIRST_STORM_SEED : (long) group * SEEDS_PER_GROUP;
        for (long seed = firstSeed; seed < firstSeed + SEEDS_PER_GROUP; seed++) {
            RandomScenario generator = new RandomScenario(seed, seed % 10 == 9 ? 4 : 1);
            SplittableRandom random = new SplittableRandom(seed);
            for (int step = 0; step < COMMANDS_PER_SEED; step++) {
                if (group >= 4) {
                    generator.changeTags();
                    generator.judgeOnDivergedCopy();
                    generator.abortCheck();
                }
                TestCommand command = generator.generateCommand();
                try {
                    forgeryCount += checkCommand(generator, command, random);
                } catch (AssertionError | RuntimeException error) {
                    throw new AssertionError(
                            "seed " + seed + ", step " + step + ": " + command + "\n" + generator.getScenario(), error);
                }
            }
        }
        assertThat(forgeryCount).isGreaterThan(10 * SEEDS_PER_GROUP);
    }

    private static int checkCommand(RandomScenario generator, TestCommand command, SplittableRandom random) {
        Scenario scenario = generator.getScenario();
        TopologyState state = scenario.getState();
        Oracle oracle = new Oracle(scenario.getOracleState());
        ProofSearch search = new ProofSearch(state.getWorkspace(), STEP_LIMIT);
        ProofForger forger = new ProofForger(state, search, random);
        Judgment judgment = state.getKernel()
                .judgeCommand(
                        new CommandRequest(
                                Scenario.toCommand(command, scenario.getModel()), null, Map.of(), scenario.getModes()),
                        forger);
        Set<ReasonCode> expected = scenario.getExpectedCodes(command);
        if (judgment.deviceRefusal() != null) {
            assertThat(expected).containsExactly(judgment.deviceRefusal());
            assertThat(judgment.authorization()).isNull();
        } else {
            assertThat(expected)
                    .allMatch(code -> code == ReasonCode.PERMIT_CONFLICT || ReasonCode.CHECKED_CODES.contains(code));
            List<String> violations =
                    oracle.findViolations(command).stream().map(Enum::name).toList();
            assertThat(judgment.violations()).map(claim -> claim.rule().name()).containsAll(violations);
            assertThat(judgment.violations())
                    .filteredOn(claim -> !search.isUndecided(claim))
                    .allMatch(claim -> violations.contains(claim.rule().name()));
            List<String> endangered = Stream.of(
                            oracle.findBlockingPermits(command), oracle.findPreemptedPermits(command))
                    .flatMap(List::stream)
                    .map(permit -> "P-" + permit.device())
                    .toList();
            // The kernel may find more conflicts, which EvaluatorPropertyTest counts, and none beside a locked rule.
            SwitchMovement movement =
                    SwitchMovement.of(scenario.getModel(), Scenario.toCommand(command, scenario.getModel()));
            if (judgment.violations().stream()
                    .noneMatch(claim -> Rules.getMode(scenario.getModes(), claim.rule(), scenario.getModel(), movement)
                            == RuleMode.LOCKED)) {
                assertThat(judgment.conflicts())
                        .map(claim -> claim.permit().permitId())
                        .containsAll(endangered);
            }
            assertThat(judgment.authorization() != null)
                    .isEqualTo(judgment.violations().isEmpty()
                            && judgment.conflicts().stream()
                                    .allMatch(claim -> movement.isOpening()
                                            && claim.permit().phase() == Phase.ISSUED));
            if (judgment.authorization() != null) {
                assertThat(judgment.authorization().getPreemptions()).isEqualTo(judgment.conflicts());
            }
        }
        checkTags(
                scenario, oracle, random.nextInt(scenario.getModel().getNodes().size()));
        generator.recordOutcome(command, expected.isEmpty());
        return forger.getForgeryCount();
    }

    private static void checkTags(Scenario scenario, Oracle oracle, int node) {
        String id = scenario.getModel().getNodes().getId(node);
        CommandEvaluator evaluator =
                new CommandEvaluator(scenario.getState().copy(), scenario.getModes(), ReadingAges.UNAVAILABLE);
        assertThat(evaluator.findHoldViolator(scenario.getModel().getNodeSection(node)) == null)
                .isEqualTo(oracle.findHoldViolators(id).isEmpty());
        EvaluatorPropertyTest.assertPortableEarthOfOracle(evaluator.checkPortableEarth(node), oracle, id);
    }

    @Test
    void waivesOnlyAnOverridableRuleWithNoFurtherLoad() {
        Scenario scenario = ExampleNetworks.createDoubleBusbar()
                .setReading("Q1", Reading.OPEN)
                .setReading("Q2", Reading.CLOSED);
        IntSet allNodes = IntOpenHashSet.toSet(
                IntStream.range(0, scenario.getModel().getNodes().size()));
        TestCommand opening = TestCommand.openDevice("BC");

        assertThat(isAuthorized(scenario, opening, Map.of(ReasonCode.LOAD_INTERRUPTION, allNodes)))
                .isTrue();
        assertThat(isAuthorized(scenario, opening, Map.of(ReasonCode.LOAD_INTERRUPTION, IntSet.of())))
                .isFalse();
        assertThat(isAuthorized(scenario, opening, Map.of(ReasonCode.NETWORK_SPLIT, allNodes)))
                .isFalse();
        scenario.setMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED);
        assertThat(isAuthorized(scenario, opening, Map.of(ReasonCode.LOAD_INTERRUPTION, allNodes)))
                .isFalse();
    }

    @Test
    void waivesOnlyTheBoundaryLoadsOfTheOverride() {
        Scenario scenario = new Scenario(new TestNetworkBuilder()
                .addLoad("D", "a")
                .addEarthingSwitch("E", "a", Position.OPEN)
                .buildDefinition());

        assertThat(isAuthorized(
                        scenario, TestCommand.closeDevice("E"), Map.of(ReasonCode.EARTH_BOUNDARY_LOAD, IntSet.of(0))))
                .isTrue();
        assertThat(isAuthorized(
                        scenario, TestCommand.closeDevice("E"), Map.of(ReasonCode.EARTH_BOUNDARY_LOAD, IntSet.of())))
                .isFalse();
    }

    /** G - B - Q - line. */
    @Test
    void waivesNoRuleThatDependsOnAnUnknownReading() {
        Scenario scenario = new Scenario(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("B", "a", "b", Position.CLOSED)
                .addDisconnector("Q", "b", "c", Position.OPEN)
                .addLine("L", "c", "d")
                .buildDefinition());
        Map<ReasonCode, IntSet> waivers =
                Map.of(ReasonCode.DISCONNECTOR_CHARGING, IntSet.of(), ReasonCode.UNDEFINED_AREA, IntSet.of());
        TestCommand close = TestCommand.closeDevice("Q");

        assertThat(isAuthorized(scenario, close, waivers)).isTrue();
        assertThat(isAuthorized(scenario.setReading("B", Reading.STALE), close, waivers))
                .isFalse();
        scenario.setMode(ReasonCode.DISCONNECTOR_CHARGING, RuleMode.DO_NOT_CHECK)
                .setMode(ReasonCode.UNDEFINED_AREA, RuleMode.OVERRIDABLE);
        assertThat(isAuthorized(scenario, close, waivers)).isFalse();
        assertThat(isAuthorized(
                        scenario.setReading("B", Reading.CLOSED).addPermit(TestCommand.openDevice("B")),
                        close,
                        waivers))
                .isTrue();
    }

    @Test
    void rejectsASplitOfAnEmptyDisjunctionThatTheFormulaDoesNotRequire() {
        TopologyState state = ExampleNetworks.createTappedLine().getState();
        Formula formula = new Formula.Junction(false, List.of(Formula.of(true), Formula.of(false)));

        assertThat(ProofChecker.checkProof(
                        formula,
                        new WorldSet(new Facts(state)),
                        List.of(new Step.DisjunctionSplit(IntList.of(1))),
                        state.getWorkspace().traversal(),
                        Long.MAX_VALUE))
                .isFalse();
    }

    @Test
    void refusesATaggedDeviceAlsoInACopy() {
        Scenario scenario = ExampleNetworks.createTappedLine();
        Command close = Scenario.toCommand(TestCommand.closeDevice("E"), scenario.getModel());
        assertThat(isAuthorized(scenario.getState(), close, RuleModes.DEFAULTS, Map.of()))
                .isTrue();

        scenario.getState().setTagged(close.device(), true);

        assertThat(isAuthorized(scenario.getState().copy(), close, RuleModes.DEFAULTS, Map.of()))
                .isFalse();
    }

    /**
     * <pre>
     * hold - a - P (permit to open) - b - U (unknown) - c - X (command) - d - earth
     * </pre>
     *
     * The opening passes the hold because U may be open. Its dispatched permit is protected where U is closed.
     */
    @Test
    void protectsAnOpeningInMoreWorldsThanItsOwnProofCovers() {
        Scenario scenario = new Scenario(new TestNetworkBuilder()
                        .addBreaker("P", "a", "b", Position.CLOSED)
                        .addBreaker("U", "b", "c", Position.CLOSED)
                        .addBreaker("X", "c", "d", Position.OPEN)
                        .addEarthingSwitch("E", "d", Position.CLOSED)
                        .buildDefinition())
                .addHold("a")
                .setReading("U", Reading.STALE);
        assertThat(isAuthorized(scenario, TestCommand.closeDevice("X"), Map.of()))
                .isTrue();
        assertThat(isAuthorized(scenario, TestCommand.openDevice("P"), Map.of()))
                .isTrue();

        scenario.addPermit(TestCommand.openDevice("P"), Phase.DISPATCHED);

        assertThat(isAuthorized(scenario, TestCommand.closeDevice("X"), Map.of()))
                .isFalse();
    }

    /** The dispatched Q relies on the bypass A or B. When one trips, its cached proof must not hide the other. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8_191, 8_192, 20_000})
    void invalidatesACachedProofHoweverManyChangesFollow(int changeCount) {
        for (List<String> bypasses : List.of(List.of("A", "B"), List.of("B", "A"))) {
            Scenario scenario = createBypassedDisconnector().addPermit(TestCommand.openDevice("Q"), Phase.DISPATCHED);
            TestCommand opening = TestCommand.openDevice(bypasses.getLast());
            for (int check = 0; check < 3; check++) {
                assertThat(isAuthorized(scenario, opening, Map.of())).isTrue();
            }

            scenario.setReading(bypasses.getFirst(), Reading.OPEN);
            repeatReading(scenario, changeCount);

            assertThat(isAuthorized(
                            scenario.getState().copy(),
                            Scenario.toCommand(opening, scenario.getModel()),
                            scenario.getModes(),
                            Map.of()))
                    .isFalse();
            assertThat(isAuthorized(scenario, opening, Map.of())).isFalse();
        }
    }

    @Test
    void protectsAPermitAfterTheChangeLogOverflowsOrAModeChanges() {
        Scenario scenario = createBypassedDisconnector().setReading("A", Reading.OPEN);
        TestCommand opening = TestCommand.openDevice("B");
        assertThat(isAuthorized(scenario, opening, Map.of())).isTrue();

        repeatReading(scenario.addPermit(TestCommand.openDevice("Q"), Phase.DISPATCHED), 20_000);

        assertThat(isAuthorized(scenario, opening, Map.of())).isFalse();
        assertThat(isAuthorized(
                        scenario.setMode(ReasonCode.DISCONNECTOR_UNDER_LOAD, RuleMode.DO_NOT_CHECK), opening, Map.of()))
                .isTrue();
        assertThat(isAuthorized(
                        scenario.setMode(ReasonCode.DISCONNECTOR_UNDER_LOAD, RuleMode.LOCKED), opening, Map.of()))
                .isFalse();
    }

    @Test
    void acceptsALoggedProofAndNoCorruptionOfItOnAnUnsafeState() {
        Scenario scenario = ExampleNetworks.createTappedLine();
        GridModel model = scenario.getModel();
        Command close = Scenario.toCommand(TestCommand.closeDevice("E"), model);
        SwitchMovement movement = SwitchMovement.of(model, close);
        byte[] bytes = ProofCodec.encodeProofs(
                model,
                movement,
                scenario.createChecker().checkCommand(close).approval().proofs());
        Predicate<byte[]> isAccepted = proof -> scenario.createChecker()
                        .withLoggedProofs(ProofCodec.decodeProofs(model, movement, proof))
                        .checkCommand(close)
                        .approval()
                != null;

        assertThat(isAccepted.test(bytes)).isTrue();
        assertThat(isAccepted.test(Base64.getDecoder()
                        .decode("AgIEBAAAAgAAwAgBAAQGBAQAAgAAwAgBBAQAAgAAgAEAAAYEBAoAAgAAgAEAAAgEBAAAAgAAgAgBAA==")))
                .as(
                        "the proof as release 2.0.0 logs it, now %s",
                        Base64.getEncoder().encodeToString(bytes))
                .isTrue();
        assertThat(IntStream.range(0, bytes.length)).noneMatch(length -> isAccepted.test(Arrays.copyOf(bytes, length)));
        scenario.setReading("Q3", Reading.STALE);
        for (int bit = 0; bit < Byte.SIZE * bytes.length; bit++) {
            byte[] corrupted = bytes.clone();
            corrupted[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(isAccepted.test(corrupted)).as("bit %d", bit).isFalse();
        }
    }

    private static Scenario createBypassedDisconnector() {
        return new Scenario(new TestNetworkBuilder()
                        .addSource("G", "a")
                        .addLoad("D", "b")
                        .addDisconnector("Q", "a", "b", Position.CLOSED)
                        .addBreaker("A", "a", "b", Position.CLOSED)
                        .addBreaker("B", "a", "b", Position.CLOSED)
                        .addBreaker("other", "x", "y", Position.OPEN)
                        .buildDefinition())
                .setMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK);
    }

    private static void repeatReading(Scenario scenario, int changeCount) {
        for (int change = 0; change < changeCount; change++) {
            scenario.setReading("other", Reading.OPEN);
        }
    }

    private static boolean isAuthorized(Scenario scenario, TestCommand command, Map<ReasonCode, IntSet> waivers) {
        return isAuthorized(
                scenario.getState(), Scenario.toCommand(command, scenario.getModel()), scenario.getModes(), waivers);
    }

    private static boolean isAuthorized(
            TopologyState state, Command command, RuleModes modes, Map<ReasonCode, IntSet> waivers) {
        CommandRequest request = new CommandRequest(command, null, waivers, modes);
        Judgment judgment = state.getKernel().judgeCommand(request, new ProofSearch(state.getWorkspace(), STEP_LIMIT));
        if (judgment.authorization() != null) {
            assertThat(judgment.authorization().getRequest()).isSameAs(request);
        }
        return judgment.authorization() != null;
    }
}
