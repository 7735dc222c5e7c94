package io.interlock.modelimport.assembly;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
        /** It is named like the earth, and cannot be a conductor between two switches. */
        NAME,
        /** It holds one switch and nothing else. */
        DEAD_END,
        /** No switch separates it from an earth. No other equipment proves that it is a conductor. */
        EARTHED_JUNCTION,
        /** It is named like the earth or has an earthing impedance, and did not evidently carry power. */
        NAMED_JUNCTION,
        /** It holds only disconnectors, and may be either a conductor or the earth. */
        JUNCTION,
        NONE
    }

    private static final Pattern EARTH_NAME = Pattern.compile(
            "(?i)(?<!\\p{L})((ground|earth)(ed|ing)?|gnd|erde|erdung|terre|tierra)[-_ .]?(node|bar|bus|busbar|grid|mat|point)?[-_ .]?\\d*$");

    private static final Set<String> EARTHING_IMPEDANCE_TYPES = Set.of("GroundingImpedance", "PetersenCoil");

    private final SourceNetwork network;
    private final EquipmentGraph graph;
    private final Set<String> liveNodes;
    private final Set<String> earthedNodes;
    private final Set<String> possibleEarthBars;
    private final Map<String, Evidence> evidenceByNode = new HashMap<>();

    EarthDetector(SourceNetwork network) {
        this.network = network;
        graph = new EquipmentGraph(network);
        liveNodes = findLiveNodes(network, graph);
        earthedNodes = graph.findReachableNodes(
                network.getEquipment().stream()
                        .filter(item -> item.role() == EquipmentRole.EARTH)
                        .flatMap(item -> item.nodes().stream())
                        .toList(),
                item -> item.role() == EquipmentRole.LINE);
        possibleEarthBars = graph.findReachableNodes(
                network.getEquipment().stream()
                        .flatMap(item ->
                                item.nodes().stream().filter(node -> isEarthingImpedance(item) || hasEarthName(node)))
                        .filter(node -> !carriesPower(node))
                        .toList(),
                this::isStrap,
                node -> !carriesPower(node));
    }

    Evidence getEvidence(String node) {
        return evidenceByNode.computeIfAbsent(node, this::classifyNode);
    }

    private Evidence classifyNode(String node) {
        return Collections.min(List.of(classifySwitchNode(node), classifyPossibleEarth(node)));
    }

    /**
     * An earth bar may be exported as a busbar, its strap as a line, a neutral as a terminal of a transformer, and an
     * earthing switch as any switch. A closed fictitious switch can even merge the earth with a conductor.
     */
    private Evidence classifyPossibleEarth(String node) {
        List<Equipment> conductors = graph.getConductors(node);
        List<Equipment> switches = conductors.stream()
                .filter(item -> item.role() != EquipmentRole.BUSBAR && !isEarthingImpedance(item))
                .toList();
        boolean isJunction = conductors.size() > 1 && switches.stream().allMatch(Equipment::isSeriesSwitch);
        boolean isEarthed = earthedNodes.contains(node);
        if (!isEarthed && !(conductors.size() > 1 && possibleEarthBars.contains(node))) {
            return Evidence.NONE;
        }
        if (isJunction && switches.stream().allMatch(item -> item.role() == EquipmentRole.EARTHING_SWITCH)) {
            return Evidence.DECLARED;
        }
        return isEarthed ? Evidence.EARTHED_JUNCTION : Evidence.NAMED_JUNCTION;
    }

    /**
     * No equipment at a node proves that it is a conductor, because a terminal there may be a neutral. Neither does a live
     * transformer: the node must also reach a source, or a load and a closed breaker, without passing one.
     */
    private boolean carriesPower(String node) {
        if (!liveNodes.contains(node)) {
            return false;
        }
        List<EquipmentRole> otherRoles = graph
                .findReachableNodes(
                        List.of(node), item -> network.isActive(item) && item.role() != EquipmentRole.TRANSFORMER)
                .stream()
                .filter(other -> !other.equals(node))
                .flatMap(other -> graph.getConductors(other).stream())
                .filter(network::isActive)
                .map(Equipment::role)
                .toList();
        return otherRoles.contains(EquipmentRole.SOURCE)
                || (otherRoles.contains(EquipmentRole.LOAD)
                        && otherRoles.stream().anyMatch(EquipmentRole::isLoadBreaking));
    }

    private static boolean isEarthingImpedance(Equipment item) {
        return EARTHING_IMPEDANCE_TYPES.contains(item.sourceType());
    }

    /** Returns whether {@code item} is a closed fuse, jumper or cut, or a line within one station. */
    private boolean isStrap(Equipment item) {
        if (item.role() != EquipmentRole.LINE) {
            return false;
        }
        String station = network.getLocation(item.nodes().getFirst()).station();
        return network.hasWarning(ImportWarning.FIXED_LINK, item)
                || (station != null
                        && station.equals(
                                network.getLocation(item.nodes().getLast()).station()));
    }

    private boolean hasEarthName(String node) {
        return Stream.concat(
                        Stream.of(network.getNodeName(node)),
                        graph.getConductors(node).stream()
                                .filter(item -> item.role() == EquipmentRole.BUSBAR)
                                .map(item -> Objects.requireNonNullElse(item.name(), item.id())))
                .anyMatch(EARTH_NAME.asPredicate());
    }

    /** Classifies a node that holds no conductors other than series switches. */
    private Evidence classifySwitchNode(String node) {
        List<Equipment> switches = graph.getConductors(node);
        if (!switches.stream().allMatch(Equipment::isSeriesSwitch)) {
            return Evidence.NONE;
        }
        long declaredCount = switches.stream()
                .filter(item -> item.role() == EquipmentRole.EARTHING_SWITCH)
                .count();
        boolean hasOnlyIsolators =
                switches.stream().noneMatch(item -> item.role().isLoadBreaking());
        boolean isNamed = hasOnlyIsolators && hasEarthName(node);
        boolean hasEarth = graph.hasRole(node, EquipmentRole.EARTH);
        boolean mayBeConductor = switches.size() > 1
                && declaredCount < switches.size()
                && !(hasOnlyIsolators && isDeclaredEarthSide(node, switches));
        if (hasEarth && !mayBeConductor) {
            return Evidence.EARTH;
        }
        if (declaredCount == switches.size()) {
            return Evidence.DECLARED;
        }
        // The earth cannot have been live when the export was made. Evidence to the contrary needs a confirmation.
        if (liveNodes.contains(node)) {
            boolean isNormallyOpenEnd =
                    switches.size() == 1 && network.hasWarning(ImportWarning.POSITION_NOT_NORMAL, switches.getFirst());
            return hasOnlyIsolators && (isNamed || isNormallyOpenEnd) ? Evidence.JUNCTION : Evidence.NONE;
        }
        if (isNamed && !mayBeConductor) {
            return Evidence.NAME;
        }
        if (switches.size() == 1) {
            // A dead end outside every station leads to another network.
            return network.getLocation(node).station() == null ? Evidence.NONE : Evidence.DEAD_END;
        }
        return hasOnlyIsolators ? Evidence.JUNCTION : Evidence.NONE;
    }

    /** Returns whether a declared earthing switch joins {@code node} to a node that is certainly a conductor. */
    private boolean isDeclaredEarthSide(String node, List<Equipment> switches) {
        return switches.stream()
                .filter(item -> item.role() == EquipmentRole.EARTHING_SWITCH)
                .flatMap(item -> item.nodes().stream())
                .filter(end -> !end.equals(node) && !earthedNodes.contains(end))
                .flatMap(end -> graph.getConductors(end).stream())
                .map(Equipment::role)
                .anyMatch(role -> role.isLoadBreaking()
                        || (!role.isSwitch() && role != EquipmentRole.SHUNT && role != EquipmentRole.BUSBAR));
    }

    /**
     * Returns the nodes of the islands that were in operation at the time of the export. An earthed generator or tie
     * line is still a source, so an island also needs a closed breaker, and a load or a second closed breaker.
     */
    private static Set<String> findLiveNodes(SourceNetwork network, EquipmentGraph graph) {
        Set<String> visitedNodes = new HashSet<>();
        Set<String> liveNodes = new HashSet<>();
        for (Equipment source : network.getEquipment()) {
            if (source.role() != EquipmentRole.SOURCE
                    || !network.isActive(source)
                    || visitedNodes.containsAll(source.nodes())) {
                continue;
            }
            Set<String> island = graph.findReachableNodes(source.nodes(), network::isActive);
            visitedNodes.addAll(island);
            List<EquipmentRole> roles = island.stream()
                    .flatMap(node -> graph.getConductors(node).stream())
                    .filter(network::isActive)
                    .distinct()
                    .map(Equipment::role)
                    .toList();
            long breakerCount =
                    roles.stream().filter(EquipmentRole::isLoadBreaking).count();
            if (breakerCount > 1 || (breakerCount == 1 && roles.contains(EquipmentRole.LOAD))) {
                liveNodes.addAll(island);
            }
        }
        return liveNodes;
    }
}
