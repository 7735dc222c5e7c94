package io.interlock.modelimport.assembly;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Inserts a switch at each disconnected terminal of a conductor. An export cannot say whether the gap still exists.
 * While the switch is unknown, it proves neither synchronism nor isolation.
 *
 * <p>It is a load-break switch, because some rules stop at a breaker, and an unknown disconnector counts as in travel.
 */
final class GapInserter {
    private GapInserter() {}

    static void insertGaps(SourceNetwork network) {
        List<Equipment> gaps = new ArrayList<>();
        network.replaceEquipment(item -> {
            List<String> nodes = new ArrayList<>(item.nodes());
            for (int index = 0; index < nodes.size(); index++) {
                if (network.isDisconnected(new SourceNetwork.Terminal(item.id(), index))) {
                    String gapId = item.id() + "#gap" + (index + 1);
                    String name = "gap " + (index + 1) + " of " + Objects.requireNonNullElse(item.name(), item.id());
                    network.setLocation(gapId, network.getLocation(nodes.get(index)));
                    network.addWarning(ImportWarning.TERMINAL_GAP, gapId);
                    gaps.add(new Equipment(
                            gapId,
                            name,
                            "disconnected terminal",
                            EquipmentRole.LOAD_BREAK_SWITCH,
                            List.of(nodes.get(index), gapId),
                            null,
                            true));
                    nodes.set(index, gapId);
                }
            }
            return item.withNodes(List.copyOf(nodes));
        });
        gaps.forEach(network::addEquipment);
    }
}
