package io.interlock.core.prover.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** A reusable set of node or point indices in insertion order. Clearing it costs as much as filling it, whatever the size of the grid. */
public final class IndexSet {
    private final long[] words;
    private int[] members = new int[64];
    private int size;

    public IndexSet(int capacity) {
        words = new long[capacity / Long.SIZE + 1];
    }

    public int size() {
        return size;
    }

    public int getMember(int position) {
        return members[position];
    }

    public boolean contains(int member) {
        return (words[member >>> 6] & (1L << member)) != 0;
    }

    /** Returns false if the set already has {@code member}. */
    public boolean add(int member) {
        if (contains(member)) {
            return false;
        }
        words[member >>> 6] |= 1L << member;
        appendMember(member);
        return true;
    }

    public void clear() {
        while (size > 0) {
            words[members[--size] >>> 6] = 0;
        }
    }

    public IntList toList() {
        return IntArrayList.wrap(Arrays.copyOf(members, size));
    }

    private void appendMember(int member) {
        if (size == members.length) {
            members = Arrays.copyOf(members, 2 * size);
        }
        members[size++] = member;
    }
}
