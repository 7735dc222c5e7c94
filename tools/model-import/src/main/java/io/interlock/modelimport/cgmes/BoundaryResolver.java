package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.BoundarySources;
import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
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
        for (Map.Entry<CimObject, Boolean> boundary : findBoundaryNodes(dataset).entrySet()) {
            CimObject node = boundary.getKey();
            List<Equipment> attached = equipmentByNode.getOrDefault(node.getId(), List.of());
            List<String> equivalentIds = attached.stream()
                    .filter(item -> item.sourceType().equals(EQUIVALENT_CLASS))
                    .map(Equipment::id)
                    .toList();
            List<Equipment> conductors = attached.stream()
                    .filter(BoundaryResolver::isConductor)
                    .distinct()
                    .toList();
            // Conductors of one authority may be circuits of one side, also if several documents define them.
            long authorityCount = conductors.stream()
                    .map(item -> dataset.getAuthority(item.id()))
                    .filter(authority -> !authority.isEmpty())
                    .distinct()
                    .count();
            boolean isDc = boundary.getValue();
            if (isDc && conductors.size() > 1) {
                replacedIds.addAll(equivalentIds);
                separateDcEnds(network, node.getId(), conductors);
            } else if (authorityCount > 1) {
                network.markLineJoint(node.getId());
                replacedIds.addAll(equivalentIds);
                equivalentIds.forEach(id -> network.addWarning(ImportWarning.EQUIVALENT_REPLACED, id));
            } else {
                List<String> sourceIds = equivalentIds.isEmpty() && !conductors.isEmpty()
                        ? List.of(BoundarySources.addSource(network, node.getId(), node.findValue(CimProperty.NAME)))
                        : equivalentIds;
                for (String id : sourceIds) {
                    if (isDc) {
                        network.addWarning(ImportWarning.DC_BOUNDARY_SOURCE, id);
                    } else {
                        BoundarySources.markAcSource(network, id, conductors.size() > 1);
                    }
                }
            }
        }
        network.replaceEquipment(item -> replacedIds.contains(item.id())
                ? item.withRole(EquipmentRole.REPLACED_BY_NEIGHBOR).withNodes(List.of())
                : item);
    }

    private static boolean isConductor(Equipment item) {
        return item.nodes().size() > 1
                && item.role() != EquipmentRole.EARTHING_SWITCH
                && item.role() != EquipmentRole.SHUNT;
    }

    /**
     * A simplified DC link is two AC conductors on one boundary node, which must not make their networks synchronous.
     * Each of {@code conductors} gets its own end with a source. These replace the sources at {@code dcNode}.
     */
    private static void separateDcEnds(SourceNetwork network, String dcNode, List<Equipment> conductors) {
        Map<String, String> endsByConductor = new LinkedHashMap<>();
        for (Equipment conductor : conductors) {
            String end = dcNode + "#" + conductor.id();
            endsByConductor.put(conductor.id(), end);
            network.addWarning(
                    ImportWarning.DC_BOUNDARY_SOURCE, BoundarySources.addSource(network, end, conductor.name()));
        }
        network.replaceEquipment(item -> {
            if (!item.nodes().contains(dcNode)) {
                return item;
            }
            String end = endsByConductor.get(item.id());
            if (end != null) {
                return item.withNodes(item.nodes().stream()
                        .map(node -> node.equals(dcNode) ? end : node)
                        .toList());
            }
            return switch (item.role()) {
                case SOURCE -> item.withRole(EquipmentRole.REPLACED_BY_NEIGHBOR).withNodes(List.of());
                case LOAD, SHUNT, BUSBAR, PART_OF_LINE -> item.withNodes(List.copyOf(endsByConductor.values()));
                case CONNECTION -> item;
                default -> {
                    network.addError(
                            item.getLabel(),
                            "its side of the DC boundary point '" + dcNode
                                    + "' is unknown; export it on a node of that side");
                    yield item;
                }
            };
        });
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
