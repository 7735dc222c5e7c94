package io.interlock.replica.sequencer;

import io.interlock.core.api.Submission;
import io.interlock.core.decider.RefusalDecider;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.commit.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread with a copy of the speculative state, for {@link DelegatedCommands}. Its methods belong to the state thread. */
final class RefusalWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RefusalWorker.class);

    /** A worker without a command is not woken for fewer entries. */
    private static final int MIN_IDLE_BATCH_ENTRIES = 64;

    private final ReplicaContext context;
    private final Executor thread;
    private final Runnable resultListener;
    private final CompletableFuture<InterlockState> initialState;
    private final AtomicInteger pendingEntryCount = new AtomicInteger();
    private final AtomicInteger pendingCommandCount = new AtomicInteger();
    private CompletableFuture<InterlockState> latestState;
    private List<Item> unsentItems = new ArrayList<>();

    private record Assignment(Submission submission, CompletableFuture<LogEntry> result) {}

    private record Item(LogEntry entry, @Nullable Assignment assignment) {}

    /** Starts from the entries that are committed now. {@code resultListener} runs on the state thread after each batch. */
    RefusalWorker(ReplicaContext context, Executor thread, Runnable resultListener) {
        this.resultListener = resultListener;
        this.context = context;
        this.thread = thread;
        initialState = CompletableFuture.supplyAsync(
                () -> context.committed().getState().copy(), context.committed());
        latestState = initialState;
    }

    boolean hasState() {
        return initialState.isDone();
    }

    int getPendingEntryCount() {
        return pendingEntryCount.get() + unsentItems.size();
    }

    int getPendingCommandCount() {
        return pendingCommandCount.get();
    }

    void addEntry(LogEntry entry) {
        unsentItems.add(new Item(entry, null));
    }

    /** Returns the entry to log for the tick that was just added: a refusal of {@code submission}, or that tick. */
    CompletableFuture<LogEntry> assignToLastEntry(Submission submission) {
        Assignment assignment = new Assignment(submission, new CompletableFuture<>());
        unsentItems.add(new Item(unsentItems.removeLast().entry(), assignment));
        pendingCommandCount.incrementAndGet();
        return assignment.result();
    }

    void sendEntries() {
        if (unsentItems.size() < (pendingCommandCount.get() == 0 ? MIN_IDLE_BATCH_ENTRIES : 1)) {
            return;
        }
        List<Item> items = unsentItems;
        unsentItems = new ArrayList<>();
        pendingEntryCount.addAndGet(items.size());
        latestState = latestState
                .thenApplyAsync(state -> processItems(state, items), thread)
                .whenComplete((state, error) -> {
                    if (error != null) {
                        context.environment()
                                .fatalErrorHandler()
                                .accept("a worker cannot follow the speculative log", error);
                    }
                });
    }

    private InterlockState processItems(InterlockState state, List<Item> items) {
        for (Item item : items) {
            Assignment assignment = item.assignment();
            if (assignment != null) {
                assignment.result().complete(decideCommand(state, item.entry(), assignment.submission()));
                pendingCommandCount.decrementAndGet();
            }
            if (!state.applyEntry(item.entry(), item.entry().term()).applied()) {
                throw new IllegalStateException("the next entry does not follow version " + state.getVersion());
            }
        }
        pendingEntryCount.addAndGet(-items.size());
        context.getLoop().execute(resultListener);
        return state;
    }

    private LogEntry decideCommand(InterlockState state, LogEntry tick, Submission submission) {
        try {
            return RefusalDecider.replaceTick(state, tick, submission);
        } catch (RuntimeException e) {
            context.metrics().sequencerErrors().increment();
            LOGGER.error("A worker's decision ended with an unexpected exception", e);
            return tick;
        }
    }
}
