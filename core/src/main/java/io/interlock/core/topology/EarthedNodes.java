package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The nodes that certainly reach an earth, repaired on the first read after a change.
 *
 * <p>Proving from a live node that it reaches <em>no</em> earth would flood its whole voltage level. Earthed zones are
 * small and rarely change, so they are flooded from the earths instead.
 */
final class EarthedNodes {
    private final BitSet earthed = new BitSet();
    private final BitSet invalid = new BitSet();

    EarthedNodes copy() {
        EarthedNodes copy = new EarthedNodes();
        copy.earthed.or(earthed);
        copy.invalid.or(invalid);
        return copy;
    }

    void invalidateNode(int node) {
        invalid.set(node);
    }

    /** A switch outside all earthed zones matters only if another change extends a zone to it, which is recorded. */
    void invalidateEdge(int node1, int node2) {
        if (earthed.get(node1) || earthed.get(node2)) {
            invalid.set(node1);
            invalid.set(node2);
        }
    }

    boolean containsNode(TopologyState state, int node) {
        if (!invalid.isEmpty()) {
            IntArrayList nodes = IntArrayList.toList(invalid.stream());
            invalid.clear();
            floodFlag(state, nodes, false);
            nodes.removeIf(candidate -> (state.getNodeFeatures(candidate) & Features.EARTH) == 0);
            floodFlag(state, nodes, true);
        }
        return earthed.get(node);
    }

    /** Sets the flag of {@code nodes} to {@code value}, and appends and sets each neighbor whose flag differs. */
    private void floodFlag(TopologyState state, IntArrayList nodes, boolean value) {
        Adjacency adjacency = state.getModel().getAdjacency();
        nodes.forEach(node -> earthed.set(node, value));
        for (int head = 0; head < nodes.size(); head++) {
            int node = nodes.getInt(head);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                if (earthed.get(target) != value
                        && state.getEdgeState(edge, View.WITHOUT_TRANSFORMERS, IdIndex.ABSENT) == PointState.ACTIVE) {
                    earthed.set(target, value);
                    nodes.add(target);
                }
            }
        }
    }
}
