package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Model updates after which an id names other equipment. Each of two bays is:
 *
 * <pre>
 * G - bus - Q1 -+- Q0 - Q9 -+- line - load
 *               V           Q8
 * </pre>
 */
class MovedEquipmentTest {
    private static final ModelDefinition EXCHANGED_BAYS =
            createNetwork("b", "a", "L1").buildDefinition();

    private final TestInterlock interlock =
            new TestInterlock(createNetwork("a", "b", "L1").buildDefinition());

    @BeforeEach
    void connectStations() {
        interlock.connectStations();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.Q1", "a.Q0", "a.Q9", "a.Q8"})
    void keepsATagInItsBayEvenIfTheLineIsRenamed(String device) {
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, device, null, null, "crew"));

        assertUpdateRejected("away from line 'L1'", EXCHANGED_BAYS);
        assertUpdateRejected(
                "away from line 'L1'", createNetwork("b", "a", "renamed").buildDefinition());
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.Q1", "b.Q0", "b.Q9"})
    void keepsATagInAnEmptyBayWhichNewEquipmentMayJoin(String device) {
        activateModel(createNetworkWithEmptyBay("a", "b"));
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, device, null, null, "crew"));

        assertUpdateRejected(
                "from an empty bay to line 'L1'",
                createNetworkWithEmptyBay("b", "a").buildDefinition());

        activateModel(createNetworkWithEmptyBay("a", "b").addLoad("new", "end2"));
        assertThat(interlock.getState().getTags()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"inner, a.Q1", "end, a.Q0"})
    void keepsATagInABayWithASecondBusbar(String node, String device) {
        activateModel(createNetwork("a", "b", "L1")
                .addDisconnector("a.Q2", "bus2", node + 1, Position.OPEN)
                .addDisconnector("b.Q2", "bus2", node + 2, Position.OPEN));
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, device, null, null, "crew"));

        assertUpdateRejected(
                "away from line 'L1'",
                createNetwork("b", "a", "L1")
                        .addDisconnector("b.Q2", "bus2", node + 1, Position.OPEN)
                        .addDisconnector("a.Q2", "bus2", node + 2, Position.OPEN)
                        .buildDefinition());
    }

    @Test
    void keepsAHoldWithinItsBay() {
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, "inner1", null, "crew"));
        TestNetworkBuilder renumbered = new TestNetworkBuilder().addSource("G", "bus");
        addBay(renumbered, "a", 1, "L2");
        addBay(renumbered, "b", 2, "L1");

        assertUpdateRejected("away from line 'L1'", renumbered.buildDefinition());
    }

    @Test
    void keepsRuleModesOnTheirSwitch() {
        interlock.applyChange(
                new AdminAction.SetRuleMode(ReasonCode.EARTH_ENERGIZED, RuleMode.DO_NOT_CHECK, null, "a.Q8"));

        assertUpdateRejected("its own rule modes", EXCHANGED_BAYS);
        assertUpdateRejected(
                "its own rule modes",
                createNetwork("c", "b", "L1")
                        .selectStation("B")
                        .addEarthingSwitch("a.Q8", "B.bus", Position.OPEN)
                        .buildDefinition());
    }

    @Test
    void keepsADispatchedCommandOnItsSwitch() {
        interlock.changePoint("a.Q0", PointValue.OPEN);
        Decision dispatch = interlock.requestAndDispatch("a.Q9", Action.OPEN);

        assertUpdateRejected(dispatch.permitId(), EXCHANGED_BAYS);
    }

    @Test
    void keepsTheStepsOfAnOrderOnTheirSwitches() {
        interlock.submitRequest(
                "alice",
                new Request.OrderRequest.CreateOrder(
                        null,
                        "outage",
                        List.of(new OrderStep("a.Q0", Action.OPEN, false, null, null, null, null)),
                        false,
                        List.of()));

        assertUpdateRejected("has a step on it", EXCHANGED_BAYS);
    }

    @Test
    void keepsATripAndAWithdrawalUntilTheirRelease() {
        ModelDefinition renamed = createNetwork("c", "b", "L1").buildDefinition();
        interlock.changePoint("a.Q0", PointValue.OPEN);
        assertUpdateRejected("an unreleased trip", EXCHANGED_BAYS);
        assertUpdateRejected("an unreleased trip", renamed);

        interlock.submitRequest(
                "alice", new Request.ReleaseSwitches(null, List.of("a.Q0"), true, null, "conductor down"));
        assertUpdateRejected("a withdrawn release", renamed);

        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("a.Q0"), false, null, "repaired"));
        assertThat(interlock.proposeModel(renamed).state()).isEqualTo(AdminChange.State.PROPOSED);
    }

    @Test
    void keepsTheHistoryOfASwitchWhoseLineIsRenamed() {
        interlock.changePoint("a.Q0", PointValue.OPEN);
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("a.Q0"), false, null, "patrolled"));

        activateModel(createNetwork("a", "b", "renamed"));

        InterlockState state = interlock.getState();
        assertThat(state.findOpenSwitch(state.getModel().getPoints().requireIndex("a.Q0")))
                .extracting(OpenSwitch::cause, OpenSwitch::releasedBy)
                .containsExactly(OpenSwitch.Cause.TRIPPED, null);
    }

    @Test
    void keepsTheTripOfASwitchWhoseKindChanges() {
        activateModel(createNetwork("a", "b", "L1").addBreaker("spare", "bus", "stub", Position.CLOSED));
        interlock.changePoint("spare", PointValue.OPEN);

        activateModel(createNetwork("a", "b", "L1").addLoadBreakSwitch("spare", "bus", "stub", Position.CLOSED));

        InterlockState state = interlock.getState();
        assertThat(state.findOpenSwitch(state.getModel().getPoints().requireIndex("spare"))
                        .cause())
                .isEqualTo(OpenSwitch.Cause.TRIPPED);
    }

    @Test
    void voidsOnlyAnOverrideBesideAChangeAndRejectsAnEarlierRefusal() {
        Request request = new Request.RequestOverride(
                null, interlock.requestPermit("alice", "a.Q0", Action.OPEN).decisionId(), "fire");
        RuleOverride override = (RuleOverride) interlock.submitRequest("alice", request);
        activateModel(createNetwork("a", "b", "L1").addNodes("unrelated"));
        interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));

        activateModel(createNetwork("b", "a", "L1"));

        assertThat(interlock.getState().getOverrideTable().getValues()).isEmpty();
        assertRejected(CONFLICT, "repeat the command", () -> interlock.submitRequest("alice", request));
    }

    @Test
    void voidsAPermitWhoseLineIsReplaced() {
        interlock.changePoint("a.Q0", PointValue.OPEN);
        activateModel(createNetwork("a", "b", "L1").addLine("tap", "far1", "tapEnd"));
        Decision permit = interlock.requestPermit("alice", "a.Q0", Action.CLOSE);

        activateModel(createNetwork("a", "b", "L1").addLine("otherTap", "far1", "tapEnd"));

        assertThat(interlock.getPermitState(permit)).isEqualTo(PermitState.VOIDED);
    }

    @Test
    void endsTheSuspensionOfAMovedSensor() {
        interlock.applyChange(new AdminAction.SuspendSensor("a.V", 600));
        activateModel(createNetwork("a", "b", "L1").addBreaker("spare", "bus", "stub", Position.OPEN));
        assertThat(interlock.getState().getTables().outages().getValues()).hasSize(1);

        activateModel(createNetwork("b", "a", "L1"));

        assertThat(interlock.getState().getTables().outages().getValues()).isEmpty();
    }

    @Test
    void extendsAHoldToANewEndOfItsLine() {
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, null, "L1", "crew"));

        activateModel(createNetwork("a", "b", "L1")
                .selectStation("B")
                .addNodes("B.end")
                .addLine("tap", "far1", "B.end"));

        assertThat(interlock.getState().getTags().getFirst().stations()).containsExactly("A", "B");
    }

    private void activateModel(TestNetworkBuilder network) {
        interlock.approveChange(interlock.proposeModel(network.buildDefinition()));
        interlock.reloadFollower();
        interlock.connectStations();
    }

    private void assertUpdateRejected(String expectedText, ModelDefinition model) {
        assertRejected(CONFLICT, expectedText, () -> interlock.proposeModel(model));
    }

    private static TestNetworkBuilder createNetwork(String firstBay, String secondBay, String firstLine) {
        TestNetworkBuilder network = new TestNetworkBuilder().addSource("G", "bus");
        addBay(network, firstBay, 1, firstLine);
        addBay(network, secondBay, 2, "L2");
        return network;
    }

    private static TestNetworkBuilder createNetworkWithEmptyBay(String connectedBay, String emptyBay) {
        TestNetworkBuilder network = new TestNetworkBuilder().addSource("G", "bus");
        addBay(network, connectedBay, 1, "L1");
        return network.addDisconnector(emptyBay + ".Q1", "bus", "inner2", Position.CLOSED)
                .addBreaker(emptyBay + ".Q0", "inner2", "outer2", Position.CLOSED)
                .addDisconnector(emptyBay + ".Q9", "outer2", "end2", Position.CLOSED);
    }

    private static void addBay(TestNetworkBuilder network, String bay, int number, String line) {
        network.addDisconnector(bay + ".Q1", "bus", "inner" + number, Position.CLOSED)
                .addSensor(bay + ".V", "inner" + number)
                .addBreaker(bay + ".Q0", "inner" + number, "outer" + number, Position.CLOSED)
                .addDisconnector(bay + ".Q9", "outer" + number, "end" + number, Position.CLOSED)
                .addEarthingSwitch(bay + ".Q8", "end" + number, Position.OPEN)
                .addLine(line, "end" + number, "far" + number)
                .addLoad("D" + line, "far" + number);
    }
}
