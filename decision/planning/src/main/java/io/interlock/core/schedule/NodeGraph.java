package io.interlock.core.schedule;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The local graph queries of studies and plans. */
final class NodeGraph {
    private final GridModel model;
    private final Adjacency adjacency;
    private final TopologyState topology;

    NodeGraph(TopologyState topology) {
        this.topology = topology;
        model = topology.getModel();
        adjacency = model.getAdjacency();
    }

    /** Returns whether {@code device} is certainly in the position that {@code action} leads to. */
    boolean isInPosition(int device, Action action) {
        return topology.getReading(device) == (action == Action.CLOSE ? Reading.CLOSED : Reading.OPEN)
                && topology.getOutstanding(device).isEmpty();
    }

    boolean isClosed(int device) {
        return isInPosition(device, Action.CLOSE);
    }

    boolean isNormallyClosed(int device) {
        return model.getSwitch(device).normalPosition() == Position.CLOSED;
    }

    boolean isLoadBreaking(int device) {
        return model.getSwitchKind(device).isLoadBreaking();
    }

    boolean isDisconnector(int device) {
        return model.getSwitchKind(device) == SwitchKind.DISCONNECTOR;
    }

    int getOtherTerminal(int device, int node) {
        return model.getNode1(device) == node ? model.getNode2(device) : model.getNode1(device);
    }

    /** Returns the two-terminal switches at {@code node}. */
    IntStream getSwitches(int node) {
        return getEdges(node).filter(edge -> adjacency.getKind(edge).isSwitch()).map(adjacency::getElement);
    }

    IntStream getEarthingSwitches(int node) {
        return model.getShuntPoints(node).intStream().filter(model::isSwitch);
    }

    /** Returns the switches with exactly one terminal in {@code nodes}. */
    IntStream getBoundary(IntSet nodes) {
        return nodes.intStream()
                .flatMap(node -> getSwitches(node).filter(device -> !nodes.contains(getOtherTerminal(device, node))))
                .sorted();
    }

    /** Returns the load-breaking devices that {@code nodes} reach first through closed disconnectors. */
    IntStream findEnclosingBreakers(IntStream nodes) {
        return getBoundary(collectRegion(nodes, device -> isDisconnector(device) && isClosed(device)))
                .filter(this::isLoadBreaking);
    }

    boolean hasSource(int node) {
        return !model.getNodeSources(node).isEmpty();
    }

    /** Returns whether a line, transformer, source or load ends at {@code node}. */
    boolean isCircuitTerminal(int node) {
        return hasSource(node)
                || !model.getNodeLoads(node).isEmpty()
                || getEdges(node).anyMatch(edge -> !adjacency.getKind(edge).isSwitch());
    }

    /** Returns the nodes that {@code start} reaches through lines, transformers and the switches that {@code isPassable}. */
    IntSet collectRegion(IntStream start, IntPredicate isPassable) {
        IntSet region = new IntLinkedOpenHashSet();
        searchRegion(start, isPassable, node -> !region.add(node));
        return region;
    }

    /** Returns the smallest region around {@code nodes} that can be isolated. An open breaker is not isolation. */
    IntSet collectIsolationZone(IntSet nodes) {
        return collectRegion(nodes.intStream(), device -> model.getSwitchKind(device) == SwitchKind.BREAKER);
    }

    /** Visits the same nodes as {@link #collectRegion}, breadth first, and returns true as soon as one {@code isTarget}. */
    boolean searchRegion(IntStream start, IntPredicate isPassable, IntPredicate isTarget) {
        IntArrayList queue = IntArrayList.toList(start.distinct());
        BitSet visited = new BitSet();
        queue.forEach(visited::set);
        for (int index = 0; index < queue.size(); index++) {
            int node = queue.getInt(index);
            if (isTarget.test(node)) {
                return true;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                int target = adjacency.getTarget(edge);
                if (!visited.get(target)
                        && (kind.isSwitch()
                                ? isPassable.test(adjacency.getElement(edge))
                                : kind != EdgeKind.EXTERNAL)) {
                    visited.set(target);
                    queue.add(target);
                }
            }
        }
        return false;
    }

    private IntStream getEdges(int node) {
        return IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1));
    }
}
