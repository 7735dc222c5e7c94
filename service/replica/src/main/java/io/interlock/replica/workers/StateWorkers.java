package io.interlock.replica.workers;

import io.interlock.core.api.Decision;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.ReplicaMetrics;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the committed log to the workers. Each applies every entry, and they take turns in verifying the decisions of
 * other replicas. Workers that fall behind skip entries and continue from a new copy of the state, so they never delay
 * the log. Thread-safe.
 */
public final class StateWorkers {
    static final int MAX_PENDING_ENTRIES = 40_000;

    /** A worker with fewer pending entries applies them in about a millisecond. */
    private static final int SHORT_BACKLOG_ENTRIES = 64;

    /** Among equals the first worker wins, so that its permit index stays current. */
    private static final Comparator<StateWorker> AVAILABILITY_ORDER = Comparator.comparingInt(
                    StateWorker::getPendingTaskCount)
            .thenComparingInt(worker -> worker.getPendingEntryCount() / SHORT_BACKLOG_ENTRIES);

    private final List<StateWorker> workers;
    private final ReplicaMetrics metrics;
    private final BooleanSupplier hasRecentState;

    private long decisionCount;
    private long ownTerm = -1;

    /** The version that the workers reach with the added entries, or -1 before they have a state. */
    private long version = -1;

    /**
     * Creates one worker for each of {@code threads}, which must each run their tasks in order, one at a time.
     *
     * @param hasRecentState false while the replica catches up, for which it needs all its cores
     */
    public StateWorkers(
            List<Executor> threads,
            ReplicaMetrics metrics,
            BooleanSupplier hasRecentState,
            BiConsumer<String, Throwable> fatalErrorHandler) {
        this.metrics = metrics;
        this.hasRecentState = hasRecentState;
        workers = threads.stream()
                .map(thread -> new StateWorker(thread, metrics, fatalErrorHandler))
                .toList();
    }

    public int getWorkerCount() {
        return workers.size();
    }

    /** Excludes the decisions of {@code term}, in which this replica leads, from verification. */
    public synchronized void setOwnTerm(long term) {
        ownTerm = term;
    }

    /** Reports a committed {@code entry}. Call it on the thread that owns {@code successor}, the state after it. */
    public synchronized void addEntry(LogEntry entry, InterlockState successor) {
        Decision decision = entry.term() == ownTerm ? null : findDecision(entry);
        int pendingCount = countPendingEntries();
        if (entry.predecessorVersion() == version && pendingCount < MAX_PENDING_ENTRIES) {
            StateWorker verifier = decision == null ? null : workers.get((int) (decisionCount++ % workers.size()));
            var assignment = new StateWorker.Assignment(entry, decision, verifier);
            workers.forEach(worker -> worker.addEntry(assignment));
            version++;
            return;
        }
        if (decision != null) {
            metrics.unverifiedDecisions().increment();
        }
        sendEntries();
        version = -1;
        if (pendingCount < MAX_PENDING_ENTRIES / 2 && hasRecentState.getAsBoolean()) {
            InterlockState template = successor.copy();
            workers.forEach(worker -> worker.replaceState(template));
            version = successor.getVersion();
        }
    }

    /** Reports that the next entry does not follow the previous one, whatever its version. */
    public synchronized void discardState() {
        version = -1;
    }

    /** Hands over the added entries. One call for many entries saves the cost of waking each thread for each. */
    public synchronized void sendEntries() {
        workers.forEach(StateWorker::sendEntries);
    }

    /** Returns false while the workers lack the state with all added entries. */
    public synchronized boolean hasState() {
        return version >= 0;
    }

    /**
     * Runs {@code task}, which must neither throw nor apply an entry, on a state with all added entries, unless the workers
     * lack that state. Then calls {@code onEnd} on any thread.
     */
    public synchronized void submitTask(Consumer<InterlockState> task, Runnable onEnd) {
        runTask(Collections.min(workers, AVAILABILITY_ORDER), task, onEnd);
    }

    /** As {@link #submitTask}, on the worker that searches need least often. */
    public synchronized void submitBackgroundTask(Consumer<InterlockState> task, Runnable onEnd) {
        runTask(workers.getLast(), task, onEnd);
    }

    private void runTask(StateWorker worker, Consumer<InterlockState> task, Runnable onEnd) {
        if (hasState()) {
            worker.runTask(task, onEnd);
        } else {
            onEnd.run();
        }
    }

    private int countPendingEntries() {
        int count = 0;
        for (StateWorker worker : workers) {
            count = Math.max(count, worker.getPendingEntryCount());
        }
        return count;
    }

    private static @Nullable Decision findDecision(LogEntry entry) {
        return entry.content() instanceof EntryContent.Answer answer
                        && answer.receipt().reply() instanceof Decision decision
                ? decision
                : null;
    }
}
