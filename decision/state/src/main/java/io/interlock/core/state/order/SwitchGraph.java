package io.interlock.core.state.order;

import io.interlock.core.api.Reading;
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
import java.util.stream.IntStream;

/** The positions, sources and sensors of a topology, as the searches for circuits read them. */
final class SwitchGraph {
    final GridModel model;
    final Adjacency adjacency;
    final IntPredicate isSupplied;
    private final TopologyState topology;
    private final IntUnaryOperator switchStatus;
    private long visitCount;

    /**
     * A search for a source also ends at a node that {@code isKnownEnergized}.
     *
     * @param switchStatus returns the {@link Status} that the searches assume for a switch
     */
    SwitchGraph(TopologyState topology, IntPredicate isKnownEnergized, IntUnaryOperator switchStatus) {
        this.topology = topology;
        this.switchStatus = switchStatus;
        model = topology.getModel();
        adjacency = model.getAdjacency();
        isSupplied = node -> {
            visitCount++;
            return isKnownEnergized.test(node) || hasSource(node);
        };
    }

    /** Returns a measure of the work so far: the nodes that searches have visited, some of them counted twice. */
    long getVisitCount() {
        return visitCount;
    }

    /** Adds the nodes that {@code start} reaches to {@code visited}, breadth first, until one {@code isTarget}. */
    boolean searchNodes(int start, IntPredicate isPassable, IntPredicate isTarget, IntSet visited) {
        IntList queue = IntArrayList.of(start);
        visited.add(start);
        for (int index = 0; index < queue.size(); index++) {
            int node = queue.getInt(index);
            visitCount++;
            if (isTarget.test(node)) {
                return true;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                if ((kind.isSwitch() ? isPassable.test(adjacency.getElement(edge)) : kind != EdgeKind.EXTERNAL)
                        && visited.add(adjacency.getTarget(edge))) {
                    queue.add(adjacency.getTarget(edge));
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

    boolean hasSource(int node) {
        return !model.getNodeSources(node).isEmpty();
    }

    boolean isCircuitTerminal(int node) {
        boolean isTerminal = !model.getNodeLoads(node).isEmpty();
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
        return hasSensorReading(node, Reading.LIVE);
    }

    boolean hasDeadSensor(int node) {
        return hasSensorReading(node, Reading.DEAD);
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

    private boolean hasSensorReading(int node, Reading reading) {
        IntList points = model.getShuntPoints(node);
        for (int index = 0; index < points.size(); index++) {
            if (topology.getReading(points.getInt(index)) == reading
                    && !topology.isOutOfService(points.getInt(index))) {
                return true;
            }
        }
        return false;
    }

    private IntStream getEdges(int node) {
        return IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1));
    }
}
