package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Request copies, and answers from the receipts that a follower commits. The replicas are 20 virtual ms apart. */
class FollowerAnswersTest {
    private static final long ONE_WAY_DELAY_NS = MILLISECONDS.toNanos(10);
    private static final long ROUND_TRIP_WITH_SYNC_NS = MILLISECONDS.toNanos(24);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(
            world,
            3,
            new TestNetworkBuilder().addBreaker("Q0", "a", "b", Position.OPEN).buildDefinition(),
            RuleModes.DEFAULTS);
    private SimulatedReplica leader;
    private SimulatedReplica follower;

    @BeforeEach
    void startReplicas() {
        world.setRouteDelay((from, to) -> ONE_WAY_DELAY_NS);
        group.waitUntil("ready replicas", group::areAllReady);
        // The first bound of a term can be loose by one probe interval.
        world.runFor(MILLISECONDS.toNanos(200));
        leader = group.getLeader();
        follower = group.getFollowers().getFirst();
    }

    @Test
    void answersAForwardedCommandAfterOneRoundTripAndMarksOnlyItsRepetition() {
        CompletableFuture<Resource> first = follower.getService().submitRequest(createCommand("key"));
        world.runFor(ROUND_TRIP_WITH_SYNC_NS);

        assertThat(first).isCompletedWithValueMatching(reply -> !((Decision) reply).replayed());
        assertThat(group.awaitResult(follower.getService().submitRequest(createCommand("key"))))
                .isEqualTo(((Decision) first.join()).markReplayed());
    }

    @Test
    void marksARepetitionThatReachesAFollowerBeforeTheEntry() {
        world.setRouteDelay((from, to) -> ONE_WAY_DELAY_NS * (to.equals(follower.getId()) ? 3 : 1));
        Decision first = (Decision) group.awaitResult(leader.getService().submitRequest(createCommand("key")));

        assertThat(group.awaitResult(follower.getService().submitRequest(createCommand("key"))))
                .isEqualTo(first.markReplayed());
    }

    @Test
    void answersACopyBeforeTheLeaderAndWithoutForwardingIt() {
        CompletableFuture<Resource> original = leader.getService().submitRequest(createCommand("key"));
        Resource reply = group.awaitResult(follower.getService().submitCopy(createCommand("key")));

        assertThat(original).isNotDone();
        assertThat(group.awaitResult(original)).isEqualTo(reply);
        assertThat(leader.getCount("interlock.replayed.requests")).isZero();
    }

    @Test
    void discardsACopyWhoseOriginalTheLeaderDidNotLog() {
        CompletableFuture<Resource> copy = follower.getService().submitCopy(createCommand("key"));
        world.runFor(MILLISECONDS.toNanos(125));

        assertThat(copy.exceptionNow())
                .isInstanceOfSatisfying(
                        ServiceException.class,
                        error -> assertThat(error.getKind()).isEqualTo(ServiceException.Kind.OVERLOADED));
        assertThat(leader.getArchive().findReceipt("alice", "key")).isNull();
        assertThat(follower.getCount("interlock.shed.requests")).isZero();
    }

    @Test
    void replaysTheAnswerToALateCopyAsSoonAsTheLeaderIsLost() {
        Decision first = (Decision) group.awaitResult(leader.getService().submitRequest(createCommand("key")));
        CompletableFuture<Resource> copy = follower.getService().submitCopy(createCommand("key"));
        world.runFor(ONE_WAY_DELAY_NS);
        assertThat(copy).isNotDone();

        leader.getProcess().kill();
        world.runFor(ONE_WAY_DELAY_NS + MILLISECONDS.toNanos(2));

        assertThat(copy).isCompletedWithValue(first.markReplayed());
    }

    @Test
    void decidesACopyOnceAtTheSuccessor() {
        leader.getProcess().pause();
        List<CompletableFuture<Resource>> copies = group.getFollowers().stream()
                .map(replica -> replica.getService().submitCopy(createCommand("key")))
                .toList();

        assertThat(copies.stream().map(group::awaitResult).distinct())
                .singleElement()
                .isInstanceOf(Decision.class);
        assertThat(group.getReplicas()).allMatch(replica -> replica.getCount("interlock.replayed.requests") == 0);
    }

    @Test
    void shedsCopiesLongBeforeRequests() {
        List<CompletableFuture<Resource>> copies = IntStream.range(
                        0, ReplicaSettings.DEFAULT_MAX_PENDING_REQUESTS_PER_USER)
                .mapToObj(index -> follower.getService().submitCopy(createCommand("copy" + index)))
                .toList();

        assertThat(copies).filteredOn(copy -> !copy.isDone()).hasSize(copies.size() / 4);
        assertThat(group.awaitResult(follower.getService().submitRequest(createCommand("key"))))
                .isInstanceOf(Decision.class);
    }

    private static Submission createCommand(String requestId) {
        return new Submission("alice", new Request.Command(requestId, "Q0", Action.CLOSE, false, null, false));
    }
}
