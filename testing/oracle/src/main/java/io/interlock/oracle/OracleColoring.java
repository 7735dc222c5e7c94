package io.interlock.oracle;

import static io.interlock.oracle.Worlds.withValue;

import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.oracle.OracleNetwork.Scope;
import io.interlock.oracle.OracleNetwork.World;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The specification of colors and of affected sections. */
public final class OracleColoring {
    private final OracleState state;
    private final OracleNetwork network;

    public OracleColoring(OracleState state) {
        this.state = state;
        network = state.network;
    }

    public OracleColor getColor(String node) {
        return getColor(node, getValues());
    }

    private OracleColor getColor(String node, Map<String, Boolean> values) {
        return getColor(node, values, true);
    }

    /** For UNDEFINED_AREA, {@code doubtsDead} is false: a grid-following source alone does not make DEAD uncertain. */
    OracleColor getColor(String node, Map<String, Boolean> values, boolean doubtsDead) {
        World certain = point -> values.getOrDefault(point, false);
        World possible = point -> values.getOrDefault(point, true);
        if (reachesVoltage(node, certain, certain)) {
            return new OracleColor(reachesEarth(node, certain) ? "UNDEFINED" : "ENERGIZED", true);
        }
        boolean mayRun = network.reachesNode(node, possible, Scope.CONDUCTING, network.followingNodes::contains);
        if (reachesVoltage(node, possible, certain) || (mayRun && reachesEarth(node, possible))) {
            return new OracleColor(reachesEarth(node, possible) ? "UNDEFINED" : "ENERGIZED", false);
        }
        if (reachesEarth(node, possible)) {
            return new OracleColor("EARTHED", reachesEarth(node, certain));
        }
        return new OracleColor("DEAD", !reachesVoltage(node, possible, possible) && !(mayRun && doubtsDead));
    }

    public OracleColor getColorBefore(TestCommand command, String node) {
        return getColor(node, withValue(getValues(), command.device(), !command.isClose()));
    }

    public OracleColor getColorAfter(TestCommand command, String node) {
        Map<String, Boolean> initial = withValue(getValues(), command.device(), !command.isClose());
        Map<String, Boolean> values = withValue(initial, command.device(), command.isClose());
        for (VoltageSensor sensor : network.model.voltageSensors()) {
            if (network.reachesNode(
                    sensor.node(),
                    point -> initial.getOrDefault(point, false),
                    Scope.CONDUCTING,
                    network.sourceNodes::contains)) {
                values.replace(sensor.id(), false);
            }
        }
        return getColor(node, values);
    }

    public Set<String> findAffectedNodes(TestCommand command) {
        Set<String> nodes =
                new TreeSet<>(network.model.nodes().stream().map(Node::id).toList());
        nodes.removeIf(node -> getColorBefore(command, node).equals(getColorAfter(command, node)));
        List<String> terminals = network.getTerminals(command.device());
        terminals.forEach(
                terminal -> nodes.addAll(network.listNodes(terminal, World.ALL_OPEN, Scope.WITHOUT_TRANSFORMERS)));
        if (command.isClose() && terminals.size() == 1) {
            Map<String, Boolean> values = getValues();
            nodes.addAll(network.listNodes(
                    terminals.getFirst(),
                    network.closeBreakers(point -> values.getOrDefault(point, true)),
                    Scope.CONDUCTING));
        }
        return nodes;
    }

    private Map<String, Boolean> getValues() {
        return state.getValues(state.listOutstanding());
    }

    private boolean reachesVoltage(String start, World switches, World sensors) {
        return network.reachesNode(
                start,
                switches,
                Scope.CONDUCTING,
                node -> network.sourceNodes.contains(node)
                        || network.getSensors(node).stream().anyMatch(sensors::isActive));
    }

    private boolean reachesEarth(String start, World world) {
        return network.reachesNode(
                start,
                world,
                Scope.WITHOUT_TRANSFORMERS,
                node -> state.portableEarthNodes.contains(node)
                        || network.getEarths(node).stream().anyMatch(world::isActive));
    }
}
