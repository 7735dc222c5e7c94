package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.Subgraph;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** For each graph, the nodes and forced devices that its {@link Subgraph} must contain. */
final class Terminals {
    private final Map<ContractedGraph, Members> membersByGraph = new LinkedHashMap<>();

    private record Members(IntSet nodes, IntSet devices) {
        boolean areContainedIn(Subgraph subgraph) {
            return devices.intStream().allMatch(subgraph::containsPoint)
                    && nodes.intStream().allMatch(node -> subgraph.findVertex(node) != IdIndex.ABSENT);
        }
    }

    void addCondition(Condition condition) {
        switch (condition) {
            case Negation negation -> addCondition(negation.operand());
            case Junction junction -> {
                for (Condition operand : junction.operands()) {
                    addCondition(operand);
                }
            }
            case Reachability atom -> addAtom(atom);
        }
    }

    /** Returns whether {@code node} is new. */
    boolean addNode(ContractedGraph graph, int node) {
        return getMembers(graph).nodes().add(node);
    }

    boolean areContainedIn(List<Subgraph> subgraphs) {
        return membersByGraph.entrySet().stream()
                .allMatch(entry -> subgraphs.stream()
                        .anyMatch(subgraph -> subgraph.getGraph() == entry.getKey()
                                && entry.getValue().areContainedIn(subgraph)));
    }

    List<Subgraph> createSubgraphs(int maxPartSize) {
        return membersByGraph.entrySet().stream()
                .map(entry -> new Subgraph(
                        entry.getKey(),
                        entry.getValue().nodes(),
                        entry.getValue().devices(),
                        maxPartSize))
                .toList();
    }

    private void addAtom(Reachability atom) {
        Members members = getMembers(atom.frame().graph());
        atom.frame().graph().getWhatIf().getPathSearch().countSteps(1);
        members.nodes().add(atom.start());
        if (atom.target() != IdIndex.ABSENT) {
            members.nodes().add(atom.target());
        }
        for (Overlay overlay = atom.frame().overlay();
                overlay instanceof Overlay.Forced forced;
                overlay = forced.base()) {
            if (forced.device() != IdIndex.ABSENT) {
                members.devices().add(forced.device());
            }
        }
    }

    private Members getMembers(ContractedGraph graph) {
        return membersByGraph.computeIfAbsent(
                graph, key -> new Members(new IntLinkedOpenHashSet(), new IntLinkedOpenHashSet()));
    }
}
