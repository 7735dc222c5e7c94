package io.interlock.core.state.order;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.contraction.Contraction;
import io.interlock.core.kernel.logic.EdgeRange;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Graph;
import io.interlock.core.kernel.logic.SingleNodeGraph;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The positions, sources and sensors of a topology, as the searches for circuits read them. In a {@linkplain #contractAround
 * contracted} graph, each node stands for its whole vertex.
 */
final class SwitchGraph {
    private static final int EXITS_PER_VISIT = 8;

    final GridModel model;
    final Adjacency adjacency;
    final IntPredicate isSupplied;

    private final TopologyState topology;
    private final IntUnaryOperator switchStatus;
    private final WorldSet worlds;
    private final Graph vertices;
    private final EdgeRange exits = new EdgeRange();
    private long visitCount;
    private long maxVisitCount = Long.MAX_VALUE;

    private static final class VisitLimitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        VisitLimitException() {
            super(null, null, false, false);
        }
    }

    /**
     * A search for a source also ends at a node that {@code isKnownEnergized}.
     *
     * @param switchStatus returns the {@link Status} that the searches assume for a switch
     */
    SwitchGraph(TopologyState topology, IntPredicate isKnownEnergized, IntUnaryOperator switchStatus) {
        this(topology, isKnownEnergized, switchStatus, SingleNodeGraph.of(new Facts(topology)));
    }

    private SwitchGraph(
            TopologyState topology, IntPredicate isKnownEnergized, IntUnaryOperator switchStatus, Graph vertices) {
        this.topology = topology;
        this.switchStatus = switchStatus;
        this.vertices = vertices;
        worlds = new WorldSet(new Facts(topology));
        model = topology.getModel();
        adjacency = model.getAdjacency();
        isSupplied = node -> {
            countVisit();
            return isKnownEnergized.test(node) || hasSource(node);
        };
    }

    /** Returns the contracted graph, in which a search may exclude {@code device}. No status of a plain switch may be assumed. */
    SwitchGraph contractAround(int device) {
        Facts facts = new Facts(topology).withCommandedDevice(device);
        return new SwitchGraph(
                topology,
                node -> false,
                switchStatus,
                topology.getKernel().getGraphs().selectGraph(facts, Frame.CONDUCTING, Contraction.Level.GRID));
    }

    /** Returns a measure of the work so far: the nodes that searches have visited, some of them counted twice. */
    long getVisitCount() {
        return visitCount;
    }

    void addVisits(long count) {
        visitCount += count;
    }

    /** Returns the result of {@code search}, or null if it needs more than {@code visitLimit} visits. */
    <T> @Nullable T runWithin(int visitLimit, Supplier<T> search) {
        maxVisitCount = visitCount + visitLimit;
        try {
            return search.get();
        } catch (VisitLimitException e) {
            return null;
        } finally {
            maxVisitCount = Long.MAX_VALUE;
        }
    }

    int findVertex(int node) {
        return vertices.findVertex(node);
    }

    /** Returns the vertex that {@code edge} leads to. */
    int findTarget(int edge) {
        return vertices.findVertex(adjacency.getTarget(edge));
    }

    /** The result is valid until the next call. */
    EdgeRange selectExits(int vertex) {
        vertices.selectExits(vertex, exits);
        visitCount += isContracted() ? (exits.getEndIndex() - exits.getFirstIndex()) / EXITS_PER_VISIT : 0;
        return exits;
    }

    /** Returns whether {@code edge} is a line, a transformer, or a switch that {@code isPassable}. */
    boolean canPass(int edge, IntPredicate isPassable) {
        EdgeKind kind = adjacency.getKind(edge);
        return kind.isSwitch() ? isPassable.test(adjacency.getElement(edge)) : kind != EdgeKind.EXTERNAL;
    }

    /** Adds the nodes that {@code start} reaches to {@code visited}, breadth first, until one {@code isTarget}. */
    boolean searchNodes(int start, IntPredicate isPassable, IntPredicate isTarget, IntSet visited) {
        IntList queue = IntArrayList.of(findVertex(start));
        visited.add(queue.getInt(0));
        for (int index = 0; index < queue.size(); index++) {
            int node = queue.getInt(index);
            countVisit();
            if (isTarget.test(node)) {
                return true;
            }
            EdgeRange range = selectExits(node);
            for (int exit = range.getFirstIndex(); exit < range.getEndIndex(); exit++) {
                int edge = range.getEdge(exit);
                if (canPass(edge, isPassable) && visited.add(findTarget(edge))) {
                    queue.add(findTarget(edge));
                }
            }
        }
        return false;
    }

    /** Returns whether {@code nodes} have a source and a sensor that reads DEAD. */
    boolean hasSourceAndDeadSensor(IntSet nodes) {
        return nodes.intStream().anyMatch(this::hasDeadSensor)
                && nodes.intStream().anyMatch(this::hasSource);
    }

    /** Returns whether {@code node} has a grid-forming source. */
    boolean hasSource(int node) {
        return isContracted() ? hasFeature(node, Feature.SOURCE) : model.hasFormingSource(node);
    }

    /** Such a source may energize a circuit, but is no proof of a supply. */
    boolean hasFollowingSource(int node) {
        return isContracted() ? hasFeature(node, Feature.FOLLOWING_SOURCE) : model.hasFollowingSource(node);
    }

    boolean isCircuitTerminal(int node) {
        boolean isTerminal = !model.getNodeLoads(node).isEmpty() || model.hasFollowingSource(node);
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            isTerminal |= !adjacency.getKind(edge).isSwitch();
        }
        return isTerminal;
    }

    boolean hasBranch(int node) {
        return getEdges(node)
                .mapToObj(adjacency::getKind)
                .anyMatch(kind -> !kind.isSwitch() && kind != EdgeKind.EXTERNAL);
    }

    boolean hasLiveSensor(int node) {
        return isContracted() ? hasFeature(node, Feature.LIVE_SENSOR) : topology.hasSensorReading(node, Reading.LIVE);
    }

    boolean hasDeadSensor(int node) {
        return topology.hasSensorReading(node, Reading.DEAD);
    }

    boolean isClosed(int device) {
        return switchStatus.applyAsInt(device) == Status.ACTIVE;
    }

    boolean mayConduct(int device) {
        return switchStatus.applyAsInt(device) != 0;
    }

    /** Returns no node for an earthing switch, which energizes nothing. */
    IntStream getTerminals(int device) {
        return model.getNode2(device) == IdIndex.ABSENT
                ? IntStream.empty()
                : IntStream.of(model.getNode1(device), model.getNode2(device));
    }

    int getOtherTerminal(int device, int node) {
        return model.getNode1(device) == node ? model.getNode2(device) : model.getNode1(device);
    }

    IntStream getSwitches(int node) {
        return getEdges(node).filter(edge -> adjacency.getKind(edge).isSwitch()).map(adjacency::getElement);
    }

    private boolean isContracted() {
        return !(vertices instanceof SingleNodeGraph);
    }

    private boolean hasFeature(int vertex, int feature) {
        return vertices.hasFeature(worlds, Frame.CONDUCTING, vertex, feature, Truth.TRUE);
    }

    private void countVisit() {
        if (++visitCount > maxVisitCount) {
            throw new VisitLimitException();
        }
    }

    private IntStream getEdges(int node) {
        return IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1));
    }
}
