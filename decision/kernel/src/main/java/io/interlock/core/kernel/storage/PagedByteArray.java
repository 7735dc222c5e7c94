package io.interlock.core.kernel.storage;

import java.util.Arrays;

/** A {@link PagedArray} of bytes. */
public final class PagedByteArray extends PagedArray<byte[]> {
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    private final int length;

    /** Creates an array of zeros. */
    public PagedByteArray(int length) {
        super(length, PAGE_SHIFT, new byte[PAGE_SIZE]);
        this.length = length;
    }

    private PagedByteArray(PagedByteArray original) {
        super(original);
        length = original.length;
    }

    public static PagedByteArray copyOf(byte[] values) {
        PagedByteArray array = new PagedByteArray(values.length);
        for (int start = 0; start < values.length; start += PAGE_SIZE) {
            int count = Math.min(PAGE_SIZE, values.length - start);
            System.arraycopy(values, start, array.getWritablePage(start >> PAGE_SHIFT), 0, count);
        }
        return array;
    }

    public PagedByteArray copy() {
        return new PagedByteArray(this);
    }

    public byte get(int index) {
        return getPage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)];
    }

    public void set(int index, byte value) {
        if (get(index) != value) {
            getWritablePage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)] = value;
        }
    }

    public byte[] toArray() {
        byte[] values = new byte[length];
        for (int start = 0; start < length; start += PAGE_SIZE) {
            System.arraycopy(getPage(start >> PAGE_SHIFT), 0, values, start, Math.min(PAGE_SIZE, length - start));
        }
        return values;
    }

    @Override
    byte[] clonePage(byte[] page) {
        return page.clone();
    }

    @Override
    int findMismatch(byte[] page, byte[] otherPage, int start) {
        int distance = Arrays.mismatch(page, start, PAGE_SIZE, otherPage, start, PAGE_SIZE);
        return distance < 0 ? -1 : start + distance;
    }
}
