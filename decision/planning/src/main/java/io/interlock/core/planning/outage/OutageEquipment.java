package io.interlock.core.planning.outage;

import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;

/** What a plan takes out of service or returns: nodes that no switch separates. */
public final class OutageEquipment {
    private final NodeGraph graph;
    private final IntSet nodes;

    public OutageEquipment(NodeGraph graph, int node) {
        this.graph = graph;
        nodes = graph.collectEquipment(node);
    }

    public IntSet getNodes() {
        return nodes;
    }

    /** Returns whether the bays at {@code node} belong to other circuits. */
    boolean isBusbar(int node) {
        return graph.isJunction(node) || (nodes.contains(node) && !graph.isCircuitTerminal(node));
    }

    /** Returns the enclosing breakers that serve no other circuit: the sole one at an end, and the couplers of a busbar. */
    IntSet findOwnBreakers() {
        IntSet breakers = new IntLinkedOpenHashSet();
        for (int end : nodes) {
            IntSet switchgear = graph.collectSwitchgear(
                    end,
                    device -> graph.isClosedDisconnector(device)
                            && graph.getTerminals(device)
                                    .allMatch(node ->
                                            node == end || !(graph.isJunction(node) || graph.isCircuitTerminal(node))));
            int[] enclosing =
                    graph.getBoundary(switchgear).filter(graph::isLoadBreaking).toArray();
            for (int breaker : enclosing) {
                if (isBusbar(end)
                        ? leadsToOtherBreaker(breaker, graph.getOuterTerminal(breaker, switchgear))
                        : enclosing.length == 1) {
                    breakers.add(breaker);
                }
            }
        }
        return breakers;
    }

    /** Returns whether closing {@code breaker} connects anything: each side has a circuit or a further breaker. */
    boolean connectsCircuits(int breaker) {
        return graph.getTerminals(breaker)
                .allMatch(terminal -> leadsToOtherBreaker(breaker, terminal)
                        || graph.collectSwitchgear(terminal, graph::isClosedDisconnector)
                                .intStream()
                                .anyMatch(graph::isCircuitTerminal));
    }

    /** Returns the two breakers of the ring or diameter corner {@code node}, or none if it is not one. */
    IntList findRingBreakers(int node) {
        IntSet corner = graph.collectSwitchgear(node, graph::isClosedDisconnector);
        IntList breakers = IntArrayList.toList(graph.getBoundary(corner).filter(graph::isLoadBreaking));
        boolean isCorner = breakers.size() == 2
                && breakers.intStream()
                        .allMatch(breaker -> leadsToOtherBreaker(breaker, graph.getOuterTerminal(breaker, corner)));
        return isCorner ? breakers : IntList.of();
    }

    private boolean leadsToOtherBreaker(int breaker, int terminal) {
        return graph.getBoundary(graph.collectSwitchgear(terminal, graph::isClosedDisconnector))
                .anyMatch(device -> device != breaker && graph.isLoadBreaking(device));
    }
}
