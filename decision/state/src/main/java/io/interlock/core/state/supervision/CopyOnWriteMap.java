package io.interlock.core.state.supervision;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A sorted map of immutable values whose copy costs O(1), because the first change after it clones the entries. */
final class CopyOnWriteMap<K extends Comparable<K>, V> {
    private NavigableMap<K, V> entries = new TreeMap<>();
    private boolean isShared;

    CopyOnWriteMap<K, V> copy() {
        CopyOnWriteMap<K, V> copy = new CopyOnWriteMap<>();
        copy.entries = entries;
        copy.isShared = true;
        isShared = true;
        return copy;
    }

    @Nullable
    V findValue(K key) {
        return entries.get(key);
    }

    List<V> getValues() {
        return List.copyOf(entries.values());
    }

    /** Removes {@code key} if {@code value} is null. */
    void setValue(K key, @Nullable V value) {
        if (isShared) {
            entries = new TreeMap<>(entries);
            isShared = false;
        }
        entries.compute(key, (ignored, previous) -> value);
    }
}
