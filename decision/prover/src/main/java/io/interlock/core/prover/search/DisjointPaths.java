package io.interlock.core.prover.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds two paths without a common component from the terminals of a switch: one to the supply, and one to a target. Either
 * terminal may take either path, so this is a flow of two units: a first path, and one augmentation (Ford and Fulkerson,
 * 1956). Both searches are best-first, and end at a limit.
 */
final class DisjointPaths {
    private static final int MAX_VISITED_NODES = 3_072;

    private final ComponentGraph graph;
    private final GridModel model;
    private final IntSet targets;

    /** The arrivals at components, in the order of their discovery. */
    private final List<Arrival> arrivals = new ArrayList<>();

    /** Each element has a distance in its high half, and an index into {@link #arrivals} in its low half. */
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    private final BitSet visitedComponents = new BitSet();

    sealed interface Result {}

    /** The paths exist once {@code points} are closed. */
    record Routed(IntList points) implements Result {}

    /** Both paths need the component of {@code node}. */
    record CutVertex(int node) implements Result {}

    /** {@code point} is the switch that leads to {@code node}, or absent at a start and after a return along the first path. */
    private record Arrival(int node, int point, @Nullable Arrival previous) {}

    /** {@code targets} are components of {@code graph}. */
    DisjointPaths(ComponentGraph graph, GridModel model, IntSet targets) {
        this.graph = graph;
        this.model = model;
        this.targets = targets;
    }

    /** Returns null if either path is impossible by itself, or too long. The functions estimate the distances of a station. */
    @Nullable
    Result findPaths(IntList terminals, IntUnaryOperator supplyDistance, IntUnaryOperator targetDistance) {
        List<Arrival> firstPath = findSupplyPath(terminals, supplyDistance);
        if (firstPath.isEmpty()) {
            return null;
        }
        queue.clear();
        visitedComponents.clear();
        int start = terminals.getInt(firstPath.getFirst().node == terminals.getInt(0) ? 1 : 0);
        addArrival(new Arrival(start, IdIndex.ABSENT, null), targetDistance);
        return augmentPath(firstPath, targetDistance);
    }

    private List<Arrival> findSupplyPath(IntList terminals, IntUnaryOperator distance) {
        terminals.forEach(terminal -> addArrival(new Arrival(terminal, IdIndex.ABSENT, null), distance));
        for (Arrival arrival = pollArrival(); arrival != null; arrival = pollArrival()) {
            int component = graph.findComponent(arrival.node);
            if (component == ComponentGraph.SUPPLY) {
                return tracePath(arrival);
            } else if (!targets.contains(component)) {
                expandComponent(component, arrival, distance);
            }
        }
        return List.of();
    }

    /** The second path may take over the first one from any component, which frees those before it for another route. */
    private @Nullable Result augmentPath(List<Arrival> firstPath, IntUnaryOperator distance) {
        IntList pathComponents = new IntArrayList();
        firstPath.forEach(arrival -> pathComponents.add(graph.findComponent(arrival.node)));
        int freedCount = 0;
        for (Arrival arrival = pollArrival(); arrival != null; arrival = pollArrival()) {
            int component = graph.findComponent(arrival.node);
            int pathIndex = pathComponents.indexOf(component);
            if (pathIndex < 0 && targets.contains(component)) {
                return joinPaths(firstPath, pathComponents, tracePath(arrival));
            } else if (pathIndex < 0) {
                expandComponent(component, arrival, distance);
            }
            for (; freedCount < pathIndex; freedCount++) {
                Arrival freed = new Arrival(firstPath.get(freedCount).node, IdIndex.ABSENT, arrival);
                expandComponent(pathComponents.getInt(freedCount), freed, distance);
            }
        }
        boolean isEnclosed = queue.isEmpty() && freedCount > 0 && freedCount < firstPath.size() - 1;
        return isEnclosed ? new CutVertex(firstPath.get(freedCount).node) : null;
    }

    /** Omits the switches of {@code firstPath} along which {@code augmentation} returns. */
    private Routed joinPaths(List<Arrival> firstPath, IntList pathComponents, List<Arrival> augmentation) {
        IntList points = new IntArrayList();
        firstPath.forEach(arrival -> points.add(arrival.point));
        for (Arrival arrival : augmentation) {
            points.add(arrival.point);
            if (arrival.point == IdIndex.ABSENT && arrival.previous != null) {
                int lastIndex = pathComponents.indexOf(graph.findComponent(arrival.previous.node));
                for (int index = pathComponents.indexOf(graph.findComponent(arrival.node));
                        index < lastIndex;
                        index++) {
                    points.set(index + 1, IdIndex.ABSENT);
                }
            }
        }
        points.removeIf(point -> point == IdIndex.ABSENT);
        return new Routed(points);
    }

    private void expandComponent(int component, Arrival arrival, IntUnaryOperator distance) {
        if (!visitedComponents.get(component)) {
            visitedComponents.set(component);
            Adjacency adjacency = model.getAdjacency();
            graph.getExits(component).forEach(edge -> {
                if (adjacency.getElement(edge) != arrival.point) {
                    addArrival(new Arrival(adjacency.getTarget(edge), adjacency.getElement(edge), arrival), distance);
                }
            });
        }
    }

    private void addArrival(Arrival arrival, IntUnaryOperator distance) {
        queue.enqueue(
                ((long) distance.applyAsInt(model.getNodeStation(arrival.node)) << Integer.SIZE) | arrivals.size());
        arrivals.add(arrival);
    }

    private @Nullable Arrival pollArrival() {
        return queue.isEmpty() || graph.getVisitedNodeCount() > MAX_VISITED_NODES
                ? null
                : arrivals.get((int) queue.dequeueLong());
    }

    private static List<Arrival> tracePath(Arrival last) {
        List<Arrival> path = new ArrayList<>();
        for (Arrival arrival = last; arrival != null; arrival = arrival.previous) {
            path.add(arrival);
        }
        return path.reversed();
    }
}
