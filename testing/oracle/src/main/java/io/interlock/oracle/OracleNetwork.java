package io.interlock.oracle;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The oracle's own graph, on string ids. It shares no code with the evaluator. */
final class OracleNetwork {
    /** Returns whether a switch is closed, a sensor is live, or the source of a run point is running. */
    @FunctionalInterface
    interface World {
        World ALL_OPEN = point -> false;

        boolean isActive(String point);

        default World withPosition(String device, boolean closed) {
            return point -> point.equals(device) ? closed : isActive(point);
        }
    }

    /** The kinds of edges that a traversal does not cross. */
    enum Scope {
        SYNCHRONOUS,
        CONDUCTING,
        WITHOUT_BREAKERS,
        WITHOUT_TRANSFORMERS,
        SWITCHES_ONLY;

        boolean blocksEdge(String kind) {
            return switch (kind) {
                case "EXTERNAL" -> this != SYNCHRONOUS;
                case "BREAKER" -> this == WITHOUT_BREAKERS;
                case "TRANSFORMER" -> this == WITHOUT_TRANSFORMERS || this == SWITCHES_ONLY;
                case "LINE" -> this == SWITCHES_ONLY;
                default -> false;
            };
        }
    }

    /** {@code device} is null for an edge that is not a switch. */
    record Edge(String kind, @Nullable String device, String target) {}

    final ModelDefinition model;
    /** The nodes of grid-forming sources. */
    final Set<String> sourceNodes = new HashSet<>();

    final Set<String> followingNodes = new HashSet<>();
    final Set<String> loadNodes = new HashSet<>();
    final Set<String> customerNodes = new HashSet<>();
    final Set<String> branchNodes = new HashSet<>();
    private final Map<String, Switch> switches = new HashMap<>();
    private final Map<String, List<Edge>> edges = new HashMap<>();
    private final Map<String, List<String>> earths = new HashMap<>();
    private final Map<String, List<String>> sensors = new HashMap<>();

    OracleNetwork(ModelDefinition model) {
        this.model = model;
        for (Switch device : model.switches()) {
            switches.put(device.id(), device);
            if (device.kind() == SwitchKind.EARTHING_SWITCH) {
                getEarths(device.node1()).add(device.id());
            } else {
                addEdges(device.kind().name(), device.id(), getTerminals(device.id()));
            }
        }
        model.lines().forEach(line -> addEdges("LINE", null, line.nodes()));
        model.transformers().forEach(transformer -> addEdges("TRANSFORMER", null, transformer.nodes()));
        Stream.concat(model.lines().stream(), model.transformers().stream())
                .forEach(branch -> branchNodes.addAll(branch.nodes()));
        model.sources().forEach(source -> (source.gridFollowing() ? followingNodes : sourceNodes).add(source.node()));
        model.sources().stream()
                .filter(source -> source.externalNetwork() != null)
                .collect(Collectors.groupingBy(
                        Source::externalNetwork, Collectors.mapping(Source::node, Collectors.toList())))
                .values()
                .forEach(nodes -> addEdges("EXTERNAL", null, nodes));
        model.loads().forEach(load -> loadNodes.add(load.node()));
        model.loads().stream().filter(load -> !load.shunt()).forEach(load -> customerNodes.add(load.node()));
        model.voltageSensors().forEach(sensor -> getSensors(sensor.node()).add(sensor.id()));
    }

    OracleNetwork withEarthingSwitch(String id, String node) {
        OracleNetwork extended = new OracleNetwork(model);
        extended.switches.put(
                id, new Switch(id, null, "", SwitchKind.EARTHING_SWITCH, node, null, Position.OPEN, false));
        extended.getEarths(node).add(id);
        return extended;
    }

    /** Returns the point by which a world decides whether the grid-following source at {@code node} runs. */
    static String getRunPoint(String node) {
        return "running at " + node;
    }

    /** Returns {@code values} with each grid-following source running. */
    Map<String, Boolean> runAllSources(Map<String, Boolean> values) {
        Map<String, Boolean> running = new HashMap<>(values);
        followingNodes.forEach(node -> running.put(getRunPoint(node), true));
        return running;
    }

    Switch getSwitch(String id) {
        return requireNonNull(switches.get(id), id);
    }

    List<Edge> getEdges(String node) {
        return edges.computeIfAbsent(node, key -> new ArrayList<>());
    }

    List<String> getEarths(String node) {
        return earths.computeIfAbsent(node, key -> new ArrayList<>());
    }

    List<String> getSensors(String node) {
        return sensors.computeIfAbsent(node, key -> new ArrayList<>());
    }

    List<String> getTerminals(String id) {
        Switch device = getSwitch(id);
        return device.node2() == null ? List.of(device.node1()) : List.of(device.node1(), device.node2());
    }

    /** Returns whether {@code command} opens a load-breaking device. */
    boolean isOpening(TestCommand command) {
        return !command.isClose() && getSwitch(command.device()).kind().isLoadBreaking();
    }

    /** Returns whether {@code command} closes a switch other than an earthing switch. */
    boolean isConnecting(TestCommand command) {
        return command.isClose() && getSwitch(command.device()).kind() != SwitchKind.EARTHING_SWITCH;
    }

    World closeBreakers(World world) {
        return point -> (switches.containsKey(point) && switches.get(point).kind() == SwitchKind.BREAKER)
                || world.isActive(point);
    }

    boolean reachesNode(String start, World world, Scope scope, Predicate<String> isTarget) {
        List<String> queue = new ArrayList<>(List.of(start));
        for (int head = 0; head < queue.size(); head++) {
            if (isTarget.test(queue.get(head))) {
                return true;
            }
            for (Edge edge : getEdges(queue.get(head))) {
                if (!queue.contains(edge.target())
                        && !scope.blocksEdge(edge.kind())
                        && (edge.device() == null || world.isActive(edge.device()))) {
                    queue.add(edge.target());
                }
            }
        }
        return false;
    }

    List<String> listNodes(String start, World world, Scope scope) {
        List<String> nodes = new ArrayList<>();
        reachesNode(start, world, scope, node -> !nodes.add(node));
        return nodes;
    }

    private void addEdges(String kind, @Nullable String device, List<String> nodes) {
        for (String node : nodes.subList(1, nodes.size())) {
            getEdges(nodes.getFirst()).add(new Edge(kind, device, node));
            getEdges(node).add(new Edge(kind, device, nodes.getFirst()));
        }
    }
}
