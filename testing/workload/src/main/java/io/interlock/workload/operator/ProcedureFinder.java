package io.interlock.workload.operator;

import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.workload.operator.Procedure.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives the usual switching sequences from the topology of any model. Like an operator, it looks only at the bays
 * concerned, so the service may refuse a sequence because of the rest of the grid.
 */
final class ProcedureFinder {
    /** A node with more switches is a busbar, which many bays share. */
    private static final int MAX_BAY_NODE_DEGREE = 3;
    /** A larger protection zone includes a busbar, and is not switched as one circuit. */
    private static final int MAX_ZONE_NODE_COUNT = 20;

    private final ModelDefinition model;
    private final Set<String> closedDevices;
    private final List<Branch> branches;
    private final Map<String, List<Switch>> switchesByNode = new HashMap<>();
    private final Map<String, List<String>> branchEndsByNode = new HashMap<>();

    ProcedureFinder(ModelDefinition model, Set<String> closedDevices) {
        this.model = model;
        this.closedDevices = closedDevices;
        branches = Stream.concat(model.lines().stream(), model.transformers().stream())
                .toList();
        for (Switch device : model.switches()) {
            getTerminals(device)
                    .forEach(node -> switchesByNode
                            .computeIfAbsent(node, id -> new ArrayList<>())
                            .add(device));
        }
        for (Branch branch : branches) {
            branch.nodes()
                    .forEach(node -> branchEndsByNode
                            .computeIfAbsent(node, id -> new ArrayList<>())
                            .addAll(branch.nodes()));
        }
    }

    /** Returns every circuit outage, breaker outage and busbar transfer. */
    List<Procedure> findSequences() {
        Stream<List<Switch>> bayWork = model.switches().stream()
                .filter(device -> device.kind() == SwitchKind.BREAKER)
                .flatMap(breaker -> Stream.concat(
                        Stream.of(findBreakerOutage(breaker)),
                        getTerminals(breaker).map(this::findBusbarTransfer)));
        return Stream.concat(branches.stream().map(this::findCircuitOutage), bayWork)
                .filter(devices -> !devices.isEmpty())
                .map(this::createProcedure)
                .toList();
    }

    /** Returns a one-step procedure for every device: the effect of selecting the wrong one. */
    List<Procedure> findSingleOperations() {
        return model.switches().stream()
                .map(device -> createProcedure(List.of(device)))
                .toList();
    }

    /** Opens the breakers at all ends, then the disconnectors, and closes the earthing switches. */
    private List<Switch> findCircuitOutage(Branch branch) {
        List<String> protectionZone =
                findZone(branch, device -> device.kind() == SwitchKind.DISCONNECTOR && isClosed(device));
        List<String> isolationZone = findZone(branch, device -> device.kind() == SwitchKind.BREAKER);
        if (protectionZone.size() > MAX_ZONE_NODE_COUNT || isolationZone.size() > MAX_ZONE_NODE_COUNT) {
            return List.of();
        }
        return Stream.of(
                        findSwitches(protectionZone, SwitchKind.BREAKER, true),
                        findSwitches(protectionZone, SwitchKind.LOAD_BREAK_SWITCH, true),
                        findSwitches(isolationZone, SwitchKind.DISCONNECTOR, true),
                        findSwitches(isolationZone, SwitchKind.EARTHING_SWITCH, false))
                .flatMap(List::stream)
                .toList();
    }

    /** Opens a breaker, then the disconnectors on both its sides. */
    private List<Switch> findBreakerOutage(Switch breaker) {
        List<Switch> disconnectors =
                findSwitches(getTerminals(breaker).filter(this::isInBay).toList(), SwitchKind.DISCONNECTOR, true);
        return isClosed(breaker)
                ? Stream.concat(Stream.of(breaker), disconnectors.stream()).toList()
                : List.of();
    }

    /** Closes the second busbar disconnector at {@code node}, then opens the first. */
    private List<Switch> findBusbarTransfer(String node) {
        List<Switch> open = findSwitches(List.of(node), SwitchKind.DISCONNECTOR, false);
        List<Switch> closed = findSwitches(List.of(node), SwitchKind.DISCONNECTOR, true);
        return open.size() == 1 && closed.size() == 1 ? List.of(open.getFirst(), closed.getFirst()) : List.of();
    }

    private List<String> findZone(Branch branch, Predicate<Switch> isCrossed) {
        List<String> zone = new ArrayList<>(branch.nodes());
        for (int index = 0; index < zone.size() && zone.size() <= MAX_ZONE_NODE_COUNT; index++) {
            List<String> neighbors = new ArrayList<>(branchEndsByNode.getOrDefault(zone.get(index), List.of()));
            getSwitches(zone.get(index)).stream()
                    .filter(isCrossed)
                    .flatMap(ProcedureFinder::getTerminals)
                    .forEach(neighbors::add);
            zone.addAll(neighbors.stream()
                    .distinct()
                    .filter(node -> !zone.contains(node))
                    .toList());
        }
        return zone;
    }

    private List<Switch> findSwitches(List<String> nodes, SwitchKind kind, boolean closed) {
        return nodes.stream()
                .flatMap(node -> getSwitches(node).stream())
                .filter(device -> device.kind() == kind && isClosed(device) == closed)
                .distinct()
                .toList();
    }

    private Procedure createProcedure(List<Switch> devices) {
        return new Procedure(
                devices.stream()
                        .map(device -> new Step(device, isClosed(device) ? Action.OPEN : Action.CLOSE))
                        .toList(),
                devices.stream().flatMap(this::getWorkArea).distinct().toList());
    }

    private Stream<String> getWorkArea(Switch device) {
        return getTerminals(device).anyMatch(this::isInBay)
                ? getTerminals(device).filter(this::isInBay)
                : getTerminals(device);
    }

    private boolean isInBay(String node) {
        return getSwitches(node).size() <= MAX_BAY_NODE_DEGREE;
    }

    private boolean isClosed(Switch device) {
        return closedDevices.contains(device.id());
    }

    private List<Switch> getSwitches(String node) {
        return switchesByNode.getOrDefault(node, List.of());
    }

    private static Stream<String> getTerminals(Switch device) {
        return Stream.concat(Stream.of(device.node1()), Stream.ofNullable(device.node2()));
    }
}
