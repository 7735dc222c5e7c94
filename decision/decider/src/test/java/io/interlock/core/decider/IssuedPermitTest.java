package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.Rejection.Kind.FORBIDDEN;
import static io.interlock.core.api.Rejection.Kind.INVALID;
import static io.interlock.core.api.Rejection.Kind.NOT_FOUND;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.StateSnapshot;
import org.junit.jupiter.api.Test;

class IssuedPermitTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void refusesTheSecondOfTwoTies() {
        assertAccepted(interlock.requestPermit("alice", "tie1", CLOSE));
        assertRefused(interlock.requestPermit("bob", "tie2", CLOSE), ReasonCode.UNSYNCHRONIZED_PARALLEL);
        assertRefused(interlock.requestPermit("bob", "tie1", CLOSE), ReasonCode.DEVICE_RESERVED);
    }

    @Test
    void dispatchesAPermitOnce() {
        Decision permit = interlock.requestPermit("alice", "tie1", CLOSE);
        assertThat(interlock.getFieldCommands()).isEmpty();
        Decision dispatch = interlock.dispatchPermit(permit);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.PERMIT_USED);
        interlock.executeInField(dispatch);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.PERMIT_USED);
        assertThat(interlock.getFieldCommands()).hasSize(1);
        assertThat(interlock.getState().getOutstandingPermits()).isEmpty();
    }

    @Test
    void expiresAPermitAfterThirtySeconds() {
        Decision first = interlock.requestPermit("alice", "c.Q0", CLOSE);
        Decision second = interlock.requestPermit("alice", "tie1", CLOSE);
        interlock.advanceTime(29_999);
        assertAccepted(interlock.dispatchPermit(first));
        interlock.advanceSilently(1);
        assertRefused(interlock.dispatchPermit(second), ReasonCode.PERMIT_EXPIRED);
        assertAccepted(interlock.requestPermit("bob", "tie2", CLOSE));
    }

    @Test
    void voidsAPermitAfterAChangeAndAChangeBack() {
        Decision permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        interlock.changePoint("b.Q9", PointValue.CLOSED, PointValue.OPEN);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
        assertThat(interlock.getPermitState(permit)).isEqualTo(PermitState.VOIDED);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void namesTheSwitchThatVoidedAPermitAndWhenItMoved() {
        Decision permit = interlock.requestPermit("alice", "extension", CLOSE);
        interlock.changePoint("feeder", PointValue.OPEN);
        interlock.advanceTime(1_500);

        assertThat(interlock.dispatchPermit(permit).reasons().getFirst().message())
                .contains("breaker feeder at A tripped 1.5 s ago");
    }

    @Test
    void namesTheUnknownPointOrTheSensorOfAChangedSection() {
        Decision permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        interlock.changePoint("a.VT", PointValue.LIVE, PointValue.DEAD);
        assertThat(interlock.dispatchPermit(permit).reasons().getFirst().message())
                .contains("the section of voltage sensor a.VT at A");

        permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        interlock.advanceTime(3_000, "B");
        assertThat(interlock.dispatchPermit(permit).reasons().getFirst().message())
                .contains("disconnector b.Q9 at B", "now reads STALE");
    }

    @Test
    void voidsAPermitWhoseRemoteEndWasStaleInBetween() {
        Decision permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        interlock.advanceTime(3_000, "B");
        interlock.advanceTime(100);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void keepsAPermitThroughRefreshesOtherPermitsAndUnrelatedChanges() {
        Decision permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        interlock.changePoint("b.Q9", PointValue.OPEN);
        interlock.changePoint("a.VT", PointValue.DEAD);
        interlock.executeInField(interlock.requestAndDispatch("tie1", CLOSE));
        interlock.startTerm(100);
        interlock.advanceTime(5_000, "C");
        assertAccepted(interlock.dispatchPermit(permit));
    }

    @Test
    void checksTheCommandAgainAtDispatch() {
        interlock.applyChange(
                new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK, null, "feeder"));
        Decision permit = interlock.requestPermit("alice", "feeder", OPEN);
        interlock.applyChange(new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, null, null, "feeder"));
        assertThat(interlock.dispatchPermit(permit).reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.LOAD_INTERRUPTION);
        assertThat(interlock.getState().getRuleModes()).isEqualTo(RuleModes.DEFAULTS);
    }

    @Test
    void restrictsCancellationToTheHolderAndSupervisors() {
        Decision permit = interlock.requestPermit("alice", "tie1", CLOSE);
        Request cancel = new Request.CancelPermit(null, permit.permitId());
        assertRejected(FORBIDDEN, "holder", () -> interlock.submitRequest("bob", cancel));
        assertRejected(
                FORBIDDEN,
                "holder",
                () -> interlock.submitRequest("bob", new Request.Dispatch("r", permit.permitId())));
        Resource cancelled = interlock.submitRequest("chief", cancel);
        assertThat(interlock.submitRequest("alice", cancel)).isEqualTo(cancelled);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.PERMIT_CANCELLED);
        Decision dispatched = interlock.requestAndDispatch("tie1", CLOSE);
        assertRejected(
                CONFLICT,
                "DISPATCHED",
                () -> interlock.submitRequest("alice", new Request.CancelPermit(null, dispatched.permitId())));
    }

    @Test
    void rejectsBadRequestsWithoutLogging() {
        long version = interlock.getState().getVersion();
        assertRejected(NOT_FOUND, "missing", () -> interlock.requestPermit("alice", "missing", CLOSE));
        assertRejected(INVALID, "sensor", () -> interlock.requestPermit("alice", "a.VT", CLOSE));
        assertRejected(FORBIDDEN, "station 'B'", () -> interlock.requestPermit("local", "tie2", CLOSE));
        assertRejected(FORBIDDEN, "viewer", () -> interlock.requestPermit("viewer", "tie1", CLOSE));
        assertRejected(FORBIDDEN, "admin1", () -> interlock.requestPermit("admin1", "tie1", CLOSE));
        assertRejected(FORBIDDEN, "nobody", () -> interlock.requestPermit("nobody", "tie1", CLOSE));
        assertRejected(NOT_FOUND, "p-0", () -> interlock.submitRequest("alice", new Request.Dispatch("r", "p-0")));
        assertRejected(INVALID, "requestId", () -> interlock.submitRequest("alice", new Request.Dispatch(" ", "p-0")));
        assertThat(interlock.getState().getVersion()).isEqualTo(version);
        assertAccepted(interlock.requestPermit("local", "tie1", CLOSE));
    }

    @Test
    void previewsACommandWithoutChangingState() {
        StateSnapshot before = interlock.getState().createSnapshot();
        WhatIfResult result = StateQueries.previewCommand(
                interlock.getState(), new WhatIfRequest("feeder", OPEN, false, null, false));
        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.loadsLost()).containsExactly("D1");
        assertThat(interlock.getState().createSnapshot()).isEqualTo(before);
    }

    /** G - bus -(B)- bay -[Q]- end ==== far -[R]- remote -[U]- bus, with a sensor at the end. */
    @Test
    void refusesADispatchThatWouldEnergizeALineThatTrippedAfterThePermit() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addBreaker("B", "bus", "bay", Position.OPEN)
                .addDisconnector("Q", "bay", "end", Position.CLOSED)
                .addSensor("V", "end")
                .addLine("L", "end", "far")
                .addBreaker("R", "far", "remote", Position.CLOSED)
                .addDisconnector("U", "remote", "bus", Position.CLOSED)
                .buildDefinition());
        interlock.changePoint("V", PointValue.LIVE);
        Decision permit = interlock.requestPermit("alice", "B", CLOSE);
        assertAccepted(permit);

        interlock.changePoint("R", PointValue.OPEN);
        interlock.changePoint("V", PointValue.DEAD);

        assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
        assertThat(interlock.getFieldCommands()).isEmpty();
    }
}
