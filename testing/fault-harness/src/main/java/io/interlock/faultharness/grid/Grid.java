package io.interlock.faultharness.grid;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The graph of a model file. Nodes have dense indexes, and so have points: the switches and sensors. */
public final class Grid {
    /** The type of a point or of an edge. An EXTERNAL edge joins two infeeds of one neighboring network. */
    public enum Kind {
        BREAKER,
        LOAD_BREAK_SWITCH,
        DISCONNECTOR,
        EARTHING_SWITCH,
        SENSOR,
        LINE,
        TRANSFORMER,
        EXTERNAL
    }

    /** A switch or sensor. With one terminal, {@code node2} equals {@code node1}. */
    public record Point(
            int index, String id, String station, Kind kind, int node1, int node2, boolean isNormallyClosed) {
        public boolean isLoadBreaking() {
            return kind == Kind.BREAKER || kind == Kind.LOAD_BREAK_SWITCH;
        }

        boolean testEitherSide(SidePredicate predicate) {
            return predicate.test(node1, node2) || predicate.test(node2, node1);
        }
    }

    /** A condition on the two terminal nodes of a switch. */
    interface SidePredicate {
        boolean test(int near, int far);
    }

    /** A connection to the node {@code target}. {@code device} is null unless the edge is a switch. */
    public record Edge(int target, Kind kind, @Nullable Point device) {}

    /** A line with two or more ends. */
    public record Line(String id, List<Integer> nodes) {}

    private record Node(String id, String station, List<Edge> edges, List<Point> points) {}

    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, Integer> nodeIndexes = new HashMap<>();
    private final Map<String, Point> points = new LinkedHashMap<>();
    private final Map<String, Line> lines = new LinkedHashMap<>();
    private final Map<String, Long> autoRecloseMsByBreaker = new HashMap<>();
    private final BitSet sourceNodes = new BitSet();
    private final BitSet followingNodes = new BitSet();
    private final BitSet loadNodes = new BitSet();

    public Grid(JsonNode model) {
        for (JsonNode node : model.path("nodes")) {
            nodeIndexes.put(node.path("id").asText(), nodes.size());
            nodes.add(new Node(
                    node.path("id").asText(), node.path("station").asText(), new ArrayList<>(), new ArrayList<>()));
        }
        model.path("switches").forEach(this::addSwitch);
        for (JsonNode sensor : model.path("voltageSensors")) {
            int node = getNodeIndex(sensor.path("node").asText());
            addPoint(new Point(
                    points.size(),
                    sensor.path("id").asText(),
                    nodes.get(node).station(),
                    Kind.SENSOR,
                    node,
                    node,
                    false));
        }
        for (JsonNode line : model.path("lines")) {
            String id = line.path("id").asText();
            lines.put(id, new Line(id, addBranch(line, Kind.LINE)));
        }
        model.path("transformers").forEach(transformer -> addBranch(transformer, Kind.TRANSFORMER));
        model.path("loads")
                .forEach(load -> loadNodes.set(getNodeIndex(load.path("node").asText())));
        Map<String, Integer> firstInfeeds = new HashMap<>();
        for (JsonNode source : model.path("sources")) {
            int node = getNodeIndex(source.path("node").asText());
            (source.path("gridFollowing").asBoolean() ? followingNodes : sourceNodes).set(node);
            if (source.hasNonNull("externalNetwork")) {
                addEdge(
                        firstInfeeds.computeIfAbsent(
                                source.path("externalNetwork").asText(), name -> node),
                        node,
                        Kind.EXTERNAL,
                        null);
            }
        }
    }

    private void addSwitch(JsonNode definition) {
        int node1 = getNodeIndex(definition.path("node1").asText());
        int node2 = definition.hasNonNull("node2")
                ? getNodeIndex(definition.path("node2").asText())
                : node1;
        Point device = new Point(
                points.size(),
                definition.path("id").asText(),
                definition.path("station").asText(),
                Kind.valueOf(definition.path("kind").asText()),
                node1,
                node2,
                definition.path("normalPosition").asText().equals("CLOSED"));
        addPoint(device);
        if (definition.hasNonNull("autoRecloseMs")) {
            autoRecloseMsByBreaker.put(
                    device.id(), definition.path("autoRecloseMs").asLong());
        }
        if (node1 != node2) {
            nodes.get(node2).points().add(device);
            addEdge(node1, node2, device.kind(), device);
        }
    }

    /** Returns whether the model says that {@code point} may reclose by itself {@code deadTimeNs} after a trip. */
    public boolean mayReclose(Point point, long deadTimeNs) {
        return deadTimeNs <= TimeUnit.MILLISECONDS.toNanos(autoRecloseMsByBreaker.getOrDefault(point.id(), -1L));
    }

    private void addPoint(Point point) {
        points.put(point.id(), point);
        nodes.get(point.node1()).points().add(point);
    }

    private List<Integer> addBranch(JsonNode branch, Kind kind) {
        List<Integer> ends = branch.path("nodes")
                .valueStream()
                .map(node -> getNodeIndex(node.asText()))
                .toList();
        ends.stream().skip(1).forEach(end -> addEdge(ends.getFirst(), end, kind, null));
        return ends;
    }

    private void addEdge(int node1, int node2, Kind kind, @Nullable Point device) {
        nodes.get(node1).edges().add(new Edge(node2, kind, device));
        nodes.get(node2).edges().add(new Edge(node1, kind, device));
    }

    public int getNodeIndex(String id) {
        return requireNonNull(nodeIndexes.get(id), () -> "the model has no node " + id);
    }

    public String getNodeId(int node) {
        return nodes.get(node).id();
    }

    public Point getPoint(String id) {
        return requireNonNull(points.get(id), () -> "the model has no point " + id);
    }

    public Line getLine(String id) {
        return requireNonNull(lines.get(id), () -> "the model has no line " + id);
    }

    public List<Point> listPoints() {
        return List.copyOf(points.values());
    }

    public List<Line> listLines() {
        return List.copyOf(lines.values());
    }

    public List<Point> getPointsAt(int node) {
        return nodes.get(node).points();
    }

    /** Returns whether {@code node} has a grid-forming source. */
    public boolean hasSource(int node) {
        return sourceNodes.get(node);
    }

    /** Returns whether {@code node} has a source, even a grid-following one. */
    boolean hasAnySource(int node) {
        return sourceNodes.get(node) || followingNodes.get(node);
    }

    public boolean hasLoad(int node) {
        return loadNodes.get(node);
    }

    /** Returns whether a line or a transformer ends at {@code node}. */
    boolean hasBranch(int node) {
        return nodes.get(node).edges().stream()
                .anyMatch(edge -> edge.kind() == Kind.LINE || edge.kind() == Kind.TRANSFORMER);
    }

    /** Searches breadth first, and returns whether {@code start} reaches a target over conducting edges. */
    public boolean reachesNode(int start, Predicate<Edge> isConducting, IntPredicate isTarget) {
        BitSet visited = new BitSet();
        visited.set(start);
        Queue<Integer> queue = new ArrayDeque<>(List.of(start));
        for (Integer node = queue.poll(); node != null; node = queue.poll()) {
            if (isTarget.test(node)) {
                return true;
            }
            for (Edge edge : nodes.get(node).edges()) {
                if (!visited.get(edge.target()) && isConducting.test(edge)) {
                    visited.set(edge.target());
                    queue.add(edge.target());
                }
            }
        }
        return false;
    }

    public Set<Integer> findReachableNodes(int start, Predicate<Edge> isConducting) {
        Set<Integer> reached = new LinkedHashSet<>();
        reachesNode(start, isConducting, node -> {
            reached.add(node);
            return false;
        });
        return reached;
    }

    /** Returns the nodes of the sections at the terminals of {@code device}. */
    public Set<Integer> findTerminalSectionNodes(Point device) {
        Set<Integer> sectionNodes = findReachableNodes(device.node1(), edge -> edge.kind() == Kind.LINE);
        sectionNodes.addAll(findReachableNodes(device.node2(), edge -> edge.kind() == Kind.LINE));
        return sectionNodes;
    }

    public List<Point> findAttachedPoints(Set<Integer> nodeSet) {
        return nodeSet.stream()
                .flatMap(node -> getPointsAt(node).stream())
                .distinct()
                .toList();
    }
}
