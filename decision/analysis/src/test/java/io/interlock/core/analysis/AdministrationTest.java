package io.interlock.core.analysis;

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
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.ChangeReview;
import io.interlock.core.api.Decision;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.Token;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.StateFixtures;
import io.interlock.core.decider.TestInterlock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdministrationTest {
    private static final AdminAction DISABLE_RULE =
            new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.DO_NOT_CHECK, null, null);

    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void appliesAChangeOnlyAfterASecondAdministratorApproves() {
        assertRejected(
                FORBIDDEN,
                "not an administrator",
                () -> interlock.submitRequest("chief", new Request.ProposeChange(null, DISABLE_RULE, "test")));
        AdminChange change = interlock.proposeChange(DISABLE_RULE);
        Request approval = new Request.ApproveChange(null, change.id(), null);
        assertRejected(FORBIDDEN, "second administrator", () -> interlock.submitRequest("admin1", approval));
        assertRejected(FORBIDDEN, "not an administrator", () -> interlock.submitRequest("alice", approval));
        assertRefused(interlock.requestPermit("alice", "feeder", OPEN), ReasonCode.LOAD_INTERRUPTION);
        interlock.approveChange(change);
        assertAccepted(interlock.requestPermit("alice", "feeder", OPEN));
        assertRejected(NOT_FOUND, change.id(), () -> interlock.approveChange(change));
    }

    @Test
    void discardsRejectedExpiredAndUnauthorizedProposals() {
        AdminChange expired = interlock.proposeChange(DISABLE_RULE);
        interlock.advanceSilently(AdminChange.LIFETIME_MS);
        AdminChange rejected = interlock.proposeChange(DISABLE_RULE);
        interlock.submitRequest("admin3", new Request.RejectChange(null, rejected.id()));
        AdminChange unauthorized = interlock.proposeChange(DISABLE_RULE);
        interlock.applyChange(new AdminAction.UpdateUser(TestInterlock.createUser("admin1", Role.VIEWER)));
        assertRejected(NOT_FOUND, expired.id(), () -> interlock.approveChange(expired));
        assertRejected(NOT_FOUND, rejected.id(), () -> interlock.approveChange(rejected));
        assertRejected(CONFLICT, "no longer", () -> interlock.approveChange(unauthorized));
    }

    @Test
    void issuesATokenThatNeitherAdministratorKnowsAlone() {
        interlock.applyChange(new AdminAction.CreateUser(TestInterlock.createUser("dave", Role.OPERATOR)));
        AdminChange change =
                interlock.proposeChange(new AdminAction.IssueToken("dave", "desk", Tokens.hashToken("first")));
        assertRejected(INVALID, "token share", () -> interlock.approveChange(change));
        interlock.submitRequest("admin2", new Request.ApproveChange(null, change.id(), Tokens.hashToken("second")));
        assertThat(authenticateToken("first~second").name()).isEqualTo("dave");
        String storedHash = Tokens.hashToken("first~second");
        assertThat(Stream.of("first", "second", "first~", storedHash).map(this::authenticateToken))
                .containsOnlyNulls();
    }

    @Test
    void stopsAuthenticatingARevokedTokenOrADisabledUser() {
        Token token = (Token)
                interlock.submitRequest("alice", new Request.IssueOwnToken(null, "laptop", Tokens.hashToken("secret")));
        assertThat(authenticateToken("secret").name()).isEqualTo("alice");
        assertRejected(
                CONFLICT,
                "already exists",
                () -> interlock.submitRequest(
                        "bob", new Request.IssueOwnToken(null, "copy", Tokens.hashToken("secret"))));
        assertRejected(
                FORBIDDEN, token.id(), () -> interlock.submitRequest("bob", new Request.RevokeToken(null, token.id())));
        interlock.submitRequest("admin1", new Request.RevokeToken(null, token.id()));
        assertThat(authenticateToken("secret")).isNull();
        assertThat(authenticateToken("alice-token")).isNotNull();
        interlock.applyChange(
                new AdminAction.UpdateUser(new User("alice", List.of(Role.OPERATOR), true, List.of(), true)));
        assertThat(authenticateToken("alice-token")).isNull();
        assertRejected(FORBIDDEN, "alice", () -> interlock.requestPermit("alice", "tie1", CLOSE));
    }

    @Test
    void keepsTwoAdministrators() {
        interlock.applyChange(new AdminAction.UpdateUser(TestInterlock.createUser("admin3", Role.VIEWER)));
        assertRejected(
                CONFLICT,
                "two administrators",
                () -> interlock.proposeChange(
                        new AdminAction.UpdateUser(TestInterlock.createUser("admin2", Role.VIEWER))));
        Token token = interlock.getState().getTokens().stream()
                .filter(candidate -> candidate.user().equals("admin2"))
                .findFirst()
                .orElseThrow();
        assertRejected(
                CONFLICT,
                "two administrators",
                () -> interlock.submitRequest("admin1", new Request.RevokeToken(null, token.id())));
    }

    @Test
    void rejectsInvalidChanges() {
        assertRejected(
                CONFLICT,
                "alice",
                () -> interlock.proposeChange(
                        new AdminAction.CreateUser(TestInterlock.createUser("Alice", Role.OPERATOR))));
        assertRejected(
                INVALID,
                "invisible",
                () -> interlock.proposeChange(
                        new AdminAction.CreateUser(TestInterlock.createUser("ali\nce", Role.OPERATOR))));
        assertRejected(
                INVALID,
                "station 'X'",
                () -> interlock.proposeChange(new AdminAction.CreateUser(
                        new User("dave", List.of(Role.OPERATOR), false, List.of("X"), false))));
        assertRejected(
                INVALID,
                "TAGGED",
                () -> interlock.proposeChange(
                        new AdminAction.SetRuleMode(ReasonCode.TAGGED, RuleMode.DO_NOT_CHECK, null, null)));
        assertRejected(
                INVALID,
                "durationSeconds",
                () -> interlock.proposeChange(new AdminAction.SuspendSensor("a.VT", Long.MAX_VALUE)));
        assertRejected(NOT_FOUND, "tie1", () -> interlock.proposeChange(new AdminAction.SuspendSensor("tie1", 60)));
        assertRejected(
                INVALID, "without its model", () -> interlock.proposeChange(new AdminAction.ActivateModel("a", "b")));
    }

    @Test
    void ignoresASuspendedSensorForALimitedTimeAndSaysSo() {
        interlock.changePoint("a.VT", PointValue.BAD_QUALITY);
        assertRefused(interlock.requestPermit("alice", "a.Q8", CLOSE), ReasonCode.VOLTAGE_PRESENT);
        interlock.applyChange(new AdminAction.SuspendSensor("a.VT", 10));
        Decision permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        assertAccepted(permit);
        assertThat(permit.notes()).singleElement().asString().contains("a.VT", "out of service");
        assertThat(interlock.requestPermit("alice", "c.Q0", CLOSE).notes()).isEmpty();
        interlock.advanceTime(10_000);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.VOLTAGE_PRESENT);
    }

    @Test
    void reviewsASuspensionThatShortensTheCurrentOne() {
        interlock.applyChange(new AdminAction.SuspendSensor("a.VT", 7_200));
        interlock.advanceSilently(60_000);
        AdminChange change = interlock.proposeChange(new AdminAction.SuspendSensor("a.VT", 60));

        assertThat(ProposalReviewer.reviewProposal(interlock.getState(), change.id())
                        .differences())
                .containsExactly(new ChangeReview.Difference(
                        "a.VT", "out of service for another 119 min", "out of service for 1 min from the approval"));
    }

    private User authenticateToken(String token) {
        return interlock.getState().getUserDirectory().findUserByTokenHash(Tokens.hashToken(token));
    }
}
