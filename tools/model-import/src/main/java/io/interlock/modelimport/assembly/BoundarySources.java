package io.interlock.modelimport.assembly;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the sources that stand for networks outside the export. */
public final class BoundarySources {
    private static final Set<EquipmentRole> PASSIVE_ROLES = EnumSet.of(
            EquipmentRole.BUSBAR, EquipmentRole.PART_OF_LINE, EquipmentRole.EARTHING_SWITCH, EquipmentRole.SHUNT);

    private final SourceNetwork network;
    private final EquipmentGraph graph;
    private final Set<Equipment> shuntSwitches = new HashSet<>();

    /** The nodes that have a shunt, directly or behind {@link #shuntSwitches}. */
    private final Set<String> shuntNodes = new HashSet<>();

    private BoundarySources(SourceNetwork network) {
        this.network = network;
        graph = new EquipmentGraph(network);
    }

    /** Adds the source for the unknown network beyond {@code node}, and returns its id. */
    public static String addSource(SourceNetwork network, String node, @Nullable String name) {
        String id = node + "#boundary";
        network.addEquipment(new Equipment(id, name, "boundary", EquipmentRole.SOURCE, List.of(node), null, false));
        return id;
    }

    /** Marks the source {@code id} as an AC boundary. An overlay can remove it only if {@code isUnconfirmed}. */
    public static void markAcSource(SourceNetwork network, String id, boolean isUnconfirmed) {
        network.addWarning(ImportWarning.BOUNDARY_SOURCE, id);
        if (isUnconfirmed) {
            network.addWarning(ImportWarning.BOUNDARY_UNCONFIRMED, id);
        }
    }

    /** A conductor that ends outside every station leaves the model. */
    static void addSourcesAtLineEnds(SourceNetwork network) {
        BoundarySources sources = new BoundarySources(network);
        Set<String> visitedNodes = new HashSet<>();
        for (String node : network.groupEquipmentByNode().keySet()) {
            if (sources.isExternal(node) && !visitedNodes.contains(node)) {
                Set<String> component =
                        sources.graph.findReachableNodes(List.of(node), item -> true, sources::isExternal);
                visitedNodes.addAll(component);
                sources.addComponentSources(component.stream().sorted().toList());
            }
        }
    }

    /** {@code nodes} is a connected component of the nodes outside every station. */
    private void addComponentSources(List<String> nodes) {
        nodes.forEach(this::collectShuntSwitches);
        List<String> endNodes = nodes.stream().filter(this::isLineEnd).toList();
        if (endNodes.isEmpty() && isUnterminated(nodes)) {
            endNodes = nodes.stream()
                    .filter(node -> getActiveEquipment(node).size() > 1)
                    .toList();
        }
        endNodes.forEach(node -> addAcSource(node, getActiveEquipment(node).size() > 1 || shuntNodes.contains(node)));

        List<String> sourceNodes = new ArrayList<>(endNodes);
        nodes.stream().filter(node -> graph.hasRole(node, EquipmentRole.SOURCE)).forEach(sourceNodes::add);
        Set<String> suppliedNodes = findInseparableNodes(sourceNodes);
        for (String node : nodes) {
            if (!suppliedNodes.contains(node) && mayHaveNeighbor(node)) {
                addAcSource(node, true);
                suppliedNodes.addAll(findInseparableNodes(List.of(node)));
            }
        }
    }

    private void addAcSource(String node, boolean isUnconfirmed) {
        markAcSource(
                network,
                addSource(network, node, getActiveEquipment(node).getFirst().name()),
                isUnconfirmed);
    }

    /** Returns the external nodes that no switch separates from {@code startNodes}. */
    private Set<String> findInseparableNodes(List<String> startNodes) {
        return graph.findReachableNodes(startNodes, item -> !item.role().isSwitch(), this::isExternal);
    }

    /** If {@code start} has a shunt, follows the switches that lead to nothing else, and excludes them as conductors. */
    private void collectShuntSwitches(String start) {
        if (!graph.hasRole(start, EquipmentRole.SHUNT)) {
            return;
        }
        String node = start;
        shuntNodes.add(node);
        while (isExternal(node)
                && isLineEnd(node)
                && getActiveEquipment(node).stream().allMatch(Equipment::isSeriesSwitch)) {
            List<Equipment> switches = getActiveEquipment(node);
            shuntSwitches.addAll(switches);
            List<String> terminals = switches.getFirst().nodes();
            node = terminals.get(1 - terminals.indexOf(node));
            shuntNodes.add(node);
        }
    }

    /** Returns whether one conductor, or several in parallel, end at {@code node}. */
    private boolean isLineEnd(String node) {
        List<Equipment> conductors = getActiveEquipment(node);
        return conductors.stream()
                                .map(item -> Set.copyOf(item.nodes()))
                                .distinct()
                                .count()
                        == 1
                && conductors.getFirst().nodes().size() > 1;
    }

    /** Returns whether a line, transformer or load ends at {@code node}, which the export does not show as part of a line. */
    private boolean mayHaveNeighbor(String node) {
        List<Equipment> attached = getActiveEquipment(node);
        List<Equipment> conductors =
                attached.stream().filter(item -> item.nodes().size() > 1).toList();
        boolean isJoint = conductors.size() > 1
                && (network.isLineJoint(node, conductors) || graph.hasRole(node, EquipmentRole.PART_OF_LINE));
        return !isJoint && !conductors.isEmpty() && !attached.stream().allMatch(Equipment::isSeriesSwitch);
    }

    /** Returns whether {@code nodes} lead to no source, no load and no second station. */
    private boolean isUnterminated(List<String> nodes) {
        long stationCount = nodes.stream()
                .flatMap(node -> graph.getConductors(node).stream())
                .flatMap(item -> item.nodes().stream())
                .map(node -> network.getLocation(node).station())
                .filter(Objects::nonNull)
                .distinct()
                .count();
        return stationCount == 1
                && nodes.stream()
                        .noneMatch(node ->
                                graph.hasRole(node, EquipmentRole.SOURCE) || graph.hasRole(node, EquipmentRole.LOAD));
    }

    private List<Equipment> getActiveEquipment(String node) {
        return graph.getConductors(node).stream()
                .filter(item -> !PASSIVE_ROLES.contains(item.role()) && !shuntSwitches.contains(item))
                .toList();
    }

    private boolean isExternal(String node) {
        return network.getLocation(node).station() == null;
    }
}
