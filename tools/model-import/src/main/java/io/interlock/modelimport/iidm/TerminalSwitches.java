package io.interlock.modelimport.iidm;

import com.powsybl.iidm.network.Identifiable;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.Switch;
import com.powsybl.iidm.network.Terminal;
import com.powsybl.iidm.network.VoltageLevel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The fictitious breakers that PowSyBl inserts at disconnected CGMES terminals. As in a CGMES import, such a terminal
 * is a gap only at a line or transformer. Other equipment stays attached to its node, and counts as open.
 */
final class TerminalSwitches {
    private final Set<String> connectionIds = new HashSet<>();
    private final Set<String> disconnectedIds = new HashSet<>();

    TerminalSwitches(Network network) {
        for (Switch device : network.getSwitches()) {
            List<Identifiable<?>> owners = isTerminalSwitch(device) ? findOwners(network, device) : List.of();
            if (!owners.isEmpty() && owners.stream().noneMatch(TerminalSwitches::isBranch)) {
                connectionIds.add(device.getId());
                if (device.isOpen()) {
                    owners.forEach(owner -> disconnectedIds.add(owner.getId()));
                }
            }
        }
    }

    /** Returns whether the two nodes of {@code device} become one node. */
    boolean isConnection(Switch device) {
        return connectionIds.contains(device.getId());
    }

    boolean hasDisconnectedTerminal(Identifiable<?> object) {
        return disconnectedIds.contains(object.getId());
    }

    private static boolean isTerminalSwitch(Switch device) {
        return Boolean.parseBoolean(device.getProperty("CGMES.isCreatedForDisconnectedTerminal"));
    }

    /** Returns the equipment that has the terminal of {@code device} as an alias, or else the candidate at each end. */
    private static List<Identifiable<?>> findOwners(Network network, Switch device) {
        Identifiable<?> owner = network.getIdentifiable(device.getId().replace("_SW_fict", ""));
        if (owner != null && !owner.getId().equals(device.getId())) {
            return List.of(owner);
        }
        List<Identifiable<?>> candidates = new ArrayList<>();
        VoltageLevel.NodeBreakerView view = device.getVoltageLevel().getNodeBreakerView();
        for (int node : List.of(view.getNode1(device.getId()), view.getNode2(device.getId()))) {
            Terminal terminal = view.getTerminal(node);
            List<Switch> switches = view.getSwitches(node);
            if (terminal != null) {
                candidates.add(terminal.getConnectable());
            } else if (switches.size() == 2
                    && view.getNodesInternalConnectedTo(node).isEmpty()) {
                switches.stream().filter(other -> !isTerminalSwitch(other)).forEach(candidates::add);
            }
        }
        return candidates;
    }

    /** PowSyBl converts a line without impedance to a fictitious switch. */
    private static boolean isBranch(Identifiable<?> object) {
        return switch (object.getType()) {
            case LINE, TIE_LINE, BOUNDARY_LINE, TWO_WINDINGS_TRANSFORMER, THREE_WINDINGS_TRANSFORMER -> true;
            case SWITCH -> object.isFictitious();
            default -> false;
        };
    }
}
