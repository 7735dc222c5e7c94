package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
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
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.simulation.LogObserver;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Requests that exceed the work limit of the state thread, while the leader's worker is paused. All durations are
 * simulated time. The check of a portable earth at n0 must follow the whole chain of transformers to the source, and
 * once node by node, because no contraction serves the search for a boundary load:
 *
 * <pre>
 * n0 --T0-- n1 --T1-- ... source G        bus --Q0-- bay
 * </pre>
 */
class HardRequestsTest {
    private static final int TRANSFORMER_COUNT = 48_000;
    private static final long ANSWER_DEADLINE_MS = 250;
    private static final ModelDefinition MODEL = createModel();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 3, MODEL, RuleModes.DEFAULTS);
    private final List<Append> appends = new ArrayList<>();
    private SimulatedReplica leader;
    private SimulatedReplica follower;

    private record Append(String replicaId, String requestId) {}

    @BeforeEach
    void pauseWorker() {
        group.waitUntil("ready replicas", group::areAllReady);
        leader = group.getLeader();
        follower = group.getFollowers().getFirst();
        group.awaitResult(submitEasyRequest("first"));
        // The leader transfers leadership only to a follower that has reported its readiness.
        advanceTime(1_000);
        leader.getWorker().pause();
        group.addObserver(new LogObserver() {
            @Override
            public void onAppend(String replicaId, LogEntry entry) {
                if (entry.content() instanceof EntryContent.Answer answer) {
                    appends.add(new Append(
                            replicaId, answer.receipt().submission().request().requestId()));
                }
            }
        });
    }

    @AfterEach
    void checkErrorCounters() {
        assertThat(group.getReplicas()).allMatch(replica -> replica.getCount("interlock.sequencer.errors") == 0);
    }

    @Test
    void decidesOtherRequestsDuringASearch() {
        CompletableFuture<Resource> call = startSearch();

        assertThat(group.awaitResult(submitEasyRequest("easy"))).isInstanceOf(Decision.class);
        assertThat(call).isNotDone();
        leader.getWorker().resume();
        advanceTime(30);

        assertThat(call.resultNow()).isInstanceOf(Tag.class);
        assertThat(appends).map(Append::requestId).containsExactly("easy", "key");
    }

    @Test
    void retriesDuringASearchShareItsResult() {
        List<CompletableFuture<Resource>> calls =
                List.of(startSearch(), submitEarth(leader, "key", "crew"), submitEarth(follower, "key", "crew"));
        advanceTime(30);
        assertThat(calls).noneMatch(CompletableFuture::isDone);

        drainWorker();

        assertThat(calls)
                .map(CompletableFuture::resultNow)
                .containsOnly(calls.getFirst().resultNow());
        assertThat(appends).hasSize(1);
        assertThat(countHardRequests()).isOne();
    }

    @Test
    void decidesOnlyOneOfTwoHardRequestsWithTheSameKey() {
        List<CompletableFuture<Resource>> calls = List.of(startSearch(), submitEarth(leader, "key", "another crew"));
        advanceTime(30);

        drainWorker();

        assertThat(calls).allMatch(CompletableFuture::isDone);
        assertThat(calls)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .singleElement()
                .satisfies(HardRequestsTest::assertKeyConflict);
        assertThat(appends).hasSize(1);
    }

    @Test
    void rejectsAHardRequestWhoseKeyWasUsedDuringItsSearch() {
        CompletableFuture<Resource> call = startSearch();
        assertThat(group.awaitResult(submitEasyRequest("key"))).isInstanceOf(Decision.class);

        drainWorker();

        assertKeyConflict(call);
        assertThat(appends).hasSize(1);
    }

    @Test
    void delegatesNoCommandWithTheKeyOfAHardRequest() {
        leader.getWorker().resume();
        for (int round = 0; round < 1_000 && leader.getCount("interlock.parallel.refusals") == 0; round++) {
            IntStream.range(50 * round, 50 * (round + 1))
                    .mapToObj(index -> submitEasyRequest("flood" + index))
                    .toList()
                    .forEach(group::awaitResult);
            advanceTime(10);
        }
        long refusalCount = leader.getCount("interlock.parallel.refusals");
        leader.getWorker().pause();
        CompletableFuture<Resource> call = startSearch();

        List.of(submitEasyRequest("key"), submitEasyRequest("delegated"), submitEasyRequest("last"))
                .forEach(command -> assertThat(command).isNotDone());
        advanceTime(ANSWER_DEADLINE_MS);
        drainWorker();

        assertKeyConflict(call);
        assertThat(leader.getCount("interlock.parallel.refusals")).isEqualTo(refusalCount + 1);
    }

    @Test
    void answersAtTheTimeoutAndIgnoresTheLateWorker() {
        CompletableFuture<Resource> call = startSearch();
        CompletableFuture<Resource> retry = submitEarth(leader, "key", "crew");
        advanceTime(100);
        assertThat(call).isNotDone();

        advanceTime(ANSWER_DEADLINE_MS - 100);
        assertThat(call.resultNow()).isInstanceOf(Tag.class).isEqualTo(retry.resultNow());

        drainWorker();
        assertThat(appends).hasSize(1);
    }

    @Test
    void onlyTheNextLeaderDecidesAfterTheEndOfTheTerm() {
        CompletableFuture<Resource> call = startSearch();

        group.awaitResult(leader.getLog().transferLeadershipTo(follower.getId()));
        assertThat(group.awaitResult(call)).isInstanceOf(Tag.class);
        long attemptCount = leader.countDecisionAttempts();
        drainWorker();

        assertThat(leader.countDecisionAttempts()).isEqualTo(attemptCount);
        assertThat(appends).containsExactly(new Append(follower.getId(), "key"));
    }

    @Test
    void answersInTimeIfTheLeaderFailsDuringTheSearch() {
        group.getFollowers().forEach(replica -> replica.getWorker().pause());
        CompletableFuture<Resource> call = submitEarth(follower, "key", "crew");
        advanceTime(100);
        assertThat(call).isNotDone();

        leader.cutPower();
        advanceTime(ANSWER_DEADLINE_MS - 100);

        assertThat(call).isCompletedWithValueMatching(Tag.class::isInstance);
    }

    @Test
    void answersEachRequestOnceWhileAllWorkersAreBusy() {
        List<String> keys =
                IntStream.range(0, 12).mapToObj(index -> "key" + index).toList();
        List<CompletableFuture<Resource>> calls =
                keys.stream().map(key -> submitEarth(follower, key, "crew")).toList();

        advanceTime(ANSWER_DEADLINE_MS);
        assertThat(calls).allMatch(CompletableFuture::isDone);
        drainWorker();

        assertThat(countHardRequests()).isEqualTo(keys.size());
        assertThat(calls).map(CompletableFuture::resultNow).doesNotHaveDuplicates();
        assertThat(appends).map(Append::requestId).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void shedsHardRequestsBeyondAShortBacklog() {
        List<CompletableFuture<Resource>> calls = IntStream.range(0, 30)
                .mapToObj(index -> submitEarth(follower, "key" + index, "crew"))
                .toList();
        advanceTime(30);

        assertThat(calls)
                .filteredOn(CompletableFuture::isDone)
                .hasSize(12)
                .allMatch(call -> call.exceptionNow() instanceof ServiceException error
                        && error.getKind() == ServiceException.Kind.OVERLOADED);
        assertThat(group.awaitResult(submitEasyRequest("easy"))).isInstanceOf(Decision.class);
        drainWorker();
        assertThat(appends).hasSize(19);
    }

    @Test
    void busyLeaderOffloadsSearchesUntilOneWaitsForEachOtherWorker() {
        leader.setDecisionDurationMs(10);
        IntStream.range(0, 11).forEach(index -> group.awaitResult(submitEasyRequest("slow" + index)));
        assertThat(leader.getCount("interlock.offloaded.requests")).isZero();
        List<CompletableFuture<Resource>> offloaded = IntStream.range(0, 3)
                .mapToObj(index -> submitEasyRequest("offloaded" + index))
                .toList();
        leader.setDecisionDurationMs(0);

        assertThat(group.awaitResult(submitEasyRequest("inline"))).isInstanceOf(Decision.class);
        assertThat(offloaded).noneMatch(CompletableFuture::isDone);
        drainWorker();
        assertThat(offloaded).map(CompletableFuture::resultNow).hasOnlyElementsOfType(Decision.class);

        group.awaitResult(submitEasyRequest("idle"));
        assertThat(leader.getCount("interlock.offloaded.requests")).isEqualTo(3);
    }

    @Test
    void decidesAnOffloadedRequestThatNoWorkerStarts() {
        leader.setDecisionDurationMs(10);
        IntStream.range(0, 11).forEach(index -> group.awaitResult(submitEasyRequest("slow" + index)));
        leader.setDecisionDurationMs(0);

        CompletableFuture<Resource> easy = submitEasyRequest("easy");
        advanceTime(40);

        assertThat(leader.getCount("interlock.offloaded.requests")).isOne();
        assertThat(easy.resultNow()).isInstanceOf(Decision.class);
        drainWorker();
        assertThat(appends).map(Append::requestId).endsWith("easy").doesNotHaveDuplicates();
    }

    private CompletableFuture<Resource> startSearch() {
        CompletableFuture<Resource> call = submitEarth(follower, "key", "crew");
        group.waitUntil("a hard request", () -> countHardRequests() == 1);
        return call;
    }

    /** Runs the queued tasks of the worker, and every timer of a search. */
    private void drainWorker() {
        leader.getWorker().resume();
        advanceTime(ANSWER_DEADLINE_MS);
    }

    private void advanceTime(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }

    private long countHardRequests() {
        return leader.getCount("interlock.hard.requests");
    }

    private CompletableFuture<Resource> submitEasyRequest(String requestId) {
        Request request = new Request.Command(requestId, "Q0", Action.CLOSE, false, null, false);
        return leader.getService().submitRequest(new Submission("alice", request));
    }

    private static CompletableFuture<Resource> submitEarth(SimulatedReplica replica, String requestId, String note) {
        Request request = new Request.AddTag(requestId, TagKind.PORTABLE_EARTH, null, "n0", null, note, true, null);
        return replica.getService().submitRequest(new Submission("alice", request));
    }

    private static void assertKeyConflict(CompletableFuture<Resource> call) {
        assertThat(call.exceptionNow())
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("already used for a different request");
    }

    private static ModelDefinition createModel() {
        TestNetworkBuilder builder = new TestNetworkBuilder().addBreaker("Q0", "bus", "bay", Position.OPEN);
        for (int index = 0; index < TRANSFORMER_COUNT; index++) {
            builder.addTransformer("T" + index, "n" + index, "n" + (index + 1));
        }
        return builder.addSource("G", "n" + TRANSFORMER_COUNT).buildDefinition();
    }
}
