package io.interlock.core.kernel.storage;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** An immutable list for each index, most of them empty, with the rules of a {@link PagedArray} for copies and threads. */
public final class PagedListMap<T> {
    private final PagedIntSet keys;
    private final PagedObjectArray<List<T>> lists;

    /** Creates an empty map for the keys from 0 to below {@code capacity}. */
    public PagedListMap(int capacity) {
        this(new PagedIntSet(capacity), new PagedObjectArray<>(capacity));
    }

    private PagedListMap(PagedIntSet keys, PagedObjectArray<List<T>> lists) {
        this.keys = keys;
        this.lists = lists;
    }

    public PagedListMap<T> copy() {
        return new PagedListMap<>(keys.copy(), lists.copy());
    }

    /** Makes this map a copy of {@code target}, which must have the same capacity. */
    public void moveTo(PagedListMap<T> target) {
        keys.moveTo(target.keys);
        lists.moveTo(target.lists);
    }

    /** Passes to {@code action} at least each key whose list differs in {@code other}. Null stands for an empty map. */
    public void forEachDifference(@Nullable PagedListMap<T> other, IntConsumer action) {
        lists.forEachDifference(other == null ? null : other.lists, action);
    }

    public boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Returns whether the list of {@code key} has an element. */
    public boolean containsKey(int key) {
        return keys.contains(key);
    }

    /** As {@link PagedIntSet#listElements}, for the keys whose list has an element. */
    public IntList listKeys() {
        return keys.listElements();
    }

    /** Accepts any {@code key}. */
    public List<T> get(int key) {
        return keys.contains(key) ? requireNonNull(lists.get(key)) : List.of();
    }

    public void put(int key, List<T> values) {
        keys.set(key, !values.isEmpty());
        lists.set(key, values.isEmpty() ? null : List.copyOf(values));
    }
}
