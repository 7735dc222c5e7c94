package io.interlock.core.prover.search;

import java.util.Arrays;

/** A sparse bit set. Nodes are numbered by station, so a local search fills a few words, whatever the size of the grid. */
final class NodeSet {
    private final ArrayPool pool;

    /** An open-addressing table with two entries in each slot: the index of a word plus one, and its bits. */
    private long[] table;

    private int wordCount;

    NodeSet(ArrayPool pool) {
        this.pool = pool;
        table = createTable(pool, ArrayPool.MIN_LENGTH);
    }

    boolean containsNode(int node) {
        return (table[findSlot(table, (node >>> 6) + 1) + 1] & (1L << node)) != 0;
    }

    /** Returns false if the set already has {@code node}. */
    boolean addNode(int node) {
        int slot = findSlot(table, (node >>> 6) + 1);
        long bits = table[slot + 1];
        table[slot + 1] = bits | (1L << node);
        if (bits == 0) {
            occupySlot(slot, node);
        }
        return (bits & (1L << node)) == 0;
    }

    private static long[] createTable(ArrayPool pool, int length) {
        long[] table = pool.acquireArray(length);
        Arrays.fill(table, 0);
        return table;
    }

    private static int findSlot(long[] table, int key) {
        int mask = table.length - 2;
        int slot = ((key * 0x9E3779B9) >>> 12) & mask;
        while (table[slot] != key && table[slot] != 0) {
            slot = (slot + 2) & mask;
        }
        return slot;
    }

    private void occupySlot(int slot, int node) {
        table[slot] = (node >>> 6) + 1L;
        if (4 * ++wordCount <= table.length) {
            return;
        }
        long[] previous = table;
        table = createTable(pool, ArrayPool.GROWTH_FACTOR * previous.length);
        for (int index = 0; index < previous.length; index += 2) {
            if (previous[index] != 0) {
                System.arraycopy(previous, index, table, findSlot(table, (int) previous[index]), 2);
            }
        }
    }
}
