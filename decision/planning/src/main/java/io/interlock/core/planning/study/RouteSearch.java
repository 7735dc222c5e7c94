package io.interlock.core.planning.study;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The cheapest routes from a set of nodes, by Dijkstra's algorithm. */
public final class RouteSearch {
    public static final long IMPASSABLE = -1;

    /** Free edges go first, so all nodes that they join share the route into them. */
    private static final Comparator<QueueEntry> QUEUE_ORDER =
            (first, second) -> first.hop().cost() != second.hop().cost()
                    ? Long.compare(first.hop().cost(), second.hop().cost())
                    : first.edgeCost() != second.edgeCost()
                            ? Long.compare(first.edgeCost(), second.edgeCost())
                            : Integer.compare(first.sequence(), second.sequence());

    private final Int2ObjectMap<Hop> hops = new Int2ObjectOpenHashMap<>();
    private int target = IdIndex.ABSENT;

    /** The cost function of a search. */
    public interface EdgeCost {
        /** Returns a cost or {@link #IMPASSABLE}. {@code device} is {@link IdIndex#ABSENT} for a line or transformer. */
        long getCost(int device, int fromNode, int toNode);
    }

    /** One edge of a route, with the total {@code cost} up to {@code toNode}. {@code device} is as in {@link EdgeCost}. */
    public record Hop(int device, int fromNode, int toNode, long cost) {
        public boolean isSwitch() {
            return device != IdIndex.ABSENT;
        }

        public Hop reverseDirection() {
            return new Hop(device, toNode, fromNode, cost);
        }
    }

    private record QueueEntry(Hop hop, long edgeCost, int sequence) {}

    /** Searches from {@code startNodes} until a node {@code isTarget}, or none is left. */
    public RouteSearch(GridModel model, IntStream startNodes, EdgeCost costs, IntPredicate isTarget) {
        Adjacency adjacency = model.getAdjacency();
        PriorityQueue<QueueEntry> queue = new PriorityQueue<>(QUEUE_ORDER);
        startNodes.forEach(node -> queue.add(new QueueEntry(new Hop(IdIndex.ABSENT, node, node, 0), 0, queue.size())));
        int sequence = queue.size();
        while (!queue.isEmpty()) {
            Hop hop = queue.remove().hop();
            int node = hop.toNode();
            if (hops.putIfAbsent(node, hop) != null) {
                continue;
            }
            if (isTarget.test(node)) {
                target = node;
                return;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int next = adjacency.getTarget(edge);
                if (adjacency.getKind(edge) == EdgeKind.EXTERNAL || hops.containsKey(next)) {
                    continue;
                }
                int device = adjacency.getKind(edge).isSwitch() ? adjacency.getElement(edge) : IdIndex.ABSENT;
                long cost = costs.getCost(device, node, next);
                if (cost != IMPASSABLE) {
                    queue.add(new QueueEntry(new Hop(device, node, next, hop.cost() + cost), cost, sequence++));
                }
            }
        }
    }

    public boolean isReached(int node) {
        return hops.containsKey(node);
    }

    /** Returns the cost of the route to {@code node}, which must be reached. */
    public long getCost(int node) {
        return hops.get(node).cost();
    }

    /** Returns the cost of the route to the target, or {@link Long#MAX_VALUE} if no target was reached. */
    public long getTargetCost() {
        return target == IdIndex.ABSENT ? Long.MAX_VALUE : getCost(target);
    }

    /** Returns the switches of the route to the target; none if no target was reached. */
    public IntStream getSwitchesToTarget() {
        return getRoute(target).stream().filter(Hop::isSwitch).mapToInt(Hop::device);
    }

    /** Returns the route from a start node to {@code node}; empty if it is a start node or was not reached. */
    public List<Hop> getRoute(int node) {
        List<Hop> route = new ArrayList<>();
        for (Hop hop = hops.get(node); hop != null && hop.fromNode() != hop.toNode(); hop = hops.get(hop.fromNode())) {
            route.add(hop);
        }
        return route.reversed();
    }
}
