package io.interlock.console.diagram;

import io.interlock.console.diagram.Vertex.Edge;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the busbars of a switchyard by their names or, if it has no such names, by its topology. */
final class BusbarDetector {
    private BusbarDetector() {}

    /** Returns at least one vertex, in the order of their names. */
    static Set<Vertex> findBusbars(List<Vertex> switchyard) {
        Set<Vertex> named = switchyard.stream()
                .filter(vertex -> Names.isBusbarName(vertex.name))
                .collect(Collectors.toSet());
        Set<Vertex> busbars = named.isEmpty() ? inferBusbars(switchyard) : named;
        return new LinkedHashSet<>(switchyard.stream()
                .filter(busbars::contains)
                .sorted(Comparator.comparing(vertex -> vertex.name))
                .toList());
    }

    private static Set<Vertex> inferBusbars(List<Vertex> switchyard) {
        List<Vertex> candidates = switchyard.stream()
                .sorted(Comparator.comparing(BusbarDetector::resemblesBusSelector)
                        .thenComparingInt(vertex -> -vertex.edges.size()))
                .toList();
        Set<Vertex> busbars = new HashSet<>();
        for (Vertex vertex : candidates) {
            if (isBusbar(vertex, busbars)) {
                busbars.add(vertex);
            }
        }
        if (busbars.isEmpty()) {
            busbars.add(switchyard.stream()
                    .max(Comparator.comparingInt((Vertex vertex) -> vertex.edges.size())
                            .thenComparing(vertex -> vertex.terminals.size() != 1))
                    .orElseThrow());
        }
        return busbars;
    }

    private static boolean isBusbar(Vertex vertex, Set<Vertex> busbars) {
        long adjacentBusbarCount = Graphs.countNeighbors(vertex, busbars);
        long bayCount = vertex.edges.size() - adjacentBusbarCount;
        if (resemblesBusSelector(vertex)) {
            return bayCount >= (busbars.isEmpty() ? 3 : 4);
        }
        if (vertex.edges.size() >= 3) {
            return adjacentBusbarCount < 2 || bayCount > adjacentBusbarCount;
        }
        return adjacentBusbarCount == 0 && countCircuitEnds(vertex) == 0 && (bayCount == 2 || busbars.isEmpty());
    }

    /** The node between a bay's busbar disconnectors and its breaker can have as many switches as a small busbar. */
    private static boolean resemblesBusSelector(Vertex vertex) {
        return countCircuitEnds(vertex) == 1;
    }

    private static long countCircuitEnds(Vertex vertex) {
        return vertex.edges.stream().filter(Edge::isLoadBreaking).count() + vertex.terminals.size();
    }
}
