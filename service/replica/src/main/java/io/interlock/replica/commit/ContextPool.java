package io.interlock.replica.commit;

import io.interlock.core.InvalidInputException;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateVersion;
import java.util.ArrayDeque;
import java.util.function.Function;

/**
 * Lends evaluation contexts: {@link InterlockState}s whose indexes and search arrays outlast one task. The most recently
 * used comes first, because it has the least to catch up. A context whose task has thrown is dropped, since its indexes may
 * be half updated, and a leader may later trust them. Thread-safe.
 */
public final class ContextPool {
    private final ModelCache models;
    private final ArrayDeque<InterlockState> idleContexts = new ArrayDeque<>();

    /** The idle and the lent contexts. */
    private int contextCount;

    public ContextPool(ModelCache models) {
        this.models = models;
    }

    /** Returns the result of {@code task} on {@code version}. The task must not retain its argument. */
    public <T> T runOn(StateVersion version, Function<InterlockState, T> task) {
        return runTask(lendContext(false, 0), version, task);
    }

    /** As {@link #runOn}, with the least recently used context, or with a new one while there are fewer than {@code minCount}. */
    public <T> T runOnOldest(int minCount, StateVersion version, Function<InterlockState, T> task) {
        return runTask(lendContext(true, minCount), version, task);
    }

    /** Removes the most recently used context for good. The caller must move it to a version. */
    public synchronized InterlockState takeContext() {
        InterlockState context = lendContext(false, 0);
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

    private synchronized InterlockState lendContext(boolean prefersOldest, int minCount) {
        if (idleContexts.isEmpty() || contextCount < minCount) {
            contextCount++;
            return new InterlockState(models);
        }
        return prefersOldest ? idleContexts.removeLast() : idleContexts.removeFirst();
    }

    private synchronized void returnContext(InterlockState context, boolean isIntact) {
        if (isIntact) {
            idleContexts.addFirst(context);
        } else {
            contextCount--;
        }
    }
}
