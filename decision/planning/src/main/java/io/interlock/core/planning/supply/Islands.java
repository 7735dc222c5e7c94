package io.interlock.core.planning.supply;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The synchronous areas of a study, as a union-find structure over its nodes. It follows closings, but no openings. */
final class Islands {
    private final GridModel model;
    private final NodeGraph graph;
    private final Study study;
    private final int[] parents;
    private final BitSet initiallyEnergized;

    Islands(Study study) {
        this.study = study;
        graph = study.getGraph();
        model = graph.getModel();
        parents = graph.getNodes().toArray();
        initiallyEnergized = study.copyEnergizedNodes();
        initiallyEnergized.stream().forEach(this::joinNeighbors);
    }

    /** Follows a step that the study has applied. */
    void followStep(PlannedStep step) {
        if (step.command().isClose()) {
            IntStream.concat(
                            step.changedNodes().intStream(),
                            graph.getTerminals(step.getDevice()).filter(study::isEnergized))
                    .forEach(this::joinNeighbors);
        }
    }

    /** Returns the same node for all nodes of an island. */
    int findRoot(int node) {
        int root = node;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    /** Joins the islands of two nodes, and returns whether they were separate. */
    boolean joinIslands(int node1, int node2) {
        int root1 = findRoot(node1);
        int root2 = findRoot(node2);
        // An island keeps its root while it grows by dead nodes.
        if (initiallyEnergized.get(root1)) {
            parents[root2] = root1;
        } else {
            parents[root1] = root2;
        }
        return root1 != root2;
    }

    boolean areSynchronous(int node1, int node2) {
        return findRoot(node1) == findRoot(node2);
    }

    private void joinNeighbors(int node) {
        Adjacency adjacency = model.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (!adjacency.getKind(edge).isSwitch() || graph.isClosed(adjacency.getElement(edge))) {
                joinIslands(node, adjacency.getTarget(edge));
            }
        }
    }
}
