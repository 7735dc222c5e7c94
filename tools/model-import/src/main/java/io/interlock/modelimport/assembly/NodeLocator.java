package io.interlock.modelimport.assembly;

import io.interlock.modelimport.assembly.SourceNetwork.Location;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** Gives each tap or boundary point the station and voltage of the nearest node, by breadth-first search. */
final class NodeLocator {
    private NodeLocator() {}

    static void locateNodes(SourceNetwork network) {
        Map<String, List<Equipment>> equipmentByNode = network.groupEquipmentByNode();
        Deque<String> queue = new ArrayDeque<>(equipmentByNode.keySet());
        while (!queue.isEmpty()) {
            String node = queue.remove();
            Location origin = network.getLocation(node);
            for (Equipment item : equipmentByNode.getOrDefault(node, List.of())) {
                for (String neighbor : item.nodes()) {
                    Location current = network.getLocation(neighbor);
                    Location completed = new Location(
                            current.station() == null ? origin.station() : current.station(),
                            current.nominalKv() == null && item.role() != EquipmentRole.TRANSFORMER
                                    ? origin.nominalKv()
                                    : current.nominalKv());
                    if (!completed.equals(current)) {
                        network.setLocation(neighbor, completed);
                        queue.add(neighbor);
                    }
                }
            }
        }
    }
}
