package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.EdgeRange;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Predicts a {@link Traversal} of the kernel: the nodes that it accepts, and its steps. Unlike the kernel's, it is
 * resumable, records nothing and looks up edges in a {@link SearchGraph}, so a failed attempt costs little.
 */
final class RegionSearch {
    private final SearchGraph certain;
    private final SearchGraph possible;
    private final Adjacency adjacency;
    final Barrier barrier;
    private final Atom barrierAtom;
    private final int[] barrierNodes;
    private final int[] barrierVertices;
    private final int firstStart;

    /** The parts of the barrier that have blocked a component. */
    private final IntSet usedNodes = new IntArraySet();

    private int usedFeatures;
    private boolean usesPartialAtoms;

    private final NodeSet reachedNodes;
    private final NodeSet blockedNodes;
    private final PooledList seeds;
    /** The accepted nodes, followed by those of the certain component that is being examined. */
    private final PooledList nodes;

    private int acceptedCount;
    private int expandedCount;
    private int seedIndex;
    private int seedCountBeforeComponent;
    private long visitCount;

    /** The work of the latest expansion beyond one visit, which is not yet charged. */
    private int furtherVisitCount;

    /** {@code certain} and {@code possible} are the two graphs of one frame. */
    RegionSearch(SearchGraph certain, SearchGraph possible, IntList starts, Barrier barrier) {
        this.certain = certain;
        this.possible = possible;
        adjacency = certain.adjacency;
        barrierAtom = new Atom(certain.frame, IdIndex.ABSENT, barrier.features(), IdIndex.ABSENT, null);
        barrierNodes = barrier.nodes().toIntArray();
        barrierVertices = new int[barrierNodes.length];
        Arrays.setAll(barrierVertices, index -> certain.findVertex(barrierNodes[index]));
        firstStart = starts.isEmpty() ? IdIndex.ABSENT : starts.getInt(0);
        this.barrier = barrier;
        ArrayPool pool = certain.workspace.pool;
        reachedNodes = new NodeSet(pool);
        blockedNodes = new NodeSet(pool);
        nodes = new PooledList(pool);
        seeds = new PooledList(pool);
        for (int index = 0; index < starts.size(); index++) {
            seeds.addWord(certain.findVertex(starts.getInt(index)));
        }
    }

    /** Returns a part of the barrier that gives the same region, and keeps those of its features that are in {@code keptFeatures}. */
    Barrier getUsedBarrier(int keptFeatures) {
        return new Barrier(
                usedFeatures | (barrierAtom.features() & keptFeatures),
                usedNodes,
                usesPartialAtoms ? barrier.partialAtoms() : List.of());
    }

    /** For a search with one start, returns whether it has these arguments. */
    boolean hasOrigin(int start, Barrier other) {
        return firstStart == start && barrier.features() == other.features() && barrier.equals(other);
    }

    /** Returns the connections that would each block the certain component that is being examined, if it has {@code minNodeCount} nodes. */
    List<Atom> listBlockingConnections(long minNodeCount) {
        List<Atom> atoms = new ArrayList<>();
        if (nodes.getSize() - acceptedCount >= minNodeCount) {
            int seed = nodes.getInt(acceptedCount);
            for (int node : barrierNodes) {
                atoms.add(new Atom(certain.frame, Math.min(seed, node), Feature.NONE, Math.max(seed, node), null));
            }
        }
        return atoms;
    }

    long getVisitCount() {
        return visitCount;
    }

    boolean isComplete() {
        return acceptedCount == nodes.getSize() && seedIndex == seeds.getSize();
    }

    int getAcceptedCount() {
        return acceptedCount;
    }

    int getAcceptedNode(int index) {
        return nodes.getInt(index);
    }

    /** Continues until it has accepted more nodes, is complete, or has visited {@code visitLimit} nodes in all. */
    void advanceTo(long visitLimit) {
        while (visitCount < visitLimit && startComponent()) {
            certain.requireShortSearch(visitCount);
            int count = 1 + furtherVisitCount;
            furtherVisitCount = 0;
            certain.workspace.addVisits(count);
            visitCount++;
            if (!expandNode(nodes.getInt(expandedCount++))) {
                for (int index = acceptedCount; index < nodes.getSize(); index++) {
                    blockedNodes.addNode(nodes.getInt(index));
                }
                nodes.truncateTo(acceptedCount);
                expandedCount = acceptedCount;
                seeds.truncateTo(seedCountBeforeComponent);
            } else if (expandedCount == nodes.getSize()) {
                acceptedCount = expandedCount;
                return;
            }
        }
    }

    /** Returns whether a component is being examined. */
    private boolean startComponent() {
        while (acceptedCount == nodes.getSize() && seedIndex < seeds.getSize()) {
            int seed = seeds.getInt(seedIndex++);
            if (reachedNodes.addNode(seed)) {
                nodes.addWord(seed);
                seedCountBeforeComponent = seeds.getSize();
            }
        }
        return acceptedCount < nodes.getSize();
    }

    /** Returns false if {@code node} certainly reaches the barrier. */
    private boolean expandNode(int node) {
        for (int index = 0; index < barrierVertices.length; index++) {
            if (node == barrierVertices[index]) {
                usedNodes.add(barrierNodes[index]);
                return false;
            }
        }
        if (certain.isTarget(barrierAtom, node)) {
            usedFeatures = barrierAtom.features();
            return false;
        }
        if (certain.isAnyTarget(node, barrier.partialAtoms())) {
            usesPartialAtoms = true;
            return false;
        }
        int preferredIndex = IdIndex.ABSENT;
        boolean isGuided = (barrierAtom.features() & Feature.SOURCES) != 0;
        EdgeRange exits = certain.selectExits(node);
        furtherVisitCount += certain.countFurtherVisits(exits);
        for (int index = exits.getFirstIndex(), end = exits.getEndIndex(); index < end; index++) {
            int edge = exits.getEdge(index);
            int neighbor = certain.findTarget(edge);
            if (certain.isConducting(edge)) {
                if (reachedNodes.addNode(neighbor)) {
                    if (preferredIndex == IdIndex.ABSENT && isGuided && adjacency.getSourcewardBit(edge) != 0) {
                        preferredIndex = nodes.getSize();
                    }
                    nodes.addWord(neighbor);
                } else if (blockedNodes.containsNode(neighbor)) {
                    return false;
                }
            } else if (possible.isConducting(edge) && !reachedNodes.containsNode(neighbor)) {
                seeds.addWord(neighbor);
            }
        }
        if (preferredIndex != IdIndex.ABSENT) {
            int preferred = nodes.getInt(preferredIndex);
            nodes.setWord(preferredIndex, nodes.getInt(expandedCount));
            nodes.setWord(expandedCount, preferred);
        }
        return true;
    }
}
