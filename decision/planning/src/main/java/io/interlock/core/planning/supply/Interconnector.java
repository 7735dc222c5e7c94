package io.interlock.core.planning.supply;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.RouteSearch.Hop;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Closes the usable, normally closed connections between energized nodes: first between islands, then within them. */
final class Interconnector {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final Study study;
    private final Blockers blockers;
    private final Energizer energizer;
    private final PickUpLimiter limiter;
    private final IntPredicate isNodeInScope;
    private final Islands islands;

    /** Creates an interconnector for the connections with a node that {@code isNodeInScope}. */
    Interconnector(
            PlanBuilder plan,
            Blockers blockers,
            Energizer energizer,
            PickUpLimiter limiter,
            IntPredicate isNodeInScope) {
        this.limiter = limiter;
        this.plan = plan;
        this.blockers = blockers;
        this.energizer = energizer;
        this.isNodeInScope = isNodeInScope;
        graph = plan.getGraph();
        study = plan.getStudy();
        islands = new Islands(study);
    }

    /** Closes the connections whose ends are synchronous already, or those whose ends are not. */
    void closeConnections(boolean areSynchronous) {
        for (List<Hop> connection : listConnections()) {
            if (limiter.isExhausted()) {
                return;
            }
            int firstStep = plan.getStepCount();
            if (islands.areSynchronous(
                                    connection.getFirst().fromNode(),
                                    connection.getLast().toNode())
                            == areSynchronous
                    && plan.trySequence(() -> closeConnection(connection, areSynchronous))) {
                plan.getStepsFrom(firstStep).forEach(islands::followStep);
            }
        }
    }

    /** Returns one node of each island that supplies one of {@code loadNodes} and is not the largest of the grid. */
    IntStream findSeparateIslands(IntStream loadNodes) {
        Int2IntOpenHashMap sizes = new Int2IntOpenHashMap();
        graph.getNodes().filter(study::isEnergized).forEach(node -> sizes.addTo(islands.findRoot(node), 1));
        IntSet listedRoots = new IntOpenHashSet();
        sizes.keySet()
                .intStream()
                .boxed()
                .max(Comparator.comparingInt(sizes::get))
                .ifPresent(root -> listedRoots.add((int) root));
        return loadNodes.filter(node -> study.isEnergized(node) && listedRoots.add(islands.findRoot(node)));
    }

    /** Returns a path between two energized nodes through each edge that the route tree leaves out, cheapest first. */
    private List<List<Hop>> listConnections() {
        GridModel model = plan.getModel();
        RouteSearch routes = energizer.searchUsableRoutes(limiter::isAvailable, graph::isNormallyClosed);
        IntPredicate isAvailable = node -> study.isEnergized(node) ? limiter.isAvailable(node) : routes.isReached(node);
        Adjacency adjacency = model.getAdjacency();
        List<List<Hop>> connections = new ArrayList<>();
        for (int node : graph.getNodes().filter(isAvailable).toArray()) {
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                int device = adjacency.getKind(edge).isSwitch() ? adjacency.getElement(edge) : IdIndex.ABSENT;
                boolean isCandidate = (device == IdIndex.ABSENT || graph.isClosed(device))
                        ? !study.isEnergized(node)
                        : graph.isNormallyClosed(device) && blockers.isUsableSwitch(device);
                if (node < target && isCandidate && isAvailable.test(target)) {
                    List<Hop> path = new ArrayList<>(routes.getRoute(node));
                    path.add(new Hop(device, node, target, 0));
                    routes.getRoute(target).reversed().forEach(hop -> path.add(hop.reverseDirection()));
                    if (isSimplePath(path) && path.stream().anyMatch(hop -> isNodeInScope.test(hop.toNode()))) {
                        connections.add(path);
                    }
                }
            }
        }
        connections.sort(Comparator.comparingLong(
                path -> path.stream().filter(this::isOpen).count()));
        return connections;
    }

    private static boolean isSimplePath(List<Hop> path) {
        IntSet nodes = IntOpenHashSet.of(path.getFirst().fromNode());
        return path.stream().allMatch(hop -> nodes.add(hop.toNode()));
    }

    /** Energizes {@code connection} from both ends up to one open breaker, which has a synchro-check relay if any has. */
    private boolean closeConnection(List<Hop> connection, boolean areSynchronous) {
        int index = IntStream.range(0, connection.size())
                .filter(candidate -> isOpen(connection.get(candidate))
                        && graph.isLoadBreaking(connection.get(candidate).device()))
                .boxed()
                .max(Comparator.<Integer, Boolean>comparing(candidate ->
                                graph.hasSynchroCheck(connection.get(candidate).device()))
                        .thenComparing(Comparator.naturalOrder()))
                .orElse(IdIndex.ABSENT);
        // A parallel circuit does not justify opening a disconnector.
        if (index == IdIndex.ABSENT
                || (areSynchronous
                        && connection.stream().anyMatch(hop -> energizer.hasBlockedNeighbor(hop.toNode())))) {
            return false;
        }
        int breaker = connection.get(index).device();
        List<Hop> oppositeRoute = connection.subList(index + 1, connection.size()).reversed().stream()
                .map(Hop::reverseDirection)
                .toList();
        Command close = new Command(breaker, Action.CLOSE, graph.hasSynchroCheck(breaker));
        energizer.reserveRoute(connection);
        // A synchronizing close is permitted whether or not another order has joined the islands, so it waits for none.
        return (areSynchronous || graph.hasSynchroCheck(breaker))
                && energizer.energizeRoute(connection.subList(0, index)).isEnergized()
                && energizer.energizeRoute(oppositeRoute).isEnergized()
                && ((areSynchronous
                                && graph.isOpen(breaker)
                                && blockers.isUsableSwitch(breaker)
                                && !plan.getModel().getSwitch(breaker).kindUnconfirmed()
                                && plan.tryDeferredClose(close))
                        || limiter.closeConnection(close));
    }

    private boolean isOpen(Hop hop) {
        return hop.isSwitch() && graph.isOpen(hop.device());
    }
}
