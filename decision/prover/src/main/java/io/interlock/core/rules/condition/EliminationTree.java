package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.search.PathSearch;
import io.interlock.core.topology.search.Subgraph;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The vertices of a {@link Subgraph}, eliminated in order of minimum degree. Eliminating a vertex joins each pair of its
 * remaining neighbors by an {@link Arc}. Stations consist of bays between a few busbars, so few arcs are added.
 */
final class EliminationTree {
    private static final int STEPS_PER_ARC = 3;

    private final List<Vertex> vertices = new ArrayList<>();
    private final Int2ObjectOpenHashMap<Arc> arcsByEnds = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Vertex> verticesByPoint = new Int2ObjectOpenHashMap<>();
    private final PathSearch pathSearch;

    /** A vertex with the arcs to vertices that are eliminated before it (lower) and after it (upper). */
    static final class Vertex {
        final int index;
        final int features;
        final IntArrayList shuntPoints = new IntArrayList(0);
        final List<Arc> lowerArcs = new ArrayList<>(2);
        final List<Arc> upperArcs = new ArrayList<>(2);
        boolean isPort;

        private Vertex(int index, int features) {
            this.index = index;
            this.features = features;
        }
    }

    /** The paths between two vertices whose inner vertices are all eliminated before both. */
    static final class Arc {
        final int index;
        final IntArrayList points = new IntArrayList(0);
        /** Pairs of arcs that join the two ends through one eliminated vertex. */
        final List<Arc> arcPairs = new ArrayList<>(0);

        Vertex lower;
        Vertex upper;

        private Arc(int index, Vertex lower, Vertex upper) {
            this.index = index;
            this.lower = lower;
            this.upper = upper;
        }
    }

    EliminationTree(Subgraph subgraph) {
        pathSearch = subgraph.getGraph().getWhatIf().getPathSearch();
        for (int index = 0; index < subgraph.getVertexCount(); index++) {
            vertices.add(new Vertex(index, subgraph.getFeatures(index)));
        }
        for (Subgraph.Edge edge : subgraph.getEdges()) {
            Vertex first = getVertex(edge.vertex1());
            (edge.vertex2() == IdIndex.ABSENT ? first.shuntPoints : addArc(first, getVertex(edge.vertex2())).points)
                    .add(edge.point());
        }
        int[] ports = subgraph.listPorts();
        for (int index = 0; index < ports.length; index++) {
            getVertex(ports[index]).isPort = true;
            for (int other = 0; other < index; other++) {
                addArc(getVertex(ports[index]), getVertex(ports[other]));
            }
        }
        eliminateVertices();
    }

    Vertex getVertex(int index) {
        return vertices.get(index);
    }

    /** Returns the end of {@code point} that is eliminated first, or null if the point is not an edge. */
    @Nullable
    Vertex findLowerEnd(int point) {
        return verticesByPoint.get(point);
    }

    /** Returns the indices of {@code start} and of all vertices that upper arcs lead to from it. */
    BitSet findAncestors(Vertex start) {
        BitSet ancestors = new BitSet();
        ancestors.set(start.index);
        List<Vertex> stack = new ArrayList<>(List.of(start));
        while (!stack.isEmpty()) {
            for (Arc arc : stack.removeLast().upperArcs) {
                if (!ancestors.get(arc.upper.index)) {
                    ancestors.set(arc.upper.index);
                    stack.add(arc.upper);
                }
            }
        }
        return ancestors;
    }

    private void eliminateVertices() {
        LongHeapPriorityQueue queue = new LongHeapPriorityQueue();
        vertices.forEach(vertex -> queue.enqueue(getPriority(vertex)));
        BitSet eliminated = new BitSet();
        while (!queue.isEmpty()) {
            long priority = queue.dequeueLong();
            Vertex vertex = getVertex(Integer.MAX_VALUE - (int) priority);
            if (priority == getPriority(vertex) && !eliminated.get(vertex.index)) {
                eliminated.set(vertex.index);
                eliminateVertex(vertex);
                vertex.upperArcs.forEach(arc -> queue.enqueue(getPriority(arc.upper)));
            }
        }
    }

    /** Among equal degrees the terminals come last, so that their frames differ in few gates. */
    private static long getPriority(Vertex vertex) {
        return ((long) vertex.upperArcs.size() << Integer.SIZE) | (Integer.MAX_VALUE - vertex.index);
    }

    private void eliminateVertex(Vertex vertex) {
        vertex.shuntPoints.forEach(point -> verticesByPoint.put(point, vertex));
        for (int index = 0; index < vertex.upperArcs.size(); index++) {
            Arc arc = vertex.upperArcs.get(index);
            arc.upper = arc.lower == vertex ? arc.upper : arc.lower;
            arc.lower = vertex;
            arc.upper.upperArcs.remove(arc);
            arc.upper.lowerArcs.add(arc);
            arc.points.forEach(point -> verticesByPoint.put(point, vertex));
            for (Arc other : vertex.upperArcs.subList(0, index)) {
                Arc shortcut = addArc(arc.upper, other.upper);
                shortcut.arcPairs.add(arc);
                shortcut.arcPairs.add(other);
            }
        }
    }

    /** Until one end is eliminated, an arc is among the upper arcs of both. */
    private Arc addArc(Vertex first, Vertex second) {
        pathSearch.countSteps(STEPS_PER_ARC);
        int key = Math.min(first.index, second.index) * vertices.size() + Math.max(first.index, second.index);
        Arc arc = arcsByEnds.get(key);
        if (arc == null) {
            arc = new Arc(arcsByEnds.size(), first, second);
            arcsByEnds.put(key, arc);
            first.upperArcs.add(arc);
            second.upperArcs.add(arc);
        }
        return arc;
    }
}
