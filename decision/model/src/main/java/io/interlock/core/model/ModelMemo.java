package io.interlock.core.model;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value for each model that is computed at its first use, and lives as long as the model. Thread-safe: only the callers for
 * the same model wait for a computation. The model keeps its memos, so each must be a constant.
 */
public final class ModelMemo<T> {
    private final Function<GridModel, T> factory;

    private static final class Slot<T> {
        @Nullable
        T value;
    }

    public ModelMemo(Function<GridModel, T> factory) {
        this.factory = factory;
    }

    public T getValue(GridModel model) {
        @SuppressWarnings("unchecked") // Only this instance writes its key.
        Slot<T> slot = (Slot<T>) model.memoSlots.computeIfAbsent(this, key -> new Slot<T>());
        synchronized (slot) {
            if (slot.value == null) {
                slot.value = factory.apply(model);
            }
            return slot.value;
        }
    }
}
