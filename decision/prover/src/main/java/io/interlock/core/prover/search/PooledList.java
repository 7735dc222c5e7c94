package io.interlock.core.prover.search;

/** A list of words in an array of an {@link ArrayPool}. It does not check an index against its size. */
final class PooledList {
    private static final long[] NO_WORDS = {};

    private final ArrayPool pool;
    private long[] words = NO_WORDS;
    private int size;

    PooledList(ArrayPool pool) {
        this.pool = pool;
    }

    int getSize() {
        return size;
    }

    long getWord(int index) {
        return words[index];
    }

    /** Returns the low half of the word at {@code index}. */
    int getInt(int index) {
        return (int) words[index];
    }

    void setWord(int index, long word) {
        words[index] = word;
    }

    void addWord(long word) {
        addWordIf(word, 1);
    }

    /** Adds {@code word} if {@code condition} is 1 and not 0, without a branch on that. */
    void addWordIf(long word, int condition) {
        if (size == words.length) {
            growArray();
        }
        words[size] = word;
        size += condition;
    }

    int popInt() {
        return (int) words[--size];
    }

    void truncateTo(int newSize) {
        size = newSize;
    }

    private void growArray() {
        long[] previous = words;
        words = pool.acquireArray(Math.max(ArrayPool.MIN_LENGTH, ArrayPool.GROWTH_FACTOR * size));
        System.arraycopy(previous, 0, words, 0, size);
    }
}
