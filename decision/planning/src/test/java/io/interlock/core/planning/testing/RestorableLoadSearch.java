package io.interlock.core.planning.testing;

import io.interlock.core.api.Tag;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An upper bound on the loads that can be safely restored. It shares no code with the planner or the rules, and ignores
 * the order of switching: a load counts if known switches can connect it to a proven voltage, over nodes that operable
 * switches separate from every hold and every earth that may be closed. All trips count as released.
 */
final class RestorableLoadSearch {
    private final SimulatedGrid grid;
    private final ModelDefinition model;
    private final Set<String> taggedDevices;

    RestorableLoadSearch(SimulatedGrid grid) {
        this.grid = grid;
        model = grid.getDefinition();
        taggedDevices = grid.getState().getTags().stream().map(Tag::device).collect(Collectors.toSet());
    }

    /** Returns the restorable ones of the loads that are dead in the field. */
    Set<String> findRestorableLoads() {
        Set<String> provenLive = floodNodes(
                Stream.concat(
                        model.sources().stream().map(ModelDefinition.Source::node),
                        model.voltageSensors().stream()
                                .filter(sensor -> getReading(sensor.id()) == Reading.LIVE)
                                .map(ModelDefinition.VoltageSensor::node)),
                this::readsClosed,
                Set.of());
        Set<String> forbidden = floodNodes(
                Stream.concat(
                        grid.getState().getTags().stream().map(Tag::node).filter(Objects::nonNull),
                        model.switches().stream()
                                .filter(device -> device.node2() == null && getReading(device.id()) != Reading.OPEN)
                                .map(Switch::node1)),
                device -> getReading(device.id()) != Reading.OPEN && !isOperable(device),
                provenLive);
        Set<String> reachable =
                floodNodes(provenLive.stream(), device -> readsClosed(device) || isOperable(device), forbidden);
        return model.loads().stream()
                .filter(load -> !load.shunt() && reachable.contains(load.node()) && !grid.isLive(load.node()))
                .map(ModelDefinition.Load::id)
                .collect(Collectors.toSet());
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
        Map<String, List<String>> neighbors = new HashMap<>();
        Stream.concat(
                        Stream.concat(model.lines().stream(), model.transformers().stream())
                                .map(ModelDefinition.Branch::nodes),
                        model.switches().stream()
                                .filter(device -> device.node2() != null && conducts.test(device))
                                .map(device -> List.of(device.node1(), device.node2())))
                .forEach(ends -> ends.forEach(end ->
                        neighbors.computeIfAbsent(end, key -> new ArrayList<>()).addAll(ends)));
        return neighbors;
    }

    static Set<String> floodNodes(
            Stream<String> start, Map<String, List<String>> neighbors, Set<String> excludedNodes) {
        Set<String> reached = new HashSet<>();
        ArrayDeque<String> queue = new ArrayDeque<>(start.toList());
        while (!queue.isEmpty()) {
            String node = queue.remove();
            if (!excludedNodes.contains(node) && reached.add(node)) {
                queue.addAll(neighbors.getOrDefault(node, List.of()));
            }
        }
        return reached;
    }
}
