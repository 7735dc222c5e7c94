package io.interlock.core.prover.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A resumable search of a {@link SearchGraph}. It numbers the nodes in the order in which it reaches them. */
final class Exploration {
    private static final long EXPANDED_FLAG = Long.MIN_VALUE;

    /** The start, or the negated features of several starts. */
    final int key;

    private final SearchGraph graph;
    private final Adjacency adjacency;
    private final @Nullable IntPredicate region;
    private final NodeSet reachedNodes;
    /** For each node, from the high bits: whether it is expanded, the number of its predecessor plus one, and its index. */
    private final PooledList entries;
    /** The numbers of the nodes that lead toward a source. */
    private final PooledList preferredNumbers;

    private int queueHead;
    private int expandedCount;

    /** A {@code key} that is no node leaves it without a start. Unless {@code region} is null, it stays within that. */
    Exploration(SearchGraph graph, int key, @Nullable IntPredicate region) {
        this.graph = graph;
        this.key = key;
        this.region = region;
        adjacency = graph.adjacency;
        reachedNodes = new NodeSet(graph.workspace.pool);
        entries = new PooledList(graph.workspace.pool);
        preferredNumbers = new PooledList(graph.workspace.pool);
        if (key >= 0) {
            addStart(key);
        }
    }

    void addStart(int node) {
        addNode(node, IdIndex.ABSENT);
    }

    int getSize() {
        return entries.getSize();
    }

    int getExpandedCount() {
        return expandedCount;
    }

    boolean isExhausted() {
        return expandedCount == entries.getSize();
    }

    int getNode(int number) {
        return entries.getInt(number);
    }

    boolean containsNode(int node) {
        return reachedNodes.containsNode(node);
    }

    IntList listNodes() {
        int[] nodes = new int[getSize()];
        Arrays.setAll(nodes, this::getNode);
        return IntArrayList.wrap(nodes);
    }

    /** Adds the neighbors of the oldest unexpanded node or, if {@code isGuided}, of one that leads toward a source. */
    void expandNode(boolean isGuided) {
        graph.workspace.addVisits(1);
        int number = isGuided && preferredNumbers.getSize() > 0 ? preferredNumbers.popInt() : queueHead++;
        while ((entries.getWord(number) & EXPANDED_FLAG) != 0) {
            number = queueHead++;
        }
        int node = getNode(number);
        entries.setWord(number, entries.getWord(number) | EXPANDED_FLAG);
        expandedCount++;
        int endEdge = adjacency.getFirstEdge(node + 1);
        for (int edge = adjacency.getFirstEdge(node); edge < endEdge; edge++) {
            if (graph.isConducting(edge)
                    && addNode(adjacency.getTarget(edge), number)
                    && isGuided
                    && adjacency.isSourceward(edge)) {
                preferredNumbers.addWord(getSize() - 1);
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

    /** Returns the number of edges from a start to the node with {@code endNumber}. */
    int getDepth(int endNumber) {
        int depth = 0;
        for (int number = getPredecessor(endNumber); number != IdIndex.ABSENT; number = getPredecessor(number)) {
            depth++;
        }
        return depth;
    }

    /** Fills the front of {@code edges} with the path from a start to the node with {@code endNumber}. */
    void tracePath(int endNumber, int[] edges) {
        for (int number = endNumber, index = getDepth(number); index > 0; number = getPredecessor(number)) {
            edges[--index] = findEdge(getNode(getPredecessor(number)), getNode(number));
        }
    }

    /** Fills the end of {@code edges} with the path from the node with {@code firstNumber} to a start, which it returns. */
    int traceReturnPath(int firstNumber, int[] edges) {
        int number = firstNumber;
        for (int index = edges.length - getDepth(number); index < edges.length; number = getPredecessor(number)) {
            edges[index++] = findEdge(getNode(number), getNode(getPredecessor(number)));
        }
        return getNode(number);
    }

    int findNumber(int node) {
        int number = getSize() - 1;
        while (getNode(number) != node) {
            number--;
        }
        return number;
    }

    private int getPredecessor(int number) {
        return (int) ((entries.getWord(number) & ~EXPANDED_FLAG) >>> Integer.SIZE) - 1;
    }

    private boolean addNode(int node, int predecessor) {
        if ((region != null && !region.test(node)) || !reachedNodes.addNode(node)) {
            return false;
        }
        entries.addWord(((predecessor + 1L) << Integer.SIZE) | node);
        return true;
    }

    private int findEdge(int origin, int target) {
        int edge = adjacency.getFirstEdge(origin);
        while (adjacency.getTarget(edge) != target || !graph.isConducting(edge)) {
            edge++;
        }
        return edge;
    }
}
