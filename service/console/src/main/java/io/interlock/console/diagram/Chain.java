package io.interlock.console.diagram;

import io.interlock.console.diagram.Vertex.Edge;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A path in the station graph. Edge {@code i} joins vertices {@code i} and {@code i + 1}. */
record Chain(List<Vertex> vertices, List<Edge> edges) {
    /** Follows {@code firstEdge} through {@code allowed}, which must not branch, until it reaches one of {@code ends}. */
    static Chain trace(Vertex start, Edge firstEdge, Set<Vertex> allowed, Set<Vertex> ends) {
        List<Vertex> vertices = new ArrayList<>(List.of(start, firstEdge.getOpposite(start)));
        List<Edge> edges = new ArrayList<>(List.of(firstEdge));
        while (!ends.contains(vertices.getLast())) {
            Vertex vertex = vertices.getLast();
            Edge next = vertex.edges.stream()
                    .filter(edge -> !edge.equals(edges.getLast()))
                    .filter(edge ->
                            allowed.contains(edge.getOpposite(vertex)) || ends.contains(edge.getOpposite(vertex)))
                    .findFirst()
                    .orElseThrow();
            edges.add(next);
            vertices.add(next.getOpposite(vertex));
        }
        return new Chain(vertices, edges);
    }

    /** Traces one chain for each edge from {@code start} into {@code allowed}. */
    static List<Chain> traceAll(Vertex start, Set<Vertex> allowed, Set<Vertex> ends) {
        return start.edges.stream()
                .filter(edge -> allowed.contains(edge.getOpposite(start)))
                .map(edge -> trace(start, edge, allowed, ends))
                .toList();
    }

    long countBreakers() {
        return edges.stream().filter(Edge::isLoadBreaking).count();
    }
}
