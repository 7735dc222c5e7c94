package io.interlock.core.kernel.logic;

import io.interlock.core.model.IdIndex;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * The graph that a search follows. A <em>vertex</em> is a set of nodes, and is named by one of them. Its <em>exits</em> are
 * edges of the model, and include all that can lead to another vertex.
 */
public sealed interface Graph permits SingleNodeGraph, ContractedGraph {
    int findVertex(int node);

    /** Sets {@code range} to the exits of {@code vertex}. */
    void selectExits(int vertex, EdgeRange range);

    /** Returns whether all nodes of {@code vertex} are connected in every world. Otherwise no path through it is certain. */
    boolean isExact(int vertex);

    /** As {@link WorldSet#hasFeature}, for any node of {@code vertex}. An inexact one may only overstate what is possible. */
    boolean hasFeature(WorldSet worlds, Frame frame, int vertex, int features, Truth bound);

    /** Passes at least those points at {@code vertex} that have a permit, are in travel or, if it is exact, are unknown. */
    void forEachPoint(int vertex, IntConsumer action);

    /** Returns a node of the exact {@code vertex} that satisfies {@code predicate}, or {@link IdIndex#ABSENT}. */
    int findNode(int vertex, IntPredicate predicate);

    /** As {@link WorldSet#isTarget}, for any node of {@code vertex}. */
    boolean isTarget(WorldSet worlds, Atom atom, int vertex, Truth bound);

    /** Returns whether, in {@code frame}, a path of one of {@code atoms} may certainly end at {@code vertex}. */
    default boolean isAnyTarget(WorldSet worlds, Frame frame, int vertex, List<Atom> atoms) {
        for (int index = 0; index < atoms.size(); index++) {
            Atom atom = atoms.get(index);
            if (!atom.isConnection() && isTarget(worlds, atom.withStart(frame, vertex), vertex, Truth.TRUE)) {
                return true;
            }
        }
        return false;
    }
}
