package io.interlock.modelimport.assembly;

import io.interlock.modelimport.assembly.EarthDetector.Evidence;
import io.interlock.modelimport.overlay.Setting;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Reduces every way of modeling an earth to a one-terminal earthing switch, and marks the switches that may be one. */
final class EarthResolver {
    /** The class of the unconfirmed switches that no other switch separates from an earth. */
    private static final String AT_EARTH_CLASS = "unconfirmed_at_earth";

    private final SourceNetwork network;
    private final Set<String> resolvedIds = new HashSet<>();
    private final Set<String> possibleEarthNodes = new TreeSet<>();
    /** The node that each earthing switch was detached from, by the label of the switch. */
    private final Map<String, String> earthSidesByLabel = new TreeMap<>();

    private EarthResolver(SourceNetwork network) {
        this.network = network;
    }

    static void resolveEarths(SourceNetwork network) {
        EarthResolver resolver = new EarthResolver(network);
        resolver.detachShuntsFromEarth();
        // The switches that are certain go first, because their other nodes are then known to be conductors.
        resolver.resolveSwitches(Evidence.DECLARED);
        resolver.resolveSwitches(Evidence.DEAD_END);
        resolver.resolveSwitches(Evidence.NONE);
        resolver.addPossibleEarths();
        resolver.rejectLostEarths();
        resolver.resolveDirectEarths();
    }

    /**
     * The earth behind unconfirmed series switches is never reported, and the rules ignore an unknown earth on a side that
     * is evidently live. A side with a source always is, even a stopped one, so no form of such switches is safe there.
     */
    static void rejectUnconfirmedEarthsAtSources(SourceNetwork network) {
        Set<String> sourceZones = new EquipmentGraph(network).findSuppliedNodes(item -> true);
        for (Equipment item : network.getEquipment()) {
            if (network.hasClass(AT_EARTH_CLASS, item) && item.nodes().stream().anyMatch(sourceZones::contains)) {
                network.addError(
                        item.getLabel(),
                        "it may be an earthing switch on a shared earth, and a source can reach it. Add an overlay row for its id that sets kind to EARTHING_SWITCH or "
                                + item.role());
            }
        }
    }

    /** Returns the overlay class of the switches with {@code role} that may be earthing switches. */
    static String getUnconfirmedClass(EquipmentRole role) {
        return "unconfirmed_" + role.name().toLowerCase(Locale.ROOT);
    }

    /** The second terminal of a shunt, such as a neutral earthing resistor, normally leads only to the earth. */
    private void detachShuntsFromEarth() {
        EquipmentGraph graph = new EquipmentGraph(network);
        network.replaceEquipment(item -> {
            if (item.role() != EquipmentRole.SHUNT || item.nodes().size() < 2) {
                return item;
            }
            List<String> connectedNodes = item.nodes().stream()
                    .filter(node -> graph.getConductors(node).size() > 1)
                    .toList();
            if (connectedNodes.isEmpty()) {
                return item.withNodes(item.nodes().subList(0, 1));
            }
            List<String> unearthedNodes = connectedNodes.stream()
                    .filter(node -> !graph.hasRole(node, EquipmentRole.EARTH))
                    .toList();
            return item.withNodes(unearthedNodes.isEmpty() ? connectedNodes : unearthedNodes);
        });
    }

    private void resolveSwitches(Evidence weakestEvidence) {
        EarthDetector detector = new EarthDetector(network);
        network.replaceEquipment(item -> {
            if (!item.isSeriesSwitch() || resolvedIds.contains(item.id())) {
                return item;
            }
            List<Evidence> sides =
                    item.nodes().stream().map(detector::getEvidence).toList();
            int earthSide = sides.get(0).compareTo(sides.get(1)) < 0 ? 0 : 1;
            if (sides.get(earthSide).compareTo(weakestEvidence) > 0) {
                return item;
            }
            Equipment resolved = resolveSwitch(item, earthSide, sides.get(earthSide));
            // A switch without a certain earth side already has an error.
            if (!resolved.isSeriesSwitch() && isConvertible(sides.get(earthSide))) {
                earthSidesByLabel.put(item.getLabel(), item.nodes().get(earthSide));
            }
            return resolved;
        });
    }

    /** Turning the switches of a junction into earthing switches removes a conductor, so only their own rows can. */
    private static boolean isConvertible(Evidence evidence) {
        return evidence.compareTo(Evidence.DEAD_END) <= 0;
    }

    private Equipment resolveSwitch(Equipment item, int earthSide, Evidence evidence) {
        Equipment earthingSwitch = item.withRole(EquipmentRole.EARTHING_SWITCH)
                .withNodes(List.of(item.nodes().get(1 - earthSide)));
        boolean isConvertible = isConvertible(evidence);
        if (item.role() == EquipmentRole.EARTHING_SWITCH) {
            if (!isConvertible) {
                network.addError(
                        item.getLabel(),
                        "both terminals connect to other equipment, so its earth side is unknown."
                                + " If other earthing switches share its earth node, set their kind in an overlay."
                                + " Otherwise correct the export, so that the earth side among the nodes "
                                + item.nodes()
                                + " has a Ground and only earthing switches");
            }
            return earthingSwitch;
        }
        // A row for a whole source class corrects the kind, but does not say that this switch is no earthing switch.
        if (evidence == Evidence.NONE
                || network.findRow(Setting.KIND, item, List.of()).isPresent()) {
            return item;
        }
        if (evidence == Evidence.EARTH) {
            return earthingSwitch;
        }
        boolean isAtEarth = evidence == Evidence.EARTHED_JUNCTION || evidence == Evidence.NAMED_JUNCTION;
        if (item.role().isLoadBreaking() && !item.open() && !isAtEarth) {
            return item;
        }
        resolvedIds.add(item.id());
        String className = getUnconfirmedClass(item.role());
        EquipmentRole answeredRole = network.findRow(Setting.KIND, item, List.of(className))
                .map(row -> EquipmentRole.valueOf(row.value()))
                .orElse(null);
        if (answeredRole != null && (answeredRole != EquipmentRole.EARTHING_SWITCH || isConvertible)) {
            return answeredRole == EquipmentRole.EARTHING_SWITCH ? earthingSwitch : item.withRole(answeredRole);
        }
        network.addClass(className, item.id());
        network.addWarning(ImportWarning.KIND_UNCONFIRMED, item.id());
        if (isAtEarth) {
            network.addClass(AT_EARTH_CLASS, item.id());
        }
        if (evidence == Evidence.NAMED_JUNCTION) {
            possibleEarthNodes.add(item.nodes().get(earthSide));
        }
        // As an earthing switch it also protects its section when it is closed locally.
        return isConvertible && !item.role().isLoadBreaking() ? earthingSwitch : item;
    }

    /** With an earth on their common node, unconfirmed series switches also protect as earthing switches do. */
    private void addPossibleEarths() {
        for (String node : possibleEarthNodes) {
            network.addEquipment(new Equipment(
                    node + "#earth", null, "earth node", EquipmentRole.EARTH, List.of(node), null, false));
        }
    }

    /**
     * Enforces the invariant of the result: if anything that conducts to another node remains on the earth side of an
     * earthing switch, that node keeps an earth. Otherwise the model would show a path to the earth as a dead end.
     */
    private void rejectLostEarths() {
        EquipmentGraph graph = new EquipmentGraph(network);
        earthSidesByLabel.forEach(
                (label, node) -> graph.getConductors(node).stream()
                        .filter(item -> item.nodes().size() > 1 && !graph.hasRole(node, EquipmentRole.EARTH))
                        .forEach(
                                item -> network.addError(
                                        item.getLabel(),
                                        "its node '" + node + "' is the earth side of " + label
                                                + ". Set its kind to EARTHING_SWITCH in an overlay row for its id, or correct the export")));
    }

    private void resolveDirectEarths() {
        EquipmentGraph graph = new EquipmentGraph(network);
        network.replaceEquipment(item -> {
            if (item.role() != EquipmentRole.EARTH
                    || graph.getConductors(item.nodes().getFirst()).isEmpty()) {
                return item;
            }
            network.addWarning(ImportWarning.DIRECT_EARTH, item.id());
            return item.withRole(EquipmentRole.EARTHING_SWITCH);
        });
    }
}
