package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.order.CircuitSearch;
import io.interlock.core.state.order.OrderRules;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** G - a -(A0)- -[A9]- ==== L ==== -(B0)- b - H, a -(T0)- bus -(F0)- load, and the unconnected breaker X0 */
class OrderCircuitTest extends AbstractOrderTest {
    OrderCircuitTest() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "a", "north")
                .addSource("H", "b", "north")
                .addBreaker("A0", "a", "bay", Position.OPEN)
                .addDisconnector("A9", "bay", "near", Position.CLOSED)
                .addBreaker("B0", "b", "far", Position.OPEN)
                .addLine("L", "near", "far")
                .addSensor("V", "far")
                .addBreaker("T0", "a", "bus", Position.CLOSED)
                .addBreaker("F0", "bus", "load", Position.OPEN)
                .addLoad("D", "load")
                .addBreaker("X0", "x1", "x2", Position.OPEN)
                .buildDefinition());
    }

    @Test
    void refusesToEnergizeALineWithAnUnreleasedTripAtItsOtherEnd() {
        interlock.changePoint("A0", PointValue.CLOSED, PointValue.OPEN);
        Request.Command step = createStep(startClosing("B0"), "B0", Action.CLOSE);
        assertRejected("alice", step, "A0 at A has tripped");
        interlock.changePoint("V", PointValue.LIVE);
        assertRejected("alice", step, "A0 at A has tripped");
        interlock.changePoint("V", PointValue.DEAD);
        interlock.changePoint("A9", PointValue.OPEN);
        assertRejected("alice", step, "A0 at A has tripped");

        submitRelease("A0", false, null);
        runStep("alice", step);
    }

    @ParameterizedTest
    @CsvSource({"B1, true", "B2, true", "F0, false"})
    void relatesATripToALineEndWithThreeBreakersUnlessItIsThatOfAFeeder(String breaker, boolean isRejected) {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("A0", "a", "near", Position.OPEN)
                .addLine("L", "near", "far")
                .addBreaker("B1", "far", "bus1", Position.OPEN)
                .addBreaker("B2", "far", "bus2", Position.OPEN)
                .addBreaker("F0", "far", "load", Position.OPEN)
                .addLoad("D", "load")
                .buildDefinition());
        interlock.changePoint(breaker, PointValue.CLOSED, PointValue.OPEN);
        InterlockState state = interlock.getState();
        IdIndex points = state.getModel().getPoints();

        assertThat(OrderRules.findCloseObstacle(state, points.requireIndex("A0")) != null)
                .isEqualTo(isRejected);
        assertThat(new CircuitSearch(state.getTopology())
                        .findProtectedTerminals(points.requireIndex(breaker))
                        .anyMatch(node -> node == state.getModel().getNodes().requireIndex("far")))
                .isEqualTo(isRejected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"far", "near"})
    void refusesToCloseOntoATieLineWithATripUnlessItReadsLive(String sourceNode) {
        TestNetworkBuilder network = new TestNetworkBuilder()
                .addSource("G", "bus", "grid")
                .addBreaker("A0", "bus", "near", Position.OPEN)
                .addBreaker("A1", "bus", "near", Position.OPEN)
                .addSensor("V", "near")
                .addSensor("W", "bus")
                .addSource("neighbor", sourceNode, "grid");
        if (sourceNode.equals("far")) {
            network.addLine("L", "near", "far");
        }
        interlock = new TestInterlock(network.buildDefinition());
        interlock.changePoint("A1", PointValue.CLOSED, PointValue.OPEN);
        interlock.changePoint("V", PointValue.DEAD);
        interlock.changePoint("W", PointValue.LIVE);
        Request.Command step = createStep(startClosing("A0"), "A0", Action.CLOSE);
        assertRejected("alice", step, "A1 at A has tripped");

        interlock.changePoint("V", PointValue.LIVE);
        runStep("alice", step);
    }

    @Test
    void refusesTheDispatchOfAnIssuedStepAfterAWithdrawalAtTheOtherEnd() {
        interlock.changePoint("A0", PointValue.CLOSED, PointValue.OPEN);
        submitRelease("A0", false, null);
        Decision issued = (Decision) interlock.submitRequest(
                "alice", new Request.Command("step", "B0", Action.CLOSE, false, null, false, startClosing("B0")));
        submitRelease("A0", true, null);

        assertRejected("alice", new Request.Dispatch("dispatch", issued.permit().id()), "withdrawn by bob");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAfterACloseThatTripsAnUpstreamBreaker(boolean isTripReportedFirst) {
        String id = startClosing("F0", "X0");
        Decision decision = (Decision) interlock.submitRequest("alice", createStep(id, "F0", Action.CLOSE));
        if (isTripReportedFirst) {
            interlock.changePoint("T0", PointValue.OPEN);
            interlock.executeInField(decision);
        } else {
            interlock.executeInField(decision);
            interlock.changePoint("T0", PointValue.OPEN, PointValue.CLOSED);
        }

        assertRejected("alice", createStep(id, "X0", Action.CLOSE), "Step 1: The breaker T0 at A tripped");
        interlock.submitRequest("alice", new Request.OrderRequest.ResumeOrder(null, id, "fault cleared"));
        runStep("alice", createStep(id, "X0", Action.CLOSE));
    }

    @Test
    void stopsAtAnUpstreamTripAlthoughASensorStillReadsLiveBesideAnUnknownSwitch() {
        interlock.changePoint("V", PointValue.LIVE);
        interlock.changePoint("B0", PointValue.BAD_QUALITY);
        interlock.changePoint("A9", PointValue.OPEN);
        String id = startClosing("A9", "X0");
        interlock.changePoint("A9", PointValue.CLOSED);
        interlock.changePoint("A0", PointValue.CLOSED, PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).contains("A0 at A tripped");
    }

    @Test
    void stopsAtAnUpstreamTripInTheEntryThatReportsItsFirstClose() {
        String id = startClosing("F0", "X0");
        StationReport close = interlock.createChangeReport("F0", PointValue.CLOSED);
        long tripSequence = close.toSequence() + 1;
        List<StationReport.PointChange> changes =
                List.of(close.changes().getFirst(), new StationReport.PointChange(tripSequence, "T0", PointValue.OPEN));
        interlock.sendReports(
                "g1",
                new StationReport(
                        close.station(),
                        close.epoch(),
                        close.fromSequence(),
                        tripSequence,
                        null,
                        changes,
                        List.of(),
                        close.watermark()));

        assertThat(getOrder(id).stopReason()).contains("T0 at A tripped");
    }

    @Test
    void stopsAtAnUpstreamTripOnAFollowerThatWasRestoredAfterTheClose() {
        String id = startClosing("F0", "X0");
        runStep("alice", createStep(id, "F0", Action.CLOSE));
        interlock.reloadFollower();
        InterlockState copy = interlock.getState().copy();
        interlock.changePoint("T0", PointValue.OPEN);
        copy.applyEntry(interlock.getLastEntry(), copy.getTerm());

        assertThat(copy.getOrders().findOrder(id).stopReason()).contains("T0 at A tripped");
    }

    @Test
    void replacesTheCauseOfAStopByALaterUpstreamTrip() {
        String id = startClosing("F0", "X0");
        runStep("alice", createStep(id, "F0", Action.CLOSE));
        interlock.changePoint("F0", PointValue.OPEN, PointValue.CLOSED);
        assertThat(getOrder(id).stopReason()).contains("F0 at A tripped");

        interlock.changePoint("T0", PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).contains("T0 at A tripped");
    }

    @Test
    void rejectsAResumptionThatHasNotSeenTheTripOfTheStepsOwnBreaker() {
        String id = startClosing("F0", "X0");
        runStep("alice", createStep(id, "F0", Action.CLOSE));
        interlock.changePoint("T0", PointValue.OPEN, PointValue.CLOSED);
        var seenKey = new Request.OrderRequest.InterruptionKey(
                1, getOrder(id).steps().getFirst().interruption().wallTimeMs());
        interlock.advanceTime(500);

        interlock.changePoint("F0", PointValue.OPEN);

        assertRejected(
                "alice",
                new Request.OrderRequest.ResumeOrder(null, id, "fault cleared", List.of(seenKey)),
                "F0 at A tripped");
        interlock.executeInField(interlock.requestAndDispatch("F0", Action.CLOSE));
        assertThat(getOrder(id).stopReason()).isNotNull();
    }

    @Test
    void staysStoppedAfterAnUpstreamTripWhileOtherCommandsMoveTheSwitch() {
        String id = startClosing("F0", "X0");
        runStep("alice", createStep(id, "F0", Action.CLOSE));
        interlock.changePoint("T0", PointValue.OPEN);
        interlock.reloadFollower();

        interlock.executeInField(interlock.requestAndDispatch("F0", Action.OPEN));
        interlock.executeInField(interlock.requestAndDispatch("F0", Action.CLOSE));

        assertThat(getOrder(id).stopReason()).contains("T0 at A tripped");
    }

    @Test
    void continuesAfterTheTripOfAnotherCircuit() {
        String id = startClosing("F0", "X0");
        runStep("alice", createStep(id, "F0", Action.CLOSE));
        interlock.changePoint("A0", PointValue.CLOSED, PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).isNull();
    }

    @Test
    void stopsAtTheTripOfABreakerThatItHasYetToOpenAndClose() {
        var steps = List.of(
                new OrderStep("X0", Action.CLOSE, false, null),
                new OrderStep("T0", Action.OPEN, false, null),
                new OrderStep("T0", Action.CLOSE, false, null));
        String id = createOrder("alice", steps, false, List.of()).id();
        startOrder(id);
        interlock.changePoint("T0", PointValue.OPEN);

        assertRejected("alice", createStep(id, "X0", Action.CLOSE), "Step 3: The breaker T0 at A tripped");
        submitRelease("T0", false, null);
        runStep("alice", createStep(id, "X0", Action.CLOSE));
    }

    @Test
    void skipsAWithdrawalThatTheReleasingOperatorHasNotSeen() {
        interlock.changePoint("T0", PointValue.OPEN);
        long seenVersion = interlock.getState().getVersion();
        submitRelease("T0", true, null);
        long withdrawalVersion = interlock.getState().getVersion();
        interlock.reloadFollower();

        assertThat(submitRelease("T0", false, seenVersion).devices()).isEmpty();
        assertThat(submitRelease("T0", false, withdrawalVersion).devices()).containsExactly("T0");
    }

    @Test
    void skipsAnUnseenWithdrawalOfFormatLevel3() {
        interlock = createInterlock(3);
        interlock.changePoint("Q1", PointValue.CLOSED, PointValue.OPEN);
        long seenVersion = interlock.getState().getVersion();
        submitRelease("Q1", true, null);
        interlock.getDecider().decideUpgrade(4);

        long upgradeVersion = interlock.getState().getVersion();
        interlock.reloadFollower();

        assertThat(submitRelease("Q1", false, seenVersion).devices()).isEmpty();
        assertThat(submitRelease("Q1", false, upgradeVersion).devices()).containsExactly("Q1");
    }

    @Test
    void refusesToCloseOntoATrippedTieLineWithoutASensor() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addBreaker("A0", "bus", "tie", Position.OPEN)
                .addBreaker("A1", "bus", "tie", Position.OPEN)
                .addSource("neighbor", "tie")
                .buildDefinition());
        interlock.changePoint("A1", PointValue.CLOSED, PointValue.OPEN);

        String obstacle = OrderRules.findCloseObstacle(
                interlock.getState(),
                interlock.getState().getModel().getPoints().requireIndex("A0"));

        assertThat(obstacle).contains("A1 at A has tripped");
    }

    @Test
    void refusesToEnergizeATrippedTieLineThroughADeadBusbar() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addBreaker("A1", "bus1", "tie", Position.CLOSED)
                .addBreaker("A2", "bus2", "tie", Position.CLOSED)
                .addBreaker("C", "bus1", "bus2", Position.OPEN)
                .addSensor("V1", "bus1")
                .addSensor("V", "bus2")
                .addLine("T", "tie", "far")
                .addSource("neighbor", "far")
                .buildDefinition());
        int coupler = interlock.getState().getModel().getPoints().requireIndex("C");
        interlock.changePoint("V1", PointValue.LIVE);
        interlock.changePoint("A1", PointValue.OPEN);

        interlock.changePoint("V", PointValue.DEAD);
        assertThat(OrderRules.findCloseObstacle(interlock.getState(), coupler)).contains("A1 at A has tripped");

        interlock.changePoint("V", PointValue.LIVE);
        assertThat(OrderRules.findCloseObstacle(interlock.getState(), coupler)).isNull();
    }

    @Test
    void refusesToEnergizeATrippedFeederThroughABusbarWithADeadTieLine() {
        interlock = createDeadTieNetwork(Position.OPEN, Position.CLOSED);
        interlock.changePoint("F1", PointValue.CLOSED, PointValue.OPEN);

        assertThat(OrderRules.findCloseObstacle(
                        interlock.getState(),
                        interlock.getState().getModel().getPoints().requireIndex("C")))
                .contains("F1 at A has tripped");
    }

    @Test
    void stopsAfterACloseOntoADeadTieLineTripsTheInfeed() {
        interlock = createDeadTieNetwork(Position.CLOSED, Position.OPEN);
        String id = startClosing("T0", "X0");
        interlock.changePoint("T0", PointValue.CLOSED);

        interlock.changePoint("C", PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).contains("C at A tripped");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "4, true"})
    void stopsAtAnInfeedTripBesideTieLinesWithoutADeadReading(int tieCount, boolean hasSensor) {
        String id = startOrderBesideTieLines(tieCount, hasSensor);

        interlock.changePoint("C", PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).contains("C at A tripped");
    }

    @Test
    void stopsAtAnInfeedTripBesideFiveTieLinesWhoseSensorReportsLate() {
        String id = startOrderBesideTieLines(5, true);

        interlock.changePoint("C", PointValue.OPEN);
        interlock.changePoint("V", PointValue.DEAD);

        assertThat(getOrder(id).stopReason()).contains("C at A tripped");
    }

    @Test
    void stopsOnlyOnceForATripWhoseSensorReportsAfterTheResumption() {
        String id = startOrderBesideTieLines(1, true);
        interlock.changePoint("C", PointValue.OPEN);
        interlock.submitRequest("alice", new Request.OrderRequest.ResumeOrder(null, id, "checked", List.of()));

        interlock.changePoint("V", PointValue.DEAD);

        assertThat(getOrder(id).stopReason()).isNull();
    }

    @Test
    void continuesIfASensorFailsLongAfterATrip() {
        String id = startOrderBesideTieLines(5, true);
        interlock.changePoint("C", PointValue.OPEN);
        interlock.advanceTime(16_000);

        interlock.changePoint("V", PointValue.DEAD);

        assertThat(getOrder(id).stopReason()).isNull();
    }

    @Test
    void continuesAfterTheTripOfAFeederBesideATieLine() {
        String id = startOrderBesideTieLines(1, true);

        interlock.changePoint("F0", PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).isNull();
    }

    @Test
    void continuesUntilBothParallelInfeedsHaveTripped() {
        String id = startOrderBesideTieLines(1, true);
        interlock.changePoint("C2", PointValue.CLOSED);

        interlock.changePoint("C", PointValue.OPEN);
        assertThat(getOrder(id).stopReason()).isNull();

        interlock.changePoint("C2", PointValue.OPEN);
        assertThat(getOrder(id).stopReason()).contains("C2 at A tripped");
    }

    @Test
    void continuesAfterBothEndsOfAParallelCircuitTripInOneEntry() {
        String id = startOrderBehindParallelCircuits();

        tripInOneEntry("A1", "B1");

        assertThat(getOrder(id).stopReason()).isNull();
    }

    @Test
    void stopsAfterAllEndsOfParallelCircuitsTripInOneEntry() {
        String id = startOrderBehindParallelCircuits();

        tripInOneEntry("A1", "B1", "A2", "B2");

        assertThat(getOrder(id).stopReason()).contains("B1 at A tripped");
    }

    @ParameterizedTest
    @CsvSource({"bus3, DEAD", "bus2, DEAD", "bus2, LIVE"})
    void stopsAtAnInfeedTripBehindACouplerOfBadQuality(String tieBus, PointValue sensorValue) {
        String id = startOrderBehindUncertainCoupler(tieBus, sensorValue);

        interlock.changePoint("C", PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).contains("C at A tripped");
    }

    @Test
    void stopsAtAnInfeedTripBehindACouplerOfBadQualityIfTheSensorReportsLate() {
        String id = startOrderBehindUncertainCoupler("bus3", PointValue.LIVE);

        interlock.changePoint("C", PointValue.OPEN);
        interlock.changePoint("V", PointValue.DEAD);

        assertThat(getOrder(id).stopReason()).contains("C at A tripped");
    }

    @Test
    void continuesAfterTheTripOfAFeederBesideACouplerOfBadQuality() {
        String id = startOrderBehindUncertainCoupler("bus3", PointValue.DEAD);

        interlock.changePoint("F1", PointValue.OPEN);

        assertThat(getOrder(id).stopReason()).isNull();
    }

    /** The circuits A1-B1 and A2-B2 supply bus2, which has a tie line. The order has closed the feeder F0 of bus2. */
    private String startOrderBehindParallelCircuits() {
        TestNetworkBuilder network = new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addBreaker("T0", "bus2", "tie", Position.CLOSED)
                .addSource("neighbor", "tie")
                .addBreaker("F0", "bus2", "feeder", Position.OPEN)
                .addBreaker("X0", "x1", "x2", Position.OPEN);
        for (int number = 1; number <= 2; number++) {
            network.addBreaker("A" + number, "bus1", "a" + number, Position.CLOSED)
                    .addBreaker("B" + number, "bus2", "b" + number, Position.CLOSED)
                    .addLine("L" + number, "a" + number, "b" + number);
        }
        interlock = new TestInterlock(network.buildDefinition());
        String id = startClosing("F0", "X0");
        interlock.changePoint("F0", PointValue.CLOSED);
        return id;
    }

    /** C supplies bus2, which the coupler K of bad quality joins to bus3. The order has closed the feeder F0 of bus3. */
    private String startOrderBehindUncertainCoupler(String tieBus, PointValue sensorValue) {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addBreaker("C", "bus1", "bus2", Position.CLOSED)
                .addBreaker("K", "bus2", "bus3", Position.CLOSED)
                .addBreaker("T0", tieBus, "tie", Position.CLOSED)
                .addSource("neighbor", "tie")
                .addSensor("V", "tie")
                .addBreaker("F0", "bus3", "feeder0", Position.OPEN)
                .addBreaker("F1", "bus2", "feeder1", Position.CLOSED)
                .addBreaker("X0", "x1", "x2", Position.OPEN)
                .buildDefinition());
        interlock.changePoint("V", sensorValue);
        String id = startClosing("F0", "X0");
        interlock.changePoint("F0", PointValue.CLOSED);
        interlock.changePoint("K", PointValue.BAD_QUALITY);
        return id;
    }

    private void tripInOneEntry(String... breakers) {
        StationReport first = interlock.createChangeReport(breakers[0], PointValue.OPEN);
        List<StationReport.PointChange> changes = IntStream.range(0, breakers.length)
                .mapToObj(index ->
                        new StationReport.PointChange(first.toSequence() + index, breakers[index], PointValue.OPEN))
                .toList();
        interlock.sendReports(
                "g1",
                new StationReport(
                        first.station(),
                        first.epoch(),
                        first.fromSequence(),
                        changes.getLast().sequence(),
                        null,
                        changes,
                        List.of(),
                        first.watermark()));
    }

    /** C supplies bus2, which has the feeder F0 and {@code tieCount} tie lines. The order has closed T0, the breaker of the first. */
    private String startOrderBesideTieLines(int tieCount, boolean hasSensor) {
        TestNetworkBuilder network = new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addBreaker("C", "bus1", "bus2", Position.CLOSED)
                .addBreaker("C2", "bus1", "bus2", Position.OPEN)
                .addBreaker("F0", "bus2", "feeder", Position.CLOSED)
                .addLoad("D", "feeder")
                .addBreaker("X0", "x1", "x2", Position.OPEN);
        for (int index = 0; index < tieCount; index++) {
            network.addBreaker("T" + index, "bus2", "tie" + index, index == 0 ? Position.OPEN : Position.CLOSED)
                    .addSource("neighbor" + index, "tie" + index);
        }
        interlock = new TestInterlock((hasSensor ? network.addSensor("V", "bus2") : network).buildDefinition());
        if (hasSensor) {
            interlock.changePoint("V", PointValue.LIVE);
        }
        String id = startClosing("T0", "X0");
        interlock.changePoint("T0", PointValue.CLOSED);
        return id;
    }

    /** The coupler C supplies bus2, which has the dead tie line T. The load D has a breaker to each busbar. */
    private static TestInterlock createDeadTieNetwork(Position couplerPosition, Position tiePosition) {
        TestInterlock network = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus1")
                .addSensor("V1", "bus1")
                .addBreaker("C", "bus1", "bus2", couplerPosition)
                .addBreaker("F1", "bus1", "feeder", Position.OPEN)
                .addBreaker("F2", "bus2", "feeder", Position.CLOSED)
                .addLoad("D", "feeder")
                .addBreaker("T0", "bus2", "tie", tiePosition)
                .addLine("T", "tie", "far")
                .addSensor("V", "tie")
                .addSource("neighbor", "far")
                .addBreaker("X0", "x1", "x2", Position.OPEN)
                .buildDefinition());
        network.changePoint("V1", PointValue.LIVE);
        network.changePoint("V", PointValue.DEAD);
        return network;
    }

    @Test
    void restoresAWithdrawalThatALeaderOfFormatLevel2HasAccepted() {
        interlock = createInterlock(2);
        interlock.changePoint("Q1", PointValue.CLOSED, PointValue.OPEN);
        submitRelease("Q1", false, null);
        Request request = new Request.ReleaseSwitches(null, List.of("Q1"), true, null, "conductor down");
        Receipt receipt =
                new Receipt(new Submission("bob", request), new SwitchRelease("bob", true, List.of("Q1"), List.of()));
        interlock.getDecider().decideReport(new EntryContent.Answer(receipt, null));
        interlock.getDecider().decideUpgrade(4);

        OpenSwitch opening = interlock
                .getState()
                .findOpenSwitch(interlock.getState().getModel().getPoints().requireIndex("Q1"));
        assertThat(opening.isUnreleasedTrip()).isTrue();
        assertThat(opening.withdrawal()).isNotNull();
    }

    @Test
    void stopsAtTheUpgradeIfACompletedStepHasTripped() {
        interlock = createInterlock(2);
        String id = startClosing("Q1", "Q2");
        runStep("alice", createStep(id, "Q1", Action.CLOSE));
        interlock.advanceTime(500);
        interlock.changePoint("Q1", PointValue.OPEN);
        interlock.getDecider().decideUpgrade(4);

        assertRejected("alice", createStep(id, "Q2", Action.CLOSE), "Step 1: The breaker Q1 at A tripped");
    }

    private SwitchRelease submitRelease(String device, boolean withdraw, Long networkVersion) {
        return (SwitchRelease) interlock.submitRequest(
                "bob", new Request.ReleaseSwitches(null, List.of(device), withdraw, networkVersion, "patrol report"));
    }
}
