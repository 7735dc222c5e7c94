package io.interlock.core.rules.condition;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.sat.Circuit;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.search.Subgraph;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a solution of the circuit into a world, by finding a route for each {@link ExteriorPath} that it claims. */
final class Router {
    private static final int SHORT_ROUTE_STEPS = 1_000;
    /** Each included node may become a port, and the circuit grows with the cube of their number. */
    private static final int MAX_INCLUDED_ROUTE_LENGTH = 3;

    private final WhatIf whatIf;
    private final ConditionEncoder encoder;
    private final Inputs inputs;
    private final Map<Request, Route> shortestRoutes = new HashMap<>();

    // The state for the current solution.
    private final List<Route> routes = new ArrayList<>();
    private final IntList activePoints = new IntArrayList();
    private final IntSet inactivePoints = new IntOpenHashSet();
    private final List<Collision> collisions = new ArrayList<>();

    private record Request(ExteriorPath path, int avoidedFeatures) {}

    private record Route(Request request, IntList points, IntList nodes) {
        ExteriorPath getPath() {
            return request.path();
        }
    }

    private record Collision(Subgraph subgraph, IntList nodes) {}

    Router(WhatIf whatIf, ConditionEncoder encoder) {
        this.whatIf = whatIf;
        this.encoder = encoder;
        inputs = encoder.getInputs();
    }

    /**
     * Routes each path of the solution {@code literals} by itself.
     *
     * @return {@link Circuit#TRUE} if all have a route, or else a literal that holds in every world but not in the solution
     */
    int routeSeparately(IntSet literals) {
        activePoints.clear();
        inactivePoints.clear();
        List<ExteriorPath> paths = new ArrayList<>();
        for (int literal : literals.toIntArray()) {
            ExteriorPath path = inputs.findPath(literal);
            if (path != null) {
                paths.add(path);
            } else if (Circuit.isNegated(literal)) {
                inactivePoints.add(inputs.findPoint(Circuit.negate(literal)));
            } else {
                activePoints.add(inputs.findPoint(literal));
            }
        }
        // Most impossible paths fail near a port, so all get a short search before one crosses the grid.
        routes.clear();
        int lemma = Circuit.TRUE;
        List<ExteriorPath> longPaths = new ArrayList<>();
        for (ExteriorPath path : paths) {
            int clause = whatIf.getPathSearch().runWithin(SHORT_ROUTE_STEPS, () -> routePath(path, literals), () -> {
                longPaths.add(path);
                return Circuit.TRUE;
            });
            lemma = encoder.getCircuit().createAnd(lemma, clause);
        }
        for (int index = 0; index < longPaths.size() && lemma == Circuit.TRUE; index++) {
            lemma = routePath(longPaths.get(index), literals);
        }
        return lemma;
    }

    /** Returns the world of the solution, with routes diverted where they would join ports that it keeps apart. */
    Witness combineRoutes() {
        collisions.clear();
        routes.sort(Comparator.comparingInt(route -> route.points().size()));
        IntSet points = new IntLinkedOpenHashSet(activePoints);
        for (int index = 0; index < routes.size(); index++) {
            routes.set(index, divertRoute(routes.get(index), routes.subList(0, index)));
            points.addAll(routes.get(index).points());
        }
        return new Witness(new IntArrayList(points), true);
    }

    /**
     * Adds the nodes at which the last world departed from the solution: where routes collide or, failing that, where
     * an active point is in the exterior of another view or overlay. Returns whether a node is new.
     */
    boolean refineTerminals(Terminals terminals) {
        if (collisions.isEmpty()) {
            IntList points = new IntArrayList(activePoints);
            routes.stream()
                    .map(Route::points)
                    .filter(route -> route.size() <= MAX_INCLUDED_ROUTE_LENGTH)
                    .forEach(points::addAll);
            for (Subgraph subgraph : encoder.getSubgraphs()) {
                if (subgraph.listPorts().length > 0) {
                    IntList nodes = listNodes(points);
                    nodes.removeIf(node -> subgraph.findVertex(node) != IdIndex.ABSENT);
                    collisions.add(new Collision(subgraph, nodes));
                }
            }
        }
        boolean isRefined = false;
        for (Collision collision : collisions) {
            for (int node : collision.nodes().toIntArray()) {
                isRefined |= terminals.addNode(collision.subgraph().getGraph(), node);
            }
        }
        return isRefined;
    }

    /** If each route of {@code path} passes a feature that the solution excludes, the path implies one of them. */
    private int routePath(ExteriorPath path, IntSet literals) {
        int portFeatures = path.getPorts()
                .intStream()
                .map(path.subgraph()::getFeatures)
                .reduce(Features.NONE, (first, second) -> first | second);
        int avoidedFeatures = Features.NONE;
        IntList clause = IntArrayList.of(Circuit.negate(inputs.encodePath(path)));
        for (int feature = 1; feature < Features.UNCERTAIN_SHUNT; feature <<= 1) {
            for (int port : path.getPorts().toIntArray()) {
                ExteriorPath pathToFeature = path.withFeature(port, feature);
                if (((portFeatures | avoidedFeatures) & feature) == 0 && inputs.isExcluded(pathToFeature, literals)) {
                    avoidedFeatures |= feature;
                    clause.add(inputs.encodePath(pathToFeature));
                }
            }
        }
        Route route = shortestRoutes.computeIfAbsent(
                new Request(path, avoidedFeatures), request -> findRoute(request, IntList.of(), IntSet.of()));
        if (route == null) {
            return encoder.getCircuit().createOr(clause.toIntArray());
        }
        routes.add(route);
        return Circuit.TRUE;
    }

    private Route divertRoute(Route route, List<Route> earlierRoutes) {
        Subgraph subgraph = route.getPath().subgraph();
        IntSet joinedPorts = findJoinedPorts(route.getPath());
        IntList occupiedNodes = new IntArrayList();
        for (Route other : earlierRoutes) {
            if (other.getPath().subgraph() == subgraph
                    && !joinedPorts.contains(other.getPath().port())) {
                occupiedNodes.addAll(other.nodes());
            }
        }
        IntList sharedNodes = subgraph.selectConnectedNodes(route.nodes(), occupiedNodes);
        IntList collisionNodes =
                listNodes(IntArrayList.toList(route.points().intStream().filter(inactivePoints::contains)));
        if (!sharedNodes.isEmpty()) {
            collisionNodes.add(sharedNodes.getInt(0));
            collisionNodes.add(sharedNodes.getInt(sharedNodes.size() - 1));
        }
        Route diverted = collisionNodes.isEmpty() ? route : findRoute(route.request(), occupiedNodes, inactivePoints);
        if (diverted == null) {
            collisions.add(new Collision(subgraph, collisionNodes));
            return route;
        }
        return diverted;
    }

    /** Returns the ports that the routes connect to those of {@code path}. */
    private IntSet findJoinedPorts(ExteriorPath path) {
        IntSet ports = new IntOpenHashSet(path.getPorts());
        for (boolean hasGrown = true; hasGrown; ) {
            hasGrown = false;
            for (Route route : routes) {
                ExteriorPath other = route.getPath();
                if (other.subgraph() == path.subgraph()
                        && (ports.contains(other.port()) || ports.contains(other.otherPort()))) {
                    hasGrown |= ports.addAll(other.getPorts());
                }
            }
        }
        return ports;
    }

    private @Nullable Route findRoute(Request request, IntList avoidedNodes, IntSet avoidedPoints) {
        int[] points = request.path().findPoints(request.avoidedFeatures(), avoidedNodes, avoidedPoints);
        return points == null ? null : new Route(request, IntList.of(points), listNodes(IntList.of(points)));
    }

    private IntList listNodes(IntList points) {
        GridModel model = whatIf.getModel();
        IntList nodes = new IntArrayList();
        points.forEach(point -> {
            nodes.add(model.getNode1(point));
            if (model.getNode2(point) != IdIndex.ABSENT) {
                nodes.add(model.getNode2(point));
            }
        });
        return nodes;
    }
}
