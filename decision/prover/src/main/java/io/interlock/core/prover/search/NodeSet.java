package io.interlock.core.prover.search;

/** A sparse bit set. Nodes are numbered by station, so a local search fills a few words, whatever the size of the grid. */
final class NodeSet {
    private static final int FIRST_SLOT_COUNT = 8;

    /** An open-addressing table with two entries in each slot: the index of a word plus one, and its bits. */
    private long[] table = new long[2 * FIRST_SLOT_COUNT];

    private int wordCount;

    boolean containsNode(int node) {
        return (table[findSlot(table, (node >>> 6) + 1) + 1] & (1L << node)) != 0;
    }

    /** Returns false if the set already has {@code node}. */
    boolean addNode(int node) {
        int key = (node >>> 6) + 1;
        int slot = findSlot(table, key);
        long bits = table[slot + 1];
        table[slot + 1] = bits | (1L << node);
        if (bits == 0) {
            table[slot] = key;
            if (4 * ++wordCount > table.length) {
                growTable();
            }
        }
        return (bits & (1L << node)) == 0;
    }

    private static int findSlot(long[] table, int key) {
        int mask = table.length - 2;
        int slot = ((key * 0x9E3779B9) >>> 12) & mask;
        while (table[slot] != key && table[slot] != 0) {
            slot = (slot + 2) & mask;
        }
        return slot;
    }

    private void growTable() {
        long[] previous = table;
        table = new long[4 * previous.length];
        for (int index = 0; index < previous.length; index += 2) {
            if (previous[index] != 0) {
                System.arraycopy(previous, index, table, findSlot(table, (int) previous[index]), 2);
            }
        }
    }
}
