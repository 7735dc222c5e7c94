package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Station A has the breaker A0. Station B has the breaker B0 and the disconnector B9. */
class SwitchReleaseTest {
    private final TestInterlock interlock = new TestInterlock(createModel(Position.CLOSED));

    @Test
    void keepsAReleaseThroughASnapshotAndAFailoverUntilTheDeviceMoves() {
        interlock.changePoint("A0", PointValue.OPEN);
        submitRelease("alice", false, null, "A0");
        interlock.reloadFollower();
        interlock.startTerm(0);
        assertThat(findOpenSwitch("A0").releasedBy()).isEqualTo("alice");
        submitRelease("bob", true, null, "A0");
        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
        submitRelease("alice", false, null, "A0");
        interlock.changePoint("A0", PointValue.CLOSED, PointValue.OPEN);
        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
    }

    @Test
    void skipsAClosedDeviceAndATripThatTheOperatorHasNotSeen() {
        interlock.changePoint("A0", PointValue.OPEN);
        long seenVersion = interlock.getState().getVersion();
        interlock.changePoint("B0", PointValue.OPEN);
        assertThat(submitRelease("alice", false, seenVersion, "A0", "B0", "B9"))
                .isEqualTo(new SwitchRelease("alice", false, List.of("A0"), List.of("B0", "B9")));
    }

    @Test
    void countsOnlyAnUncommandedBreakerOpeningAsATrip() {
        interlock.executeInField(interlock.requestAndDispatch("B0", Action.OPEN));
        interlock.changePoint("B9", PointValue.OPEN);
        assertThat(findOpenSwitch("B0").openedBy()).isEqualTo("alice");
        assertThat(Stream.of("B0", "B9").map(this::findOpenSwitch))
                .extracting(OpenSwitch::cause)
                .containsOnly(OpenSwitch.Cause.SWITCHED_OFF);
    }

    @Test
    void rejectsTheWholeRequestForOneBadDevice() {
        interlock.changePoint("A0", PointValue.OPEN);
        assertThatThrownBy(() -> submitRelease("local", false, null, "A0", "B0"))
                .hasMessageContaining("no authority");
        assertThatThrownBy(() -> submitRelease("viewer", false, null, "A0")).hasMessageContaining("no authority");
        assertThatThrownBy(() -> submitRelease("alice", false, null, "A0", "X")).hasMessage("There is no switch 'X'");
        assertThatThrownBy(() -> submitRelease("alice", false, null)).hasMessageContaining("0 devices");
        assertThat(findOpenSwitch("A0").releasedBy()).isNull();
    }

    @Test
    void recordsTheChangesThatAGatewayKeptWhileNoneReachedTheLeader() {
        interlock.changePoint("A0", PointValue.OPEN);
        submitRelease("alice", false, null, "A0");
        interlock.disconnectStation("g1", "A");
        interlock.disconnectStation("g2", "A");
        interlock.changePoint("A0", PointValue.CLOSED, PointValue.OPEN);

        assertThat(interlock.getReading("A0").isUnknown()).isTrue();
        assertThat(interlock.getState().findAlarm(AlarmCode.REPEATED_TRIP, "A")).isNotNull();
        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
    }

    @Test
    void endsTheReleasesOfAStationOnlyAtAGapInItsStream() {
        interlock.changePoint("A0", PointValue.OPEN);
        interlock.changePoint("B0", PointValue.OPEN);
        submitRelease("alice", false, null, "A0", "B0");
        for (String station : List.of("A", "B")) {
            interlock.disconnectStation("g1", station);
            interlock.disconnectStation("g2", station);
        }
        interlock.createChangeReport("A0", PointValue.CLOSED, PointValue.OPEN);
        interlock.connectStations();
        interlock.reloadFollower();

        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
        assertThat(findOpenSwitch("B0").releasedBy()).isEqualTo("alice");
    }

    @Test
    void endsEveryReleaseAtARestore() {
        interlock.changePoint("A0", PointValue.OPEN);
        submitRelease("alice", false, null, "A0");
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));

        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void endsEveryReleaseAtTheRestoreOfAnEarlierFormatLevel(int formatLevel) {
        TestInterlock old =
                new TestInterlock(interlock.getState().getModel().getDefinition(), RuleModes.DEFAULTS, formatLevel);
        old.connectStations();
        old.changePoint("A0", PointValue.OPEN);
        old.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("A0"), false, null, "patrolled"));

        old.startTerm(0);
        old.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        old.reloadFollower();

        assertThat(old.getState()
                        .findOpenSwitch(old.getState().getModel().getPoints().requireIndex("A0"))
                        .isUnreleasedTrip())
                .isTrue();
    }

    @Test
    void needsAReleaseAfterARestoreForABreakerThatAStoredOrderMayHaveClosed() {
        interlock.executeInField(interlock.requestAndDispatch("A0", Action.OPEN));
        interlock.executeInField(interlock.requestAndDispatch("B0", Action.OPEN));
        interlock.submitRequest(
                "alice",
                new Request.OrderRequest.CreateOrder(
                        null, "Return", List.of(new OrderStep("A0", Action.CLOSE, false, null)), false, List.of()));

        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));

        assertThat(findOpenSwitch("A0").withdrawal()).isNotNull();
        assertThat(findOpenSwitch("B0").withdrawal()).isNull();
    }

    @Test
    void endsOnlyTheWithdrawalOfARestoreAtABreakerThatItFindsClosed() {
        for (String device : List.of("A0", "B0")) {
            interlock.executeInField(interlock.requestAndDispatch(device, Action.OPEN));
            interlock.submitRequest(
                    "alice",
                    new Request.OrderRequest.CreateOrder(
                            null,
                            "Return",
                            List.of(new OrderStep(device, Action.CLOSE, false, null)),
                            false,
                            List.of()));
        }
        submitRelease("alice", true, null, "B0");
        List.of("A0", "B0").forEach(device -> interlock.createChangeReport(device, PointValue.CLOSED));
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        interlock.connectStations();

        List.of("A0", "B0").forEach(device -> interlock.changePoint(device, PointValue.OPEN));

        assertThat(findOpenSwitch("A0").withdrawal()).isNull();
        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
        assertThat(findOpenSwitch("B0").withdrawal().user()).isEqualTo("alice");
    }

    @Test
    void endsTheWithdrawalOfALocallyClosedBreakerWithoutReleasingItsNextTrip() {
        interlock.changePoint("A0", PointValue.OPEN);
        submitRelease("alice", true, null, "A0");
        interlock.changePoint("A0", PointValue.CLOSED);

        assertThat(((SwitchRelease) submitRelease("alice", false, null, "A0", "B0")).devices())
                .containsExactly("A0");

        interlock.changePoint("A0", PointValue.OPEN);
        assertThat(findOpenSwitch("A0").withdrawal()).isNull();
        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
    }

    @Test
    void needsAReleaseAfterARestoreForANormallyOpenBreakerThatAStoredOrderMayHaveClosed() {
        TestInterlock tie = new TestInterlock(new TestNetworkBuilder()
                .addBreaker("Q0", "a", "b", Position.OPEN)
                .buildDefinition());
        tie.submitRequest(
                "alice",
                new Request.OrderRequest.CreateOrder(
                        null, "Transfer", List.of(new OrderStep("Q0", Action.CLOSE, false, null)), false, List.of()));

        tie.getDecider().decideRestore(new EntryContent.Restore(2, "test"));

        assertThat(tie.getState().findOpenSwitch(0))
                .extracting(OpenSwitch::withdrawal)
                .isNotNull();
    }

    @Test
    void keepsTheWithdrawalOfADisconnectorThatBecomesNormallyOpen() {
        interlock.changePoint("B9", PointValue.OPEN);
        submitRelease("alice", true, null, "B9");

        interlock.approveChange(interlock.proposeModel(createModel(Position.OPEN)));
        interlock.connectStations();

        assertThat(findOpenSwitch("B9")).extracting(OpenSwitch::withdrawal).isNotNull();
    }

    @Test
    void needsAReleaseButRaisesNoTripForABreakerThatARestoreFindsOpen() {
        interlock.createChangeReport("A0", PointValue.OPEN);
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        interlock.connectStations();
        interlock.changePoint("B0", PointValue.OPEN);
        interlock.reloadFollower();

        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNull();
        assertThat(findOpenSwitch("A0").cause()).isEqualTo(OpenSwitch.Cause.UNRECORDED);
        assertThat(findOpenSwitch("A0").isUnreleasedTrip()).isTrue();
        assertThat(findOpenSwitch("B0").cause()).isEqualTo(OpenSwitch.Cause.TRIPPED);
    }

    @Test
    void raisesNoTripForABreakerThatARestoreFindsOpenBeforeFormatLevel4() {
        TestInterlock restored = AbstractOrderTest.createInterlock(3);
        restored.changePoint("Q1", PointValue.CLOSED);
        restored.createChangeReport("Q1", PointValue.OPEN);
        restored.startTerm(0);
        restored.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        restored.connectStations();

        InterlockState state = restored.getState();
        assertThat(state.findOpenSwitch(state.getModel().getPoints().requireIndex("Q1"))
                        .isUnreleasedTrip())
                .isTrue();
        assertThat(state.findAlarm(AlarmCode.TRIP, "A")).isNull();
    }

    private static ModelDefinition createModel(Position disconnectorPosition) {
        return new TestNetworkBuilder()
                .addBreaker("A0", "a1", "a2", Position.CLOSED)
                .selectStation("B")
                .addBreaker("B0", "b1", "b2", Position.CLOSED)
                .addDisconnector("B9", "b2", "b3", disconnectorPosition)
                .buildDefinition();
    }

    private Resource submitRelease(String user, boolean withdraw, Long networkVersion, String... devices) {
        return interlock.submitRequest(
                user, new Request.ReleaseSwitches(null, List.of(devices), withdraw, networkVersion, "patrolled"));
    }

    private OpenSwitch findOpenSwitch(String device) {
        return interlock
                .getState()
                .findOpenSwitch(interlock.getState().getModel().getPoints().requireIndex(device));
    }
}
