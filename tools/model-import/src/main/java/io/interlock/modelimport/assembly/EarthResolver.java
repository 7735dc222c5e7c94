package io.interlock.modelimport.assembly;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reduces every way of modeling an earth to a one-terminal earthing switch. Exports lose either the switch's class or
 * the earth behind it, so both the class and the connection are evidence.
 */
final class EarthResolver {
    private final SourceNetwork network;
    /** Nodes that hold an earth and the switches that lead to it, and nothing else. */
    private final Set<String> explicitEarthNodes = new HashSet<>();
    /** Nodes that hold only two-terminal earthing switches. */
    private final Set<String> impliedEarthNodes = new HashSet<>();

    private EarthResolver(SourceNetwork network) {
        this.network = network;
    }

    static void resolveEarths(SourceNetwork network) {
        EarthResolver resolver = new EarthResolver(network);
        network.groupEquipmentByNode().forEach(resolver::classifyNode);
        network.replaceEquipment(resolver::resolveEquipment);
    }

    private void classifyNode(String node, List<Equipment> attached) {
        List<Equipment> others = attached.stream()
                .filter(item -> item.role() != Role.EARTH && item.role() != Role.CONNECTION)
                .toList();
        if (others.isEmpty() || !others.stream().allMatch(EarthResolver::isTwoTerminalSwitch)) {
            return;
        }
        long seriesSwitchCount = others.stream()
                .filter(item -> item.role() != Role.EARTHING_SWITCH)
                .count();
        boolean hasEarth = attached.stream().anyMatch(item -> item.role() == Role.EARTH);
        // Between two ordinary switches, the node is a conductor with an earth applied to it.
        if (hasEarth && (seriesSwitchCount == 0 || others.size() == 1)) {
            explicitEarthNodes.add(node);
        } else if (seriesSwitchCount == 0) {
            impliedEarthNodes.add(node);
        }
    }

    private Equipment resolveEquipment(Equipment item) {
        if (item.role() == Role.EARTH && !explicitEarthNodes.containsAll(item.nodes())) {
            network.addWarning(ImportWarning.DIRECT_EARTH, item.id());
            return item.withRole(Role.EARTHING_SWITCH);
        }
        if (!isTwoTerminalSwitch(item)) {
            return item;
        }
        for (Set<String> earthNodes : List.of(explicitEarthNodes, impliedEarthNodes)) {
            for (int earthSide = 1; earthSide >= 0; earthSide--) {
                if (earthNodes.contains(item.nodes().get(earthSide))) {
                    return item.withRole(Role.EARTHING_SWITCH)
                            .withNodes(List.of(item.nodes().get(1 - earthSide)));
                }
            }
        }
        if (item.role() == Role.EARTHING_SWITCH) {
            network.addError(
                    item.getLabel(), "both terminals connect to other equipment, so its earth side is unknown");
        }
        return item;
    }

    private static boolean isTwoTerminalSwitch(Equipment item) {
        return item.role().isSwitch() && item.nodes().size() == 2;
    }
}
