package io.interlock.replica.workers;

import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateVersion;
import io.interlock.replica.commit.ContextPool;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The threads that search for the leader and verify for a follower, and their evaluation contexts. The contexts are kept
 * close to the committed state, so that neither a burst nor a new leader waits for a permit index. Thread-safe.
 */
public final class StateWorkers {

    private final List<Worker> workers;
    private final ContextPool contexts;
    private final AtomicInteger urgentTaskCount = new AtomicInteger();

    private volatile Worker lastFreedWorker;

    private record Worker(Executor thread, AtomicInteger pendingTaskCount) {}

    /** Creates one worker for each of {@code threads}, which must each run their tasks in order, one at a time. */
    public StateWorkers(List<Executor> threads, ModelCache models) {
        workers = threads.stream()
                .map(thread -> new Worker(thread, new AtomicInteger()))
                .toList();
        lastFreedWorker = workers.getFirst();
        contexts = new ContextPool(models);
    }

    public int getWorkerCount() {
        return workers.size();
    }

    public ContextPool getContexts() {
        return contexts;
    }

    /** Runs {@code task}, which must not throw and for which a request waits, and then {@code onEnd}. */
    public void submitUrgentTask(Runnable task, Runnable onEnd) {
        urgentTaskCount.incrementAndGet();
        submitTask(task, () -> {
            urgentTaskCount.decrementAndGet();
            onEnd.run();
        });
    }

    /** Runs {@code task}, which must not throw, and must end soon once {@link #hasUrgentTask} holds. */
    void submitBackgroundTask(Runnable task) {
        submitTask(task, () -> {});
    }

    boolean hasUrgentTask() {
        return urgentTaskCount.get() > 0;
    }

    /**
     * As {@link ContextPool#refreshOldest}, for one context for each worker and one for the refresh. A follower keeps one more,
     * which it takes as the leader. No request of a takeover then gets a context that has just been created.
     */
    public void refreshContext(boolean isLeader, Supplier<StateVersion> versionSupplier, Executor executor) {
        contexts.refreshOldest(workers.size() + (isLeader ? 1 : 2), versionSupplier, executor);
    }

    private synchronized void submitTask(Runnable task, Runnable onEnd) {
        // A worker that submits its next task needs no wake-up, and still has its context in its core's caches.
        Worker preferred = lastFreedWorker;
        Worker worker = preferred.pendingTaskCount().get() == 0
                ? preferred
                : Collections.min(
                        workers,
                        Comparator.comparingInt(each -> each.pendingTaskCount().get()));
        worker.pendingTaskCount().incrementAndGet();
        worker.thread().execute(() -> {
            task.run();
            worker.pendingTaskCount().decrementAndGet();
            lastFreedWorker = worker;
            onEnd.run();
        });
    }
}
