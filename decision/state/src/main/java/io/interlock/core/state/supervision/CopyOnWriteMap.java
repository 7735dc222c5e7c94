package io.interlock.core.state.supervision;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A map of immutable values whose copy costs O(1), because the first change after it clones the entries. */
final class CopyOnWriteMap<K extends Comparable<K>, V> {
    private Map<K, V> entries = new HashMap<>();
    private @Nullable List<V> cachedValues;
    private boolean isShared;

    CopyOnWriteMap<K, V> copy() {
        CopyOnWriteMap<K, V> copy = new CopyOnWriteMap<>();
        copy.entries = entries;
        copy.cachedValues = cachedValues;
        copy.isShared = true;
        isShared = true;
        return copy;
    }

    @Nullable
    V findValue(K key) {
        return entries.get(key);
    }

    /** Returns the values in the order of their keys. */
    List<V> getValues() {
        if (cachedValues == null) {
            cachedValues = List.copyOf(new TreeMap<>(entries).values());
        }
        return cachedValues;
    }

    /** Removes {@code key} if {@code value} is null. */
    void setValue(K key, @Nullable V value) {
        if (isShared) {
            entries = new HashMap<>(entries);
            isShared = false;
        }
        cachedValues = null;
        entries.compute(key, (ignored, previous) -> value);
    }
}
