package io.interlock.core.kernel.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A bit set in a {@link PagedArray}, with the same rules for copies and threads. */
public final class PagedIntSet {
    private final int capacity;
    private final PagedLongArray words;

    private int size;
    private @Nullable IntImmutableList cachedElements;

    /** Creates an empty set for the integers from 0 to below {@code capacity}. */
    public PagedIntSet(int capacity) {
        this.capacity = capacity;
        words = new PagedLongArray(Math.ceilDiv(capacity, Long.SIZE));
    }

    private PagedIntSet(PagedIntSet original) {
        capacity = original.capacity;

        words = original.words.copy();
        size = original.size;
        cachedElements = original.cachedElements;
    }

    public PagedIntSet copy() {
        return new PagedIntSet(this);
    }

    /** Makes this set a copy of {@code target}, which must have the same capacity. */
    public void moveTo(PagedIntSet target) {
        if (!words.sharesRoot(target.words)) {
            words.moveTo(target.words);
            size = target.size;
            cachedElements = target.cachedElements;
        }
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Accepts any {@code element}. */
    public boolean contains(int element) {
        return size > 0
                && element >= 0
                && element < capacity
                && (words.get(element / Long.SIZE) & (1L << element)) != 0;
    }

    public void set(int element, boolean isMember) {
        if (contains(Objects.checkIndex(element, capacity)) != isMember) {
            words.set(element / Long.SIZE, words.get(element / Long.SIZE) ^ (1L << element));
            size += isMember ? 1 : -1;
            cachedElements = null;
        }
    }

    /** Passes each element of only one of this set and {@code other}, which must have the same capacity, to {@code action}. */
    public void forEachDifference(PagedIntSet other, IntConsumer action) {
        words.forEachDifference(other.words, index -> {
            for (long word = words.get(index) ^ other.words.get(index); word != 0; word &= word - 1) {
                action.accept(index * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        });
    }

    /** Returns an immutable list in ascending order. It fills a cache, so only the owning thread may call it. */
    public IntList listElements() {
        if (cachedElements == null) {
            IntArrayList elements = new IntArrayList(size);
            words.forEachNonBlank(index -> {
                for (long word = words.get(index); word != 0; word &= word - 1) {
                    elements.add(index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            });
            cachedElements = new IntImmutableList(elements.elements(), 0, size);
        }
        return cachedElements;
    }
}
