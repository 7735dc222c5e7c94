package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;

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
    private final NodeSet examinedNodes = new NodeSet();
    private final NodeSet blockedNodes = new NodeSet();
    private final IntArrayList component = new IntArrayList();
    /** The indices in {@link #component} of the nodes that lead toward a source. */
    private final IntArrayList preferredIndices = new IntArrayList();

    BarrierFilter(Workspace workspace, WorldSet worlds, Frame frame, Barrier barrier, int maxComponentSize) {
        this.maxComponentSize = maxComponentSize;
        graph = new SearchGraph(workspace, worlds, frame, Truth.TRUE);
        adjacency = worlds.getFacts().getModel().getAdjacency();
        barrierAtom = new Atom(frame, IdIndex.ABSENT, barrier.features(), IdIndex.ABSENT, null);
        partialAtoms = barrier.partialAtoms();
        barrier.nodes().forEach(node -> {
            if (examinedNodes.addNode(node)) {
                examineComponent(node);
                component.forEach(blockedNodes::addNode);
            }
            blockedNodes.addNode(node);
        });
    }

    @Override
    public boolean test(int node) {
        if (!examinedNodes.addNode(node)) {
            return !blockedNodes.containsNode(node);
        }
        boolean isBlocked = examineComponent(node);
        if (isBlocked) {
            component.forEach(blockedNodes::addNode);
        }
        return !isBlocked;
    }

    /** Collects nodes that {@code start} certainly reaches, until one shows that all of them are blocked. */
    private boolean examineComponent(int start) {
        boolean isGuided = (barrierAtom.features() & Feature.SOURCE) != 0;
        component.clear();
        component.add(start);
        preferredIndices.clear();
        for (int head = 0; head < Math.min(component.size(), maxComponentSize); ) {
            graph.workspace.addVisits(1);
            int node = component.getInt(preferredIndices.isEmpty() ? head++ : preferredIndices.popInt());
            if (graph.isTarget(barrierAtom, node) || graph.worlds.isAnyTarget(graph.frame, node, partialAtoms)) {
                return true;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int neighbor = adjacency.getTarget(edge);
                if (!graph.isConducting(edge)) {
                    continue;
                }
                if (examinedNodes.addNode(neighbor)) {
                    if (isGuided && adjacency.isCloserToSource(neighbor, node)) {
                        preferredIndices.add(component.size());
                    }
                    component.add(neighbor);
                } else if (blockedNodes.containsNode(neighbor)) {
                    return true;
                }
            }
        }
        return false;
    }
}
