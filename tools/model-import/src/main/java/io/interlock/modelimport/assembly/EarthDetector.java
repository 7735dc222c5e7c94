package io.interlock.modelimport.assembly;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Judges whether a node is the earth. Exports lose the class of an earthing switch, the earth behind it, or both, and
 * some give many earthing switches one earth node.
 */
final class EarthDetector {
    /** In descending order of strength. */
    enum Evidence {
        /** The node has an earth, and cannot be a conductor. */
        EARTH,
        /** All its switches are declared earthing switches. */
        DECLARED,
        /** It is named like the earth. */
        NAME,
        /** It holds one switch and nothing else. */
        DEAD_END,
        /** It holds only disconnectors, which may be in series or may share an earth. */
        JUNCTION,
        NONE
    }

    private static final Pattern EARTH_NAME =
            Pattern.compile("(?i)(?<!\\p{L})(ground(ed)?|earth(ed)?|gnd|erde|terre|tierra)[-_ .]?(node)?[-_ .]?\\d*$");

    private final SourceNetwork network;
    private final EquipmentGraph graph;
    private final Set<String> liveNodes;
    private final Map<String, Evidence> evidenceByNode = new HashMap<>();

    EarthDetector(SourceNetwork network) {
        this.network = network;
        graph = new EquipmentGraph(network);
        liveNodes = graph.findSuppliedNodes(item -> !item.open());
    }

    Evidence getEvidence(String node) {
        return evidenceByNode.computeIfAbsent(node, this::classifyNode);
    }

    private Evidence classifyNode(String node) {
        List<Equipment> switches = graph.getConductors(node);
        if (!switches.stream().allMatch(Equipment::isSeriesSwitch)) {
            return Evidence.NONE;
        }
        long declaredCount = switches.stream()
                .filter(item -> item.role() == EquipmentRole.EARTHING_SWITCH)
                .count();
        boolean hasOnlyIsolators =
                switches.stream().noneMatch(item -> item.role().isLoadBreaking());
        boolean isNamed = hasOnlyIsolators
                && EARTH_NAME.matcher(network.getNodeName(node)).find();
        if (graph.hasRole(node, EquipmentRole.EARTH)
                && (switches.size() == 1
                        || declaredCount == switches.size()
                        || isNamed
                        || (hasOnlyIsolators && joinsOneBay(node, switches)))) {
            return Evidence.EARTH;
        }
        if (declaredCount == switches.size()) {
            return Evidence.DECLARED;
        }
        if (isNamed) {
            return Evidence.NAME;
        }
        // The earth cannot have been live when the export was made.
        if (liveNodes.contains(node)) {
            return Evidence.NONE;
        }
        if (switches.size() == 1) {
            // A dead end outside every station leads to another network.
            return network.getLocation(node).station() == null ? Evidence.NONE : Evidence.DEAD_END;
        }
        return hasOnlyIsolators ? Evidence.JUNCTION : Evidence.NONE;
    }

    /** No bay has a conductor that merely joins two of its own nodes through two disconnectors. */
    private boolean joinsOneBay(String node, List<Equipment> switches) {
        List<String> farNodes = switches.stream()
                .flatMap(item -> item.nodes().stream())
                .filter(end -> !end.equals(node))
                .distinct()
                .toList();
        return farNodes.stream().anyMatch(start -> {
            Set<String> bay = graph.findReachableNodes(
                    List.of(start),
                    item -> item.isSeriesSwitch()
                            && item.nodes().stream()
                                    .noneMatch(end -> end.equals(node) || graph.hasRole(end, EquipmentRole.BUSBAR)));
            return farNodes.stream().filter(bay::contains).count() > 1;
        });
    }
}
