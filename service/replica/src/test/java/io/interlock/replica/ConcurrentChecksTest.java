package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.simulation.LogObserver;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Commands while the leader's workers are paused. All durations are simulated time. No station reports, so each closing is
 * refused and an opening is permitted.
 */
class ConcurrentChecksTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addBreaker("Q0", "bus", "bay0", Position.OPEN)
            .addBreaker("Q1", "bus", "bay1", Position.OPEN)
            .addBreaker("Q2", "bus", "bay2", Position.OPEN)
            .buildDefinition();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 3, MODEL, RuleModes.DEFAULTS);
    private final List<Append> appends = new ArrayList<>();
    private SimulatedReplica leader;
    private SimulatedReplica follower;

    private record Append(String replicaId, String requestId, EntryContent.Answer answer) {}

    @BeforeEach
    void pauseWorkers() {
        group.waitUntil("ready replicas", group::areAllReady);
        leader = group.getLeader();
        follower = group.getFollowers().getFirst();
        // The leader transfers leadership only to a follower that has reported its readiness.
        advanceTime(1_000);
        leader.getWorker().pause();
        group.addObserver(new LogObserver() {
            @Override
            public void onAppend(String replicaId, LogEntry entry) {
                if (entry.content() instanceof EntryContent.Answer answer) {
                    appends.add(new Append(
                            replicaId, answer.receipt().submission().request().requestId(), answer));
                }
            }
        });
    }

    @AfterEach
    void checkErrorCounters() {
        advanceTime(100);
        assertThat(group.getReplicas())
                .allMatch(replica -> replica.getCount("interlock.sequencer.errors") == 0
                        && replica.getCount("interlock.verification.mismatches") == 0);
    }

    @Test
    void commitsOtherRequestsDuringACheck() {
        CompletableFuture<Resource> call = submitOpening(follower, "key", "Q0");
        advanceTime(10);

        group.awaitResult(submitRequest(leader, new Request.NoOperation("other")));
        assertThat(call).isNotDone();
        resumeWorkers();

        assertThat(getDecision(call).outcome()).isEqualTo(Outcome.PERMITTED);
        assertThat(appends).map(Append::requestId).containsExactly("other", "key");
        assertThat(leader.getCount("interlock.exclusive.checks")).isZero();
    }

    @Test
    void logsConcurrentChecksOnOneVersionAndFollowersVerifyThem() {
        List<CompletableFuture<Resource>> calls = Stream.of("Q0", "Q1", "Q2")
                .map(device -> submitOpening(leader, device, device))
                .toList();
        advanceTime(10);

        resumeWorkers();

        assertThat(calls)
                .map(call -> getDecision(call).networkVersion())
                .containsOnly(getDecision(calls.getFirst()).networkVersion());
        assertThat(appends)
                .map(append -> append.answer().check().pendingCommands().size())
                .containsExactly(0, 1, 2);
        assertThat(follower.getCount("interlock.verified.decisions")).isEqualTo(3);
        assertThat(leader.getCount("interlock.repeated.checks")).isZero();
    }

    @Test
    void decidesTheRequestsForOneDeviceInOrder() {
        List<CompletableFuture<Resource>> calls = Stream.of("a", "b", "c")
                .map(key -> submitOpening(leader, key, "Q0"))
                .toList();
        advanceTime(10);

        resumeWorkers();

        assertThat(calls)
                .map(call -> getDecision(call).outcome())
                .containsExactly(Outcome.PERMITTED, Outcome.REFUSED, Outcome.REFUSED);
        assertThat(leader.getCount("interlock.repeated.checks")).isZero();
    }

    @Test
    void retriesDuringACheckShareItsResult() {
        List<CompletableFuture<Resource>> calls = Stream.of(follower, leader, follower)
                .map(replica -> submitOpening(replica, "key", "Q0"))
                .toList();
        advanceTime(30);
        assertThat(calls).noneMatch(CompletableFuture::isDone);

        resumeWorkers();

        assertThat(calls)
                .map(call -> getDecision(call).markReplayed())
                .containsOnly(getDecision(calls.getFirst()).markReplayed());
        assertThat(appends).hasSize(1);
    }

    @Test
    void decidesOnlyOneOfTwoConcurrentRequestsWithTheSameKey() {
        List<CompletableFuture<Resource>> calls =
                List.of(submitOpening(leader, "key", "Q0"), submitOpening(leader, "key", "Q1"));
        advanceTime(10);

        resumeWorkers();

        assertThat(getDecision(calls.getFirst()).outcome()).isEqualTo(Outcome.PERMITTED);
        assertThat(calls.getLast().exceptionNow())
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("already used for a different request");
        assertThat(appends).hasSize(1);

        // The rejected command is no longer pending.
        group.awaitResult(submitOpening(leader, "next", "Q2"));
        assertThat(appends.getLast().answer().check().pendingCommands()).isEmpty();
    }

    @Test
    void logsAnEmptyEntryWhileAHoldWaitsForItsCheck() {
        CompletableFuture<Resource> hold =
                submitRequest(leader, new Request.AddTag("hold", TagKind.HOLD, null, "bay1", null, "crew"));
        group.awaitResult(submitRequest(leader, new Request.NoOperation("empty")));
        assertThat(hold).isNotDone();

        resumeWorkers();

        assertThat(hold.resultNow()).isInstanceOf(Tag.class);
        assertThat(leader.getCount("interlock.repeated.checks")).isZero();
    }

    @Test
    void defersAnApprovalThatWouldOutdateTheCheckOfATag() {
        List<CompletableFuture<Resource>> calls = List.of(
                submitOpening(leader, "opening", "Q0"),
                submitRequest(
                        leader,
                        new Request.AddTag("earth", TagKind.PORTABLE_EARTH, null, "bay1", null, "crew", true, null)));
        advanceTime(10);

        resumeWorkers();

        assertThat(calls).allMatch(CompletableFuture::isDone);
        assertThat(appends).map(Append::requestId).containsExactly("earth", "opening");
        assertThat(leader.getCount("interlock.repeated.checks")).isOne();
    }

    @Test
    void checksACommandOnTheStateThreadAfterThreeOutdatedChecks() {
        CompletableFuture<Resource> call = submitOpening(leader, "key", "Q0");
        advanceTime(10);

        for (int count = 0; count < 3; count++) {
            assertThat(call).isNotDone();
            // The leader's clock advances between the end of the worker's check and the pass that takes its result.
            leader.getWorker().resume();
            leader.getWorker().pause();
            leader.getProcess()
                    .execute(() ->
                            leader.getProcess().advanceClock(MILLISECONDS.toNanos(ConcurrentCheck.MAX_AGE_MS + 1)));
            advanceTime(30);
        }

        assertThat(getDecision(call).outcome()).isEqualTo(Outcome.PERMITTED);
        assertThat(leader.getCount("interlock.repeated.checks")).isEqualTo(3);
        assertThat(leader.getCount("interlock.exclusive.checks")).isOne();
    }

    @Test
    void decidesAnEasyCommandThatHasWaitedBeyondItsTimeout() {
        CompletableFuture<Resource> call = submitOpening(leader, "key", "Q0");
        advanceTime(900);

        resumeWorkers();

        assertThat(getDecision(call).outcome()).isEqualTo(Outcome.PERMITTED);
    }

    @Test
    void onlyTheNextLeaderDecidesAfterTheEndOfTheTerm() {
        CompletableFuture<Resource> call = submitOpening(follower, "key", "Q0");
        advanceTime(10);

        group.awaitResult(leader.getLog().transferLeadershipTo(follower.getId()));
        assertThat(group.awaitResult(call)).isInstanceOf(Decision.class);
        long attemptCount = leader.countDecisionAttempts();
        resumeWorkers();

        assertThat(leader.countDecisionAttempts()).isEqualTo(attemptCount);
        assertThat(appends).map(Append::replicaId).containsExactly(follower.getId());
    }

    @Test
    void answersInTimeIfTheLeaderFailsDuringTheCheck() {
        CompletableFuture<Resource> call = submitOpening(follower, "key", "Q0");
        advanceTime(100);
        assertThat(call).isNotDone();

        leader.cutPower();
        advanceTime(150);

        assertThat(getDecision(call).outcome()).isEqualTo(Outcome.PERMITTED);
    }

    private void resumeWorkers() {
        leader.getWorker().resume();
        advanceTime(100);
    }

    private void advanceTime(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }

    private static Decision getDecision(CompletableFuture<Resource> call) {
        return (Decision) call.resultNow();
    }

    private static CompletableFuture<Resource> submitOpening(
            SimulatedReplica replica, String requestId, String device) {
        return submitRequest(replica, new Request.Command(requestId, device, Action.OPEN, false, null, false));
    }

    private static CompletableFuture<Resource> submitRequest(SimulatedReplica replica, Request request) {
        return replica.getService().submitRequest(new Submission("alice", request));
    }
}
