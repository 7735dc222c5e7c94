package io.interlock.replica.commit;

import io.interlock.core.InvalidInputException;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateVersion;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends evaluation contexts: {@link InterlockState}s whose indexes and search arrays outlast one task. The most recently
 * used comes first, because it has the least to catch up. A context whose task has thrown is dropped, since its indexes may
 * be half updated, and a leader may later trust them. Thread-safe.
 */
public final class ContextPool {
    private static final Logger LOGGER = LoggerFactory.getLogger(ContextPool.class);

    private static final int MAX_INDEX_UPDATE_COUNT = 16;

    private final ModelCache models;
    private final AtomicBoolean isRefreshing = new AtomicBoolean();
    private final ArrayDeque<InterlockState> idleContexts = new ArrayDeque<>();

    /** The idle and the lent contexts. */
    private int contextCount;

    public ContextPool(ModelCache models) {
        this.models = models;
    }

    /** Returns the result of {@code task} on {@code version}. The task must not retain its argument. */
    public <T> T runOn(StateVersion version, Function<InterlockState, T> task) {
        return runTask(lendNewest(), version, task);
    }

    /**
     * Updates the indexes of the least recently used context on {@code executor}, or builds a new one while there are fewer
     * than {@code minCount}. It does nothing while an update is running.
     */
    public void refreshOldest(int minCount, Supplier<StateVersion> versionSupplier, Executor executor) {
        if ((minCount > 0 || hasIdleContext()) && isRefreshing.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    InterlockState context = lendOldest(minCount);
                    if (context != null) {
                        var unused = runTask(context, versionSupplier.get(), ContextPool::updateIndexes);
                    }
                } catch (RuntimeException e) {
                    LOGGER.error("Cannot update the indexes of an evaluation context", e);
                } finally {
                    isRefreshing.set(false);
                }
            });
        }
    }

    /** One small step does not cover the changes of a storm since the last refresh, and a request would do the rest. */
    private static boolean updateIndexes(InterlockState context) {
        for (int count = 0; count < MAX_INDEX_UPDATE_COUNT; count++) {
            if (StateQueries.updateIndexes(context)) {
                return true;
            }
        }
        return false;
    }

    /** Removes the least recently used context for good, for a caller that needs no indexes. The caller must move it to a version. */
    public synchronized InterlockState takeContext() {
        InterlockState context = idleContexts.isEmpty() ? createContext() : idleContexts.removeLast();
        contextCount--;
        return context;
    }

    /** Frees the idle contexts, and the model that they refer to. */
    public synchronized void clear() {
        contextCount -= idleContexts.size();
        idleContexts.clear();
    }

    private <T> T runTask(InterlockState context, StateVersion version, Function<InterlockState, T> task) {
        boolean isIntact = false;
        try {
            context.moveToVersion(version);
            T result = task.apply(context);
            isIntact = true;
            return result;
        } catch (InvalidInputException e) {
            isIntact = true;
            throw e;
        } finally {
            returnContext(context, isIntact);
        }
    }

    private synchronized boolean hasIdleContext() {
        return !idleContexts.isEmpty();
    }

    private synchronized InterlockState lendNewest() {
        return idleContexts.isEmpty() ? createContext() : idleContexts.removeFirst();
    }

    /** Returns null if all contexts are in use, and there are enough. */
    private synchronized @Nullable InterlockState lendOldest(int minCount) {
        return contextCount < minCount ? createContext() : idleContexts.pollLast();
    }

    private InterlockState createContext() {
        contextCount++;
        return new InterlockState(models);
    }

    private synchronized void returnContext(InterlockState context, boolean isIntact) {
        if (isIntact) {
            idleContexts.addFirst(context);
        } else {
            contextCount--;
        }
    }
}
