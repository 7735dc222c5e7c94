package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader after a flood of refused commands. No station reports, so each closing is refused and an opening is permitted. */
class ParallelRefusalsTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addBreaker("Q0", "bus", "bay", Position.OPEN)
            .buildDefinition();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 3, MODEL, RuleModes.DEFAULTS);
    private final List<String> committedKeys = new ArrayList<>();
    private SimulatedReplica leader;
    private SimulatedReplica follower;
    private long floodRefusalCount;

    @BeforeEach
    void floodLeader() {
        group.waitUntil("ready replicas", group::areAllReady);
        leader = group.getLeader();
        follower = group.getFollowers().getFirst();
        submitClosings(
                IntStream.range(0, 2_000).mapToObj(index -> "flood" + index).toArray(String[]::new));
        advanceTime(1_100);
        floodRefusalCount = leader.getCount("interlock.parallel.refusals");
        group.addObserver(new LogObserver() {
            @Override
            public void onCommit(String replicaId, LogEntry entry) {
                if (replicaId.equals(follower.getId()) && entry.content() instanceof EntryContent.Answer answer) {
                    committedKeys.add(answer.receipt().submission().request().requestId());
                }
            }
        });
    }

    @AfterEach
    void checkLog() {
        advanceTime(100);
        assertThat(committedKeys).doesNotHaveDuplicates();
        for (SimulatedReplica replica : group.getReplicas()) {
            assertThat(replica.getCount("interlock.sequencer.errors")).isZero();
            assertThat(replica.getCount("interlock.verification.mismatches")).isZero();
        }
    }

    @Test
    void refusesOnTheStateThatIncludesAnUncommittedPermit() {
        List<CompletableFuture<Resource>> calls = new ArrayList<>();
        group.getFollowers().forEach(replica -> replica.getProcess().pause());
        calls.add(submitCommand(leader, "opening", Action.OPEN));
        advanceTime(5);
        calls.addAll(submitClosings("a", "b", "c"));
        advanceTime(5);
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        group.getFollowers().forEach(replica -> replica.getProcess().resume());

        List<Decision> decisions = calls.stream().map(this::awaitDecision).toList();

        assertThat(countParallelRefusals()).isEqualTo(2);
        assertThat(decisions).map(Decision::networkVersion).isSorted().doesNotHaveDuplicates();
        assertThat(decisions.subList(1, 4))
                .flatMap(Decision::reasons)
                .map(Reason::code)
                .containsOnly(ReasonCode.DEVICE_RESERVED);
    }

    @Test
    void permitsOnlyOneOfTheCommandsThatEachPassOnAWorker() {
        List<CompletableFuture<Resource>> calls = Stream.of("a", "b", "c")
                .map(key -> submitCommand(leader, key, Action.OPEN))
                .toList();
        submitClosings("last");

        assertThat(calls)
                .map(call -> awaitDecision(call).outcome())
                .containsExactly(Outcome.PERMITTED, Outcome.REFUSED, Outcome.REFUSED);
        advanceTime(100);
        assertThat(committedKeys).containsExactly("last", "a", "b", "c");
    }

    @Test
    void permitsADelegatedCommandWithoutWaitingForTheCommitOfItsTick() {
        group.getFollowers().forEach(replica -> replica.getProcess().pause());
        CompletableFuture<Resource> opening = submitCommand(leader, "opening", Action.OPEN);
        CompletableFuture<Resource> retry = submitCommand(leader, "opening", Action.OPEN);
        advanceTime(5);
        CompletableFuture<Resource> laterOpening = submitCommand(leader, "later", Action.OPEN);
        advanceTime(5);
        assertThat(List.of(opening, retry)).noneMatch(CompletableFuture::isDone);
        group.getFollowers().forEach(replica -> replica.getProcess().resume());

        assertThat(awaitDecision(opening).outcome()).isEqualTo(Outcome.PERMITTED);
        assertThat(awaitDecision(retry)).isEqualTo(awaitDecision(opening).markReplayed());
        assertThat(awaitDecision(laterOpening).outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void repetitionsOfADelegatedCommandWaitForItsRefusal() {
        leader.getWorker().pause();
        CompletableFuture<Resource> call = submitClosings("key", "last").getFirst();
        CompletableFuture<Resource> retryAtCommit =
                call.thenCompose(reply -> submitCommand(leader, "key", Action.CLOSE));
        advanceTime(5);
        CompletableFuture<Resource> retry = submitCommand(follower, "key", Action.CLOSE);
        CompletableFuture<Resource> otherCommand = submitCommand(leader, "key", Action.OPEN);
        advanceTime(30);
        assertThat(committedKeys).isEmpty();

        leader.getWorker().resume();
        advanceTime(100);

        assertThat(countParallelRefusals()).isOne();
        assertThat(List.of(retry, retryAtCommit))
                .map(this::awaitDecision)
                .containsOnly(awaitDecision(call).markReplayed());
        assertThat(otherCommand.exceptionNow()).hasMessageContaining("already used for a different request");
    }

    @Test
    void onlyTheNextLeaderDecidesAfterTheEndOfTheTerm() {
        leader.getWorker().pause();
        List<CompletableFuture<Resource>> calls = submitClosings("a", "b");
        advanceTime(5);

        group.awaitResult(leader.getLog().transferLeadershipTo(follower.getId()));
        calls.forEach(this::awaitDecision);
        leader.getWorker().resume();
        advanceTime(100);

        assertThat(committedKeys).containsExactly("a", "b");
        assertThat(countParallelRefusals()).isZero();
    }

    @Test
    void stopsDelegatingOnceRefusalsAreRare() {
        advanceTime(2_100);

        submitClosings("a", "b").forEach(this::awaitDecision);

        assertThat(countParallelRefusals()).isZero();
    }

    @Test
    void startsDelegatingWithinABurst() {
        advanceTime(2_100);

        submitClosings(IntStream.range(0, 200)
                        .mapToObj(index -> "burst" + index)
                        .toArray(String[]::new))
                .forEach(this::awaitDecision);

        assertThat(countParallelRefusals()).isGreaterThan(100);
    }

    private List<CompletableFuture<Resource>> submitClosings(String... keys) {
        return Stream.of(keys)
                .map(key -> submitCommand(leader, key, Action.CLOSE))
                .toList();
    }

    private static CompletableFuture<Resource> submitCommand(SimulatedReplica replica, String key, Action action) {
        return replica.getService()
                .submitRequest(new Submission("alice", new Request.Command(key, "Q0", action, false, null, false)));
    }

    private Decision awaitDecision(CompletableFuture<Resource> call) {
        return (Decision) group.awaitResult(call);
    }

    private long countParallelRefusals() {
        return leader.getCount("interlock.parallel.refusals") - floodRefusalCount;
    }

    private void advanceTime(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }
}
