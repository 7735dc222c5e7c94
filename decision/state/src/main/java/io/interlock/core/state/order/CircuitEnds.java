package io.interlock.core.state.order;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Relates the terminals of circuits (lines, transformers and feeders) to the switches at their ends. */
final class CircuitEnds {
    /** An end with more breakers may be a busbar, which the trip of one of its feeders does not put in doubt. */
    private static final int MAX_BREAKERS_AT_CIRCUIT_END = 2;

    private final SwitchGraph graph;
    private final GridModel model;

    CircuitEnds(SwitchGraph graph) {
        this.graph = graph;
        model = graph.model;
    }

    /** Returns the terminals of the circuits that have {@code device} at one of their ends. */
    IntStream findProtectedTerminals(int device) {
        return graph.getTerminals(device)
                .flatMap(node -> IntStream.concat(
                        findCircuitEndNodes(node),
                        isSharedEndBreaker(device, node) ? findSharedEndNodes(node) : IntStream.empty()))
                .filter(graph::isCircuitTerminal)
                .distinct();
    }

    /**
     * Returns a test that is false only for a node whose circuit ends have no switch that {@code isIncluded}. It costs far less
     * than finding those ends, and visits each node once in all its calls.
     */
    IntPredicate createEndFilter(IntPredicate isIncluded) {
        SparseBitSet visitedNodes = new SparseBitSet();
        SparseBitSet matchingNodes = new SparseBitSet();
        return start -> {
            IntList nodes = collectGroup(start, visitedNodes);
            for (int index = 0; index < nodes.size(); index++) {
                if (hasSwitch(nodes.getInt(index), isIncluded)) {
                    nodes.forEach(matchingNodes::addElement);
                    break;
                }
            }
            return matchingNodes.containsElement(start);
        };
    }

    /** Returns each node that passes the {@link #createEndFilter} of {@code devices} once. */
    IntStream streamEndNodes(IntStream devices) {
        SparseBitSet visitedNodes = new SparseBitSet();
        return devices.flatMap(graph::getTerminals)
                .flatMap(node -> collectGroup(node, visitedNodes).intStream());
    }

    /** Returns the nodes that disconnectors in any position join to {@code start}, or none if {@code visitedNodes} has them. */
    private IntList collectGroup(int start, SparseBitSet visitedNodes) {
        if (!visitedNodes.addElement(start)) {
            return IntList.of();
        }
        IntList nodes = IntArrayList.of(start);
        Adjacency adjacency = graph.adjacency;
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (adjacency.getKind(edge).isSwitch()
                        && !model.getSwitchKind(adjacency.getElement(edge)).isLoadBreaking()
                        && visitedNodes.addElement(adjacency.getTarget(edge))) {
                    nodes.add(adjacency.getTarget(edge));
                }
            }
        }
        graph.addVisits(nodes.size());
        return nodes;
    }

    private boolean hasSwitch(int node, IntPredicate isIncluded) {
        Adjacency adjacency = graph.adjacency;
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch() && isIncluded.test(adjacency.getElement(edge))) {
                return true;
            }
        }
        return false;
    }

    /** An import may reduce a tie line to a source. Returns the breakers at such an end, except those of other circuits. */
    IntStream findTieBreakers(int sourceNode) {
        return findCircuitEndNodes(sourceNode)
                .flatMap(node -> graph.getSwitches(node).filter(device -> isSharedEndBreaker(device, node)));
    }

    /** Returns the switches that {@code isIncluded} at the circuit end with {@code terminal}. */
    IntStream findEndSwitches(int terminal, IntPredicate isIncluded) {
        return IntStream.concat(
                findCircuitEndNodes(terminal).flatMap(graph::getSwitches).filter(isIncluded),
                findSharedEndNodes(terminal)
                        .flatMap(node -> graph.getSwitches(node)
                                .filter(device -> isIncluded.test(device) && isSharedEndBreaker(device, node))));
    }

    /** Returns the nodes that disconnectors join to {@code node} in their normal or present positions, with any number of breakers. */
    private IntStream findSharedEndNodes(int node) {
        return Stream.<IntPredicate>of(this::isNormallyClosed, graph::mayConduct)
                .flatMapToInt(isPassable ->
                        collectCircuitEnd(node, isPassable, Integer.MAX_VALUE).intStream())
                .distinct();
    }

    /** Returns whether {@code device} is a breaker whose trip can concern {@code node}: any but the only one of a circuit on its other side. */
    private boolean isSharedEndBreaker(int device, int node) {
        return model.getSwitchKind(device).isLoadBreaking()
                && Stream.<IntPredicate>of(other -> true, this::isNormallyClosed, graph::mayConduct)
                        .flatMapToInt(
                                isPassable -> collectCircuitEnd(graph.getOtherTerminal(device, node), isPassable, 1)
                                        .intStream())
                        .noneMatch(graph::isCircuitTerminal);
    }

    private boolean isNormallyClosed(int device) {
        return model.getSwitch(device).normalPosition() == Position.CLOSED;
    }

    /**
     * Returns the nodes that disconnectors join to {@code node}, unless they form a busbar. An open disconnector does
     * not end the relation. An open bypass would make a bay look like a busbar, so the normal and the present positions
     * count too.
     */
    private IntStream findCircuitEndNodes(int node) {
        return Stream.<IntPredicate>of(device -> true, this::isNormallyClosed, graph::mayConduct)
                .flatMapToInt(isPassable -> collectCircuitEnd(node, isPassable, MAX_BREAKERS_AT_CIRCUIT_END)
                        .intStream())
                .distinct();
    }

    private IntList collectCircuitEnd(int start, IntPredicate isPassable, int maxBreakerCount) {
        IntList nodes = IntArrayList.of(start);
        IntSet breakers = new IntOpenHashSet();
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            for (int device : graph.getSwitches(node).toArray()) {
                if (model.getSwitchKind(device).isLoadBreaking()) {
                    breakers.add(device);
                } else if (isPassable.test(device) && !nodes.contains(graph.getOtherTerminal(device, node))) {
                    nodes.add(graph.getOtherTerminal(device, node));
                }
            }
            if (breakers.size() > maxBreakerCount) {
                return IntList.of();
            }
        }
        return nodes;
    }
}
