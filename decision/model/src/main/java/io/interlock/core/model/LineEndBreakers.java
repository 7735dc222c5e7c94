package io.interlock.core.model;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/** Finds the breakers that protect a line, which are the ones that usually reclose by themselves. */
public final class LineEndBreakers {
    /** The isolating switches between a line and its breaker. */
    private static final int MAX_ISOLATOR_COUNT = 2;

    /** A node with more edges is a busbar, whose breakers belong to other circuits. */
    private static final int MAX_BAY_NODE_DEGREE = 4;

    private LineEndBreakers() {}

    /** Returns the ids of the first breakers at each section that spans several stations, or that has a node which {@code isTieLine}. */
    public static Set<String> findBreakers(GridModel model, IntPredicate isTieLine) {
        Set<String> ids = new HashSet<>();
        for (int section = 0; section < model.getSectionCount(); section++) {
            IntList nodes = model.getSectionNodes(section);
            int station = model.getNodeStation(nodes.getInt(0));
            if (nodes.intStream().anyMatch(node -> model.getNodeStation(node) != station || isTieLine.test(node))) {
                nodes.forEach(node -> addBreakers(model, node, 0, ids));
            }
        }
        return ids;
    }

    private static void addBreakers(GridModel model, int node, int isolatorCount, Set<String> ids) {
        Adjacency adjacency = model.getAdjacency();
        int endEdge = adjacency.getFirstEdge(node + 1);
        if (isolatorCount > 0 && endEdge - adjacency.getFirstEdge(node) > MAX_BAY_NODE_DEGREE) {
            return;
        }
        for (int edge = adjacency.getFirstEdge(node); edge < endEdge; edge++) {
            if (adjacency.getKind(edge) == EdgeKind.BREAKER) {
                ids.add(model.getPoints().getId(adjacency.getElement(edge)));
            } else if (adjacency.getKind(edge) == EdgeKind.ISOLATOR && isolatorCount < MAX_ISOLATOR_COUNT) {
                addBreakers(model, adjacency.getTarget(edge), isolatorCount + 1, ids);
            }
        }
    }
}
