package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Event;
import io.interlock.core.decider.RefusalDecider;
import io.interlock.core.state.Effects;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.archiving.ReceiptKey;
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
    /** Fewer refusals in an interval cost less than the workers' copies of the state. */
    private static final int MIN_REFUSALS_PER_INTERVAL = 1_000;

    private static final long INTERVAL_NS = SECONDS.toNanos(1);

    /** The log waits for each delegated command, so a worker with this backlog gets none. */
    private static final int MAX_PENDING_COMMANDS = 32;

    private static final int MAX_PENDING_ENTRIES = 256;

    /** Waking a worker costs the state thread a system call, so each gets this many commands before the next one. */
    private static final int COMMANDS_PER_TURN = 4;

    /** Workers with this backlog are discarded. */
    private static final int MAX_LAG_ENTRIES = 40_000;

    private final ReplicaContext context;
    private final AppendPipeline pipeline;
    private final SpeculativeState speculative;
    private final Runnable passScheduler;

    /** For the key of each command that a worker has, or whose refusal is uncommitted, the later requests with that key. */
    private final Map<ReceiptKey, List<QueuedRequest>> repetitionsByKey = new HashMap<>();

    private final Queue<QueuedRequest> returnedRequests = new ArrayDeque<>();

    /** In the order of their ticks, from the first one that is neither refused nor returned. */
    private final Queue<Delegation> delegations = new ArrayDeque<>();

    private List<RefusalWorker> workers = List.of();
    private long intervalStartNs;
    private int refusalCount;

    private record Delegation(QueuedRequest request, CompletableFuture<LogEntry> result) {}

    DelegatedCommands(
            ReplicaContext context, AppendPipeline pipeline, SpeculativeState speculative, Runnable passScheduler) {
        this.passScheduler = passScheduler;
        this.context = context;
        this.pipeline = pipeline;
        this.speculative = speculative;
        intervalStartNs = context.getLoop().getMonotonicTimeNs();
        pipeline.setEntryListener(this::addEntry);
    }

    /** Starts or discards the workers at the end of an interval. Call it periodically. */
    void updateWorkers() {
        long nowNs = context.getLoop().getMonotonicTimeNs();
        if (nowNs - intervalStartNs < INTERVAL_NS) {
            return;
        }
        if (refusalCount < MIN_REFUSALS_PER_INTERVAL
                || workers.stream().anyMatch(worker -> worker.getPendingEntryCount() > MAX_LAG_ENTRIES)) {
            workers = List.of();
        } else if (workers.isEmpty()) {
            workers = context.environment().refusalThreads().stream()
                    .map(thread -> new RefusalWorker(context, thread, passScheduler))
                    .toList();
            pipeline.streamUncommittedEntries().forEach(this::addEntry);
        }
        intervalStartNs = nowNs;
        refusalCount = 0;
    }

    boolean hasWorkers() {
        return !workers.isEmpty();
    }

    /** Returns whether {@link #tryDelegate} can succeed for {@code request}. */
    boolean canDelegate(QueuedRequest request) {
        return hasWorkers() && RefusalDecider.isEligible(request.submission().request());
    }

    /**
     * Returns false if no worker can take {@code request}, whose key no logged or undecided request may have. Otherwise
     * the caller must call {@link #sendEntries} in the same task.
     */
    boolean tryDelegate(QueuedRequest request) {
        ReceiptKey key = ReceiptKey.of(request.submission());
        RefusalWorker worker = selectWorker();
        if (key == null || worker == null) {
            return false;
        }
        speculative.advanceTime().decideReport(new EntryContent.Tick());
        CompletableFuture<LogEntry> result = worker.assignToLastEntry(request.submission());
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
            if (delegations.element().result().join().content() instanceof EntryContent.Tick) {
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

    void sendEntries() {
        workers.forEach(RefusalWorker::sendEntries);
    }

    private void releaseKey(QueuedRequest command) {
        returnedRequests.addAll(Objects.requireNonNull(repetitionsByKey.remove(ReceiptKey.of(command.submission()))));
    }

    private void addEntry(LogEntry entry) {
        workers.forEach(worker -> worker.addEntry(entry));
        if (entry.content() instanceof EntryContent.Answer answer && RefusalDecider.isRefusal(answer.receipt())) {
            refusalCount++;
        }
    }

    private @Nullable RefusalWorker selectWorker() {
        RefusalWorker selected = null;
        int minTurnCount = MAX_PENDING_COMMANDS / COMMANDS_PER_TURN;
        for (RefusalWorker worker : workers) {
            int turnCount = worker.getPendingCommandCount() / COMMANDS_PER_TURN;
            if (turnCount < minTurnCount && worker.hasState() && worker.getPendingEntryCount() < MAX_PENDING_ENTRIES) {
                selected = worker;
                minTurnCount = turnCount;
            }
        }
        return selected;
    }

    private void handleCommit(QueuedRequest request, LogEntry entry) {
        if (entry.content() instanceof EntryContent.Answer answer) {
            refusalCount++;
            context.metrics().parallelRefusals().increment();
            // The committed state has the entry, but may not have applied it yet.
            long version = entry.predecessorVersion() + 1;
            List<Event> events = List.of(
                    new Event(version, entry.wallTimeMs(), answer.receipt().reply()));
            speculative
                    .getRecords()
                    .addRecords(version, new Effects(true, answer.receipt(), events, List.of(), null, false));
            request.callback()
                    .accept(new OperationResult.Committed(answer.receipt().reply()));
            releaseKey(request);
        }
    }
}
