package io.interlock.core.topology.search;

/** The double-ended queue of a 0-1 breadth-first search. An entry is a node and the result for the path to it. */
final class Frontier {
    private long[] entries = new long[16];
    private int head;
    private int size;

    void reset(int startNode) {
        size = 0;
        addFirst(startNode, PathSearch.CONNECTED);
    }

    boolean isEmpty() {
        return size == 0;
    }

    int peekNode() {
        return (int) (entries[head] >> Integer.SIZE);
    }

    /** Removes the first entry and returns its result. */
    int removeFirst() {
        int result = (int) entries[head];
        head = (head + 1) & (entries.length - 1);
        size--;
        return result;
    }

    void addFirst(int node, int result) {
        ensureCapacity();
        head = (head - 1) & (entries.length - 1);
        entries[head] = packEntry(node, result);
        size++;
    }

    void addLast(int node, int result) {
        ensureCapacity();
        entries[(head + size++) & (entries.length - 1)] = packEntry(node, result);
    }

    private static long packEntry(int node, int result) {
        return ((long) node << Integer.SIZE) | Integer.toUnsignedLong(result);
    }

    private void ensureCapacity() {
        if (size == entries.length) {
            long[] larger = new long[2 * size];
            System.arraycopy(entries, head, larger, 0, size - head);
            System.arraycopy(entries, 0, larger, size - head, head);
            entries = larger;
            head = 0;
        }
    }
}
