package io.interlock.replica.workers;

import io.interlock.core.api.Decision;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.ReplicaMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread and the copy of the state that it owns. Each method only enqueues work; the caller synchronizes. */
final class StateWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateWorker.class);

    private final Executor thread;
    private final ReplicaMetrics metrics;
    private final BiConsumer<String, Throwable> fatalErrorHandler;
    private final AtomicInteger pendingEntryCount = new AtomicInteger();
    private final AtomicInteger pendingTaskCount = new AtomicInteger();
    private List<Assignment> unsentEntries = new ArrayList<>();
    private @Nullable InterlockState state;

    /** {@code verifier} is the worker that checks {@code decision}, the one in {@code entry}; both may be null. */
    record Assignment(
            LogEntry entry,
            @Nullable Decision decision,
            @Nullable StateWorker verifier) {}

    StateWorker(Executor thread, ReplicaMetrics metrics, BiConsumer<String, Throwable> fatalErrorHandler) {
        this.thread = thread;
        this.metrics = metrics;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    int getPendingEntryCount() {
        return pendingEntryCount.get();
    }

    /** Continues from a copy of {@code template}, which only workers use. */
    void replaceState(InterlockState template) {
        enqueueWork(() -> {
            synchronized (template) {
                state = template.copy();
            }
        });
    }

    int getPendingTaskCount() {
        return pendingTaskCount.get();
    }

    void addEntry(Assignment assignment) {
        pendingEntryCount.incrementAndGet();
        unsentEntries.add(assignment);
    }

    void sendEntries() {
        if (unsentEntries.isEmpty()) {
            return;
        }
        List<Assignment> assignments = unsentEntries;
        unsentEntries = new ArrayList<>();
        enqueueWork(() -> {
            InterlockState current = Objects.requireNonNull(state);
            for (Assignment assignment : assignments) {
                if (equals(assignment.verifier())) {
                    verifyDecision(current, assignment.entry(), Objects.requireNonNull(assignment.decision()));
                }
                if (!current.applyEntry(assignment.entry(), assignment.entry().term())
                        .applied()) {
                    throw new IllegalStateException("the next entry does not follow version " + current.getVersion());
                }
            }
            pendingEntryCount.addAndGet(-assignments.size());
        });
    }

    /** Runs {@code task}, which must neither throw nor apply an entry, behind the added entries, and then {@code onEnd}. */
    void runTask(Consumer<InterlockState> task, Runnable onEnd) {
        sendEntries();
        pendingTaskCount.incrementAndGet();
        enqueueWork(() -> {
            task.accept(Objects.requireNonNull(state));
            pendingTaskCount.decrementAndGet();
            onEnd.run();
        });
    }

    private void enqueueWork(Runnable work) {
        thread.execute(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                fatalErrorHandler.accept("a worker cannot follow the log", e);
            }
        });
    }

    /** A mismatch raises an alert; the logged outcome stands. A new leader's requests do not wait for this. */
    private void verifyDecision(InterlockState predecessor, LogEntry entry, Decision decision) {
        if (pendingTaskCount.get() > 0 || !DecisionVerifier.canReplayDecision(predecessor, decision)) {
            metrics.unverifiedDecisions().increment();
            return;
        }
        try {
            String mismatch = DecisionVerifier.findMismatch(predecessor, entry);
            if (mismatch != null) {
                metrics.verificationMismatches().increment();
                LOGGER.error("Decision {} differs from this replica's result: {}", decision.decisionId(), mismatch);
            }
        } catch (RuntimeException e) {
            // Halting here would stop every follower at the same entry, although the entry itself applies.
            metrics.verificationMismatches().increment();
            LOGGER.error("Decision {} could not be verified", decision.decisionId(), e);
        }
        metrics.verifiedDecisions().increment();
    }
}
