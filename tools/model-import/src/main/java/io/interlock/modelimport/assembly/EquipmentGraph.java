package io.interlock.modelimport.assembly;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The connections of a source network at one step of its assembly. */
final class EquipmentGraph {
    private final Map<String, List<Equipment>> equipmentByNode;

    EquipmentGraph(SourceNetwork network) {
        equipmentByNode = network.groupEquipmentByNode();
    }

    /** Returns the equipment at {@code node}, without earths, sensors and plain connections. */
    List<Equipment> getConductors(String node) {
        return getAttached(node).stream()
                .filter(item -> item.role() != EquipmentRole.EARTH && item.role() != EquipmentRole.CONNECTION)
                .toList();
    }

    boolean hasRole(String node, EquipmentRole role) {
        return getAttached(node).stream().anyMatch(item -> item.role() == role);
    }

    /** Returns the nodes that a source reaches through the equipment that {@code conducts} accepts. */
    Set<String> findSuppliedNodes(Predicate<Equipment> conducts) {
        return findReachableNodes(
                equipmentByNode.keySet().stream()
                        .filter(node -> hasRole(node, EquipmentRole.SOURCE))
                        .toList(),
                conducts);
    }

    Set<String> findReachableNodes(Collection<String> startNodes, Predicate<Equipment> conducts) {
        return findReachableNodes(startNodes, conducts, node -> true);
    }

    /** The search enters only the nodes that {@code nodeFilter} accepts. */
    Set<String> findReachableNodes(
            Collection<String> startNodes, Predicate<Equipment> conducts, Predicate<String> nodeFilter) {
        Set<String> visited = new HashSet<>(startNodes);
        Deque<String> queue = new ArrayDeque<>(startNodes);
        while (!queue.isEmpty()) {
            for (Equipment item : getAttached(queue.remove())) {
                if (conducts.test(item)) {
                    item.nodes().stream()
                            .filter(nodeFilter)
                            .filter(visited::add)
                            .forEach(queue::add);
                }
            }
        }
        return visited;
    }

    private List<Equipment> getAttached(String node) {
        return equipmentByNode.getOrDefault(node, List.of());
    }
}
