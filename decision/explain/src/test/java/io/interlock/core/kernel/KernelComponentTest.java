package io.interlock.core.kernel;

import static io.interlock.core.api.ReasonCode.DISCONNECTOR_IN_TRAVEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.oracle.RandomScenario;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.core.kernel.Category.Condition;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RetainedReadings.RetainedReading;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.SweepingSupportCache;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.oracle.TestCommand;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the branches of the kernel that random networks rarely make decisive. */
class KernelComponentTest {
    private final Scenario scenario = new Scenario(new TestNetworkBuilder()
            .addSource("G", "a")
            .addDisconnector("Q", "a", "b", Position.CLOSED)
            .addEarthingSwitch("E", "b", Position.CLOSED)
            .buildDefinition());
    private final GridModel model = scenario.getModel();
    private final NetworkState state = scenario.getState();
    private final Facts facts = new Facts(state);
    private final int device = model.getPoints().requireIndex("Q");
    private final Command close = new Command(device, Action.CLOSE, false);

    /** A {@link SupportCache} may return any entry for any command. */
    @Test
    void sharesASupportOnlyBetweenObligationsWithOneFormula() {
        List<Obligation> obligations = Stream.of(
                        close,
                        new Command(device, Action.OPEN, false),
                        new Command(device, Action.CLOSE, true),
                        new Command(model.getPoints().requireIndex("E"), Action.OPEN, false),
                        new Command(model.getPoints().requireIndex("E"), Action.CLOSE, false))
                .flatMap(command -> listObligations(command).stream())
                .toList();
        for (Obligation proven : obligations) {
            ProvenFormula entry = createEntry(proven, Support.EMPTY);

            assertThat(obligations)
                    .allSatisfy(other -> assertThat(entry.provesObligation(other, facts))
                            .isEqualTo(other.permit().equals(proven.permit())
                                    && other.category().rule()
                                            == proven.category().rule()
                                    && other.category().isAdjacent()
                                            == proven.category().isAdjacent()));
        }
    }

    @Test
    void cachesTheSupportOfEachAuthorizedRuleForThatRuleAlone() {
        scenario.setReading("Q", Reading.OPEN).setReading("E", Reading.OPEN);
        SupportCache cache = new SweepingSupportCache(state);
        Map<ReasonCode, Support> supports = new Kernel(state, cache, new WorkMeter())
                .judgeCommand(
                        new CommandRequest(close, null, Map.of(), scenario.getModes()),
                        new ProofSearch(scenario.getState().getWorkspace(), 100_000))
                .authorization()
                .getSupports();
        PermitIndex index = new PermitIndex(state, scenario.getModes(), cache);

        assertThat(listObligations(close))
                .filteredOn(obligation -> obligation.isProtected(scenario.getModes(), facts))
                .filteredOn(
                        obligation -> supports.get(obligation.category().rule()).agreesWith(facts))
                .hasSizeGreaterThan(4)
                .allSatisfy(obligation -> assertThat(index.findSupport(obligation, facts))
                        .isSameAs(supports.get(obligation.category().rule())));
    }

    @Test
    void watchesOnlyASupportThatAgreesWithTheCurrentReadings() {
        int earth = model.getPoints().requireIndex("E");
        Support.Recorder recorder = new Support.Recorder();
        assertThat(facts.withStatus(earth, 0).withRecorder(recorder).getStatus(earth))
                .isZero();
        SupportCache cache = new SweepingSupportCache(state);
        listObligations(close).forEach(obligation -> cache.putEntry(createEntry(obligation, new Support(recorder))));
        state.putOutstanding(createPermit(close));
        PermitIndex index = new PermitIndex(state, scenario.getModes(), cache);
        ClaimChecker checker = new ClaimChecker(claim -> List.of(), new Traversal(model, new WorkMeter()));

        for (Reading reading : List.of(Reading.CLOSED, Reading.OPEN, Reading.CLOSED)) {
            state.setReading(earth, reading);
            if (reading == Reading.OPEN) {
                // Only a change of its own device makes the index examine an unproven permit again.
                state.putOutstanding(createPermit(close));
            }
            index.applyChanges(checker);

            IntSet watchers = new IntOpenHashSet();
            index.addWatchers(earth, watchers);
            assertThat(watchers.contains(device)).isEqualTo(reading == Reading.OPEN);
            assertThat(index.listUnprovenDevices(-1).contains(device)).isEqualTo(reading == Reading.CLOSED);
        }
    }

    @Test
    void listsEachDeviceAsUnprovenUntilTheIndexHasFiledIt() {
        int deviceCount = 300;
        TestNetworkBuilder builder = new TestNetworkBuilder();
        IntStream.range(0, deviceCount)
                .forEach(number -> builder.addDisconnector("D" + number, "a" + number, "b" + number, Position.OPEN));
        GridModel largeModel = builder.buildModel();
        TopologyState largeState = new TopologyState(largeModel);
        for (int device = 0; device < deviceCount; device++) {
            largeState.setReading(device, Reading.STALE);
            largeState.putOutstanding(new OutstandingCommand(
                    "P" + device,
                    "operator",
                    new Command(device, Action.CLOSE, false),
                    OutstandingCommand.Phase.DISPATCHED,
                    0,
                    0));
        }
        PermitIndex index = new PermitIndex(largeState, RuleModes.DEFAULTS, new SweepingSupportCache(largeState));
        ClaimChecker checker = new ClaimChecker(claim -> List.of(), new Traversal(largeModel, new WorkMeter()));

        for (boolean hasMore = true; hasMore; ) {
            hasMore = index.applyChanges(checker);

            assertThat(index.listUnprovenDevices(-1).toIntArray())
                    .containsExactlyInAnyOrder(IntStream.range(0, deviceCount).toArray());
        }
    }

    @Test
    void discardsTheRenewalsOfEndedPermits() {
        TestNetworkBuilder builder = new TestNetworkBuilder().addSource("G", "a");
        IntStream.range(0, 20).forEach(index -> builder.addBreaker("B" + index, "a", "b" + index, Position.CLOSED));
        Scenario feeders = new Scenario(builder.buildDefinition());
        Kernel kernel = feeders.getState().getKernel();

        IntStream.range(0, 20).forEach(index -> feeders.addPermit(TestCommand.openDevice("B" + index)));
        assertThat(kernel.renewSupports(feeders.getModes(), claim -> List.of())).isTrue();

        IntStream.range(0, 20).forEach(index -> feeders.removePermit(TestCommand.openDevice("B" + index)));
        assertThat(kernel.renewSupports(feeders.getModes(), claim -> List.of())).isFalse();
    }

    @Test
    void evictsOnlyTheSupportsOfCommandsWithoutAPermit() {
        Obligation obligation = listObligations(close).getFirst();
        SupportCache cache = new SweepingSupportCache(state);
        ProvenFormula entry = createEntry(obligation, new Support(new Support.Recorder()));
        cache.putEntry(entry);
        Runnable sweep = () -> IntStream.range(0, 4_096).forEach(count -> cache.evictEntries());

        state.putOutstanding(obligation.permit());
        sweep.run();
        assertThat(cache.getEntries(entry.commandIndex)).containsExactly(entry);

        state.removeOutstanding(device, obligation.permit().permitId());
        sweep.run();
        assertThat(cache.getEntries(entry.commandIndex)).isEmpty();
    }

    @Test
    void alwaysProtectsAnIssuedCloseFromLoadingAnAdjacentDisconnectorOnRetainedReadings() {
        Category category =
                new Category(DISCONNECTOR_IN_TRAVEL, true, true, false, Phase.ISSUED, SwitchKind.DISCONNECTOR, true);

        assertThat(category.getCondition(true, false)).isEqualTo(Condition.ALWAYS);
    }

    @Test
    void alwaysProtectsADispatchedCloseFromLoadingAnyDisconnectorOnCurrentReadings() {
        assertThat(listObligations(close))
                .map(obligation -> obligation.category())
                .filteredOn(category -> category.rule() == DISCONNECTOR_IN_TRAVEL
                        && category.getCondition(true, false) == Condition.ALWAYS)
                .containsExactlyInAnyOrder(
                        new Category(
                                DISCONNECTOR_IN_TRAVEL,
                                true,
                                false,
                                false,
                                Phase.DISPATCHED,
                                SwitchKind.DISCONNECTOR,
                                true),
                        new Category(
                                DISCONNECTOR_IN_TRAVEL,
                                false,
                                false,
                                false,
                                Phase.DISPATCHED,
                                SwitchKind.DISCONNECTOR,
                                true));
    }

    @Test
    void listsEachCategoryOnceExceptIssuedOnesOnCurrentReadings() {
        int formulaCount = (ReasonCode.CHECKED_CODES.size() + 3) * SwitchKind.values().length * Action.values().length;

        assertThat(Category.listAll())
                .doesNotHaveDuplicates()
                .hasSize(formulaCount * (2 * Phase.values().length - 1))
                .allMatch(category -> category.isRetained() || category.phase() != Phase.ISSUED)
                .allMatch(category -> !(category.isAdjacent() || category.ignoresSensors())
                        || category.rule() == DISCONNECTOR_IN_TRAVEL);
    }

    @Test
    void alwaysProtectsTheIsolationOfAnEarthingFromACloseCommand() {
        Category category = new Category(
                ReasonCode.EARTH_NOT_ISOLATED, false, true, false, Phase.ISSUED, SwitchKind.EARTHING_SWITCH, true);

        assertThat(category.getCondition(true, false)).isEqualTo(Condition.ALWAYS);
    }

    @Test
    void createsOneBitForEachAllowedStatus() {
        assertThat(Support.createRequirements((status, other) -> other >= status))
                .containsExactly(IntStream.range(0, Support.STATUS_COUNT)
                        .map(status -> -1 << status)
                        .toArray());
    }

    @Test
    void listsARetainedEarthButGivesTheListNoSupport() {
        OutstandingCommand permit = createPermit(close);
        scenario.setReading("E", Reading.STALE);
        Support.Recorder recorder = new Support.Recorder();
        Facts retained = facts.withRetainedReadings(permit);

        assertThat(retained.withRecorder(recorder)
                        .listCarrierNodes(Feature.REPORTED_EARTH)
                        .toIntArray())
                .hasSize(1);
        assertThat(new Support(recorder).agreesWith(retained)).isFalse();
    }

    @Test
    void logsAChangeForEachAddedOrDiscardedRetainedReading() {
        long changeCount = state.getChangeCount();
        state.getRetainedReadings().addEntry(new RetainedReading(device, Reading.CLOSED, 9));
        state.getRetainedReadings().recordReport(device, Reading.OPEN);

        assertThat(state.getChangeCount()).isEqualTo(changeCount + 2);
    }

    @Test
    void replacesOnlyAnUnknownReadingWithARetainedOne() {
        Facts retained = facts.withRetainedReadings(createPermit(close));
        scenario.setReading("Q", Reading.STALE);

        assertThat(retained.getStatus(device)).isEqualTo(Status.ACTIVE);
        assertThat(retained.withStatus(device, 0).getStatus(device)).isZero();
    }

    @Test
    void assumesOnlyAnUnknownPointWithoutAPermitToBeActive() {
        Facts substituted = facts.withSubstitution(Facts.Substitution.UNKNOWN_POINTS_ACTIVE);

        for (int status : new int[] {Status.UNKNOWN, Status.UNKNOWN | Status.IN_TRAVEL}) {
            assertThat(substituted.withStatus(device, status).getStatus(device)).isEqualTo(Status.ACTIVE);
        }
        for (int status : new int[] {0, Status.CLOSE_PERMIT, Status.UNKNOWN | Status.OPEN_PERMIT}) {
            assertThat(substituted.withStatus(device, status).getStatus(device)).isEqualTo(status);
        }
    }

    @Test
    void acceptsNoSupportOfAnotherModel() {
        Obligation obligation = listObligations(close).getFirst();
        GridModel otherModel = new TestNetworkBuilder().addSensor("V", "a").buildModel();

        assertThat(createEntry(obligation, Support.EMPTY)
                        .provesObligation(obligation, new Facts(new NetworkState(otherModel))))
                .isFalse();
    }

    @Test
    void copiesTheSensorsThatAreOutOfService() {
        TopologyState original =
                new TopologyState(new TestNetworkBuilder().addSensor("V", "a").buildModel());
        original.setOutOfService(0, true);

        assertThat(original.copy().getOutOfServiceSensors()).containsExactly(0);
    }

    @Test
    void distinguishesATravelingDeviceFromASilentOne() {
        scenario.setReading("Q", Reading.INTERMEDIATE);

        assertThat(facts.streamTravelingDevices()).containsExactly(device);
        assertThat(Status.isSilent(facts.getStatus(device))).isFalse();
        assertThat(Status.isSilent(Status.UNKNOWN)).isTrue();

        scenario.setReading("Q", Reading.OPEN);

        assertThat(facts.streamTravelingDevices()).isEmpty();
    }

    @Test
    void fixesAnUnknownDeviceOnlyAtTheTargetOfAnExecutedPermit() {
        Step.Selection executed = new Step.PermitPositions(IntSet.of());

        assertThat(selectValue(executed, Mode.UNKNOWN_SELECTED)).isEqualTo(Truth.FALSE);
        assertThat(selectValue(executed, Mode.WORLD)).isEqualTo(Truth.UNCERTAIN);
        assertThat(selectValue(new Step.PermitPositions(IntSet.of(device)), Mode.UNKNOWN_SELECTED))
                .isEqualTo(Truth.UNCERTAIN);
        assertThat(selectValue(new Step.UnknownValues(IntSet.of(device)), Mode.UNKNOWN_SELECTED))
                .isEqualTo(Truth.UNCERTAIN);
    }

    @Test
    void infersAPathInNoOtherModeThanALargerOne() {
        for (Mode mode : Mode.values()) {
            Atom atom = new Atom(Frame.CONDUCTING.withMode(mode), 0, Feature.NONE, 1, null);
            for (Mode other : Mode.values()) {
                assertThat(atom.impliesAtom(atom.withStart(Frame.CONDUCTING.withMode(other), 0), new WorldSet(facts)))
                        .isEqualTo(mode == other
                                || (mode == Mode.UNKNOWN_INACTIVE && other == Mode.UNKNOWN_ACTIVE)
                                || (mode == Mode.WORLD && other == Mode.UNCOMMANDED_ACTIVE));
            }
        }
    }

    @Test
    void negatesDeferredAndQuantifiedFormulas() {
        Formula exists = Frame.CONDUCTING.exists(0, Feature.HELD_LOAD, Feature.NONE, node -> Formula.of(true));

        assertThat(((Formula.Quantifier) Formula.not(exists)).isAll()).isTrue();
        assertThat(Formula.not(Formula.defer(() -> Formula.of(false))).isConstant(false))
                .isFalse();
    }

    @Test
    void returnsNoPartialRegionAtAStepLimit() {
        WorkMeter meter = new WorkMeter();
        Traversal traversal = new Traversal(model, meter);

        assertThat(traversal.listRegion(facts, Frame.CONDUCTING, 0, Barrier.NONE, 1) == null)
                .isTrue();
        assertThatThrownBy(() ->
                        meter.runWithin(1, () -> traversal.listRegion(facts, Frame.CONDUCTING, 0, Barrier.NONE, 9)))
                .isInstanceOf(WorkMeter.LimitExceededException.class);
    }

    @Test
    void limitsTheOverridesOfTwoRulesToNamedDisconnectors() {
        assertThat(RandomScenario.RULES)
                .filteredOn(code -> Rules.getRule(code).namesDisconnectors())
                .containsExactly(DISCONNECTOR_IN_TRAVEL, ReasonCode.BYPASS_REMOVAL);
    }

    @Test
    void substitutesNoTagOfTheFirstNode() {
        scenario.addPortableEarth(model.getNodes().getId(0));

        assertThat(facts.withSubstitution(Facts.Substitution.UNKNOWN_POINTS_ACTIVE)
                        .hasTagFeature(0, Feature.REPORTED_EARTH))
                .isTrue();
    }

    @Test
    void releasesALoadWithItsLastHold() {
        Scenario held = new Scenario(new TestNetworkBuilder().addLoad("D", "a").buildDefinition()).addHold("a");
        assertThat(new Facts(held.getState()).hasTagFeature(0, Feature.HELD_LOAD))
                .isTrue();

        assertThat(new Domain(Frame.CONDUCTING, 0, Feature.HELD_LOAD, Feature.NONE)
                        .listElementsAt(IntList.of(0), new Facts(held.getState()))
                        .toIntArray())
                .containsExactly(0);

        held.getState().setHolds(0, List.of());

        assertThat(new Facts(held.getState()).hasTagFeature(0, Feature.HELD_LOAD))
                .isFalse();
    }

    @Test
    void copiesAndListsRetainedReadingsOldestFirst() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        IntStream.range(0, 200).forEach(index -> builder.addBreaker("B" + index, "a", "b", Position.CLOSED));
        TopologyState original = new TopologyState(builder.buildModel());
        RetainedReading later = new RetainedReading(0, Reading.CLOSED, 9);
        RetainedReading earlier = new RetainedReading(199, Reading.OPEN, 7);
        List.of(later, earlier).forEach(original.getRetainedReadings()::addEntry);
        TopologyState copy = original.copy();

        original.getRetainedReadings().recordReport(0, Reading.OPEN);

        assertThat(copy.getRetainedReadings().listEntries(6)).containsExactly(earlier, later);
        assertThat(copy.getRetainedReadings().listEntries(7)).containsExactly(later);
    }

    @Test
    void derivesTheGainOfAUniversalQuantifierOnlyForAnOpenDevice() {
        Formula all = Frame.CONDUCTING.forAll(0, Feature.HELD_LOAD, Feature.NONE, node -> Formula.of(false));

        for (Action action : Action.values()) {
            Gain gain = new Gain(SwitchMovement.of(model, new Command(device, action, false)));
            assertThat(gain.deriveFormula(all).isConstant(false)).isEqualTo(action == Action.CLOSE);
        }
    }

    @Test
    void derivesNoGainOfARuleAboutSeveralWorlds() {
        assertThat(ReasonCode.CHECKED_CODES)
                .filteredOn(code -> !Rules.getRule(code).isDefinedOnOneWorld())
                .containsExactlyInAnyOrder(
                        ReasonCode.LOAD_INTERRUPTION,
                        ReasonCode.NETWORK_SPLIT,
                        ReasonCode.BYPASS_REMOVAL,
                        ReasonCode.UNDEFINED_AREA);
    }

    /** Equal literals share a refutation, and hash codes hide most wrong comparisons. */
    @Test
    void distinguishesLiteralsThatDifferInOneComponent() {
        List<Formula> literals = createDistinctLiterals();
        List<Formula> copies = createDistinctLiterals();

        for (int index = 0; index < literals.size(); index++) {
            assertThat(List.of(copies.indexOf(literals.get(index)), copies.lastIndexOf(literals.get(index))))
                    .containsOnly(index);
        }
    }

    private static List<Formula> createDistinctLiterals() {
        Frame open = Frame.CONDUCTING.withPosition(0, false);
        Stream<Frame> frames = Stream.of(
                open,
                Frame.CONDUCTING,
                Frame.CONDUCTING.withPosition(0, true),
                Frame.CONDUCTING.withPosition(1, false),
                open.withPosition(1, false),
                open.withMode(Mode.CERTAIN),
                open.withView(View.ISOLATION));
        return frames.flatMap(frame -> Stream.of(
                        frame.connects(0, 1),
                        frame.connects(0, 2),
                        frame.connects(1, 2),
                        frame.reaches(0, Feature.SOURCE),
                        frame.reaches(0, Feature.LOAD),
                        frame.reachesExcept(0, Feature.LOAD, IntSet.of(1))))
                .flatMap(literal -> Stream.of(literal, Formula.not(literal)))
                .toList();
    }

    private Truth selectValue(Step.Selection selection, Mode mode) {
        return WorldSet.ofSelection(facts.withStatus(device, Status.UNKNOWN | Status.OPEN_PERMIT), selection)
                .getPointValue(Frame.CONDUCTING.withMode(mode), device);
    }

    private ProvenFormula createEntry(Obligation obligation, Support support) {
        return new ProvenFormula(
                model, obligation.permit().command(), obligation.category().getNumber(), support);
    }

    private OutstandingCommand createPermit(Command command) {
        return new OutstandingCommand("P", "alice", command, Phase.DISPATCHED, scenario.getVersion(), 0);
    }

    private List<Obligation> listObligations(Command command) {
        SwitchMovement movement = SwitchMovement.of(model, command);
        return ExposureTable.of(model, false).listRows(command, Phase.DISPATCHED, model).stream()
                .map(row -> new Obligation(createPermit(command), movement, row.category(), row.groupMask()))
                .toList();
    }
}
