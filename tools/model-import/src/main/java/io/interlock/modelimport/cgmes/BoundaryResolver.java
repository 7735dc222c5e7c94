package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.ModelAssembler;
import io.interlock.modelimport.assembly.SourceNetwork;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
        Set<String> dcNodes = new HashSet<>();
        for (Map.Entry<CimObject, Boolean> boundary : findBoundaryNodes(dataset).entrySet()) {
            CimObject node = boundary.getKey();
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
                if (boundary.getValue()) {
                    dcNodes.add(node.getId());
                }
            } else if (!equivalentIds.isEmpty()) {
                equivalentIds.forEach(id -> network.addWarning(ImportWarning.BOUNDARY_SOURCE, id));
            } else if (sideCount == 1) {
                ModelAssembler.addBoundarySource(network, node.getId(), node.findValue(CimProperty.NAME));
            }
        }
        network.replaceEquipment(item -> replacedIds.contains(item.id())
                ? item.withRole(EquipmentRole.REPLACED_BY_NEIGHBOR).withNodes(List.of())
                : separateDcEnds(item, dcNodes));
    }

    /**
     * A simplified DC link is two AC conductors on one boundary node, which must not make their networks synchronous.
     * Each gets its own end outside every station, where the assembler adds a source.
     */
    private static Equipment separateDcEnds(Equipment item, Set<String> dcNodes) {
        return item.nodes().size() < 2
                ? item
                : item.withNodes(item.nodes().stream()
                        .map(node -> dcNodes.contains(node) ? node + "#" + item.id() : node)
                        .toList());
    }

    /** CGMES 2.4 flags the node, and CGMES 3.0 has a BoundaryPoint that refers to it. A value is true for DC. */
    private static Map<CimObject, Boolean> findBoundaryNodes(CimDataset dataset) {
        Map<CimObject, Boolean> nodes = new LinkedHashMap<>();
        for (CimObject object : dataset.getObjects()) {
            CimObject node = object.getBoolean(CimProperty.NODE_IS_BOUNDARY, false)
                    ? object
                    : dataset.findTarget(object, CimProperty.BOUNDARY_POINT_NODE);
            if (node != null) {
                String description = node.findValue(CimProperty.DESCRIPTION);
                boolean describedAsDc = description != null && description.startsWith("HVDC");
                nodes.merge(
                        node, object.getBoolean(CimProperty.BOUNDARY_POINT_IS_DC, describedAsDc), Boolean::logicalOr);
            }
        }
        return nodes;
    }
}
