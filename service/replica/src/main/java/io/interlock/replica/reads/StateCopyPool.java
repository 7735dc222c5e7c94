package io.interlock.replica.reads;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.state.InterlockState;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs heavy queries on worker threads, each with exclusive use of a copy of the committed state. Copying takes time
 * on the state thread, so it is rate-limited: queries that arrive in between share the next copy. The caller bounds
 * the pending queries.
 */
public final class StateCopyPool {
    private static final long MIN_COPY_INTERVAL_NS = MILLISECONDS.toNanos(20);
    private static final int MAX_RUNNING_QUERIES = 3;

    private final EventLoop loop;
    private final Executor workers;
    private final Supplier<InterlockState> committedState;
    private final ArrayDeque<Query> queries = new ArrayDeque<>();
    private final ArrayDeque<InterlockState> idleCopies = new ArrayDeque<>();

    private int runningCount;
    private boolean isCopyAllowed = true;

    private record Query(long minimumVersion, Consumer<InterlockState> task) {}

    public StateCopyPool(EventLoop loop, Executor workers, Supplier<InterlockState> committedState) {
        this.loop = loop;
        this.workers = workers;
        this.committedState = committedState;
    }

    /** Runs {@code task}, which must not throw, on a copy that is at least as new as the state is now. */
    public void submitQuery(Consumer<InterlockState> task) {
        queries.add(new Query(committedState.get().getVersion(), task));
        startQueries();
    }

    private void startQueries() {
        while (!queries.isEmpty() && runningCount < MAX_RUNNING_QUERIES) {
            long minimumVersion = queries.getFirst().minimumVersion();
            idleCopies.removeIf(copy -> copy.getVersion() < minimumVersion);
            if (idleCopies.isEmpty() && !isCopyAllowed) {
                return;
            }
            runQuery(queries.removeFirst(), idleCopies.isEmpty() ? createCopy() : idleCopies.removeFirst());
        }
    }

    private InterlockState createCopy() {
        isCopyAllowed = false;
        loop.schedule(MIN_COPY_INTERVAL_NS, () -> {
            isCopyAllowed = true;
            startQueries();
        });
        return committedState.get().copy();
    }

    private void runQuery(Query query, InterlockState copy) {
        runningCount++;
        workers.execute(() -> {
            query.task().accept(copy);
            loop.execute(() -> {
                runningCount--;
                idleCopies.add(copy);
                startQueries();
            });
        });
    }
}
