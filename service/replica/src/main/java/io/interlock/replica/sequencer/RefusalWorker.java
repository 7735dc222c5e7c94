package io.interlock.replica.sequencer;

import io.interlock.core.api.Submission;
import io.interlock.core.decider.RefusalDecider;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.commit.ContextPool;
import io.interlock.replica.commit.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that decides commands in place of ticks, for {@link DelegatedCommands}. Its methods belong to the state thread. */
final class RefusalWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RefusalWorker.class);

    private final ReplicaContext context;
    private final ContextPool contexts;
    private final Executor thread;
    private final Runnable resultListener;
    private final AtomicInteger pendingCommandCount = new AtomicInteger();
    private List<Assignment> unsentAssignments = new ArrayList<>();

    private record Assignment(AppliedEntry tick, Submission submission, CompletableFuture<AppliedEntry> result) {}

    /** {@code resultListener} runs on the state thread after each batch. */
    RefusalWorker(ReplicaContext context, ContextPool contexts, Executor thread, Runnable resultListener) {
        this.context = context;
        this.contexts = contexts;
        this.thread = thread;
        this.resultListener = resultListener;
    }

    int getPendingCommandCount() {
        return pendingCommandCount.get();
    }

    /** Returns the entry to log: a refusal of {@code submission}, or {@code tick}. */
    CompletableFuture<AppliedEntry> assignCommand(AppliedEntry tick, Submission submission) {
        Assignment assignment = new Assignment(tick, submission, new CompletableFuture<>());
        unsentAssignments.add(assignment);
        pendingCommandCount.incrementAndGet();
        return assignment.result();
    }

    void sendAssignments() {
        if (unsentAssignments.isEmpty()) {
            return;
        }
        List<Assignment> assignments = unsentAssignments;
        unsentAssignments = new ArrayList<>();
        thread.execute(() -> {
            for (Assignment assignment : assignments) {
                assignment.result().complete(decideCommand(assignment.tick(), assignment.submission()));
                pendingCommandCount.decrementAndGet();
            }
            context.getLoop().execute(resultListener);
        });
    }

    private AppliedEntry decideCommand(AppliedEntry tick, Submission submission) {
        try {
            LogEntry replacement = contexts.runOn(
                    tick.predecessor(), state -> RefusalDecider.replaceTick(state, tick.entry(), submission));
            return RefusalDecider.applyReplacement(tick, replacement);
        } catch (RuntimeException e) {
            context.metrics().sequencerErrors().increment();
            LOGGER.error("A worker's decision ended with an unexpected exception", e);
            return tick;
        }
    }
}
