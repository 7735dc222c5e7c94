package io.interlock.core.topology;

/** A ring buffer of the nodes at which a feature or a switch changed most recently. */
final class ChangeLog {
    private static final int CAPACITY = 1 << 13;

    private final int[] nodes = new int[CAPACITY];
    private long count;

    void addNode(int node) {
        nodes[(int) (count++ % CAPACITY)] = node;
    }

    /** Returns the number of changes ever added. */
    long getCount() {
        return count;
    }

    /** Returns whether the changes from {@code sequenceNumber} on are still stored. */
    boolean retainsChange(long sequenceNumber) {
        return count - sequenceNumber <= CAPACITY;
    }

    int getNode(long sequenceNumber) {
        return nodes[(int) (sequenceNumber % CAPACITY)];
    }
}
