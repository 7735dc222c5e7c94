package io.interlock.core.prover.search;

import java.util.Arrays;

/**
 * The arrays of the searches of one check. The next check reuses them, so they stay in the core's cache, whereas a new
 * array evicts part of the model from it. The pool retains at most 6 MB, and allocates beyond that.
 */
final class ArrayPool {
    /** All lengths are this times a power of {@link #GROWTH_FACTOR}. */
    static final int MIN_LENGTH = 16;

    static final int GROWTH_FACTOR = 4;

    private static final int MAX_ARRAYS_PER_CLASS = 1 << 10;
    private static final int MAX_WORDS_PER_CLASS = 1 << 17;
    private static final int CLASS_COUNT = Integer.SIZE / 2;

    /** The arrays of size class {@code c} have the length {@code 4^c}. A class has no slots before the first check. */
    private final long[][][] arraysByClass = new long[CLASS_COUNT][0][];

    private final int[] usedCounts = new int[CLASS_COUNT];
    private long generation;

    /** Returns an array with undefined contents, which is valid until {@link #releaseAll}. */
    long[] acquireArray(int length) {
        int sizeClass = Integer.numberOfTrailingZeros(length) / 2;
        long[][] arrays = arraysByClass[sizeClass];
        if (usedCounts[sizeClass] == arrays.length) {
            return new long[length];
        }
        int index = usedCounts[sizeClass]++;
        if (arrays[index] == null) {
            arrays[index] = new long[length];
        }
        return arrays[index];
    }

    void releaseAll() {
        if (generation++ == 0) {
            Arrays.setAll(
                    arraysByClass,
                    sizeClass -> new long[Math.min(MAX_ARRAYS_PER_CLASS, MAX_WORDS_PER_CLASS >> (2 * sizeClass))][]);
        }
        Arrays.fill(usedCounts, 0);
    }

    /** Returns the number of calls to {@link #releaseAll}. */
    long getGeneration() {
        return generation;
    }
}
