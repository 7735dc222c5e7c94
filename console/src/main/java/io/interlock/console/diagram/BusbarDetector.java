package io.interlock.console.diagram;

import io.interlock.console.diagram.Vertex.Edge;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Infers the busbars of a switchyard from its topology, because the model does not mark them. */
final class BusbarDetector {
    private BusbarDetector() {}

    /** Returns at least one vertex, in the order of their names. */
    static Set<Vertex> findBusbars(List<Vertex> switchyard) {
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
        return new LinkedHashSet<>(switchyard.stream()
                .filter(busbars::contains)
                .sorted(Comparator.comparing(vertex -> vertex.name))
                .toList());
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
