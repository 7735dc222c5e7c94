package io.interlock.console.diagram;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Graph algorithms on the subgraph that a set of vertices induces. */
final class Graphs {
    private Graphs() {}

    static List<List<Vertex>> findComponents(Collection<Vertex> vertices) {
        Set<Vertex> unvisited = new HashSet<>(vertices);
        List<List<Vertex>> components = new ArrayList<>();
        for (Vertex start : vertices) {
            if (unvisited.remove(start)) {
                List<Vertex> component = new ArrayList<>(List.of(start));
                for (int index = 0; index < component.size(); index++) {
                    component.get(index).getNeighbors().stream()
                            .filter(unvisited::remove)
                            .forEach(component::add);
                }
                components.add(component);
            }
        }
        return components;
    }

    /** Returns the 2-core: what remains after all dead ends are removed. */
    static Set<Vertex> findMeshedVertices(Collection<Vertex> vertices) {
        Set<Vertex> core = new LinkedHashSet<>(vertices);
        Deque<Vertex> candidates = new ArrayDeque<>(vertices);
        while (!candidates.isEmpty()) {
            Vertex vertex = candidates.pop();
            if (countNeighbors(vertex, core) < 2 && core.remove(vertex)) {
                candidates.addAll(vertex.getNeighbors());
            }
        }
        return core;
    }

    static long countNeighbors(Vertex vertex, Set<Vertex> among) {
        return vertex.getNeighbors().stream().filter(among::contains).count();
    }
}
