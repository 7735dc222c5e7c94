package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of held loads or sources, or the disconnectors, as {@code feature} selects, that {@code start} possibly reaches in {@code frame}
 * without passing a node that certainly reaches one of {@code barrierFeatures}. It omits switches that the frame fixes.
 */
public record Domain(Frame frame, int start, int feature, int barrierFeatures) {
    /**
     * Returns the elements, or null if that takes more than {@code stepLimit} steps. A proof refers to their order, which is that
     * of a short search, or else ascending.
     */
    public @Nullable IntList listElements(Facts facts, Traversal traversal, long stepLimit) {
        Barrier barrier = new Barrier(barrierFeatures);
        int nodeStepLimit = traversal.getGraphs().getNodeStepLimit();
        IntList nodes = traversal.listRegion(facts, frame, start, barrier, Math.min(stepLimit, nodeStepLimit));
        if (nodes != null || stepLimit <= nodeStepLimit) {
            return nodes == null ? null : listElementsAt(nodes, facts);
        }
        Graph graph = traversal.getGraphs().selectGraph(facts, frame, Level.GRID);
        WorldSet worlds = Traversal.selectWorlds(graph, new WorldSet(facts));
        IntSet elements = new IntRBTreeSet();
        boolean isComplete =
                traversal.visitRegion(graph, worlds, frame, IntList.of(start), barrier, stepLimit, vertex -> {
                    if (graph.hasFeature(worlds, frame, vertex, feature, Truth.TRUE)) {
                        addElements(graph, worlds, vertex, elements);
                    }
                    return true;
                });
        return isComplete ? new IntArrayList(elements) : null;
    }

    /** Returns the elements at {@code nodes}, whether {@code start} reaches those or not. */
    public IntList listElementsAt(IntList nodes, Facts facts) {
        WorldSet worlds = new WorldSet(facts);
        IntSet elements = new IntLinkedOpenHashSet(0);
        Graph graph = NodeGraph.of(facts);
        nodes.forEach(node -> addElements(graph, worlds, node, elements));
        return new IntArrayList(elements);
    }

    /** Returns a superset of the elements, if they are traveling disconnectors. */
    public IntList listAllTravelingDisconnectors(Facts facts) {
        WorldSet worlds = new WorldSet(facts);
        return IntArrayList.toList(facts.streamTravelingDevices().filter(device -> isElement(worlds, device)));
    }

    private void addElements(Graph graph, WorldSet worlds, int vertex, IntSet elements) {
        if ((feature & Feature.TAGS) != 0) {
            graph.findNode(vertex, node -> {
                if (worlds.getFacts().hasTagFeature(node, feature)) {
                    elements.add(node);
                }
                return false;
            });
        }
        graph.forEachPoint(vertex, point -> {
            if (isElement(worlds, point)) {
                elements.add(point);
            }
        });
    }

    private boolean isElement(WorldSet worlds, int point) {
        return frame.getFixedValue(point) == Truth.UNCERTAIN && worlds.givesFeature(frame, point, feature, Truth.TRUE);
    }
}
