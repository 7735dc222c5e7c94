package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.EdgeRange;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A resumable search of a {@link SearchGraph}. It numbers the nodes in the order in which it reaches them. */
final class Exploration {

    private static final int MAX_BATCH_SIZE = 64;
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

    /** After {@link #directToward}: the distance of each node, and the waiting nodes by distance and then by number. */
    private @Nullable IntUnaryOperator distanceByNode;

    private @Nullable LongHeapPriorityQueue nearestNumbers;
    private int goalStation = IdIndex.ABSENT;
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
        int vertex = graph.findVertex(node);
        if ((region == null || region.test(vertex)) && reachedNodes.addNode(vertex)) {
            entries.addWord(vertex);
        }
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

    /** Expands a batch of nodes, up to {@code visitLimit} in all: each time the oldest or, if {@code isGuided}, one that leads toward a source. */
    void expandNodes(long visitLimit, boolean isGuided) {
        graph.requireShortSearch(expandedCount);
        // A long search looks for its end less often, and so overshoots a little.
        long maxCount = Math.min(visitLimit - expandedCount, Math.min(2 + expandedCount / 8, MAX_BATCH_SIZE));
        int count = 0;
        int furtherCount = 0;
        for (; count < maxCount && !isExhausted(); count++, expandedCount++) {
            int number = selectNext(isGuided);
            int node = getNode(number);
            entries.setWord(number, entries.getWord(number) | EXPANDED_FLAG);
            EdgeRange exits = graph.selectExits(node);
            furtherCount += graph.countFurtherVisits(exits);
            // No predictor knows which switches are closed, so a search of single nodes does not branch on them.
            boolean skipsOpenEdges = region != null || graph.isContracted;
            for (int index = exits.getFirstIndex(), end = exits.getEndIndex(); index < end; index++) {
                int edge = exits.getEdge(index);
                int passes = graph.getConductingBit(edge);
                if (skipsOpenEdges && passes == 0) {
                    continue;
                }
                int neighbor = graph.findTarget(edge);
                if (region != null && !region.test(neighbor)) {
                    continue;
                }
                int isNew = reachedNodes.addNodeIf(neighbor, passes);
                if (isGuided) {
                    preferredNumbers.addWordIf(getSize(), isNew & adjacency.getSourcewardBit(edge));
                }
                if (nearestNumbers != null && isNew != 0) {
                    enqueueByDistance(getSize(), adjacency.getTarget(edge));
                }
                entries.addWordIf(((number + 1L) << Integer.SIZE) | neighbor, isNew);
            }
        }
        graph.workspace.addVisits(count + furtherCount);
    }

    /** From now on, expands the node whose station is nearest to that of {@code goal}, so that a long search is no flood. */
    void directToward(int goal) {
        int station = graph.model.getNodeStation(goal);
        if (station != goalStation) {
            char[] distances = graph.workspace.getDistancesTo(station);
            directToward(goal, node -> distances[graph.model.getNodeStation(node)]);
        }
    }

    /** As {@link #directToward(int)}, with a better estimate than the number of lines. */
    void directToward(int goal, IntUnaryOperator newDistanceByNode) {
        goalStation = graph.model.getNodeStation(goal);
        distanceByNode = newDistanceByNode;
        nearestNumbers = new LongHeapPriorityQueue();
        for (int number = 0; number < getSize(); number++) {
            if ((entries.getWord(number) & EXPANDED_FLAG) == 0) {
                enqueueByDistance(number, getNode(number));
            }
        }
        graph.workspace.addVisits(nearestNumbers.size() / Workspace.VISITS_PER_STEP);
    }

    private void enqueueByDistance(int number, int node) {
        long distance = requireNonNull(distanceByNode).applyAsInt(node);
        requireNonNull(nearestNumbers).enqueue((distance << Integer.SIZE) | number);
    }

    private int selectNext(boolean isGuided) {
        int number;
        do {
            if (isGuided && preferredNumbers.getSize() > 0) {
                number = preferredNumbers.popInt();
            } else {
                number = nearestNumbers == null ? queueHead++ : (int) nearestNumbers.dequeueLong();
            }
        } while ((entries.getWord(number) & EXPANDED_FLAG) != 0);
        return number;
    }

    /** Returns whether it has reached all nodes within {@code visitLimit} expansions. */
    boolean expandAll(long visitLimit) {
        while (!isExhausted() && expandedCount < visitLimit) {
            expandNodes(visitLimit, false);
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

    /** Returns the first number from {@code firstNumber} on whose node has a feature of {@code atom}, or else the size. */
    int findTarget(Atom atom, int firstNumber) {
        int number = firstNumber;
        while (number < getSize() && !graph.isTarget(atom, getNode(number))) {
            number++;
        }
        return number;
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

    private int findEdge(int origin, int target) {
        EdgeRange exits = graph.selectExits(origin);
        int index = exits.getFirstIndex();
        while (graph.findTarget(exits.getEdge(index)) != target || !graph.isConducting(exits.getEdge(index))) {
            index++;
        }
        return exits.getEdge(index);
    }
}
