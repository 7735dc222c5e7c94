package io.interlock.core.topology;

import java.util.Arrays;

/** A reusable map from nodes to small non-negative values. It is an array, yet clearing it costs O(1). */
public final class NodeMap {
    private static final int MAX_OFFSET = 1 << 30;

    /** A value plus the {@link #offset} at the time that it was stored. */
    private final int[] entries;

    private int offset = 1;
    private int maxValue;

    NodeMap(int nodeCount) {
        entries = new int[nodeCount];
    }

    public void clearValues() {
        offset += maxValue + 1;
        maxValue = 0;
        if (offset > MAX_OFFSET) {
            Arrays.fill(entries, 0);
            offset = 1;
        }
    }

    /** Returns a negative number if {@code node} has no value. */
    public int getValue(int node) {
        return entries[node] - offset;
    }

    public void putValue(int node, int value) {
        entries[node] = value + offset;
        maxValue = Math.max(maxValue, value);
    }
}
