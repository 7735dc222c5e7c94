package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.ModelAssembler;
import io.interlock.modelimport.assembly.Role;
import io.interlock.modelimport.assembly.SourceNetwork;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Puts a source on each boundary point, unless the networks on both of its sides are part of the input. */
final class BoundaryResolver {
    private static final String EQUIVALENT_CLASS = "EquivalentInjection";

    private BoundaryResolver() {}

    static void resolveBoundaries(CimDataset dataset, SourceNetwork network) {
        Map<String, List<Equipment>> equipmentByNode = network.groupEquipmentByNode();
        Set<String> replacedIds = new HashSet<>();
        for (CimObject node : findBoundaryNodes(dataset)) {
            List<Equipment> attached = equipmentByNode.getOrDefault(node.getId(), List.of());
            List<String> equivalentIds = attached.stream()
                    .filter(item -> item.sourceType().equals(EQUIVALENT_CLASS))
                    .map(Equipment::id)
                    .toList();
            // Each side has its own EQ document. Two conductors from one document may be parallel circuits of one side.
            long sideCount = attached.stream()
                    .filter(item -> item.nodes().size() > 1)
                    .map(item -> dataset.getObject(item.id()).getDefiningDocument())
                    .distinct()
                    .count();
            if (sideCount > 1) {
                replacedIds.addAll(equivalentIds);
            } else if (!equivalentIds.isEmpty()) {
                equivalentIds.forEach(id -> network.addWarning(ImportWarning.BOUNDARY_SOURCE, id));
            } else if (sideCount == 1) {
                ModelAssembler.addBoundarySource(network, node.getId(), node.findValue(CimProperty.NAME));
            }
        }
        network.replaceEquipment(
                item -> replacedIds.contains(item.id()) ? item.withRole(Role.REPLACED_BY_NEIGHBOR) : item);
    }

    /** CGMES 2.4 flags the node, and CGMES 3.0 has a BoundaryPoint that refers to it. */
    private static Set<CimObject> findBoundaryNodes(CimDataset dataset) {
        Set<CimObject> nodes = new LinkedHashSet<>();
        for (CimObject object : dataset.getObjects()) {
            CimObject node = object.getBoolean(CimProperty.NODE_IS_BOUNDARY, false)
                    ? object
                    : dataset.findTarget(object, CimProperty.BOUNDARY_POINT_NODE);
            if (node != null) {
                nodes.add(node);
            }
        }
        return nodes;
    }
}
