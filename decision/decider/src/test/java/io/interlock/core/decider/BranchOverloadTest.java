package io.interlock.core.decider;

import static io.interlock.core.api.ReasonCode.BRANCH_OVERLOAD;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Certainty;
import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.loading.DenseLoadFlow;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.testing.KnownBugs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three equal lines of 100 MW supply 150 MW. The follower verifies each decision.
 *
 * <pre>
 *        A                           B                        C
 * G - a -[A1]- ==== L1 ==== -[B1]- b -[D]- 150 MW
 *     |--[A2]- ==== L2 ==== -[B2]--|--(E)- 90 MW
 *     |--[A3]- ==== L3 ==== -[B3]--|--(F)- 90 MW
 *     |                            '--[BC]- ==== M ==== c -(H)- 90 MW
 *     '--[AZ]- ==== N ==== z -[Y]- 10 MW, in station Z
 * </pre>
 */
class BranchOverloadTest {
    private TestInterlock interlock = new TestInterlock(createNetwork().buildDefinition());

    BranchOverloadTest() {
        reportFlows();
    }

    private static TestNetworkBuilder createNetwork() {
        TestNetworkBuilder builder = new TestNetworkBuilder().addRatedSource("G", "a", 2_000);
        for (int line = 1; line <= 3; line++) {
            builder.selectStation("A")
                    .addBreaker("A" + line, "a", "a" + line, Position.CLOSED)
                    .selectStation("B")
                    .addBreaker("B" + line, "b", "b" + line, Position.CLOSED)
                    .addRatedLine("L" + line, "a" + line, "b" + line, 10, 100);
        }
        return builder.addBreaker("D", "b", "d", Position.CLOSED)
                .addRatedLoad("load D", "d", 150)
                .addBreaker("E", "b", "e", Position.OPEN)
                .addRatedLoad("load E", "e", 90)
                .addBreaker("F", "b", "f", Position.OPEN)
                .addRatedLoad("load F", "f", 90)
                .addBreaker("BC", "b", "bc", Position.CLOSED)
                .selectStation("C")
                .addRatedLine("M", "bc", "c", 10, 100)
                .addBreaker("H", "c", "h", Position.OPEN)
                .addRatedLoad("load H", "h", 90)
                .selectStation("A")
                .addBreaker("AZ", "a", "az", Position.CLOSED)
                .selectStation("Z")
                .addRatedLine("N", "az", "z", 10, 100)
                .addBreaker("Y", "z", "y", Position.CLOSED)
                .addRatedLoad("load Y", "y", 10);
    }

    private double[] computeFlows() {
        GridModel model = interlock.getState().getModel();
        return DenseLoadFlow.computePowers(
                model, device -> interlock.getFieldValue(model.getPoints().getId(device)) == PointValue.CLOSED);
    }

    private void reportFlows(String... silentStations) {
        interlock.reportPower(computeFlows(), silentStations);
    }

    /** Moves a switch, and lets the measurements settle. */
    private void movePoint(String device, PointValue value) {
        interlock.changePoint(device, value);
        interlock.advanceTime(4_000);
        reportFlows();
    }

    private String approveOverride(Decision refusal) {
        RuleOverride override = (RuleOverride)
                interlock.submitRequest("alice", new Request.RequestOverride(null, refusal.decisionId(), "test"));
        interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));
        return override.id();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blocksTheSecondOfTwoOpeningsThatAreCheckedTogether(boolean dispatch) {
        ConcurrentLeader leader = new ConcurrentLeader(interlock);
        CheckResult first = leader.checkCommand("A1", OPEN, dispatch);

        assertThat(leader.checkCommand("B2", OPEN, dispatch)).isInstanceOf(CheckResult.Blocked.class);

        assertAccepted(leader.logResult(first));
        assertRefused(leader.logResult(leader.checkCommand("B2", OPEN, dispatch)), BRANCH_OVERLOAD);
    }

    @Test
    void countsAnOutstandingPermitAndNeitherPreemptsNorConflicts() {
        Decision first = interlock.requestPermit("alice", "A1", OPEN);
        assertAccepted(first);
        assertThat(first.notes()).isEmpty();

        Decision second = interlock.requestPermit("bob", "B2", OPEN);

        assertThat(second.reasons()).singleElement().satisfies(reason -> {
            assertThat(reason.code()).isEqualTo(BRANCH_OVERLOAD);
            assertThat(reason.message()).contains("alice holds permit", "line L3 from 75% to 150% of its rating");
            assertThat(reason.certainty()).isEqualTo(Certainty.POSSIBLE);
            assertThat(reason.conflict().permitId()).isEqualTo(first.permitId());
        });
        assertAccepted(interlock.requestPermit("bob", "B2", OPEN, approveOverride(second)));
        assertThat(interlock.getPermitState(first)).isEqualTo(PermitState.ISSUED);
    }

    @Test
    void countsAnOpeningWhileItsBreakerTravelsAndUntilTheMeasurementsFollow() {
        Decision first = interlock.requestAndDispatch("A1", OPEN);
        interlock.changePoint("A1", PointValue.INTERMEDIATE);
        assertRefused(interlock.requestPermit("bob", "A2", OPEN), BRANCH_OVERLOAD);

        interlock.executeInField(first);

        assertThat(interlock.getPermitState(first)).isEqualTo(PermitState.COMPLETED);
        for (String device : List.of("A2", "B2")) {
            assertThat(interlock.requestPermit("bob", device, OPEN).reasons())
                    .singleElement()
                    .extracting(Reason::message)
                    .asString()
                    .contains("line L3 from 75% to 150%");
        }
    }

    @Test
    void countsACloseWhileItsBreakerTravelsAndUntilTheMeasurementsFollow() {
        Decision first = interlock.requestAndDispatch("H", CLOSE);
        interlock.changePoint("H", PointValue.INTERMEDIATE);
        assertRefused(interlock.requestPermit("bob", "E", CLOSE), BRANCH_OVERLOAD);
        interlock.executeInField(first);
        assertRefused(interlock.requestPermit("bob", "E", CLOSE), BRANCH_OVERLOAD);

        movePoint("H", PointValue.OPEN);
        movePoint("A1", PointValue.OPEN);
        interlock.executeInField(interlock.requestAndDispatch("A1", CLOSE));
        assertAccepted(interlock.requestPermit("bob", "A2", OPEN));
    }

    @Test
    void namesTheBranchWithItsLoadingBeforeAndAfter() {
        movePoint("A1", PointValue.OPEN);

        Decision decision = interlock.requestPermit("alice", "A2", OPEN);

        assertThat(decision.reasons()).singleElement().satisfies(reason -> {
            assertThat(reason.message())
                    .isEqualTo("Cannot open breaker A2 at A: this would take line L3 from 75% to 150% of its rating;"
                            + " reduce its flow or connect a parallel path first, or request an override.");
            assertThat(reason.certainty()).isEqualTo(Certainty.CERTAIN);
            assertThat(reason.path()).containsExactly(new Reason.PathElement(Reason.ElementType.LINE, "L3", "A"));
        });
        assertThat(StateQueries.previewCommand(interlock.getState(), new WhatIfRequest("A2", OPEN, false, null, false))
                        .reasons())
                .isEqualTo(decision.reasons());
    }

    @Test
    void refusesTheSecondOfTwoPickUpsInDifferentStations() {
        assertAccepted(interlock.requestPermit("alice", "H", CLOSE));

        assertRefused(interlock.requestPermit("bob", "E", CLOSE), BRANCH_OVERLOAD);
    }

    @Test
    void reliesOnNoPermitThatWouldRelieveTheBranch() {
        movePoint("A1", PointValue.OPEN);
        assertAccepted(interlock.requestPermit("alice", "A1", CLOSE));

        assertRefused(interlock.requestPermit("bob", "A2", OPEN), BRANCH_OVERLOAD);
    }

    @Test
    void permitsWhatReducesAnOverloadOrLeavesItAlone() {
        movePoint("A1", PointValue.OPEN);
        movePoint("A2", PointValue.OPEN);

        assertAccepted(interlock.requestPermit("alice", "A1", CLOSE));
        assertAccepted(interlock.requestPermit("alice", "B2", OPEN));
        assertRefused(interlock.requestPermit("alice", "E", CLOSE), BRANCH_OVERLOAD);
    }

    @Test
    void checksAgainAtTheDispatch() {
        Decision permit = interlock.requestPermit("alice", "A1", OPEN);
        interlock.reportPower(
                Arrays.stream(computeFlows()).map(powerMw -> 1.4 * powerMw).toArray());

        assertRefused(interlock.dispatchPermit(permit), BRANCH_OVERLOAD);
    }

    @Test
    void bindsAnOverrideToBranchesAndNotToTheirLoading() {
        movePoint("E", PointValue.CLOSED);
        double[] flowsMw = computeFlows();
        double[] unevenMw = flowsMw.clone();
        for (int end = 0; end < 2; end++) {
            unevenMw[interlock.getState().getModel().getPowerPoints().getLinePoint(1, end)] *= 0.5;
            unevenMw[interlock.getState().getModel().getPowerPoints().getLinePoint(2, end)] *= 1.5;
        }
        interlock.reportPower(unevenMw);
        String overrideId = approveOverride(interlock.requestPermit("alice", "A1", OPEN));

        interlock.reportPower(flowsMw);
        assertRefused(interlock.requestPermit("alice", "A1", OPEN, overrideId), BRANCH_OVERLOAD);

        interlock.reportPower(
                Arrays.stream(unevenMw).map(powerMw -> 1.1 * powerMw).toArray());
        Decision permit = interlock.requestPermit("alice", "A1", OPEN, overrideId);
        assertThat(permit.notes()).anyMatch(note -> note.startsWith("Overridden BRANCH_OVERLOAD"));
        assertAccepted(interlock.dispatchPermit(permit));
    }

    @Test
    void refusesABusbarSplitAndTheSecondBreakerOfADoubleBreakerBay() {
        interlock = new TestInterlock(createNetwork()
                .selectStation("A")
                .addBreaker("coupler", "a", "x", Position.CLOSED)
                .addBreaker("bypass", "a", "x", Position.CLOSED)
                .addRatedLoad("load X", "x", 200)
                .addRatedLine("X", "x", "b", 10, 500)
                .buildDefinition());
        reportFlows();
        assertAccepted(interlock.requestPermit("alice", "bypass", OPEN));
        assertRefused(interlock.requestPermit("bob", "coupler", OPEN), BRANCH_OVERLOAD);

        movePoint("bypass", PointValue.OPEN);

        assertThat(interlock
                        .requestPermit("bob", "coupler", OPEN)
                        .reasons()
                        .getFirst()
                        .path())
                .extracting(Reason.PathElement::id)
                .containsExactly("L1", "L2", "L3");
    }

    @Test
    void refusesACloseThatShiftsTheFlowOntoAWeakLine() {
        interlock = new TestInterlock(createNetwork()
                .selectStation("A")
                .addBreaker("W", "a", "w", Position.OPEN)
                .addRatedLine("weak", "w", "b", 10.0 / 3, 50)
                .buildDefinition());
        reportFlows();

        assertThat(interlock.requestPermit("alice", "W", CLOSE).reasons())
                .singleElement()
                .extracting(Reason::message)
                .asString()
                .contains("line weak from 0% to 150%");
    }

    @Test
    void letsAnOpeningPassWithANoteIfItsFlowIsStale() {
        movePoint("A1", PointValue.OPEN);
        interlock.advanceTime(3_000);

        Decision decision = interlock.requestPermit("alice", "A2", OPEN);

        assertAccepted(decision);
        assertThat(decision.notes())
                .singleElement()
                .asString()
                .startsWith(
                        "Warning: loading was not checked, because the power of line L2 at A has no recent measurement.");
    }

    @Test
    void letsAnOpeningPassWithANoteIfTheMeasurementsDisagree() {
        movePoint("A1", PointValue.OPEN);
        double[] flowsMw = computeFlows();
        flowsMw[interlock.getState().getModel().getPowerPoints().getLinePoint(1, 0)] *= -1;
        interlock.reportPower(flowsMw);

        Decision decision = interlock.requestPermit("alice", "A2", OPEN);

        assertAccepted(decision);
        assertThat(decision.notes()).singleElement().asString().contains("loading was not checked", "do not add up");
    }

    @Test
    void usesTheOtherEndOfALineWhoseMeasurementIsStale() {
        movePoint("A1", PointValue.OPEN);
        interlock.advanceTime(3_000);
        reportFlows("A");

        assertRefused(interlock.requestPermit("alice", "A2", OPEN), BRANCH_OVERLOAD);
    }

    @Test
    void refusesACloseOnlyIfAnUnknownFlowMatters() {
        interlock.advanceTime(3_000, "Z");
        reportFlows("Z");
        Decision permit = interlock.requestPermit("alice", "H", CLOSE);
        assertAccepted(permit);

        interlock.advanceTime(3_000);
        reportFlows("A", "B");
        Decision decision = interlock.dispatchPermit(permit);

        assertThat(decision.reasons()).singleElement().satisfies(reason -> {
            assertThat(reason.message()).contains("has no recent measurement, so this could take line L");
            assertThat(reason.allowsOverride()).isFalse();
        });
    }

    @Test
    void refusesACloseOnlyIfAnUnknownSwitchMatters() {
        movePoint("A1", PointValue.BAD_QUALITY);

        assertThat(interlock.requestPermit("alice", "E", CLOSE).reasons())
                .singleElement()
                .satisfies(reason -> {
                    assertThat(reason.code()).isEqualTo(BRANCH_OVERLOAD);
                    assertThat(reason.unknownDevices())
                            .extracting(Reason.UnknownDevice::device)
                            .containsExactly("A1");
                    assertThat(reason.allowsOverride()).isFalse();
                });
        movePoint("D", PointValue.OPEN);
        assertAccepted(interlock.requestPermit("alice", "E", CLOSE));
    }

    @Test
    void refusesACloseOntoASideThatOnlyAnUnknownSwitchMaySupply() {
        interlock = new TestInterlock(createNetwork()
                .selectStation("A")
                .addBreaker("U", "a", "u", Position.OPEN)
                .selectStation("C")
                .addRatedLine("strong", "u", "v", 1, 1_000)
                .addRatedLoad("load V", "v", 120)
                .addBreaker("V", "c", "v", Position.OPEN)
                .buildDefinition());
        movePoint("D", PointValue.OPEN);
        movePoint("U", PointValue.BAD_QUALITY);

        assertThat(interlock.requestPermit("alice", "V", CLOSE).reasons())
                .singleElement()
                .extracting(Reason::message)
                .asString()
                .contains("breaker U at A is unknown", "line M to 120%");
    }

    @Test
    void namesALoadingThatIsExactlyAtTheRating() {
        interlock.reportPower(
                Arrays.stream(computeFlows()).map(powerMw -> powerMw * 4 / 3).toArray());

        Decision decision = interlock.requestPermit("alice", "A1", OPEN);

        assertAccepted(decision);
        assertThat(decision.notes()).singleElement().asString().startsWith("Loading is at its limit");
    }

    /** Only the permits of the odd feeders load the lines, so neither all permits together nor a single one shows the overload. */
    @Test
    void findsTheWorstSubsetOfManyPermits() {
        TestNetworkBuilder builder = createNetwork()
                .selectStation("B")
                .addBreaker("K", "b", "k", Position.OPEN)
                .addRatedLoad("load K", "k", 55);
        IntStream.range(0, 10)
                .forEach(feeder -> builder.addBreaker(
                                "P" + feeder, "b", "p" + feeder, feeder % 2 == 0 ? Position.CLOSED : Position.OPEN)
                        .addRatedLoad("load P" + feeder, "p" + feeder, 10));
        interlock = new TestInterlock(
                builder.buildDefinition(), RuleModes.of(Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK)));
        interlock.connectStations();
        reportFlows();
        IntStream.range(0, 10)
                .forEach(feeder ->
                        assertAccepted(interlock.requestPermit("bob", "P" + feeder, feeder % 2 == 0 ? OPEN : CLOSE)));

        assertThat(interlock.requestPermit("alice", "K", CLOSE).reasons())
                .singleElement()
                .extracting(Reason::message)
                .asString()
                .contains("from 83% to 102%");
    }

    @Test
    void behavesAsBeforeWithoutMeasurementsOrWithTheRuleOff() {
        movePoint("A1", PointValue.OPEN);
        interlock.applyChange(new AdminAction.SetRuleMode(BRANCH_OVERLOAD, RuleMode.DO_NOT_CHECK, null, "A2"));
        assertRefused(interlock.requestPermit("alice", "A3", OPEN), BRANCH_OVERLOAD);
        assertAccepted(interlock.requestPermit("alice", "A2", OPEN));

        interlock = new TestInterlock(createNetwork().buildDefinition());
        interlock.changePoint("A1", PointValue.OPEN);
        Decision decision = interlock.requestPermit("alice", "A2", OPEN);

        assertAccepted(decision);
        assertThat(decision.notes()).isEmpty();
    }

    /** If A2 and A3 have opened unreported, E and F together take L1 to 180%. */
    @Test
    void combinesUnknownSwitchesWithPermits() {
        movePoint("D", PointValue.OPEN);
        interlock.advanceTime(3_000, "A");
        reportFlows("A");
        assertAccepted(interlock.requestPermit("bob", "E", CLOSE));

        Decision decision = interlock.requestPermit("alice", "F", CLOSE);

        KnownBugs.expectFailure("missed-overloads", () -> assertRefused(decision, BRANCH_OVERLOAD));
    }

    /** Alone, opening AR de-energizes 150 MW. After the close of BR, the tie Q of 100 MW carries them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 9})
    void combinesADeEnergizingOpeningWithAPermitToCloseATie(int unrelatedPermitCount) {
        TestNetworkBuilder builder = createNetwork()
                .selectStation("A")
                .addBreaker("AR", "a", "ar", Position.CLOSED)
                .selectStation("B")
                .addBreaker("BR", "b", "br", Position.OPEN)
                .selectStation("R")
                .addRatedLine("P", "ar", "r", 10, 200)
                .addRatedLine("Q", "br", "r", 10, 100)
                .addRatedLoad("load R", "r", 150)
                .selectStation("U");
        IntStream.range(0, unrelatedPermitCount)
                .forEach(index -> builder.addBreaker("U" + index, "u" + index, "v" + index, Position.OPEN));
        interlock = new TestInterlock(
                builder.buildDefinition(), RuleModes.of(Map.of(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK)));
        interlock.connectStations();
        reportFlows();
        IntStream.range(0, unrelatedPermitCount)
                .forEach(index -> assertAccepted(interlock.requestPermit("bob", "U" + index, CLOSE)));
        assertAccepted(interlock.requestPermit("bob", "BR", CLOSE));

        Decision decision = interlock.requestPermit("alice", "AR", OPEN);

        assertRefused(decision, BRANCH_OVERLOAD);
    }

    @Test
    void cannotBeLocked() {
        assertThatThrownBy(() -> RuleModes.of(Map.of(BRANCH_OVERLOAD, RuleMode.LOCKED)))
                .hasMessageContaining("cannot be LOCKED");
        assertRejected(
                Rejection.Kind.INVALID,
                "cannot be LOCKED",
                () -> interlock.proposeChange(
                        new AdminAction.SetRuleMode(BRANCH_OVERLOAD, RuleMode.LOCKED, "A", null)));
        interlock.applyChange(new AdminAction.SetRuleMode(BRANCH_OVERLOAD, null, "A", null));
    }
}
