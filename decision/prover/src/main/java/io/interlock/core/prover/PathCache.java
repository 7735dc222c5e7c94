package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** Remembers long paths by their ends. Several rules, and later the dispatch, ask for the same loop or supply. */
public final class PathCache {
    private static final int SLOT_BITS = 14;

    private final @Nullable Entry[] entries = new Entry[1 << SLOT_BITS];

    private record Entry(int start, PathFinder.Result path) {}

    void putPath(Atom atom, PathFinder.Result path) {
        entries[getSlot(atom)] = new Entry(atom.start(), path);
    }

    /** Returns a remembered path that is now one of {@code atom}, or null. */
    PathFinder.@Nullable Result findPath(WorldSet worlds, Atom atom, Truth bound) {
        Entry entry = entries[getSlot(atom)];
        if (entry == null
                || entry.start() != atom.start()
                || !worlds.isTarget(atom, entry.path().endNode(), bound)) {
            return null;
        }
        IntList edges = entry.path().edges();
        for (int index = 0; index < edges.size(); index++) {
            if (!worlds.getEdgeValue(atom.frame(), edges.getInt(index)).isAtLeast(bound)) {
                return null;
            }
        }
        return entry.path();
    }

    private static int getSlot(Atom atom) {
        return (((atom.start() * 31 + atom.target()) * 8_191 + atom.features()) * 0x9E3779B9)
                >>> (Integer.SIZE - SLOT_BITS);
    }
}
