package io.interlock.core.topology.search;

import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A superset of the uncertain switches that share a cycle of the possible graph with the commanded device: its
 * biconnected block. It merges the fundamental cycles of a breadth-first tree (Paton, 1971). All that is beyond the step
 * budget counts as one vertex with one block, so a small block is found without exploring the grid.
 */
public final class Block {
    private final ContractedGraph graph;
    private final List<Component> components = new ArrayList<>();
    // Indexed by vertex. A vertex also stands for the tree edge to its parent.
    private final IntArrayList parents = new IntArrayList();
    /** A union-find forest over the tree edges, with one set for each block. */
    private final IntArrayList blockLinks = new IntArrayList();
    /** For each explored switch, a tree edge of its block. */
    private final Int2IntOpenHashMap treeEdgesByPoint = new Int2IntOpenHashMap();

    private final int mark;
    private int exteriorVertex = IdIndex.ABSENT;

    /** The terminals of the commanded device must not be certainly connected. */
    public Block(ContractedGraph graph, long stepBudget) {
        this.graph = graph;
        WhatIf whatIf = graph.getWhatIf();
        PathSearch search = whatIf.getPathSearch();
        mark = search.createMark();
        long stepLimit = search.getStepCount() + stepBudget;
        addComponent(graph.getCompleteComponent(whatIf.getModel().getNode1(whatIf.getDevice())), IdIndex.ABSENT);
        for (int vertex = 0; vertex < components.size(); vertex++) {
            int[] boundary = graph.getBoundary(components.get(vertex));
            search.countSteps(boundary.length / 2);
            for (int index = 0; index < boundary.length; index += 2) {
                if (boundary[index + 1] != IdIndex.ABSENT && !treeEdgesByPoint.containsKey(boundary[index])) {
                    Component target = graph.getCompleteComponent(boundary[index + 1]);
                    treeEdgesByPoint.put(boundary[index], addEdge(vertex, target, search.getStepCount() < stepLimit));
                }
            }
        }
    }

    public boolean mayContainSwitch(int point) {
        int treeEdge = treeEdgesByPoint.getOrDefault(point, exteriorVertex);
        return treeEdge != IdIndex.ABSENT
                && findBlock(treeEdge)
                        == findBlock(treeEdgesByPoint.get(graph.getWhatIf().getDevice()));
    }

    /** Returns a tree edge of the new edge's block, or {@link IdIndex#ABSENT} for a loop. */
    private int addEdge(int vertex, Component target, boolean isWithinBudget) {
        if (target.visitMark == mark) {
            return mergeCycle(vertex, target.visitResult);
        }
        if (isWithinBudget) {
            return addComponent(target, vertex);
        }
        if (exteriorVertex == IdIndex.ABSENT) {
            exteriorVertex = addVertex(vertex);
        }
        return mergeCycle(vertex, exteriorVertex);
    }

    /** A parent has a lower index than its child, so the higher end is never the common ancestor. */
    private int mergeCycle(int vertex1, int vertex2) {
        int higher = Math.max(vertex1, vertex2);
        int lower = Math.min(vertex1, vertex2);
        int block = higher == lower ? IdIndex.ABSENT : findBlock(higher);
        while (higher != lower) {
            blockLinks.set(findBlock(higher), block);
            int parent = parents.getInt(higher);
            higher = Math.max(parent, lower);
            lower = Math.min(parent, lower);
        }
        return block;
    }

    private int findBlock(int treeEdge) {
        int root = treeEdge;
        while (blockLinks.getInt(root) != root) {
            blockLinks.set(root, blockLinks.getInt(blockLinks.getInt(root)));
            root = blockLinks.getInt(root);
        }
        return root;
    }

    private int addComponent(Component component, int parent) {
        components.add(component);
        component.visitMark = mark;
        component.visitResult = addVertex(parent);
        return component.visitResult;
    }

    private int addVertex(int parent) {
        blockLinks.add(parents.size());
        parents.add(parent);
        return parents.size() - 1;
    }
}
