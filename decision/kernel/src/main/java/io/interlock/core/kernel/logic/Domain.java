package io.interlock.core.kernel.logic;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of held loads or sources, or the switches, as {@code feature} selects, that {@code start} possibly reaches in {@code frame}
 * without passing a node that certainly reaches one of {@code barrierFeatures}. It omits switches that the frame fixes.
 * A formula about an unknown or traveling disconnector must be false if that can carry no current, because a list may omit it then.
 * So must one about a recent closing, unless a terminal reaches a grid-following source and no sensor in {@link View#OBSERVATION}.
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
        Graph graph = SingleNodeGraph.of(facts);
        nodes.forEach(node -> addElements(graph, worlds, node, elements));
        return new IntArrayList(elements);
    }

    /** Returns whether {@link #listGridWideElements} applies. */
    public boolean hasGridWideList() {
        return feature == Feature.TRAVELING_DISCONNECTOR || feature == Feature.RECENT_CLOSING;
    }

    /**
     * Returns the traveling disconnectors or recent closings of the whole grid that no list may omit. It assumes that only
     * uncertain switches and the commanded one move, so a frame that fixes another gets a longer one.
     */
    public IntList listGridWideElements(Facts facts, Traversal traversal) {
        facts.recordUnwatchableRead();
        boolean fixesKnownSwitch = false;
        for (Frame.FixedPosition position = frame.positions(); position != null; position = position.next()) {
            fixesKnownSwitch |= position.device() != facts.replacedKey()
                    && Mode.WORLD.getValue(facts.state().getStatus(position.device())) != Truth.UNCERTAIN;
        }
        GridWideElements shared = traversal.getGraphs().getGridWideElements(facts);
        boolean isShared = !fixesKnownSwitch && frame.view() == View.CONDUCTING;
        if (feature == Feature.RECENT_CLOSING && !(isShared && (barrierFeatures & Feature.SOURCE) != 0)) {
            return requireNonNull(listElements(facts, traversal, Long.MAX_VALUE));
        }
        IntStream devices = feature == Feature.RECENT_CLOSING
                ? shared.streamRecentClosings(start, traversal)
                : fixesKnownSwitch
                        ? facts.streamTravelingDevices()
                        : shared.listTravelingDisconnectors(traversal).intStream();
        WorldSet worlds = new WorldSet(facts);
        return IntArrayList.toList(devices.filter(device -> isElement(worlds, device)));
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
        return frame.getFixedValue(point) == Truth.UNCERTAIN
                && worlds.givesFeature(frame, point, feature, Truth.TRUE)
                && ((feature & Feature.RECENT_MOVEMENTS) != 0 || mayCarryCurrent(worlds.getFacts(), frame, point));
    }

    /** Returns false only if a terminal of {@code disconnector} has nothing else but certainly open switches. */
    public static boolean mayCarryCurrent(Facts facts, Frame frame, int disconnector) {
        return !isDeadEnd(facts, frame, facts.getModel().getNode1(disconnector), disconnector)
                && !isDeadEnd(facts, frame, facts.getModel().getNode2(disconnector), disconnector);
    }

    /** A switch that the frame or the facts replace is the subject of a check, so it may have either position. */
    private static boolean isDeadEnd(Facts facts, Frame frame, int node, int disconnector) {
        FeatureIndex features = facts.getFeatureIndex();
        Adjacency adjacency = facts.getModel().getAdjacency();
        boolean isDeadEnd = ((features.getFixedFeatures(node) | features.getVariableFeatures(node))
                        & (Feature.INFEED | Feature.FOLLOWING_SOURCE))
                == 0;
        for (int edge = adjacency.getFirstEdge(node); isDeadEnd && edge < adjacency.getFirstEdge(node + 1); edge++) {
            int device = adjacency.getElement(edge);
            isDeadEnd = adjacency.getKind(edge).isSwitch()
                    && (device == disconnector
                            || (device != facts.replacedKey()
                                    && frame.getFixedValue(device) == Truth.UNCERTAIN
                                    && facts.getStatus(device) == 0));
        }
        return isDeadEnd;
    }
}
