package io.interlock.core.prover.search;

import java.util.Arrays;

/** A sparse bit set. Nodes are numbered by station, so a local search fills a few words, whatever the size of the grid. */
final class NodeSet {
    private final ArrayPool pool;

    /** An open-addressing table with two entries in each slot: the key of a word, and its bits. */
    private long[] table;

    private int wordCount;

    NodeSet(ArrayPool pool) {
        this.pool = pool;
        table = createTable(pool, ArrayPool.MIN_LENGTH);
    }

    boolean containsNode(int node) {
        return (table[findSlot(table, getKey(node)) + 1] & (1L << node)) != 0;
    }

    /** Returns false if the set already has {@code node}. */
    boolean addNode(int node) {
        return addNodeIf(node, 1) != 0;
    }

    /** Adds {@code node} if {@code condition} is 1 and not 0, without a branch on either. Returns 1 if the set has grown. */
    int addNodeIf(int node, int condition) {
        int index = requireSlot(getKey(node)) + 1;
        long bits = table[index];
        table[index] = bits | ((long) condition << node);
        return condition & ~(int) (bits >>> node);
    }

    /** A key is even and positive, so its low bits are its first slot, and the words of a large set do not collide. */
    private static int getKey(int node) {
        return ((node >>> 5) | 1) + 1;
    }

    private int requireSlot(int key) {
        int slot = key & (table.length - 1);
        return table[slot] == key ? slot : occupySlot(key);
    }

    private static int findSlot(long[] table, int key) {
        int slot = key & (table.length - 1);
        for (int stride = 2; table[slot] != key && table[slot] != 0; stride += 2) {
            slot = (slot + stride) & (table.length - 1);
        }
        return slot;
    }

    private int occupySlot(int key) {
        int slot = findSlot(table, key);
        if (table[slot] == 0 && 4 * ++wordCount > table.length) {
            growTable();
            slot = findSlot(table, key);
        }
        table[slot] = key;
        return slot;
    }

    private void growTable() {
        long[] previous = table;
        table = createTable(pool, ArrayPool.GROWTH_FACTOR * previous.length);
        for (int index = 0; index < previous.length; index += 2) {
            if (previous[index] != 0) {
                System.arraycopy(previous, index, table, findSlot(table, (int) previous[index]), 2);
            }
        }
    }

    private static long[] createTable(ArrayPool pool, int length) {
        long[] table = pool.acquireArray(length);
        Arrays.fill(table, 0);
        return table;
    }
}
