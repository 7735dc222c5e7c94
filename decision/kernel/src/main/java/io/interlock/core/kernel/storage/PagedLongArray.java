package io.interlock.core.kernel.storage;

import java.util.Arrays;

/** A {@link PagedArray} of longs. */
public final class PagedLongArray extends PagedArray<long[]> {
    private static final int PAGE_SHIFT = 6;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    private final int length;

    /** Creates an array of zeros. */
    public PagedLongArray(int length) {
        super(length, PAGE_SHIFT, new long[PAGE_SIZE]);
        this.length = length;
    }

    private PagedLongArray(PagedLongArray original) {
        super(original);
        length = original.length;
    }

    public static PagedLongArray copyOf(long[] values) {
        PagedLongArray array = new PagedLongArray(values.length);
        for (int start = 0; start < values.length; start += PAGE_SIZE) {
            int count = Math.min(PAGE_SIZE, values.length - start);
            System.arraycopy(values, start, array.getWritablePage(start >> PAGE_SHIFT), 0, count);
        }
        return array;
    }

    public PagedLongArray copy() {
        return new PagedLongArray(this);
    }

    public long get(int index) {
        return getPage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)];
    }

    public void set(int index, long value) {
        if (get(index) != value) {
            getWritablePage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)] = value;
        }
    }

    public long[] toArray() {
        long[] values = new long[length];
        for (int start = 0; start < length; start += PAGE_SIZE) {
            System.arraycopy(getPage(start >> PAGE_SHIFT), 0, values, start, Math.min(PAGE_SIZE, length - start));
        }
        return values;
    }

    @Override
    long[] clonePage(long[] page) {
        return page.clone();
    }

    @Override
    int findMismatch(long[] page, long[] otherPage, int start) {
        int distance = Arrays.mismatch(page, start, PAGE_SIZE, otherPage, start, PAGE_SIZE);
        return distance < 0 ? -1 : start + distance;
    }
}
