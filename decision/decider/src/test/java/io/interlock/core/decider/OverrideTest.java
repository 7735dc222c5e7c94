package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.Rejection.Kind.FORBIDDEN;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.telemetry.PointValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverrideTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void requiresASecondUserAndCoversOnePermit() {
        String overrideId = requestOverride(interlock.requestPermit("alice", "feeder", OPEN));
        assertRefused(openFeeder(overrideId), ReasonCode.LOAD_INTERRUPTION);
        assertRejected(FORBIDDEN, "second user", () -> approveOverride("alice", overrideId));
        assertRejected(FORBIDDEN, "authority", () -> approveOverride("viewer", overrideId));
        approveOverride("bob", overrideId);
        Decision permit = openFeeder(overrideId);
        assertThat(permit.notes()).anyMatch(note -> note.contains("requested by alice and approved by bob"));
        interlock.submitRequest("alice", new Request.CancelPermit(null, permit.permitId()));
        assertRefused(openFeeder(overrideId), ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void endsByRejectionOrWithdrawal() {
        String overrideId = createApprovedOverride();
        assertRejected(FORBIDDEN, "authority", () -> cancelOverride("viewer", overrideId));

        RuleOverride rejected = cancelOverride("bob", overrideId);

        assertThat(rejected.state()).isEqualTo(RuleOverride.State.REJECTED);
        assertThat(rejected.cancellation()).isEqualTo(new RuleOverride.Cancellation("bob", "wrong feeder"));
        assertRefused(openFeeder(overrideId), ReasonCode.LOAD_INTERRUPTION);
        assertThat(cancelOverride("alice", requestOverride(openFeeder(null))).state())
                .isEqualTo(RuleOverride.State.WITHDRAWN);
        assertThat(interlock.getState().getOverrides()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"alice, 0", "bob, 1", "carol, 2"})
    void endsWhenASignerLosesAuthority(String user, int expectedCount) {
        createApprovedOverride();
        requestOverride(openFeeder(null));

        interlock.applyChange(new AdminAction.UpdateUser(TestInterlock.createUser(user, Role.VIEWER)));

        assertThat(interlock.getState().getOverrides()).hasSize(expectedCount);
    }

    @Test
    void rejectsAnOverrideOfARuleThatIsNowLocked() {
        Decision refusal = openFeeder(null);
        String overrideId = requestOverride(refusal);

        interlock.applyChange(new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED, null, null));

        assertRejected(CONFLICT, "is now locked", () -> requestOverride(refusal));
        assertRejected(CONFLICT, "is now locked", () -> approveOverride("bob", overrideId));
    }

    @Test
    void appliesTheOverrideAgainAtDispatch() {
        assertAccepted(interlock.dispatchPermit(openFeeder(createApprovedOverride())));
    }

    @Test
    void namesTheOverrideInTheBasisOfThePermitAndTheDispatch() {
        String overrideId = createApprovedOverride();
        String expected = "Permitted only because override " + overrideId + " waives LOAD_INTERRUPTION.";

        Decision permit = openFeeder(overrideId);

        assertThat(permit.basis().summary()).startsWith(expected).doesNotContain("no rule");
        assertThat(interlock.dispatchPermit(permit).basis().summary()).startsWith(expected);
    }

    @Test
    void refusesAFurtherLoad() {
        String overrideId = createApprovedOverride();
        interlock.changePoint("extension", PointValue.CLOSED);
        assertRefused(openFeeder(overrideId), ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void refusesAnotherDevice() {
        interlock.changePoint("extension", PointValue.CLOSED);
        assertRefused(
                interlock.requestPermit("alice", "extension", OPEN, createApprovedOverride()),
                ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void refusesARuleThatWasLockedInBetween() {
        Decision permit = openFeeder(createApprovedOverride());
        interlock.applyChange(new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED, "A", null));
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void expiresByTimeAndByAJump() {
        String first = createApprovedOverride();
        interlock.advanceTime(RuleOverride.LIFETIME_MS);
        assertRefused(openFeeder(first), ReasonCode.LOAD_INTERRUPTION);
        createApprovedOverride();
        interlock.startTerm(31_000);
        assertThat(interlock.getState().getOverrides()).isEmpty();
    }

    @Test
    void rejectsLockedRulesUnknownReadingsAndPermittedDecisions() {
        assertRejected(CONFLICT, "PERMITTED", () -> requestOverride(interlock.requestPermit("alice", "tie1", CLOSE)));
        assertRejected(CONFLICT, "is locked", () -> requestOverride(interlock.requestPermit("alice", "tie2", CLOSE)));
        for (ReasonCode rule : ReasonCode.RULES) {
            interlock.applyChange(new AdminAction.SetRuleMode(rule, RuleMode.OVERRIDABLE, null, null));
        }
        interlock.changePoint("b.Q9", PointValue.BAD_QUALITY);
        assertRejected(
                CONFLICT, "unknown reading", () -> requestOverride(interlock.requestPermit("alice", "a.Q8", CLOSE)));
    }

    private Decision openFeeder(String overrideId) {
        return interlock.requestPermit("alice", "feeder", OPEN, overrideId);
    }

    private String createApprovedOverride() {
        String overrideId = requestOverride(openFeeder(null));
        approveOverride("bob", overrideId);
        return overrideId;
    }

    private String requestOverride(Decision decision) {
        return ((RuleOverride) interlock.submitRequest(
                        "alice", new Request.RequestOverride(null, decision.decisionId(), "planned outage")))
                .id();
    }

    private RuleOverride cancelOverride(String user, String overrideId) {
        return (RuleOverride)
                interlock.submitRequest(user, new Request.CancelOverride(null, overrideId, "wrong feeder"));
    }

    private void approveOverride(String user, String overrideId) {
        interlock.submitRequest(user, new Request.ApproveOverride(null, overrideId));
    }
}
