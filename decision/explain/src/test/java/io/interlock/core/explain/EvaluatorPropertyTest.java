package io.interlock.core.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Color;
import io.interlock.core.api.ColorChange;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.SectionColor;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.search.ProofCodec;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.testing.KnownBugs;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.OracleCode;
import io.interlock.oracle.OracleColor;
import io.interlock.oracle.OracleColoring;
import io.interlock.oracle.TestCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the evaluator with the exhaustive oracle. {@code -Drules.seeds=N} scales the number of networks, and {@code -Drules.firstSeed=N} selects others. */
class EvaluatorPropertyTest {
    private static final long SEED_COUNT = Long.getLong("rules.seeds", 3_000);
    private static final long FIRST_SEED = Long.getLong("rules.firstSeed", 0);
    private static final int COMMANDS_PER_SEED = 24;
    private static final int LOW_STEP_LIMIT = 256;
    private static final int MAX_REPORTED_FAILURES = 20;
    private static final Pattern HOLD_ID = Pattern.compile("\\bT-(n\\d+)");

    /** The ways in which the specification lets a verdict differ from the oracle's. */
    enum Latitude {
        UNDECIDED_RULE_OMITTED_BESIDE_LOCKED_REASON,
        CONFLICT_OMITTED_BESIDE_LOCKED_REASON,
        EXTRA_PREEMPTION,
        EXTRA_CONFLICT_BESIDE_OTHER_REASON,
        NEEDLESS_REFUSAL
    }

    private record Case(RandomScenario generator, Oracle oracle, TestCommand command, Verdict verdict) {
        Scenario scenario() {
            return generator.getScenario();
        }

        GridModel getModel() {
            return scenario().getModel();
        }
    }

    @Test
    void refusesWithTheCodesOfTheOracle() {
        Map<ReasonCode, Integer> codeCounts = new ConcurrentHashMap<>();
        Map<Latitude, Integer> latitudeCounts = new ConcurrentHashMap<>();
        Map<Latitude, Integer> followingCounts = new ConcurrentHashMap<>();
        LongAdder followingCaseCount = new LongAdder();
        forEachCase(SEED_COUNT, testCase -> {
            boolean isFollowing = testCase.getModel().hasFollowingSources();
            followingCaseCount.add(isFollowing ? 1 : 0);
            assertCodesOfOracle(testCase)
                    .forEach(latitude ->
                            (isFollowing ? followingCounts : latitudeCounts).merge(latitude, 1, Integer::sum));
            getCodes(testCase.verdict()).forEach(code -> codeCounts.merge(code, 1, Integer::sum));
        });
        long caseCount = RandomScenario.streamSeeds(SEED_COUNT).count() * COMMANDS_PER_SEED - followingCaseCount.sum();
        System.out.println(caseCount + " cases: " + codeCounts + ", latitude used: " + latitudeCounts);
        assertThat(List.of(Latitude.NEEDLESS_REFUSAL, Latitude.EXTRA_PREEMPTION))
                .allSatisfy(latitude -> assertThat((long) latitudeCounts.getOrDefault(latitude, 0))
                        .as("%s", latitude)
                        .isLessThan(caseCount / 500));
        assertThat((long) latitudeCounts.getOrDefault(Latitude.UNDECIDED_RULE_OMITTED_BESIDE_LOCKED_REASON, 0))
                .isLessThanOrEqualTo(caseCount / 10_000);
        // Some permits here were refused, and the conflicts of one that already violates UNPROVEN_ISLAND are
        // overstated.
        System.out.println(
                followingCaseCount + " cases with grid-following sources, latitude used: " + followingCounts);
        assertThat(List.of(
                        Latitude.NEEDLESS_REFUSAL,
                        Latitude.EXTRA_PREEMPTION,
                        Latitude.UNDECIDED_RULE_OMITTED_BESIDE_LOCKED_REASON))
                .allMatch(latitude -> followingCounts.getOrDefault(latitude, 0) < followingCaseCount.sum() / 150);
        assertThat(codeCounts.keySet())
                .containsAll(RandomScenario.RULES)
                .contains(ReasonCode.PERMIT_CONFLICT, ReasonCode.TAGGED);
        assertThat(codeCounts.values()).allMatch(count -> count >= 100);
    }

    /** These networks are too small to need the contraction, so a low limit selects it for all searches but the shortest. */
    @Test
    void refusesWithTheCodesOfTheOracleOnContractedStations() {
        forEachCase(SEED_COUNT / 4, testCase -> {
            Scenario scenario = testCase.scenario();
            TopologyState state = rebuildState(testCase);
            state.getKernel().getGraphs().setNodeStepLimit(1);
            Verdict verdict = new CommandEvaluator(state, scenario.getModes(), ReadingAges.UNAVAILABLE)
                    .checkCommand(Scenario.toCommand(testCase.command(), testCase.getModel()));

            assertCodesOfOracle(new Case(testCase.generator(), testCase.oracle(), testCase.command(), verdict));
            assertThat(getCodes(verdict)).isEqualTo(getCodes(testCase.verdict()));
            assertThat(listPreemptedIds(verdict)).isEqualTo(listPreemptedIds(testCase.verdict()));
            assertThat(verdict.reasons()).noneMatch(Reason::undecided);
        });
    }

    /** {@link #refusesWithTheCodesOfTheOracle} tolerates these in 0.2% of its cases. Each seed has one for an opening. */
    @ParameterizedTest
    @CsvSource({"132, NEEDLESS_REFUSAL", "253, EXTRA_PREEMPTION"})
    void findsAConflictThatTheOracleLacks(long seed, Latitude latitude) {
        List<Latitude> latitudes = new ArrayList<>();

        assertThat(runSeed(seed, 1, testCase -> latitudes.addAll(assertCodesOfOracle(testCase))))
                .isEmpty();

        KnownBugs.expectFailure("known bug 37", () -> assertThat(latitudes).doesNotContain(latitude));
    }

    /** Cached proofs and step limits rarely matter in networks of a few nodes. */
    @Test
    void refusesWithTheCodesOfTheOracleInLargerNetworks() {
        forEachCase(RandomScenario.streamSeeds(SEED_COUNT / 10), 4, EvaluatorPropertyTest::assertCodesOfOracle);
    }

    /** Each of these events changes or bypasses a cache of the kernel. */
    @Test
    void followsTheOracleThroughDispatchesNewTagsAbortedChecksAndDivergedCopies() {
        LongAdder abortCount = new LongAdder();
        LongAdder dispatchCount = new LongAdder();
        forEachCase(SEED_COUNT / 3, testCase -> {
            assertCodesOfOracle(testCase);
            RandomScenario generator = testCase.generator();
            generator.changeTags();
            generator.judgeOnDivergedCopy();
            abortCount.add(generator.abortCheck() ? 1 : 0);
            dispatchCount.add(dispatchPermit(testCase) ? 1 : 0);
        });
        assertThat(List.of(abortCount.sum(), dispatchCount.sum())).allMatch(count -> count >= SEED_COUNT / 5);
    }

    /** For about every third case, checks an ISSUED permit again, which the oracle does as for a new command. */
    private static boolean dispatchPermit(Case testCase) {
        Scenario scenario = testCase.scenario();
        TestCommand permit = scenario.getOracleState().listOutstanding().stream()
                .filter(other -> getPhase(testCase, "P-" + other.device()) == Phase.ISSUED)
                .findFirst()
                .orElse(null);
        if (permit == null || scenario.getVersion() % 3 != 0) {
            return false;
        }
        Verdict verdict = scenario.createChecker()
                .checkCommand(Scenario.toCommand(permit, testCase.getModel()), "P-" + permit.device());
        scenario.getOracleState().removePermit(permit);
        assertCodesOfOracle(new Case(testCase.generator(), testCase.oracle(), permit, verdict));
        scenario.addPermit(permit, Phase.DISPATCHED);
        return true;
    }

    @Test
    void staysSoundAtEveryWorkLimit() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            Scenario scenario = testCase.scenario();
            Verdict bounded = new CommandEvaluator(scenario.getState(), scenario.getModes(), ReadingAges.UNAVAILABLE)
                    .withStepLimit(testCase.command().hashCode() & 0x3ff)
                    .checkCommand(Scenario.toCommand(testCase.command(), testCase.getModel()));
            Set<ReasonCode> expected = new HashSet<>(getViolations(scenario.getExpectedCodes(testCase.command())));
            // An undecided opening rule may become a note, but only with an unknown reading.
            boolean hasUnknownReading = IntStream.range(
                            0, testCase.getModel().getPoints().size())
                    .anyMatch(point -> scenario.getState().getReading(point).isUnknown());
            expected.removeIf(code -> hasUnknownReading
                    && code.isOpeningRule()
                    && bounded.notes().stream()
                            .anyMatch(note -> Verdict.isUndecidedRuleNote(note) && note.contains(code.name())));
            // At a work limit, an undecided finding may be dropped beside a certain, locked one.
            assertThat(bounded.reasons().stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED)
                            || getViolations(getCodes(bounded)).containsAll(expected))
                    .isTrue();
            assertConflictsOfOracle(testCase, bounded);
            assertThat(bounded.approval() != null).isEqualTo(bounded.reasons().isEmpty());
        });
    }

    @Test
    void acceptsEveryProofAfterItWasLogged() {
        forEachCase(SEED_COUNT / 5, testCase -> {
            Verdict.Approval approval = testCase.verdict().approval();
            if (approval != null) {
                GridModel model = testCase.getModel();
                Command command = approval.authorization().getRequest().command();
                SwitchMovement movement = SwitchMovement.of(model, command);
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
    void warnsOfLoadedDisconnectorsAndUnearthedHolds() {
        LongAdder disconnectorCount = new LongAdder();
        LongAdder holdCount = new LongAdder();
        forEachCase(SEED_COUNT, testCase -> {
            Verdict verdict = testCase.verdict();
            if (!verdict.reasons().isEmpty()) {
                return;
            }
            List<String> holds = testCase.oracle().findUnearthedHolds(testCase.command());
            List<String> namedHolds = verdict.notes().stream()
                    .flatMap(note -> HOLD_ID.matcher(note).results())
                    .map(match -> match.group(1))
                    .toList();
            assertThat(namedHolds).isSubsetOf(holds);
            assertThat(namedHolds.isEmpty()).as("warning for %s", holds).isEqualTo(holds.isEmpty());
            holdCount.add(namedHolds.size());
            if (testCase.scenario().getModes().equals(RuleModes.DEFAULTS)) {
                List<String> disconnectors = testCase.oracle().findLoadedDisconnectors(testCase.command());
                assertThat(verdict.notes())
                        .filteredOn(note -> note.startsWith("Warning")
                                && !HOLD_ID.matcher(note).find())
                        .zipSatisfy(
                                disconnectors,
                                (note, device) -> assertThat(note).contains(device));
                disconnectorCount.add(disconnectors.size());
            }
        });
        assertThat(List.of(disconnectorCount.sum(), holdCount.sum())).allMatch(count -> count >= 20);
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
                assertPortableEarthOfOracle(checker.checkPortableEarth(node), testCase.oracle(), id);
            }
        });
    }

    @Test
    void reportsCertaintyDependencyAndLoadsOfTheOracle() {
        LongAdder understatementCount = new LongAdder();
        LongAdder followingCount = new LongAdder();
        forEachCase(
                SEED_COUNT / 5,
                testCase -> testCase.verdict()
                        .reasons()
                        .forEach(reason -> checkReason(
                                testCase,
                                reason,
                                testCase.getModel().hasFollowingSources() ? followingCount : understatementCount)));
        // A reason may say POSSIBLE where CERTAIN is costly to prove.
        assertThat(understatementCount.sum()).isLessThanOrEqualTo(SEED_COUNT / 3_000);
        // It does if a rule is violated in one way while a grid-following source runs, and in another while it stands
        // still.
        assertThat(followingCount.sum()).isLessThanOrEqualTo(SEED_COUNT / 150);
    }

    /** A violation may depend on an unknown reading for some positions of the permitted devices, and not for others. */
    @Test
    void allowsExactlyTheOverridesOfTheOracle() {
        LongAdder overridableCount = new LongAdder();
        forEachCase(SEED_COUNT / 2, testCase -> {
            List<Reason> reasons = testCase.verdict().reasons();
            if (isOpening(testCase)
                    || reasons.isEmpty()
                    || reasons.stream()
                            .anyMatch(reason ->
                                    reason.mode() == RuleMode.LOCKED || reason.code() == ReasonCode.UNDEFINED_AREA)) {
                return;
            }
            TopologyState state = testCase.scenario().getState();
            Command command = Scenario.toCommand(testCase.command(), testCase.getModel());
            ProofSearch search = new ProofSearch(state.getWorkspace(), Integer.MAX_VALUE);
            CommandRequest request = new CommandRequest(
                    command, null, Map.of(), testCase.scenario().getModes());
            for (Claim violation :
                    state.getKernel().judgeCommand(request, search).violations()) {
                boolean expected = testCase.oracle()
                        .isViolationIndependentOfUnknowns(
                                testCase.command(),
                                OracleCode.valueOf(violation.rule().name()));
                assertThat(reasons)
                        .filteredOn(reason -> reason.code() == violation.rule())
                        .extracting(Reason::allowsOverride)
                        .containsOnly(expected);
                assertThat(state.getKernel()
                                .isIndependentOfUnknowns(
                                        violation, SwitchMovement.of(testCase.getModel(), command), search))
                        .isEqualTo(expected);
                overridableCount.add(expected ? 1 : 0);
            }
        });
        assertThat(overridableCount.sum()).isGreaterThan(SEED_COUNT / 10);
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
        // In the last seven networks, a cached proof precedes a claim that several worlds violate.
        // In 62,594 and 69,729, a cached proof or support saves part of the search for a costly conflict.
        // 220,127 and 233,911 have synchronizing permits for breakers with and without a synchro-check.
        LongStream rareSeeds = LongStream.of(
                62_594,
                69_729,
                220_127,
                233_911,
                71_000_427,
                71_001_524,
                71_001_822,
                71_023_151,
                71_035_497,
                71_039_286,
                73_029_819);
        forEachCase(LongStream.concat(RandomScenario.streamSeeds(SEED_COUNT / 5), rareSeeds), 1, testCase -> {
            for (Verdict verdict : checkWithoutHistory(testCase)) {
                assertThat(verdict)
                        .extracting(Verdict::reasons, Verdict::preemptions, Verdict::notes)
                        .containsExactly(
                                testCase.verdict().reasons(),
                                testCase.verdict().preemptions(),
                                testCase.verdict().notes());
            }
        });
    }

    /** Whatever the work limit is, some search reaches it unless a cached proof saves part of the work. A low one has many. */
    @Test
    void leavesAClaimUndecidedDependingOnEarlierRequests() {
        LongAdder differenceCount = new LongAdder();
        forEachCase(LongStream.range(0, 50), 1, testCase -> {
            Set<Boolean> outcomes = Stream.of(testCase.scenario().getState(), rebuildState(testCase))
                    .map(state -> createEvaluator(state, testCase)
                            .withStepLimit(LOW_STEP_LIMIT)
                            .checkCommand(Scenario.toCommand(testCase.command(), testCase.getModel()))
                            .reasons()
                            .isEmpty())
                    .collect(Collectors.toSet());
            differenceCount.add(outcomes.size() - 1L);
        });

        KnownBugs.expectFailure(
                "known bug 30", () -> assertThat(differenceCount.sum()).isZero());
    }

    /** Checks the command on a rebuilt state, and on a copy. */
    private static List<Verdict> checkWithoutHistory(Case testCase) {
        return Stream.of(rebuildState(testCase), testCase.scenario().getState().copy())
                .map(state -> createEvaluator(state, testCase)
                        .checkCommand(Scenario.toCommand(testCase.command(), testCase.getModel())))
                .toList();
    }

    private static CommandEvaluator createEvaluator(TopologyState state, Case testCase) {
        return new CommandEvaluator(state, testCase.scenario().getModes(), ReadingAges.UNAVAILABLE);
    }

    private static TopologyState rebuildState(Case testCase) {
        TopologyState original = testCase.scenario().getState();
        TopologyState rebuilt = new TopologyState(testCase.getModel());
        for (int point = testCase.getModel().getPoints().size() - 1; point >= 0; point--) {
            original.getOutstanding(point).forEach(rebuilt::putOutstanding);
            rebuilt.setReading(point, original.getReading(point));
            rebuilt.setReclosing(point, original.isReclosing(point));
            rebuilt.setRecentlyMoved(point, original.hasQualifier(point));
        }
        original.getRetainedReadings().listEntries(0).forEach(rebuilt.getRetainedReadings()::addEntry);
        original.getRecentTrips().listTrips().forEach(rebuilt.getRecentTrips()::addTrip);
        IntStream.range(0, testCase.getModel().getNodes().size()).forEach(node -> {
            int section = testCase.getModel().getNodeSection(node);
            rebuilt.setHolds(section, original.getHolds(section));
            original.getPortableEarths(node).forEach(earth -> rebuilt.addPortableEarth(node, earth));
        });
        return rebuilt;
    }

    /** Asserts the oracle's violations for a portable earth at {@code node}, and its conflict unless one is locked. */
    static void assertPortableEarthOfOracle(List<Reason> reasons, Oracle oracle, String node) {
        Verdict verdict = new Verdict(reasons, null, List.of(), List.of());
        Set<ReasonCode> expected = oracle.checkPortableEarth(node).stream()
                .map(code -> ReasonCode.valueOf(code.name()))
                .collect(Collectors.toSet());
        assertThat(getViolations(getCodes(verdict)))
                .as("portable earth at %s", node)
                .isEqualTo(getViolations(expected));
        assertThat(hasLockedViolation(verdict) || getCodes(verdict).containsAll(expected))
                .as("conflict of a portable earth at %s", node)
                .isTrue();
    }

    private static boolean hasLockedViolation(Verdict verdict) {
        return verdict.reasons().stream()
                .anyMatch(reason -> reason.mode() == RuleMode.LOCKED && reason.code() != ReasonCode.PERMIT_CONFLICT);
    }

    private static Set<ReasonCode> getViolations(Set<ReasonCode> codes) {
        return codes.stream().filter(code -> code != ReasonCode.PERMIT_CONFLICT).collect(Collectors.toSet());
    }

    /** The command's own rules are exact, except that the searches after a locked violation are short. */
    private static Set<Latitude> assertCodesOfOracle(Case testCase) {
        Verdict verdict = testCase.verdict();
        Set<ReasonCode> violations = getViolations(getCodes(verdict));
        Set<ReasonCode> expected = getViolations(testCase.scenario().getExpectedCodes(testCase.command()));
        assertThat(violations).as("%s", verdict.reasons()).isSubsetOf(expected);
        assertThat(verdict.approval() != null).isEqualTo(verdict.reasons().isEmpty());
        if (!violations.equals(expected)) {
            assertThat(hasLockedViolation(verdict))
                    .as("%s, expected %s", violations, expected)
                    .isTrue();
            assertConflictsOfOracle(testCase, verdict);
            return Set.of(Latitude.UNDECIDED_RULE_OMITTED_BESIDE_LOCKED_REASON);
        }
        return assertConflictsOfOracle(testCase, verdict);
    }

    private static Set<Latitude> assertConflictsOfOracle(Case testCase, Verdict verdict) {
        TestCommand command = testCase.command();
        List<String> blockingIds = listPermitIds(testCase.oracle().findBlockingPermits(command));
        Reason conflict = verdict.reasons().stream()
                .filter(reason -> reason.code() == ReasonCode.PERMIT_CONFLICT)
                .findAny()
                .orElse(null);
        if (conflict != null) {
            assertRefusalIsAllowed(testCase, conflict.conflict().permitId());
            if (!blockingIds.isEmpty()) {
                return Set.of();
            }
            return Set.of(
                    verdict.reasons().size() == 1
                            ? Latitude.NEEDLESS_REFUSAL
                            : Latitude.EXTRA_CONFLICT_BESIDE_OTHER_REASON);
        }
        if (hasLockedViolation(verdict)) {
            return blockingIds.isEmpty() ? Set.of() : Set.of(Latitude.CONFLICT_OMITTED_BESIDE_LOCKED_REASON);
        }
        List<String> endangeredIds = listPermitIds(testCase.oracle().findPreemptedPermits(command));
        List<String> preemptedIds = listPreemptedIds(verdict);
        assertThat(blockingIds).as("blocking permits").isEmpty();
        assertThat(endangeredIds).as("endangered permits").isSubsetOf(preemptedIds);
        assertThat(preemptedIds).allMatch(id -> isOpening(testCase) && getPhase(testCase, id) == Phase.ISSUED);
        return preemptedIds.size() > endangeredIds.size() ? Set.of(Latitude.EXTRA_PREEMPTION) : Set.of();
    }

    /** Neither an overdue command nor an ISSUED permit blocks an opening. */
    private static void assertRefusalIsAllowed(Case testCase, String permitId) {
        if (isOpening(testCase)) {
            assertThat(getPhase(testCase, permitId)).isEqualTo(Phase.DISPATCHED);
        }
    }

    private static boolean isOpening(Case testCase) {
        return SwitchMovement.of(testCase.getModel(), Scenario.toCommand(testCase.command(), testCase.getModel()))
                .isOpening();
    }

    private static Phase getPhase(Case testCase, String permitId) {
        return testCase.scenario().getState().listOutstanding().stream()
                .filter(permit -> permit.permitId().equals(permitId))
                .findAny()
                .orElseThrow()
                .phase();
    }

    private static void checkReason(Case testCase, Reason reason, LongAdder understatementCount) {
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
            boolean isCertain = oracle.isViolationCertain(testCase.command(), OracleCode.valueOf(code.name()));
            assertThat(isCertain || reason.certainty() == Certainty.POSSIBLE)
                    .as("%s", reason)
                    .isTrue();
            understatementCount.add(isCertain && reason.certainty() == Certainty.POSSIBLE ? 1 : 0);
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
        forEachCase(RandomScenario.streamSeeds(seedCount), 1, check);
    }

    /** Runs all seeds, so that a rare difference does not hide another, and reports the failures of the lowest ones. */
    private static void forEachCase(LongStream seeds, int scale, Consumer<Case> check) {
        List<AssertionError> failures = seeds.parallel()
                .mapToObj(index -> runSeed(FIRST_SEED + index, scale, check))
                .flatMap(Optional::stream)
                .toList();
        if (!failures.isEmpty()) {
            AssertionError error = new AssertionError(failures.size() + " seeds failed", failures.getFirst());
            failures.stream().skip(1).limit(MAX_REPORTED_FAILURES).forEach(error::addSuppressed);
            throw error;
        }
    }

    private static Optional<AssertionError> runSeed(long seed, int scale, Consumer<Case> check) {
        RandomScenario generator = new RandomScenario(seed, scale);
        Scenario scenario = generator.getScenario();
        Oracle oracle = new Oracle(scenario.getOracleState());
        for (int step = 0; step < COMMANDS_PER_SEED; step++) {
            TestCommand command = generator.generateCommand();
            try {
                Verdict verdict = scenario.checkCommand(command);
                check.accept(new Case(generator, oracle, command, verdict));
                generator.recordOutcome(command, verdict.reasons().isEmpty());
            } catch (AssertionError | RuntimeException error) {
                return Optional.of(new AssertionError(
                        "seed " + seed + ", step " + step + ": " + command + "\n" + scenario, error));
            }
        }
        return Optional.empty();
    }

    private static List<String> listPreemptedIds(Verdict verdict) {
        return verdict.preemptions().stream().map(Verdict.Preemption::permitId).toList();
    }

    private static List<String> listPermitIds(List<TestCommand> commands) {
        return commands.stream().map(command -> "P-" + command.device()).toList();
    }
}
