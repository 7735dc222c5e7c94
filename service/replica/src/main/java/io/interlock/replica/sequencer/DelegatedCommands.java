package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Receipt;
import io.interlock.core.decider.RefusalDecider;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.commit.ContextPool;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.peer.OperationResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Refuses commands in parallel while refusals are frequent. The state thread reserves a version with a tick and continues.
 * A worker decides the command on exactly the preceding state, and a refusal replaces the tick before it is appended. Any
 * other command returns to the state thread in order, and at once, so that few of the worker's reads have changed. Used on that thread. See journal/parallel-refusals.md.
 */
final class DelegatedCommands {
    /** Fewer refusals in an interval do not repay the hand-offs that delegation adds to each permit. */
    private static final int MIN_REFUSALS_PER_INTERVAL = 50;

    /** Short, because a burst lasts one second. */
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(100);

    private static final long ENABLED_DURATION_NS = SECONDS.toNanos(2);

    /** The log waits for each delegated command, so a worker with this backlog gets none. */
    private static final int MAX_PENDING_COMMANDS = 32;

    /** Waking a worker costs the state thread a system call, so each gets this many commands before the next one. */
    private static final int COMMANDS_PER_TURN = 4;

    private final ReplicaContext context;
    private final AppendPipeline pipeline;
    private final SpeculativeState speculative;

    /** For the key of each command that a worker has, or whose refusal is uncommitted, the later requests with that key. */
    private final Map<ReceiptKey, List<QueuedRequest>> repetitionsByKey = new HashMap<>();

    private final Queue<QueuedRequest> returnedRequests = new ArrayDeque<>();

    /** In the order of their ticks, from the first one that is neither refused nor returned. */
    private final Queue<Delegation> delegations = new ArrayDeque<>();

    private final List<RefusalWorker> workers;
    private long enabledUntilNs;
    private long intervalStartNs;
    private int refusalCount;

    private record Delegation(QueuedRequest request, CompletableFuture<AppliedEntry> result) {}

    DelegatedCommands(
            ReplicaContext context,
            ContextPool contexts,
            AppendPipeline pipeline,
            SpeculativeState speculative,
            Runnable passScheduler) {

        this.context = context;
        this.pipeline = pipeline;
        this.speculative = speculative;
        intervalStartNs = context.getLoop().getMonotonicTimeNs();
        enabledUntilNs = intervalStartNs;
        workers = context.environment().refusalThreads().stream()
                .map(thread -> new RefusalWorker(context, contexts, thread, passScheduler))
                .toList();
    }

    boolean isEnabled() {
        return !workers.isEmpty() && context.getLoop().getMonotonicTimeNs() - enabledUntilNs < 0;
    }

    /** Takes the {@code receipt} of each decided request. */
    void countRefusal(Receipt receipt) {
        if (!RefusalDecider.isRefusal(receipt)) {
            return;
        }
        long nowNs = context.getLoop().getMonotonicTimeNs();
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            intervalStartNs = nowNs;
            refusalCount = 0;
        }
        if (++refusalCount >= MIN_REFUSALS_PER_INTERVAL) {
            enabledUntilNs = nowNs + ENABLED_DURATION_NS;
        }
    }

    /** Returns whether {@link #tryDelegate} can succeed for {@code request}. */
    boolean canDelegate(QueuedRequest request) {
        return isEnabled() && RefusalDecider.isEligible(request.submission().request());
    }

    /**
     * Returns false if no worker can take {@code request}, whose key no logged or undecided request may have. Otherwise
     * the caller must call {@link #sendAssignments} in the same task.
     */
    boolean tryDelegate(QueuedRequest request) {
        ReceiptKey key = ReceiptKey.of(request.submission());
        RefusalWorker worker = selectWorker();
        if (key == null || worker == null) {
            return false;
        }
        CompletableFuture<AppliedEntry> result = worker.assignCommand(speculative.appendTick(), request.submission());
        context.getTracer().enterPhase(request.submission(), RequestPhase.SEARCHING);
        delegations.add(new Delegation(request, result));
        pipeline.replaceLastEntry(result);
        repetitionsByKey.put(key, new ArrayList<>());
        pipeline.runAfterCommit(() -> handleCommit(request, result.join()));
        return true;
    }

    /** Returns true, and keeps {@code request} for later, if a delegated command has its key. */
    boolean deferRepetition(QueuedRequest request) {
        List<QueuedRequest> repetitions =
                repetitionsByKey.isEmpty() ? null : repetitionsByKey.get(ReceiptKey.of(request.submission()));
        return repetitions != null && repetitions.add(request);
    }

    /** Returns whether no worker can take a command until one has ended its batch, which schedules a pass. */
    boolean areWorkersFull() {
        return !delegations.isEmpty() && selectWorker() == null;
    }

    boolean hasReturnedRequest() {
        while (!delegations.isEmpty() && delegations.element().result().isDone()) {
            if (delegations.element().result().join().entry().content() instanceof EntryContent.Tick) {
                return true;
            }
            delegations.remove();
        }
        return !returnedRequests.isEmpty();
    }

    /** Requires {@link #hasReturnedRequest}. */
    QueuedRequest takeReturnedRequest() {
        if (!returnedRequests.isEmpty()) {
            return returnedRequests.remove();
        }
        QueuedRequest command = delegations.remove().request();
        releaseKey(command);
        return command;
    }

    void sendAssignments() {
        workers.forEach(RefusalWorker::sendAssignments);
    }

    private void releaseKey(QueuedRequest command) {
        returnedRequests.addAll(Objects.requireNonNull(repetitionsByKey.remove(ReceiptKey.of(command.submission()))));
    }

    private @Nullable RefusalWorker selectWorker() {
        RefusalWorker selected = null;
        int minTurnCount = MAX_PENDING_COMMANDS / COMMANDS_PER_TURN;
        for (RefusalWorker worker : workers) {
            int turnCount = worker.getPendingCommandCount() / COMMANDS_PER_TURN;
            if (turnCount < minTurnCount) {
                selected = worker;
                minTurnCount = turnCount;
            }
        }
        return selected;
    }

    private void handleCommit(QueuedRequest request, AppliedEntry applied) {
        if (applied.entry().content() instanceof EntryContent.Answer answer) {
            countRefusal(answer.receipt());
            context.metrics().parallelRefusals().increment();
            // The committed state has the entry, but may not have applied it yet.
            speculative.getRecords().addRecords(applied.successor().getNumber(), applied.effects());
            request.callback()
                    .accept(new OperationResult.Committed(answer.receipt().reply()));
            releaseKey(request);
        }
    }
}
