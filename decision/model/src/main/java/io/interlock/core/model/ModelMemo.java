package io.interlock.core.model;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value for each model that is computed at its first use, and lives as long as the model. Thread-safe: only the callers for
 * the same model wait for a computation. A value must not refer to its model, which could then never be collected.
 */
public final class ModelMemo<T> {
    private final Function<GridModel, T> factory;
    private final Map<GridModel, Slot<T>> slotsByModel = Collections.synchronizedMap(new WeakHashMap<>());

    private static final class Slot<T> {
        @Nullable
        T value;
    }

    public ModelMemo(Function<GridModel, T> factory) {
        this.factory = factory;
    }

    public T getValue(GridModel model) {
        Slot<T> slot = slotsByModel.computeIfAbsent(model, key -> new Slot<>());
        synchronized (slot) {
            if (slot.value == null) {
                slot.value = factory.apply(model);
            }
            return slot.value;
        }
    }
}
