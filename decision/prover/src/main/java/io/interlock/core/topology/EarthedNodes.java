package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * A superset of the nodes that reach an earth in the certain or the possible graph, repaired on the first read after a
 * change. It only lets searches be skipped, so its content does not affect any result.
 *
 * <p>Proving from a live node that it reaches <em>no</em> earth would flood its whole voltage level. Earthed zones are
 * small and rarely change, so they are flooded from the earths instead.
 */
final class EarthedNodes {
    /** A fault or silent station makes a zone as large as a voltage level, which is then flooded only rarely. */
    private static final int FLOODED_NODES_PER_READ = 100;

    private static final int LARGE_ZONE_NODE_COUNT = 2_000;

    private final BitSet earthed = new BitSet();
    private final BitSet mayGrow = new BitSet();
    private final BitSet mayShrink = new BitSet();
    private final Certainty graph;
    private int readsUntilShrink;

    EarthedNodes(Certainty graph) {
        this.graph = graph;
    }

    EarthedNodes copy() {
        EarthedNodes copy = new EarthedNodes(graph);
        copy.earthed.or(earthed);
        copy.mayGrow.or(mayGrow);
        copy.mayShrink.or(mayShrink);
        copy.readsUntilShrink = readsUntilShrink;
        return copy;
    }

    void invalidateNode(int node) {
        mayGrow.set(node);
        mayShrink.set(node);
    }

    /** A switch outside all earthed zones matters only if another change extends a zone to it, which is recorded. */
    void invalidateEdge(int node1, int node2) {
        if (earthed.get(node1) || earthed.get(node2)) {
            invalidateNode(node1);
            invalidateNode(node2);
        }
    }

    boolean containsNode(TopologyState state, int queriedNode) {
        readsUntilShrink = Math.max(0, readsUntilShrink - 1);
        if (readsUntilShrink == 0 && !mayShrink.isEmpty()) {
            IntArrayList nodes = takeNodes(mayShrink);
            floodFlag(state, nodes, false);

            nodes.forEach(node -> mayGrow.set(node));
        }
        if (!mayGrow.isEmpty()) {
            IntArrayList nodes = takeNodes(mayGrow);
            nodes.removeIf(start -> !earthed.get(start) && !hasEarth(state, start));
            floodFlag(state, nodes, true);
            // Small zones must shrink at once: an obsolete flag would spread to the live grid when the zone is
            // reconnected.
            if (readsUntilShrink == 0 && nodes.size() > LARGE_ZONE_NODE_COUNT) {
                readsUntilShrink = nodes.size() / FLOODED_NODES_PER_READ;
            }
        }
        return earthed.get(queriedNode);
    }

    private boolean hasEarth(TopologyState state, int node) {
        int features = graph == Certainty.CERTAIN ? state.getNodeFeatures(node) : state.computePossibleFeatures(node);
        return (features & Features.EARTH) != 0;
    }

    private static IntArrayList takeNodes(BitSet nodes) {
        IntArrayList list = new IntArrayList();
        for (int node = nodes.nextSetBit(0); node >= 0; node = nodes.nextSetBit(node + 1)) {
            list.add(node);
        }
        nodes.clear();
        return list;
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
                        && state.getEdgeState(edge, View.WITHOUT_TRANSFORMERS, IdIndex.ABSENT)
                                .isInGraph(graph)) {
                    earthed.set(target, value);
                    nodes.add(target);
                }
            }
        }
    }
}
