package io.interlock.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Decision;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Token;
import io.interlock.core.api.Tokens;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.protocol.http.LogTime;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Submits operations with a credential or deadline that ended after a replica had authenticated it. */
class RequestCredentialTest {
    private static final RequestCredential CREDENTIAL =
            new RequestCredential(Tokens.hashToken("secret"), Long.MAX_VALUE);

    private static final Request OPENING = new Request.Command("open", "Q0", Action.OPEN, false, null, true);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(
            world,
            3,
            new TestNetworkBuilder()
                    .addSource("G", "bus")
                    .addBreaker("Q0", "bus", "bay", Position.OPEN)
                    .buildDefinition(),
            RuleModes.DEFAULTS);
    private ReplicaService follower;
    private Token token;

    @BeforeEach
    void issueToken() {
        group.waitUntil("ready replicas", group::areAllReady);
        follower = group.getFollowers().getFirst().getService();
        token = (Token) group.awaitResult(submitRequest(
                RequestCredential.INTERNAL, new Request.IssueOwnToken(null, "laptop", CREDENTIAL.tokenHash())));
    }

    @Test
    void rejectsARequestThatIsQueuedBehindTheRevocationOfItsToken() {
        var revocation = submitRequest(CREDENTIAL, new Request.RevokeToken("revoke", token.id()));
        var issue = submitRequest(CREDENTIAL, new Request.IssueOwnToken("issue", "second", Tokens.hashToken("second")));

        group.awaitResult(revocation);
        assertUnauthorized(issue);
        assertThat(group.awaitResult(follower.authenticateToken("second"))).isEmpty();
    }

    @Test
    void rejectsClusterOperationsWithARevokedToken() {
        group.awaitResult(submitRequest(CREDENTIAL, new Request.RevokeToken("revoke", token.id())));

        assertUnauthorized(follower.withCredential(CREDENTIAL).transferLeadership(null));
        assertUnauthorized(follower.withCredential(CREDENTIAL)
                .removeMember("admin1", group.getFollowers().getLast().getId()));
    }

    @Test
    void replaysTheRevocationOfTheRequestsOwnToken() {
        Request revocation = new Request.RevokeToken("revoke", token.id());
        Resource reply = group.awaitResult(submitRequest(CREDENTIAL, revocation));

        assertThat(group.awaitResult(submitRequest(CREDENTIAL, revocation))).isEqualTo(reply);
    }

    @Test
    void doesNotDecideARequestWhoseCredentialExpiresDuringAnElection() {
        group.getLeader().cutPower();
        var expired = submitRequest(new RequestCredential(null, 10), new Request.NoOperation("expired"));
        var valid = submitRequest(new RequestCredential(null, 60_000), new Request.NoOperation("valid"));

        group.awaitResult(valid);
        assertThatThrownBy(() -> group.awaitResult(expired)).hasMessageContaining("deadline of the request passed");
    }

    @Test
    void neverDecidesARequestThatArrivesAfterItsDeadline() {
        RequestCredential credential = createDeadline(1_000);
        world.runFor(SECONDS.toNanos(2));

        assertThatThrownBy(() -> group.awaitResult(submitRequest(credential, OPENING)))
                .hasCauseInstanceOf(DeadlineExpiredException.class);
        assertThat(((Decision) group.awaitResult(submitRequest(createDeadline(5_000), OPENING))).replayed())
                .isFalse();
    }

    /** The follower's committed state is not past the deadline, so only the leader can tell that it has passed. */
    @Test
    void keepsTheDeadlineThroughAnElection() {
        RequestCredential credential = createDeadline(0);
        group.getLeader().cutPower();

        assertThatThrownBy(() -> group.awaitResult(submitRequest(credential, OPENING)))
                .hasMessageContaining("before the leader could decide it");
    }

    @Test
    void replaysADecisionAfterItsDeadline() {
        RequestCredential credential = createDeadline(1_000);
        Decision first = (Decision) group.awaitResult(submitRequest(credential, OPENING));
        world.runFor(SECONDS.toNanos(2));

        assertThat(group.awaitResult(submitRequest(credential, OPENING))).isEqualTo(first.markReplayed());
    }

    @Test
    void leavesTheOutcomeUnknownForADeadlineOfAnotherIncarnation() {
        LogTime deadline = new LogTime(follower.getCommittedLogTime().incarnation() - 1, Long.MAX_VALUE);

        assertThatThrownBy(() -> group.awaitResult(submitRequest(CREDENTIAL.withDeadline(deadline), OPENING)))
                .hasCauseInstanceOf(ServiceException.class)
                .hasMessageContaining("incarnation");
    }

    @Test
    void statesNoTimeWithoutAQuorum() {
        group.getFollowers().getLast().cutPower();
        group.getLeader().cutPower();
        world.runFor(SECONDS.toNanos(3));

        assertThat(follower.getCommittedLogTime()).isEqualTo(LogTime.UNKNOWN);
    }

    private RequestCredential createDeadline(long intervalMs) {
        LogTime now = follower.getCommittedLogTime();
        return CREDENTIAL.withDeadline(new LogTime(now.incarnation(), now.timeMs() + intervalMs));
    }

    private CompletableFuture<Resource> submitRequest(RequestCredential credential, Request request) {
        return follower.withCredential(credential).submitRequest(new Submission("bob", request));
    }

    private void assertUnauthorized(CompletableFuture<?> call) {
        assertThatThrownBy(() -> group.awaitResult(call))
                .cause()
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        error -> assertThat(error.getRejection().kind().getHttpStatus())
                                .isEqualTo(401));
    }
}
