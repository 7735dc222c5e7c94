package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * The components of the certain graph of one view, with their sizes, features and members, maintained under changes. A
 * merge or split relabels the smaller side.
 */
public final class ComponentIndex {
    /** Each label has a count of nodes for each feature below {@link Features#UNCERTAIN_SHUNT}, and then its size. */
    private static final int SIZE = Integer.numberOfTrailingZeros(Features.UNCERTAIN_SHUNT);

    private static final int COUNTS_PER_LABEL = SIZE + 1;

    private final TopologyState state;
    private final Adjacency adjacency;
    private final View view;
    private final boolean[] conductingEdges;
    /** The counts that each node contributes to, as a bit set. */
    private final byte[] nodeBits;

    private final int[] labels;
    // The members of each component form a circular list.
    private final int[] nextMembers;
    private final int[] previousMembers;
    private final IntArrayList freeLabels = new IntArrayList();
    private final BypassSearch bypassSearch;
    private int[] counts = IntArrays.EMPTY_ARRAY;
    private int labelCount;

    ComponentIndex(TopologyState state, View view, BypassSearch bypassSearch) {
        this.bypassSearch = bypassSearch;
        this.state = state;
        this.view = view;
        adjacency = state.getModel().getAdjacency();
        int nodeCount = state.getModel().getNodes().size();
        conductingEdges = new boolean[adjacency.getFirstEdge(nodeCount)];
        nodeBits = new byte[nodeCount];
        labels = new int[nodeCount];
        nextMembers = new int[nodeCount];
        previousMembers = new int[nodeCount];
    }

    /** Returns a number below the node count that depends on the history of the index, so no result may depend on it. */
    public int getLabel(int node) {
        return labels[node];
    }

    public int getNodeCount(int label) {
        return counts[label * COUNTS_PER_LABEL + SIZE];
    }

    public int getFeatures(int label) {
        int features = Features.NONE;
        for (int bit = 0; bit < SIZE; bit++) {
            features |= Math.min(1, counts[label * COUNTS_PER_LABEL + bit]) << bit;
        }
        return features;
    }

    /** Returns the successor of {@code node} in a cycle through its component. */
    public int getNextMember(int node) {
        return nextMembers[node];
    }

    /** Labels the whole grid, with {@code uncertainDevice} counted as uncertain. */
    void rebuildLabels(int uncertainDevice) {
        Arrays.fill(labels, IdIndex.ABSENT);
        Arrays.fill(counts, 0);
        freeLabels.clear();
        labelCount = 0;
        for (int start = 0; start < labels.length; start++) {
            if (labels[start] != IdIndex.ABSENT) {
                continue;
            }
            nodeBits[start] = computeNodeBits(start, uncertainDevice);
            addComponent(start);
            int node = start;
            do {
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    int target = adjacency.getTarget(edge);
                    conductingEdges[edge] = state.isEdgeActive(edge, view, uncertainDevice);
                    if (conductingEdges[edge] && labels[target] == IdIndex.ABSENT) {
                        nodeBits[target] = computeNodeBits(target, uncertainDevice);
                        addMember(target, node);
                    }
                }
                node = nextMembers[node];
            } while (node != start);
        }
    }

    /** Adopts the present features and edges of {@code node}, with {@code uncertainDevice} counted as uncertain. */
    void updateNode(int node, int uncertainDevice) {
        byte bits = computeNodeBits(node, uncertainDevice);
        if (bits != nodeBits[node]) {
            addCounts(node, -1);
            nodeBits[node] = bits;
            addCounts(node, 1);
        }
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            boolean conducts = state.isEdgeActive(edge, view, uncertainDevice);
            if (conducts != conductingEdges[edge]) {
                conductingEdges[edge] = conducts;
                conductingEdges[adjacency.findSwitchEdge(adjacency.getTarget(edge), adjacency.getElement(edge))] =
                        conducts;
                if (conducts) {
                    mergeComponents(node, adjacency.getTarget(edge));
                } else {
                    splitComponent(adjacency.getElement(edge));
                }
            }
        }
    }

    private byte computeNodeBits(int node, int uncertainDevice) {
        return (byte) (state.getNodeFeatures(node, uncertainDevice) | (1 << SIZE));
    }

    private void mergeComponents(int node1, int node2) {
        int smaller = getNodeCount(labels[node1]) <= getNodeCount(labels[node2]) ? node1 : node2;
        int larger = smaller == node1 ? node2 : node1;
        while (labels[smaller] != labels[larger]) {
            int member = nextMembers[smaller];
            removeMember(member);
            addMember(member, larger);
        }
    }

    private void splitComponent(int device) {
        IntList nodes = bypassSearch.findSmallerSide(device, edge -> conductingEdges[edge]);
        for (int index = 0; index < nodes.size(); index++) {
            removeMember(nodes.getInt(index));
            if (index == 0) {
                addComponent(nodes.getInt(0));
            } else {
                addMember(nodes.getInt(index), nodes.getInt(0));
            }
        }
    }

    private void addComponent(int node) {
        labels[node] = freeLabels.isEmpty() ? labelCount++ : freeLabels.popInt();
        counts = IntArrays.grow(counts, labelCount * COUNTS_PER_LABEL);
        linkMembers(node, node);
        addCounts(node, 1);
    }

    private void addMember(int node, int predecessor) {
        labels[node] = labels[predecessor];
        linkMembers(node, nextMembers[predecessor]);
        linkMembers(predecessor, node);
        addCounts(node, 1);
    }

    private void removeMember(int node) {
        linkMembers(previousMembers[node], nextMembers[node]);
        addCounts(node, -1);
        if (getNodeCount(labels[node]) == 0) {
            freeLabels.push(labels[node]);
        }
    }

    private void linkMembers(int first, int second) {
        nextMembers[first] = second;
        previousMembers[second] = first;
    }

    private void addCounts(int node, int increment) {
        for (int bits = Byte.toUnsignedInt(nodeBits[node]); bits != 0; bits &= bits - 1) {
            counts[labels[node] * COUNTS_PER_LABEL + Integer.numberOfTrailingZeros(bits)] += increment;
        }
    }
}
