package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Certainty;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * <pre>
 * G - bus -[A]- ==== L ==== -[B]- far -(T)- G2
 *      |                       '-[F]- load
 *      '-(U)- mid -(V)- ==== M ==== -[W]- load2
 * </pre>
 */
class WithdrawnCircuitTest extends AbstractOrderTest {
    WithdrawnCircuitTest() {
        interlock = createGrid(FormatLevel.NEWEST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"A", "T"})
    void refusesACloseAtAnyEndAndQuotesTheJustification(String device) {
        withdrawRelease("A");

        Decision decision = interlock.requestAndDispatch(device, Action.CLOSE);

        StateFixtures.assertRefused(decision, ReasonCode.WITHDRAWN_CIRCUIT);
        assertThat(decision.reasons()).singleElement().satisfies(reason -> {
            assertThat(reason.message())
                    .contains("breaker A at A was withdrawn by bob (conductor down)", "request an override");
            assertThat(reason.certainty()).isEqualTo(Certainty.CERTAIN);
            assertThat(reason.allowsOverride()).isTrue();
        });
        assertThat(StateQueries.previewCommand(
                                interlock.getState(), new WhatIfRequest(device, Action.CLOSE, false, null, false))
                        .reasons())
                .isEqualTo(decision.reasons());
    }

    @Test
    void permitsClosesThatEnergizeNoWithdrawnCircuit() {
        withdrawRelease("A");
        StateFixtures.assertAccepted(interlock.requestAndDispatch("U", Action.CLOSE));

        interlock.changePoint("B", PointValue.OPEN);
        releaseSwitch("B");
        StateFixtures.assertAccepted(interlock.requestAndDispatch("T", Action.CLOSE));
    }

    @ParameterizedTest
    @CsvSource({"U, V", "V, U"})
    void countsAnOutstandingCloseAsClosed(String first, String second) {
        withdrawRelease("W");
        StateFixtures.assertAccepted(interlock.requestPermit("alice", first, Action.CLOSE));

        Decision decision = interlock.requestPermit("bob", second, Action.CLOSE);

        StateFixtures.assertRefused(decision, ReasonCode.WITHDRAWN_CIRCUIT);
        assertThat(decision.reasons().getFirst().conflict().device()).isEqualTo(first);
        assertThat(decision.reasons().getFirst().allowsOverride()).isTrue();
    }

    @Test
    void checksAgainAtTheDispatch() {
        interlock.changePoint("A", PointValue.OPEN);
        Decision permit = interlock.requestPermit("alice", "T", Action.CLOSE);
        withdrawRelease("A");

        StateFixtures.assertRefused(interlock.dispatchPermit(permit), ReasonCode.WITHDRAWN_CIRCUIT);
    }

    @Test
    void letsAnOverrideCoverOnlyTheWithdrawalsThatItNames() {
        withdrawRelease("A");
        String overrideId = approveOverride(interlock.requestPermit("alice", "T", Action.CLOSE));

        submitRelease("A", true, "second fault found");
        StateFixtures.assertRefused(
                interlock.requestPermit("alice", "T", Action.CLOSE, overrideId), ReasonCode.WITHDRAWN_CIRCUIT);

        withdrawRelease("A");
        Decision permit = interlock.requestPermit("alice", "T", Action.CLOSE, overrideId);
        assertThat(permit.notes()).anyMatch(note -> note.startsWith("Overridden WITHDRAWN_CIRCUIT"));
        assertThat(interlock.dispatchPermit(permit).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void letsNoOverridePassAnOrder() {
        withdrawRelease("A");
        String overrideId = approveOverride(interlock.requestPermit("alice", "T", Action.CLOSE));
        String orderId = startClosing("T");

        assertRejected(
                "alice",
                new Request.Command("step", "T", Action.CLOSE, false, overrideId, true, orderId),
                "conductor down");
    }

    @Test
    void allowsNoOverrideIfAnUnknownPositionDecides() {
        withdrawRelease("A");
        interlock.changePoint("B", PointValue.BAD_QUALITY);

        Reason reason =
                interlock.requestPermit("alice", "T", Action.CLOSE).reasons().getFirst();

        assertThat(reason.code()).isEqualTo(ReasonCode.WITHDRAWN_CIRCUIT);
        assertThat(reason.allowsOverride()).isFalse();
        assertThat(reason.message()).contains("breaker B at A may be closed");
    }

    @Test
    void followsTheModeOfTheRule() {
        withdrawRelease("A");
        String overrideId = approveOverride(interlock.requestPermit("alice", "T", Action.CLOSE));

        interlock.applyChange(new AdminAction.SetRuleMode(ReasonCode.WITHDRAWN_CIRCUIT, RuleMode.LOCKED, null, null));
        StateFixtures.assertRefused(
                interlock.requestPermit("alice", "T", Action.CLOSE, overrideId), ReasonCode.WITHDRAWN_CIRCUIT);

        interlock.applyChange(
                new AdminAction.SetRuleMode(ReasonCode.WITHDRAWN_CIRCUIT, RuleMode.DO_NOT_CHECK, null, null));
        assertThat(interlock.requestPermit("alice", "T", Action.CLOSE).notes())
                .singleElement()
                .asString()
                .contains("conductor down");
    }

    @Test
    void keepsAWithdrawalWhenACommandOpensTheReclosedBreaker() {
        interlock.applyChange(
                new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK, null, null));
        withdrawRelease("A");
        interlock.changePoint("A", PointValue.CLOSED);

        interlock.executeInField(interlock.requestAndDispatch("A", Action.OPEN));

        StateFixtures.assertRefused(interlock.requestAndDispatch("A", Action.CLOSE), ReasonCode.WITHDRAWN_CIRCUIT);
    }

    @Test
    void notesACloseOntoAnUnreleasedTrip() {
        interlock.changePoint("A", PointValue.OPEN);
        Decision permit = interlock.requestPermit("alice", "T", Action.CLOSE);
        assertThat(permit.notes()).singleElement().asString().contains("breaker A at A has tripped");

        releaseSwitch("A");

        assertThat(interlock.dispatchPermit(permit).notes()).isEmpty();
    }

    /** G - bus -[A]- n0 -[B0]- n1 ... === L === far -[W]- load */
    @Test
    void findsATripAndAWithdrawalAtTheFarEndOfALargeDeadArea() {
        int breakerCount = 1_000;
        TestNetworkBuilder builder =
                new TestNetworkBuilder().addSource("G", "bus").addBreaker("A", "bus", "n0", Position.OPEN);
        for (int index = 0; index < breakerCount; index++) {
            builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
        }
        interlock = new TestInterlock(builder.addLine("L", "n" + breakerCount, "far")
                .addBreaker("W", "far", "load", Position.CLOSED)
                .buildDefinition());
        interlock.connectStations();
        interlock.changePoint("W", PointValue.OPEN);

        Decision permit = interlock.requestPermit("alice", "A", Action.CLOSE);
        withdrawRelease("W");

        assertThat(permit.notes()).singleElement().asString().contains("breaker W at A has tripped");
        StateFixtures.assertRefused(interlock.dispatchPermit(permit), ReasonCode.WITHDRAWN_CIRCUIT);
    }

    @Test
    void refusesWithALockedCodeDuringAnUpgrade() {
        interlock = createGrid(4);
        withdrawRelease("A");

        Decision decision = interlock.requestAndDispatch("T", Action.CLOSE);

        StateFixtures.assertRefused(decision, ReasonCode.TAGGED);
        assertThat(decision.reasons().getFirst().allowsOverride()).isFalse();
    }

    private void withdrawRelease(String breaker) {
        if (interlock.getFieldValue(breaker) == PointValue.CLOSED) {
            interlock.changePoint(breaker, PointValue.OPEN);
        }
        submitRelease(breaker, true, "conductor down");
    }

    private void releaseSwitch(String device) {
        submitRelease(device, false, "patrolled");
    }

    private void submitRelease(String device, boolean withdraws, String justification) {
        interlock.submitRequest(
                "bob", new Request.ReleaseSwitches(null, List.of(device), withdraws, null, justification));
    }

    private String approveOverride(Decision refusal) {
        String id = ((RuleOverride) interlock.submitRequest(
                        "alice", new Request.RequestOverride(null, refusal.decisionId(), "trial")))
                .id();
        interlock.submitRequest("bob", new Request.ApproveOverride(null, id));
        return id;
    }

    private static TestInterlock createGrid(int formatLevel) {
        TestInterlock created = new TestInterlock(
                new TestNetworkBuilder()
                        .addSource("G", "bus")
                        .addBreaker("A", "bus", "l1", Position.CLOSED)
                        .addLine("L", "l1", "l2")
                        .addBreaker("B", "l2", "far", Position.CLOSED)
                        .addBreaker("F", "far", "load", Position.CLOSED)
                        .addLoad("D", "load")
                        .addBreaker("T", "far", "g2", Position.OPEN)
                        .addSource("G2", "g2")
                        .addBreaker("U", "bus", "mid", Position.OPEN)
                        .addBreaker("V", "mid", "m1", Position.OPEN)
                        .addLine("M", "m1", "m2")
                        .addBreaker("W", "m2", "load2", Position.CLOSED)
                        .addLoad("D2", "load2")
                        .buildDefinition(),
                RuleModes.DEFAULTS,
                formatLevel);
        created.connectStations();
        return created;
    }
}
