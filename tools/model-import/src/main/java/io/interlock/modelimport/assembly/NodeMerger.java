package io.interlock.modelimport.assembly;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Merges the nodes of each {@link EquipmentRole#CONNECTION} with a union-find. Importing a connection as a line instead would
 * invalidate every disconnector bypass that runs through it.
 */
final class NodeMerger {
    private final Map<String, String> parents = new HashMap<>();

    private NodeMerger() {}

    /** A merged node keeps the id of a busbar's node if it has one. */
    static void mergeNodes(SourceNetwork network) {
        NodeMerger merger = new NodeMerger();
        Set<String> busbarNodes = network.getEquipment().stream()
                .filter(item -> item.role() == EquipmentRole.BUSBAR)
                .flatMap(item -> item.nodes().stream())
                .collect(Collectors.toSet());
        Comparator<String> preference = Comparator.comparing((String node) -> !busbarNodes.contains(node))
                .thenComparing(Comparator.naturalOrder());
        for (Equipment item : network.getEquipment()) {
            if (item.role() == EquipmentRole.CONNECTION) {
                List<String> roots = item.nodes().stream()
                        .map(merger::findRoot)
                        .distinct()
                        .sorted(preference)
                        .toList();
                roots.stream().skip(1).forEach(root -> merger.parents.put(root, roots.getFirst()));
            }
        }
        network.replaceEquipment(item ->
                item.withNodes(item.nodes().stream().map(merger::findRoot).toList()));
    }

    private String findRoot(String node) {
        String current = node;
        for (String parent = parents.get(current); parent != null; parent = parents.get(current)) {
            String grandparent = parents.getOrDefault(parent, parent);
            parents.put(current, grandparent);
            current = grandparent;
        }
        return current;
    }
}
