package io.interlock.modelimport.assembly;

import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.modelimport.overlay.OverlayRow;
import io.interlock.modelimport.overlay.Setting;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The assembly steps in which an overlay changes, adds or removes equipment. */
final class OverlayApplier {
    private final SourceNetwork network;
    private final Set<OverlayRow> checkedRows = new HashSet<>();

    OverlayApplier(SourceNetwork network) {
        this.network = network;
    }

    /** A closed fictitious switch is plain wire unless it is kept: it would offer isolation that does not exist. */
    void setSwitchKinds() {
        network.replaceEquipment(item -> {
            if (!item.role().isSwitch()) {
                return item;
            }
            if (network.hasWarning(ImportWarning.CLOSED_LINK, item) && !network.isEnabled(Setting.KEEP, item, false)) {
                return item.withRole(EquipmentRole.CONNECTION);
            }
            return network.findRow(Setting.KIND, item)
                    .filter(row -> !row.id().isEmpty() || item.role() != EquipmentRole.EARTHING_SWITCH)
                    .map(row -> setKind(item, row))
                    .orElse(item);
        });
    }

    /** A load that can feed in keeps its section live and needs a synchronized close, as any other source. */
    void convertInfeedLoads() {
        network.replaceEquipment(item -> item.role() == EquipmentRole.LOAD
                        && network.isEnabled(Setting.INFEED, item, network.hasWarning(ImportWarning.INFEED_LOAD, item))
                ? item.withRole(EquipmentRole.SOURCE)
                : item);
    }

    /** Removes each unconfirmed boundary source for which the overlay sets infeed to no. */
    void removeUnconfirmedSources() {
        network.replaceEquipment(item -> network.hasWarning(ImportWarning.BOUNDARY_UNCONFIRMED, item)
                        && !network.isEnabled(Setting.INFEED, item, true)
                ? item.withRole(EquipmentRole.REMOVED).withNodes(List.of())
                : item);
    }

    void addDevices() {
        addDevices(Setting.ADD_EARTHING_SWITCH, EquipmentRole.EARTHING_SWITCH, "earth");
        addDevices(Setting.ADD_SENSOR, EquipmentRole.VOLTAGE_SENSOR, "voltage");
    }

    void removeEquipment() {
        network.replaceEquipment(item -> {
            if (!item.role().isRemovable() || !network.isEnabled(Setting.REMOVE, item, false)) {
                return item;
            }
            // A confirmed earthing switch is exempt, because that of a neutral is removed in either position.
            boolean mayBeSeriesSwitch = item.isSeriesSwitch()
                    || network.hasWarning(ImportWarning.FIXED_LINK, item)
                    || network.hasWarning(ImportWarning.KIND_UNCONFIRMED, item);
            if (mayBeSeriesSwitch && !item.open()) {
                network.addError(
                        item.getLabel(),
                        "the overlay removes it, but it is closed in this export, so a live or earthed section would look isolated");
            }
            return item.withRole(EquipmentRole.REMOVED).withNodes(List.of());
        });
    }

    private Equipment setKind(Equipment item, OverlayRow row) {
        EquipmentRole role = EquipmentRole.valueOf(row.value());
        if (role != EquipmentRole.EARTHING_SWITCH && item.nodes().size() < 2) {
            network.addError(row.getLabel(), "the switch has one terminal, so it cannot be a " + role);
        }
        return item.withRole(role);
    }

    private void addDevices(Setting setting, EquipmentRole role, String suffix) {
        EquipmentGraph graph = new EquipmentGraph(network);
        Set<String> equippedNodes = new HashSet<>();
        network.getEquipment().stream()
                .filter(item -> item.role() == role)
                .forEach(item -> equippedNodes.addAll(item.nodes()));
        for (Equipment item : List.copyOf(network.getEquipment())) {
            List<OverlayRow> rows = network.findRows(setting, item);
            rejectContradictions(item, rows);
            Set<Map.Entry<Integer, String>> addedDevices = new HashSet<>();
            for (OverlayRow row : rows) {
                for (int index : selectTerminals(item, row)) {
                    if (!addedDevices.add(Map.entry(index, row.newId()))) {
                        continue;
                    }
                    String node = item.nodes().get(index);
                    // A row for a class leaves out taps, and nodes that have such a device.
                    boolean isInSwitchyard = graph.getConductors(node).stream().anyMatch(Equipment::isSeriesSwitch);
                    if (!row.id().isEmpty() || (isInSwitchyard && equippedNodes.add(node))) {
                        String label = "#" + suffix + (index + 1);
                        boolean derivesId = row.newId().isEmpty();
                        network.addEquipment(new Equipment(
                                derivesId ? item.id() + label : row.newId(),
                                derivesId && item.name() != null ? item.name() + label : null,
                                "overlay",
                                role,
                                List.of(node),
                                null,
                                true));
                    }
                }
            }
        }
    }

    /** Rows can name one terminal by its number, by its station, or by an empty cell. */
    private void rejectContradictions(Equipment item, List<OverlayRow> rows) {
        Map<Integer, OverlayRow> rowsByTerminal = new HashMap<>();
        for (OverlayRow row : rows) {
            for (int index : matchTerminals(getTerminalStations(item), row)) {
                row.requireSameValue(rowsByTerminal.computeIfAbsent(index, unused -> row), item.id());
            }
        }
    }

    private List<String> getTerminalStations(Equipment item) {
        return item.nodes().stream()
                .map(node -> Objects.toString(network.getLocation(node).station(), ""))
                .toList();
    }

    private static int[] matchTerminals(List<String> stations, OverlayRow row) {
        return IntStream.range(0, stations.size())
                .filter(index -> row.matchesTerminal(index, stations.get(index)))
                .toArray();
    }

    private int[] selectTerminals(Equipment item, OverlayRow row) {
        if (!row.isEnabled()) {
            return new int[0];
        }
        List<String> stations = getTerminalStations(item);
        int[] indexes = matchTerminals(stations, row);
        if (indexes.length == 0 && !row.id().isEmpty()) {
            network.addWarning(
                    ImportWarning.OVERLAY_ROW_UNMATCHED, row.getLabel() + ": its terminals are at " + stations);
        } else if (!row.newId().isEmpty() && (indexes.length > 1 || row.id().isEmpty())) {
            network.addError(
                    row.getLabel(),
                    "new_id needs one terminal of one element; those of '" + item.id() + "' are at " + stations);
        } else if (indexes.length == 0
                && checkedRows.add(row)
                && row.getTerminalNumber() == 0
                && network.getStations().stream().map(Station::id).noneMatch(row.terminal()::equals)) {
            network.addError(
                    row.getLabel(),
                    "terminal is '" + row.terminal() + "', expected a number from 1 to 9 or a station id");
        }
        return indexes;
    }
}
