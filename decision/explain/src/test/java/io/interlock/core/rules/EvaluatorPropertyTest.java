package io.interlock.core.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.ProofCodec;
import io.interlock.core.rules.oracle.RandomScenario;
import io.interlock.core.rules.oracle.Scenario;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Color;
import io.interlock.core.topology.ColorChange;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.SectionColor;
import io.interlock.core.topology.TopologyState;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.OracleCode;
import io.interlock.oracle.OracleColor;
import io.interlock.oracle.OracleColoring;
import io.interlock.oracle.TestCommand;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares the evaluator with the exhaustive oracle. {@code -Drules.seeds=N} scales the number of networks. */
class EvaluatorPropertyTest {
    private static final long SEED_COUNT = Long.getLong("rules.seeds", 3_000);
    private static final int COMMANDS_PER_SEED = 24;

    private record Case(Scenario scenario, Oracle oracle, TestCommand command, Verdict verdict) {
        GridModel getModel() {
            return scenario.getModel();
        }
    }

    @Test
    void refusesWithTheCodesOfTheOracle() {
        Map<ReasonCode, Integer> codeCounts = new ConcurrentHashMap<>();
        LongAdder differenceCount = new LongAdder();
        forEachCase(SEED_COUNT, testCase -> {
            Set<ReasonCode> codes = getCodes(testCase.verdict());
            assertCodesOfOracle(testCase);
            if (!codes.equals(testCase.scenario().getExpectedCodes(testCase.command()))) {
                differenceCount.increment();
            }
            codes.forEach(code -> codeCounts.merge(code, 1, Integer::sum));
        });
        System.out.println(SEED_COUNT * COMMANDS_PER_SEED + " cases: " + codeCounts + ", tolerated differences: "
                + differenceCount);
        assertThat(differenceCount.sum()).isLessThan(SEED_COUNT * COMMANDS_PER_SEED / 500);
        assertThat(codeCounts.keySet())
                .containsAll(ReasonCode.RULES)
                .contains(ReasonCode.PERMIT_CONFLICT, ReasonCode.TAGGED);
        assertThat(codeCounts.values()).allMatch(count -> count >= 100);
    }

    /** Cached proofs and step limits rarely matter in networks of a few nodes. */
    @Test
    void refusesWithTheCodesOfTheOracleInLargerNetworks() {
        forEachCase(LongStream.range(0, SEED_COUNT / 10), 4, EvaluatorPropertyTest::assertCodesOfOracle);
    }

    @Test
    void staysSoundAtEveryWorkLimit() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            Scenario scenario = testCase.scenario();
            Verdict bounded = new CommandEvaluator(scenario.getState(), scenario.getModes(), ReadingAges.UNAVAILABLE)
                    .withStepLimit(testCase.command().hashCode() & 0x3ff)
                    .checkCommand(Scenario.toCommand(testCase.command(), testCase.getModel()));
            Set<ReasonCode> expected = scenario.getExpectedCodes(testCase.command());
            if (preemptsBlockingPermits(testCase, bounded)) {
                expected.remove(ReasonCode.PERMIT_CONFLICT);
            }
            assertThat(hasLockedReason(bounded) || getCodes(bounded).containsAll(expected))
                    .isTrue();
            assertThat(bounded.approval() != null).isEqualTo(bounded.reasons().isEmpty());
        });
    }

    @Test
    void acceptsEveryProofAfterItWasLogged() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            Verdict.Approval approval = testCase.verdict().approval();
            if (approval != null) {
                GridModel model = testCase.getModel();
                Command command = approval.authorization().getCommand();
                Movement movement = Movement.of(model, command);
                byte[] bytes = ProofCodec.encodeProofs(model, movement, approval.proofs());
                assertThat(ProofCodec.decodeProofs(model, movement, bytes)).isEqualTo(approval.proofs());
                assertThat(testCase.scenario()
                                .createChecker()
                                .withLoggedProofs(approval.proofs())
                                .checkCommand(command)
                                .approval())
                        .isNotNull();
                assertThat(testCase.scenario()
                                .createChecker()
                                .explainApproval(approval)
                                .summary())
                        .startsWith("Permitted because");
            }
        });
    }

    @Test
    void preemptsAndWarnsExactlyAsTheOracle() {
        LongAdder preemptionCount = new LongAdder();
        LongAdder warningCount = new LongAdder();
        forEachCase(SEED_COUNT, testCase -> {
            Verdict verdict = testCase.verdict();
            if (verdict.reasons().stream().noneMatch(reason -> reason.mode() == RuleMode.LOCKED)) {
                assertThat(listPreemptedIds(verdict))
                        .containsExactlyInAnyOrderElementsOf(
                                listPermitIds(testCase.oracle().findPreemptedPermits(testCase.command())));
                preemptionCount.add(verdict.preemptions().size());
            }
            if (verdict.reasons().isEmpty() && testCase.scenario().getModes().equals(RuleModes.DEFAULTS)) {
                List<String> disconnectors = testCase.oracle().findLoadedDisconnectors(testCase.command());
                assertThat(verdict.notes())
                        .filteredOn(note -> note.startsWith("Warning"))
                        .zipSatisfy(
                                disconnectors,
                                (note, device) -> assertThat(note).contains(device));
                warningCount.add(disconnectors.size());
            }
        });
        assertThat(List.of(preemptionCount.sum(), warningCount.sum())).allMatch(count -> count >= 20);
    }

    @Test
    void acceptsTheHoldsAndPortableEarthsOfTheOracle() {
        forEachCase(SEED_COUNT / 20, testCase -> {
            GridModel model = testCase.getModel();
            CommandEvaluator checker = testCase.scenario().createChecker();
            for (int node = 0; node < model.getNodes().size(); node++) {
                String id = model.getNodes().getId(node);
                assertThat(checker.findHoldViolator(model.getNodeSection(node)) == null)
                        .as("hold at %s", id)
                        .isEqualTo(testCase.oracle().findHoldViolators(id).isEmpty());
                assertThat(checker.checkPortableEarth(node))
                        .as("portable earth at %s", id)
                        .map(reason -> OracleCode.valueOf(reason.code().name()))
                        .containsExactlyInAnyOrderElementsOf(testCase.oracle().checkPortableEarth(id));
            }
        });
    }

    @Test
    void reportsCertaintyDependencyAndLoadsOfTheOracle() {
        forEachCase(
                SEED_COUNT / 5,
                testCase -> testCase.verdict().reasons().forEach(reason -> checkReason(testCase, reason)));
    }

    @Test
    void recordsTheAffectedSectionsOfTheOracle() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            GridModel model = testCase.getModel();
            if (testCase.verdict().reasons().stream().noneMatch(reason -> reason.mode() == RuleMode.LOCKED)) {
                assertThat(Arrays.stream(testCase.scenario()
                                        .createChecker()
                                        .findAffectedSections(Scenario.toCommand(testCase.command(), model))
                                        .toArray())
                                .flatMap(section ->
                                        model.getSectionNodes(section).intStream())
                                .mapToObj(model.getNodes()::getId))
                        .containsExactlyInAnyOrderElementsOf(
                                new OracleColoring(testCase.scenario().getOracleState())
                                        .findAffectedNodes(testCase.command()));
            }
        });
    }

    @Test
    void computesTheColorsOfTheOracle() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            GridModel model = testCase.getModel();
            OracleColoring oracle = new OracleColoring(testCase.scenario().getOracleState());
            Coloring coloring = Coloring.colorGrid(testCase.scenario().getState());
            for (int section = 0; section < model.getSectionCount(); section++) {
                assertThat(coloring.getColor(section))
                        .isEqualTo(convertColor(oracle.getColor(model.getSectionId(section))));
            }
            if (getCodes(testCase.verdict()).contains(ReasonCode.ALREADY_IN_POSITION)
                    || getCodes(testCase.verdict()).contains(ReasonCode.DEVICE_RESERVED)) {
                return;
            }
            List<ColorChange> expected = IntStream.range(0, model.getSectionCount())
                    .mapToObj(section -> new ColorChange(
                            model.getSectionId(section),
                            model.describeSection(section),
                            convertColor(oracle.getColorBefore(testCase.command(), model.getSectionId(section))),
                            convertColor(oracle.getColorAfter(testCase.command(), model.getSectionId(section)))))
                    .filter(change -> !change.before().equals(change.after()))
                    .toList();
            assertThat(testCase.scenario()
                            .createChecker()
                            .previewCommand(Scenario.toCommand(testCase.command(), model))
                            .colorChanges())
                    .isEqualTo(expected);
        });
    }

    @Test
    void returnsTheSameVerdictFromAStateWithoutHistory() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            TopologyState original = testCase.scenario().getState();
            TopologyState rebuilt = new TopologyState(testCase.getModel());
            for (int point = testCase.getModel().getPoints().size() - 1; point >= 0; point--) {
                original.getOutstanding(point).forEach(rebuilt::putOutstanding);
                rebuilt.setReading(point, original.getReading(point));
            }
            original.getRetainedReadings().listEntries(0).reversed().forEach(rebuilt.getRetainedReadings()::addEntry);
            IntStream.range(0, testCase.getModel().getNodes().size()).forEach(node -> {
                int section = testCase.getModel().getNodeSection(node);
                rebuilt.setHolds(section, original.getHolds(section));
                original.getPortableEarths(node).forEach(earth -> rebuilt.addPortableEarth(node, earth));
            });
            for (TopologyState state : List.of(rebuilt, original.copy())) {
                CommandEvaluator checker =
                        new CommandEvaluator(state, testCase.scenario().getModes(), ReadingAges.UNAVAILABLE);
                assertThat(checker.checkCommand(Scenario.toCommand(testCase.command(), testCase.getModel())))
                        .extracting(Verdict::reasons, Verdict::preemptions, Verdict::notes)
                        .containsExactly(
                                testCase.verdict().reasons(),
                                testCase.verdict().preemptions(),
                                testCase.verdict().notes());
            }
        });
    }

    /** Beside a locked reason, the other searches are short, and an undecided result is omitted. */
    private static boolean hasLockedReason(Verdict verdict) {
        return verdict.reasons().stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED);
    }

    /** An ISSUED permit is preempted unless it is shown to conflict for every value of the unknown readings. */
    private static boolean preemptsBlockingPermits(Case testCase, Verdict verdict) {
        return listPreemptedIds(verdict)
                .containsAll(listPermitIds(testCase.oracle().findBlockingPermits(testCase.command())));
    }

    private static void assertCodesOfOracle(Case testCase) {
        Verdict verdict = testCase.verdict();
        Set<ReasonCode> codes = getCodes(verdict);
        Set<ReasonCode> expected = testCase.scenario().getExpectedCodes(testCase.command());
        if (!codes.contains(ReasonCode.PERMIT_CONFLICT) && preemptsBlockingPermits(testCase, verdict)) {
            expected.remove(ReasonCode.PERMIT_CONFLICT);
        }
        // To tell a refusal from a preemption, the oracle does not try a device in a position that it has already left.
        if (codes.contains(ReasonCode.PERMIT_CONFLICT)
                && !testCase.oracle().findPreemptedPermits(testCase.command()).isEmpty()) {
            expected.add(ReasonCode.PERMIT_CONFLICT);
        }
        assertThat(expected).as("%s", verdict.reasons()).containsAll(codes);
        assertThat(codes.equals(expected) || hasLockedReason(verdict))
                .as("%s, expected %s", codes, expected)
                .isTrue();
        assertThat(verdict.approval() != null).isEqualTo(expected.isEmpty());
    }

    private static void checkReason(Case testCase, Reason reason) {
        ReasonCode code = reason.code();
        Oracle oracle = testCase.oracle();
        GridModel model = testCase.getModel();
        if (code == ReasonCode.LOAD_INTERRUPTION) {
            assertThat(reason.loads().stream()
                            .map(load -> model.getDefinition()
                                    .loads()
                                    .get(model.getLoads().requireIndex(load))
                                    .node()))
                    .hasSameElementsAs(oracle.findInterruptedNodes(testCase.command()));
        }
        if (code.isRule() && !code.isOpeningRule() && code != ReasonCode.UNDEFINED_AREA) {
            assertThat(reason.certainty() == Certainty.CERTAIN)
                    .as("%s", reason)
                    .isEqualTo(oracle.isViolationCertain(testCase.command(), OracleCode.valueOf(code.name())));
            assertThat(reason.dependsOnUnknown()
                            || oracle.isViolationIndependentOfUnknowns(
                                    testCase.command(), OracleCode.valueOf(code.name())))
                    .as("%s", reason)
                    .isTrue();
            assertThat(reason.path()).as("%s", reason).isNotEmpty();
        }
        if (reason.dependsOnUnknown() && code != ReasonCode.PERMIT_CONFLICT) {
            assertThat(reason.unknownDevices()).as("%s", reason).isNotEmpty();
        }
    }

    private static Set<ReasonCode> getCodes(Verdict verdict) {
        return verdict.reasons().stream().map(Reason::code).collect(Collectors.toSet());
    }

    private static SectionColor convertColor(OracleColor color) {
        return new SectionColor(
                Color.valueOf(color.name()), color.isCertain() ? Certainty.CERTAIN : Certainty.POSSIBLE);
    }

    private static void forEachCase(long seedCount, Consumer<Case> check) {
        forEachCase(LongStream.range(0, seedCount), 1, check);
    }

    private static void forEachCase(LongStream seeds, int scale, Consumer<Case> check) {
        seeds.parallel().forEach(seed -> {
            RandomScenario generator = new RandomScenario(seed, scale);
            Scenario scenario = generator.getScenario();
            Oracle oracle = new Oracle(scenario.getOracleState());
            for (int step = 0; step < COMMANDS_PER_SEED; step++) {
                TestCommand command = generator.generateCommand();
                try {
                    Verdict verdict = scenario.checkCommand(command);
                    check.accept(new Case(scenario, oracle, command, verdict));
                    generator.recordOutcome(command, verdict.reasons().isEmpty());
                } catch (AssertionError | RuntimeException error) {
                    throw new AssertionError(
                            "seed " + seed + ", step " + step + ": " + command + "\n" + scenario, error);
                }
            }
        });
    }

    private static List<String> listPreemptedIds(Verdict verdict) {
        return verdict.preemptions().stream().map(Verdict.Preemption::permitId).toList();
    }

    private static List<String> listPermitIds(List<TestCommand> commands) {
        return commands.stream().map(command -> "P-" + command.device()).toList();
    }
}
