package io.interlock.modelimport.assembly;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.modelimport.overlay.Overlay;
import io.interlock.modelimport.overlay.OverlayRow;
import io.interlock.modelimport.overlay.Setting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The network as a reader found it. The assembly steps rewrite its equipment in place and never remove any. */
public final class SourceNetwork {
    static final String WIND_OR_SOLAR_CLASS = "wind_or_solar";

    private static final int MAX_REPORTED_ERRORS = 20;

    /** The station and voltage of a node. A tap or a boundary point may lack either. */
    public record Location(
            @Nullable String station, @Nullable Double nominalKv) {}

    /** The end of a piece of equipment at {@code nodeIndex} of its nodes. */
    public record Terminal(String equipmentId, int nodeIndex) {}

    private final Set<Terminal> disconnectedTerminals = new HashSet<>();
    private final Set<String> inactiveIds = new HashSet<>();
    private final List<Station> stations = new ArrayList<>();
    private final Map<String, Location> locationsByNode = new HashMap<>();
    private final List<Equipment> equipment = new ArrayList<>();
    private final Map<ImportWarning, List<String>> warnings = new TreeMap<>();
    private final List<String> errors = new ArrayList<>();
    private final Map<String, String> namesByNode = new HashMap<>();
    private final Map<String, List<String>> classesById = new HashMap<>();
    private final Set<String> jointNodes = new HashSet<>();
    private final Map<String, String> linesByEquipment = new HashMap<>();
    private final Map<String, Integer> recloseTimesMsById = new HashMap<>();
    private final LoadingData loadingData = new LoadingData();
    private final Overlay overlay;
    private int errorCount;

    public SourceNetwork(Overlay overlay) {
        this.overlay = overlay;
    }

    /** Creates the refusal of a model without switchgear. {@code evidence} says how it was recognized. */
    public static InvalidInputException createBusBranchError(String evidence) {
        return new InvalidInputException("this is a bus-branch model: " + evidence
                + ". Interlocking needs every breaker and disconnector, so export the network in node-breaker form");
    }

    public LoadingData getLoadingData() {
        return loadingData;
    }

    public void addStation(Station station) {
        stations.add(station);
    }

    public void setLocation(String node, Location location) {
        locationsByNode.put(node, location);
    }

    /** Records that the export shows {@code node} as a joint or tap of lines, so that no unknown network feeds it. */
    public void markLineJoint(String node) {
        jointNodes.add(node);
    }

    /** Records that the equipment {@code id} is a segment or switch of the line {@code lineId}. */
    public void setLine(String id, String lineId) {
        linesByEquipment.put(id, lineId);
    }

    /** Returns whether {@code node} is marked as a joint, or two of its {@code conductors} belong to one line. */
    boolean isLineJoint(String node, List<Equipment> conductors) {
        List<String> lineIds = conductors.stream()
                .map(item -> linesByEquipment.get(item.id()))
                .filter(Objects::nonNull)
                .toList();
        return jointNodes.contains(node) || Set.copyOf(lineIds).size() < lineIds.size();
    }

    /** Records one step of the reclose sequence of the switch {@code id}. Each step follows a trip of its own, so the longest counts. */
    public void addRecloseStep(String id, int delayMs) {
        recloseTimesMsById.merge(id, delayMs, Math::max);
    }

    @Nullable
    Integer findRecloseTimeMs(String id) {
        return recloseTimesMsById.get(id);
    }

    /** Records that the export shows the source {@code id} as a wind or solar generator, and as nothing else. */
    public void markWindOrSolar(String id) {
        addClass(WIND_OR_SOLAR_CLASS, id);
    }

    public void setNodeName(String node, String name) {
        namesByNode.put(node, name);
    }

    String getNodeName(String node) {
        return namesByNode.getOrDefault(node, node);
    }

    public void addEquipment(Equipment item) {
        equipment.add(item);
    }

    /** Records that a conductor was disconnected at {@code terminal} at the time of the export. */
    public void addDisconnectedTerminal(Terminal terminal) {
        disconnectedTerminals.add(terminal);
        markInactive(terminal.equipmentId());
    }

    /** Records that the source or conductor {@code id} was disconnected or out of service at the time of the export. */
    public void markInactive(String id) {
        inactiveIds.add(id);
    }

    /** Returns whether {@code item} was closed, connected and in service at the time of the export. */
    boolean isActive(Equipment item) {
        return !item.open() && !inactiveIds.contains(item.id());
    }

    /** Treats all terminals as connected. */
    public void connectTerminals() {
        disconnectedTerminals.clear();
    }

    boolean isDisconnected(Terminal terminal) {
        return disconnectedTerminals.contains(terminal);
    }

    public void addWarning(ImportWarning warning, String element) {
        warnings.computeIfAbsent(warning, unused -> new ArrayList<>()).add(element);
        addClass(warning.getClassName(), element);
    }

    boolean hasWarning(ImportWarning warning, Equipment item) {
        return hasClass(warning.getClassName(), item);
    }

    /** Lets overlay rows for {@code className} select the equipment {@code id}, as its source type and role do. */
    void addClass(String className, String id) {
        classesById.computeIfAbsent(id, unused -> new ArrayList<>()).add(className);
    }

    boolean hasClass(String className, Equipment item) {
        return classesById.getOrDefault(item.id(), List.of()).contains(className);
    }

    List<OverlayRow> findRows(Setting setting, Equipment item) {
        return overlay.matchRows(
                setting,
                item.id(),
                () -> Stream.concat(
                        Stream.of(item.sourceType(), item.role().name()),
                        classesById.getOrDefault(item.id(), List.of()).stream()));
    }

    Optional<OverlayRow> findRow(Setting setting, Equipment item) {
        return findRows(setting, item).stream().findFirst();
    }

    /** As {@link #findRow(Setting, Equipment)}, if {@code item} had only {@code classNames}. */
    Optional<OverlayRow> findRow(Setting setting, Equipment item, List<String> classNames) {
        return overlay.matchRows(setting, item.id(), classNames::stream).stream()
                .findFirst();
    }

    boolean isEnabled(Setting setting, Equipment item, boolean defaultValue) {
        return findRow(setting, item).map(OverlayRow::isEnabled).orElse(defaultValue);
    }

    /** Records an error, so that {@link #throwIfInvalid} can report several together. */
    public void addError(String label, String cause) {
        if (errorCount++ < MAX_REPORTED_ERRORS) {
            errors.add(label + ": " + cause);
        }
    }

    public void throwIfInvalid() {
        if (errorCount > 0) {
            int omittedCount = errorCount - errors.size();
            throw new InvalidInputException("the network cannot be imported:\n  " + String.join("\n  ", errors)
                    + (omittedCount > 0 ? "\n  and " + omittedCount + " more" : ""));
        }
    }

    public List<Equipment> getEquipment() {
        return Collections.unmodifiableList(equipment);
    }

    public Map<ImportWarning, List<String>> getWarnings() {
        return Collections.unmodifiableMap(warnings);
    }

    public void replaceEquipment(UnaryOperator<Equipment> replacement) {
        equipment.replaceAll(replacement);
    }

    /** Returns the equipment at each node, except sensors, with nodes in order of first use. */
    public Map<String, List<Equipment>> groupEquipmentByNode() {
        Map<String, List<Equipment>> equipmentByNode = new LinkedHashMap<>();
        for (Equipment item : equipment) {
            if (item.role() != EquipmentRole.VOLTAGE_SENSOR) {
                item.nodes()
                        .forEach(node -> equipmentByNode
                                .computeIfAbsent(node, unused -> new ArrayList<>())
                                .add(item));
            }
        }
        return equipmentByNode;
    }

    List<Station> getStations() {
        return stations;
    }

    Location getLocation(String node) {
        return locationsByNode.getOrDefault(node, new Location(null, null));
    }
}
