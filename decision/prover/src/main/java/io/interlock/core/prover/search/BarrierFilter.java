package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.EdgeRange;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the nodes that do not certainly reach a {@link Barrier}. It examines each certain component once, and only
 * its nearest part if it is large, so it may accept too many nodes but never too few.
 */
final class BarrierFilter implements IntPredicate {
    private final SearchGraph graph;
    private final Adjacency adjacency;
    private final Atom barrierAtom;
    private final List<Atom> partialAtoms;
    private final int maxComponentSize;
    private final NodeSet examinedNodes;
    private final NodeSet blockedNodes;
    private final PooledList component;
    /** The indices in {@link #component} of the nodes that lead toward a source. */
    private final PooledList preferredIndices;

    /** Whether the components of the barrier's nodes are all that is blocked, so that no other needs a search. */
    private final boolean listsBlockedNodes;

    /** Null while the constructor lists the components of the barrier's nodes. */
    private @Nullable BarrierFilter sharedFilter;

    private boolean isTruncated;
    private long visitCount;

    /** {@code sharedFilter} is for the same barrier without assumptions. What it blocks is blocked here too, without a search. */
    BarrierFilter(
            SearchCache cache,
            Frame frame,
            Barrier barrier,
            int maxComponentSize,
            @Nullable BarrierFilter sharedFilter) {
        this.maxComponentSize = maxComponentSize;
        Workspace workspace = cache.workspace;
        graph = new SearchGraph(cache, frame, Truth.TRUE);
        adjacency = graph.adjacency;
        examinedNodes = new NodeSet(workspace.pool);
        blockedNodes = new NodeSet(workspace.pool);
        component = new PooledList(workspace.pool);
        preferredIndices = new PooledList(workspace.pool);
        barrierAtom = new Atom(frame, IdIndex.ABSENT, barrier.features(), IdIndex.ABSENT, null);
        partialAtoms = barrier.partialAtoms();
        barrier.nodes().forEach(node -> {
            int vertex = graph.findVertex(node);
            if (examinedNodes.addNode(vertex)) {
                examineComponent(vertex);
                blockComponent();
            }
            blockedNodes.addNode(vertex);
        });
        listsBlockedNodes = barrier.features() == Feature.NONE && partialAtoms.isEmpty() && !isTruncated;
        this.sharedFilter = sharedFilter;
    }

    @Override
    public boolean test(int node) {
        if (listsBlockedNodes || !examinedNodes.addNode(node)) {
            return !blockedNodes.containsNode(node);
        }
        boolean isBlocked = examineComponent(node);
        if (isBlocked) {
            blockComponent();
        }
        return !isBlocked;
    }

    /** Returns whether it may have accepted too many nodes. */
    boolean isTruncated() {
        return isTruncated;
    }

    private void blockComponent() {
        for (int index = 0; index < component.getSize(); index++) {
            blockedNodes.addNode(component.getInt(index));
        }
    }

    /** Collects nodes that {@code start} certainly reaches, until one shows that all of them are blocked. */
    private boolean examineComponent(int start) {
        boolean isGuided = (barrierAtom.features() & Feature.SOURCES) != 0;
        component.truncateTo(0);
        component.addWord(start);
        preferredIndices.truncateTo(0);
        for (int head = 0; head < Math.min(component.getSize(), maxComponentSize); ) {
            graph.requireShortSearch(visitCount++);
            graph.workspace.addVisits(1);
            int node = component.getInt(preferredIndices.getSize() == 0 ? head++ : preferredIndices.popInt());
            if (graph.isTarget(barrierAtom, node)
                    || graph.isAnyTarget(node, partialAtoms)
                    || (sharedFilter != null && !sharedFilter.test(node))) {
                return true;
            }
            EdgeRange exits = graph.selectExits(node);
            graph.workspace.addVisits(graph.countFurtherVisits(exits));
            for (int index = exits.getFirstIndex(); index < exits.getEndIndex(); index++) {
                int edge = exits.getEdge(index);
                if (!graph.isConducting(edge)) {
                    continue;
                }
                int neighbor = graph.findTarget(edge);
                if (examinedNodes.addNode(neighbor)) {
                    if (isGuided && adjacency.getSourcewardBit(edge) != 0) {
                        preferredIndices.addWord(component.getSize());
                    }
                    component.addWord(neighbor);
                } else if (blockedNodes.containsNode(neighbor)) {
                    return true;
                }
            }
        }
        isTruncated |= component.getSize() > maxComponentSize;
        return false;
    }
}
