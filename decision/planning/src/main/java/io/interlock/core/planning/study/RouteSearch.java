package io.interlock.core.planning.study;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cheapest routes from a set of nodes, by Dijkstra's algorithm. */
public final class RouteSearch {
    public static final long IMPASSABLE = -1;

    private static final int PAGE_BITS = 8;
    private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

    private static final Comparator<QueueEntry> QUEUE_ORDER =
            (first, second) -> first.hop().cost() != second.hop().cost()
                    ? Long.compare(first.hop().cost(), second.hop().cost())
                    : first.edgeCost() != second.edgeCost()
                            ? Long.compare(first.edgeCost(), second.edgeCost())
                            : Integer.compare(first.sequence(), second.sequence());

    /** The hop to each reached node. Pages suit both a local search and one of the whole grid. */
    private final Hop[][] hopPages;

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
        hopPages = new Hop[(model.getNodes().size() >> PAGE_BITS) + 1][];
        PriorityQueue<QueueEntry> queue = new PriorityQueue<>(QUEUE_ORDER);
        // Free edges go first, so all nodes that they join share the route into them.
        ArrayDeque<Hop> freeHops = new ArrayDeque<>();
        startNodes.forEach(node -> freeHops.add(new Hop(IdIndex.ABSENT, node, node, 0)));
        int sequence = 0;
        while (!freeHops.isEmpty() || !queue.isEmpty()) {
            Hop hop = freeHops.isEmpty() ? queue.remove().hop() : freeHops.remove();
            int node = hop.toNode();
            if (isReached(node)) {
                continue;
            }
            storeHop(hop);
            if (isTarget.test(node)) {
                target = node;
                return;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int next = adjacency.getTarget(edge);
                if (adjacency.getKind(edge) == EdgeKind.EXTERNAL || isReached(next)) {
                    continue;
                }
                int device = adjacency.getKind(edge).isSwitch() ? adjacency.getElement(edge) : IdIndex.ABSENT;
                long cost = costs.getCost(device, node, next);
                if (cost == 0) {
                    freeHops.add(new Hop(device, node, next, hop.cost()));
                } else if (cost != IMPASSABLE) {
                    queue.add(new QueueEntry(new Hop(device, node, next, hop.cost() + cost), cost, sequence++));
                }
            }
        }
    }

    public boolean isReached(int node) {
        return findHop(node) != null;
    }

    /** Returns the cost of the route to {@code node}, which must be reached. */
    public long getCost(int node) {
        return Objects.requireNonNull(findHop(node)).cost();
    }

    /** Returns the cost of the route to the target, or {@link Long#MAX_VALUE} if no target was reached. */
    public long getTargetCost() {
        return target == IdIndex.ABSENT ? Long.MAX_VALUE : getCost(target);
    }

    /** Returns the switches of the route to the target; none if no target was reached. */
    public IntStream getSwitchesToTarget() {
        return target == IdIndex.ABSENT
                ? IntStream.empty()
                : getRoute(target).stream().filter(Hop::isSwitch).mapToInt(Hop::device);
    }

    /** Returns the route from a start node to {@code node}; empty if it is a start node or was not reached. */
    public List<Hop> getRoute(int node) {
        List<Hop> route = new ArrayList<>();
        for (Hop hop = findHop(node); hop != null && hop.fromNode() != hop.toNode(); hop = findHop(hop.fromNode())) {
            route.add(hop);
        }
        return route.reversed();
    }

    private @Nullable Hop findHop(int node) {
        Hop[] page = hopPages[node >> PAGE_BITS];
        return page == null ? null : page[node & PAGE_MASK];
    }

    private void storeHop(Hop hop) {
        Hop[] page = hopPages[hop.toNode() >> PAGE_BITS];
        if (page == null) {
            page = new Hop[PAGE_MASK + 1];
            hopPages[hop.toNode() >> PAGE_BITS] = page;
        }
        page[hop.toNode() & PAGE_MASK] = hop;
    }
}
