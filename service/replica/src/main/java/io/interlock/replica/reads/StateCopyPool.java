package io.interlock.replica.reads;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.state.InterlockState;
import io.interlock.replica.commit.CommittedState;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs heavy queries on worker threads, each with exclusive use of a copy of the committed state. Copying takes time
 * on the thread of that state, so it is rate-limited: queries that arrive in between share the next copy. The caller
 * bounds the pending queries, and submits them on that thread.
 */
public final class StateCopyPool {
    private static final long MIN_COPY_INTERVAL_NS = MILLISECONDS.toNanos(20);
    private static final long MAX_COPY_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** The pause after a copy of a large state, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 10;

    private final EventLoop loop;
    private final Executor workers;
    private final CommittedState committed;
    private final ArrayDeque<Query> queries = new ArrayDeque<>();
    private final PriorityQueue<InterlockState> idleCopies = new PriorityQueue<>(
            Comparator.comparingLong(InterlockState::getVersion).reversed());

    private boolean isCopyAllowed = true;

    private record Query(long minimumVersion, Consumer<InterlockState> task) {}

    public StateCopyPool(EventLoop loop, Executor workers, CommittedState committed) {
        this.loop = loop;
        this.workers = workers;
        this.committed = committed;
    }

    /** Runs {@code task}, which must not throw, on a copy of {@code minimumVersion} or later. */
    public void submitQuery(long minimumVersion, Consumer<InterlockState> task) {
        queries.add(new Query(minimumVersion, task));
        startQueries();
    }

    private void startQueries() {
        for (int remainingCount = queries.size(); remainingCount > 0; remainingCount--) {
            Query query = queries.removeFirst();
            if (!idleCopies.isEmpty() && idleCopies.element().getVersion() >= query.minimumVersion()) {
                runQuery(query, idleCopies.remove());
            } else if (isCopyAllowed) {
                idleCopies.clear();
                runQuery(query, createCopy());
            } else {
                queries.add(query);
            }
        }
    }

    private InterlockState createCopy() {
        long startNs = loop.getMonotonicTimeNs();
        InterlockState copy = committed.getState().copy();
        long pauseNs = PAUSE_FACTOR * (loop.getMonotonicTimeNs() - startNs);
        isCopyAllowed = false;
        loop.schedule(
                Math.clamp(pauseNs, MIN_COPY_INTERVAL_NS, MAX_COPY_INTERVAL_NS),
                () -> committed.execute(() -> {
                    isCopyAllowed = true;
                    startQueries();
                }));
        return copy;
    }

    private void runQuery(Query query, InterlockState copy) {
        workers.execute(() -> {
            query.task().accept(copy);
            committed.execute(() -> {
                idleCopies.add(copy);
                startQueries();
            });
        });
    }
}
