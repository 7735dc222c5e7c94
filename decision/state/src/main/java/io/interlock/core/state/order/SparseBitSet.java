package io.interlock.core.state.order;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** A set of nodes whose size does not grow with the grid. Nodes are numbered by station, so a search fills few words. */
final class SparseBitSet {
    private final Int2LongOpenHashMap words = new Int2LongOpenHashMap(4);

    boolean containsElement(int element) {
        return (words.get(element / Long.SIZE) & (1L << element)) != 0;
    }

    /** Returns whether {@code element} is new. */
    boolean addElement(int element) {
        if (containsElement(element)) {
            return false;
        }
        words.addTo(element / Long.SIZE, 1L << element);
        return true;
    }
}
