package io.interlock.core.prover.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A resumable search of a {@link SearchGraph}. It numbers the nodes in the order in which it reaches them. */
final class Exploration {
    private static final int FIRST_CAPACITY = 8;
    private static final int WORDS_PER_NODE = 3;

    /** The start, or the negated features of several starts. */
    final int key;

    private final SearchGraph graph;
    private final Adjacency adjacency;
    private final @Nullable IntPredicate region;
    private final NodeSet reachedNodes = new NodeSet();
    /** For each node: its index, complemented once it is expanded; the number of its predecessor; the edge from that. */
    private int[] entries = new int[WORDS_PER_NODE * FIRST_CAPACITY];
    /** The numbers of the nodes that lead toward a source. */
    private final IntArrayList preferredNumbers = new IntArrayList();

    private int size;
    private int queueHead;
    private int expandedCount;

    /** Unless {@code region} is null, the search stays within it. */
    Exploration(SearchGraph graph, int key, IntList starts, @Nullable IntPredicate region) {
        this.graph = graph;
        this.key = key;
        this.region = region;
        adjacency = graph.worlds.getFacts().getModel().getAdjacency();
        for (int index = 0; index < starts.size(); index++) {
            addNode(starts.getInt(index), IdIndex.ABSENT, IdIndex.ABSENT);
        }
    }

    int getSize() {
        return size;
    }

    int getExpandedCount() {
        return expandedCount;
    }

    boolean isExhausted() {
        return expandedCount == size;
    }

    int getNode(int number) {
        int entry = entries[WORDS_PER_NODE * number];
        return entry ^ (entry >> 31);
    }

    boolean containsNode(int node) {
        return reachedNodes.containsNode(node);
    }

    IntList listNodes() {
        int[] nodes = new int[size];
        Arrays.setAll(nodes, this::getNode);
        return IntArrayList.wrap(nodes);
    }

    /** Adds the neighbors of the oldest unexpanded node or, if {@code isGuided}, of one that leads toward a source. */
    void expandNode(boolean isGuided) {
        graph.workspace.addVisits(1);
        int number = isGuided && !preferredNumbers.isEmpty() ? preferredNumbers.popInt() : queueHead++;
        while (entries[WORDS_PER_NODE * number] < 0) {
            number = queueHead++;
        }
        int node = entries[WORDS_PER_NODE * number];
        entries[WORDS_PER_NODE * number] = ~node;
        expandedCount++;
        int endEdge = adjacency.getFirstEdge(node + 1);
        for (int edge = adjacency.getFirstEdge(node); edge < endEdge; edge++) {
            int neighbor = adjacency.getTarget(edge);
            if (graph.isConducting(edge)
                    && addNode(neighbor, number, edge)
                    && isGuided
                    && adjacency.isCloserToSource(neighbor, node)) {
                preferredNumbers.add(size - 1);
            }
        }
    }

    /** Returns whether it has reached all nodes within {@code visitLimit} expansions. */
    boolean expandAll(long visitLimit) {
        while (!isExhausted() && expandedCount < visitLimit) {
            expandNode(false);
        }
        return isExhausted();
    }

    /** Returns the edges from a start to the node with {@code endNumber}. */
    IntArrayList tracePath(int endNumber) {
        IntArrayList edges = new IntArrayList();
        for (int number = endNumber; getPredecessor(number) != IdIndex.ABSENT; number = getPredecessor(number)) {
            edges.add(entries[WORDS_PER_NODE * number + 2]);
        }
        IntArrays.reverse(edges.elements(), 0, edges.size());
        return edges;
    }

    /** Appends the edges from the node with {@code firstNumber} back to a start, and returns that start. */
    int appendReturnPath(int firstNumber, IntList edges) {
        int number = firstNumber;
        for (; getPredecessor(number) != IdIndex.ABSENT; number = getPredecessor(number)) {
            edges.add(reverseEdge(getNode(getPredecessor(number)), entries[WORDS_PER_NODE * number + 2]));
        }
        return getNode(number);
    }

    int findNumber(int node) {
        int number = size - 1;
        while (getNode(number) != node) {
            number--;
        }
        return number;
    }

    private int getPredecessor(int number) {
        return entries[WORDS_PER_NODE * number + 1];
    }

    private boolean addNode(int node, int predecessor, int edge) {
        if ((region != null && !region.test(node)) || !reachedNodes.addNode(node)) {
            return false;
        }
        int offset = WORDS_PER_NODE * size++;
        if (offset == entries.length) {
            entries = Arrays.copyOf(entries, 4 * offset);
        }
        entries[offset] = node;
        entries[offset + 1] = predecessor;
        entries[offset + 2] = edge;
        return true;
    }

    private int reverseEdge(int origin, int edge) {
        int reversed = adjacency.getFirstEdge(adjacency.getTarget(edge));
        while (adjacency.getTarget(reversed) != origin
                || adjacency.getKindOrdinal(reversed) != adjacency.getKindOrdinal(edge)
                || adjacency.getElement(reversed) != adjacency.getElement(edge)) {
            reversed++;
        }
        return reversed;
    }
}
