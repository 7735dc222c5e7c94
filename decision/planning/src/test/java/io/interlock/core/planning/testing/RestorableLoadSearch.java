package io.interlock.core.planning.testing;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Tag;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An upper bound on the loads that can be safely restored. It shares no code with the planner or the rules, and ignores
 * the order of switching: a load counts if known switches can connect it to a proven voltage, over nodes that operable
 * switches separate from every hold and every earth that may be closed. All trips count as released. Plants and
 * disconnectors that are out of service in the normal state stay so.
 */
public final class RestorableLoadSearch {
    private final SimulatedGrid grid;
    private final ModelDefinition model;
    private final Set<String> taggedDevices;

    RestorableLoadSearch(SimulatedGrid grid) {
        this.grid = grid;
        model = grid.getDefinition();
        taggedDevices = grid.getState().getTags().stream().map(Tag::device).collect(Collectors.toSet());
    }

    /** Returns the restorable ones of the loads that are dead in the field, and that have supply in the normal state. */
    Set<String> findRestorableLoads() {
        Set<String> normallyLive = floodNodes(listSourceNodes(), RestorableLoadSearch::isNormallyClosed, Set.of());
        Set<String> inService = floodNodes(
                model.loads().stream().map(ModelDefinition.Load::node).filter(normallyLive::contains),
                device -> isNormallyClosed(device) || readsClosed(device),
                Set.of());
        Set<String> provenLive = floodNodes(
                Stream.concat(
                        listSourceNodes().filter(inService::contains),
                        model.voltageSensors().stream()
                                .filter(sensor -> getReading(sensor.id()) == Reading.LIVE)
                                .map(ModelDefinition.VoltageSensor::node)),
                this::readsClosed,
                Set.of());
        Predicate<Switch> isStuckUnderVoltage = findDisconnectorsUnderVoltage();
        Set<String> forbidden = floodNodes(
                Stream.concat(
                        grid.getState().getTags().stream().map(Tag::node).filter(Objects::nonNull),
                        model.switches().stream()
                                .filter(device -> device.node2() == null && getReading(device.id()) != Reading.OPEN)
                                .map(Switch::node1)),
                device -> getReading(device.id()) != Reading.OPEN
                        && (!isOperable(device) || isStuckUnderVoltage.test(device)),
                provenLive);
        Predicate<Switch> isUsable = device -> isOperable(device)
                && (device.kind().isLoadBreaking()
                        || isNormallyClosed(device)
                        || (inService.contains(device.node1()) && inService.contains(device.node2())));
        Set<String> reachable =
                floodNodes(provenLive.stream(), device -> readsClosed(device) || isUsable.test(device), forbidden);
        return model.loads().stream()
                .filter(load -> !load.shunt() && normallyLive.contains(load.node()))
                .filter(load -> reachable.contains(load.node()) && !grid.isLive(load.node()))
                .map(ModelDefinition.Load::id)
                .collect(Collectors.toSet());
    }

    /**
     * Returns a test for the disconnectors that nobody may open: even with every operable breaker open, a source or an
     * unknown sensor may reach them, and each of their sides may have a line, transformer, load or source.
     */
    private Predicate<Switch> findDisconnectorsUnderVoltage() {
        Predicate<Switch> mayStayClosed = device ->
                getReading(device.id()) != Reading.OPEN && !(device.kind().isLoadBreaking() && isOperable(device));
        Map<String, List<String>> neighbors = listNeighbors(model, mayStayClosed);
        Stream<String> unknownSensorNodes = model.voltageSensors().stream()
                .filter(sensor -> getReading(sensor.id()).isUnknown())
                .map(ModelDefinition.VoltageSensor::node);
        Set<String> maybeLive = floodNodes(Stream.concat(listSourceNodes(), unknownSensorNodes), neighbors, Set.of());
        Set<String> circuitNodes = Stream.of(
                        listSourceNodes(),
                        model.loads().stream().map(ModelDefinition.Load::node),
                        model.lines().stream().flatMap(line -> line.nodes().stream()),
                        model.transformers().stream().flatMap(transformer -> transformer.nodes().stream()))
                .flatMap(nodes -> nodes)
                .collect(Collectors.toSet());
        BiPredicate<String, String> reachesCircuit =
                (node, otherNode) -> floodNodes(Stream.of(node), neighbors, Set.of(otherNode), circuitNodes).stream()
                        .anyMatch(circuitNodes::contains);
        return device -> !device.kind().isLoadBreaking()
                && maybeLive.contains(device.node1())
                && reachesCircuit.test(device.node1(), device.node2())
                && reachesCircuit.test(device.node2(), device.node1());
    }

    private Stream<String> listSourceNodes() {
        return model.sources().stream()
                .filter(source -> !source.gridFollowing())
                .map(ModelDefinition.Source::node);
    }

    private static boolean isNormallyClosed(Switch device) {
        return device.normalPosition() == Position.CLOSED;
    }

    private Reading getReading(String point) {
        return grid.getInterlock().getReading(point);
    }

    private boolean readsClosed(Switch device) {
        return getReading(device.id()) == Reading.CLOSED;
    }

    private boolean isOperable(Switch device) {
        return !getReading(device.id()).isUnknown() && !taggedDevices.contains(device.id());
    }

    private Set<String> floodNodes(Stream<String> start, Predicate<Switch> conducts, Set<String> excludedNodes) {
        return floodNodes(start, listNeighbors(model, conducts), excludedNodes);
    }

    static Map<String, List<String>> listNeighbors(ModelDefinition model, Predicate<Switch> conducts) {
        return listNeighbors(model, branch -> true, conducts);
    }

    public static Map<String, List<String>> listNeighbors(
            ModelDefinition model, Predicate<ModelDefinition.Branch> isInService, Predicate<Switch> conducts) {
        Map<String, List<String>> neighbors = new HashMap<>();
        Stream.concat(
                        Stream.concat(model.lines().stream(), model.transformers().stream())
                                .filter(isInService)
                                .map(ModelDefinition.Branch::nodes),
                        model.switches().stream()
                                .filter(device -> device.node2() != null && conducts.test(device))
                                .map(device -> List.of(device.node1(), device.node2())))
                .forEach(ends -> ends.forEach(end ->
                        neighbors.computeIfAbsent(end, key -> new ArrayList<>()).addAll(ends)));
        return neighbors;
    }

    public static Set<String> floodNodes(
            Stream<String> start, Map<String, List<String>> neighbors, Set<String> excludedNodes) {
        return floodNodes(start, neighbors, excludedNodes, Set.of());
    }

    /** The search reaches {@code lastNodes}, and does not continue from them. */
    static Set<String> floodNodes(
            Stream<String> start,
            Map<String, List<String>> neighbors,
            Set<String> excludedNodes,
            Set<String> lastNodes) {
        Set<String> reached = new HashSet<>();
        ArrayDeque<String> queue = new ArrayDeque<>(start.toList());
        while (!queue.isEmpty()) {
            String node = queue.remove();
            if (!excludedNodes.contains(node) && reached.add(node) && !lastNodes.contains(node)) {
                queue.addAll(neighbors.getOrDefault(node, List.of()));
            }
        }
        return reached;
    }
}
