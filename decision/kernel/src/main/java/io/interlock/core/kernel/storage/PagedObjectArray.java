package io.interlock.core.kernel.storage;

import org.jspecify.annotations.Nullable;

/** A {@link PagedArray} of references to immutable values, which it compares by identity. */
@SuppressWarnings("ReferenceEquality")
public final class PagedObjectArray<T> extends PagedArray<@Nullable Object[]> {
    private static final int PAGE_SHIFT = 6;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    /** Creates an array of nulls. */
    public PagedObjectArray(int length) {
        super(length, PAGE_SHIFT, new @Nullable Object[PAGE_SIZE]);
    }

    private PagedObjectArray(PagedObjectArray<T> original) {
        super(original);
    }

    public PagedObjectArray<T> copy() {
        return new PagedObjectArray<>(this);
    }

    @SuppressWarnings("unchecked")
    public @Nullable T get(int index) {
        return (T) getPage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)];
    }

    public void set(int index, @Nullable T value) {
        if (get(index) != value) {
            getWritablePage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)] = value;
        }
    }

    @Override
    @Nullable
    Object[] clonePage(@Nullable Object[] page) {
        return page.clone();
    }

    @Override
    int findMismatch(@Nullable Object[] page, @Nullable Object[] otherPage, int start) {
        for (int offset = start; offset < PAGE_SIZE; offset++) {
            if (page[offset] != otherPage[offset]) {
                return offset;
            }
        }
        return -1;
    }
}
