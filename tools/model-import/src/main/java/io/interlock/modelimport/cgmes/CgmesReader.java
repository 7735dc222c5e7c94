package io.interlock.modelimport.cgmes;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.SourceNetwork;
import io.interlock.modelimport.input.Document;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.namespace.QName;

/**
 * Gives every piece of conducting equipment in a CGMES data set a role, or records an error that names it. An object
 * counts as conducting equipment if its class is known as such or a terminal refers to it, so an unknown class cannot
 * leave a gap. PowSyBl's conversion is not used, because it drops several classes without a message.
 */
public final class CgmesReader {
    static final String UNDEFINED_HINT =
            "is not defined; include all EQ files and the boundary set (EQ_BD) in the input";

    /** Switch classes without a drive, which stations do not normally report. */
    static final Set<String> LINK_CLASSES = Set.of("Fuse", "Jumper", "Cut");

    /** Active powers in the load sign convention: a negative value flows from the equipment into the network. */
    private static final List<CimProperty> LOAD_POWERS =
            List.of(CimProperty.CONSUMER_POWER, CimProperty.CONSUMER_FIXED_POWER, CimProperty.MACHINE_POWER);

    private final Set<String> infeedTerminalIds = new HashSet<>();
    private final CimDataset dataset;
    private final SourceNetwork target;
    private final ContainerResolver containers;
    private final Map<String, List<CimObject>> terminalsByEquipment = new HashMap<>();
    private final Map<String, List<String>> tapNodesByLine = new HashMap<>();
    private final Map<String, Set<String>> disconnectedNodesByBranch = new HashMap<>();

    private CgmesReader(CimDataset dataset, SourceNetwork target) {
        this.dataset = dataset;
        this.target = target;
        containers = new ContainerResolver(dataset);
    }

    public static boolean isRootElement(QName name) {
        return name.equals(new QName(CimDataset.RDF_NAMESPACE, "RDF"));
    }

    public static void readNetwork(List<Document> documents, SourceNetwork target, Consumer<String> progress) {
        CimDataset dataset = new CimDataset();
        for (int index = 0; index < documents.size(); index++) {
            progress.accept("Reading CGMES file " + (index + 1) + " of " + documents.size() + ": "
                    + documents.get(index).name());
            dataset.readDocument(documents.get(index));
        }
        CgmesReader reader = new CgmesReader(dataset, target);
        reader.addObjects();
        CgmesLoadingReader.readValues(dataset, reader::getTerminals, target);
        WindAndSolarFinder.markSources(dataset, target);
        BoundaryResolver.resolveBoundaries(dataset, target);
    }

    private void addObjects() {
        indexTerminals();
        for (CimObject flow : dataset.getObjects()) {
            String terminalId = flow.findValue(CimProperty.FLOW_TERMINAL);
            if (terminalId != null && flow.getNumber(CimProperty.FLOW_POWER, 0) < 0) {
                infeedTerminalIds.add(terminalId);
            }
        }
        for (CimObject object : dataset.getObjects()) {
            if (isConductingEquipment(object)) {
                addEquipment(object);
            } else if (object.getClassName().equals("Substation")) {
                target.addStation(new Station(object.getId(), object.findValue(CimProperty.NAME)));
            } else if (object.getClassName().equals("ConnectivityNode")) {
                target.setLocation(object.getId(), containers.findLocation(object));
                target.setNodeName(
                        object.getId(), Objects.requireNonNullElse(object.findValue(CimProperty.NAME), object.getId()));
            } else if (object.hasValue(CimProperty.RECLOSE_SWITCH)) {
                addRecloseStep(object);
            } else if (object.getClassName().equals("Analog")) {
                MeasurementReader.addMeasurement(object, dataset, this::getTerminals, target);
            }
        }
        target.replaceEquipment(item -> item.withNodes(
                Stream.concat(item.nodes().stream(), tapNodesByLine.getOrDefault(item.id(), List.of()).stream())
                        .toList()));
        for (Equipment item : target.getEquipment()) {
            Set<String> disconnectedNodes = disconnectedNodesByBranch.getOrDefault(item.id(), Set.of());
            IntStream.range(0, item.nodes().size())
                    .filter(index -> disconnectedNodes.contains(item.nodes().get(index)))
                    .forEach(index -> target.addDisconnectedTerminal(new SourceNetwork.Terminal(item.id(), index)));
        }
    }

    private void addRecloseStep(CimObject step) {
        double delayMs = 1000 * step.getNumber(CimProperty.RECLOSE_DELAY, Switch.DEFAULT_AUTO_RECLOSE_MS / 1000.0);
        if (!(delayMs >= 0 && delayMs <= Switch.MAX_AUTO_RECLOSE_MS)) {
            throw step.createValueError(
                    CimProperty.RECLOSE_DELAY, "is not from 0 to " + Switch.MAX_AUTO_RECLOSE_MS / 1000 + " seconds");
        }
        target.addRecloseStep(
                Objects.requireNonNull(step.findValue(CimProperty.RECLOSE_SWITCH)), (int) Math.round(delayMs));
    }

    /** {@code part} is {@code branch} itself, or a clamp or cut on it. */
    private void collectDisconnectedNodes(CimObject branch, CimObject part) {
        boolean isInService = branch.getBoolean(CimProperty.EQUIPMENT_IN_SERVICE, true)
                && part.getBoolean(CimProperty.EQUIPMENT_IN_SERVICE, true);
        if (!isInService) {
            target.addWarning(ImportWarning.OUT_OF_SERVICE, part.getId());
        }
        for (CimObject terminal : getTerminals(part)) {
            String node = terminal.findValue(CimProperty.TERMINAL_NODE);
            // A terminal's own state takes precedence: some exports mark all their equipment as out of service.
            if (node != null && !terminal.getBoolean(CimProperty.TERMINAL_CONNECTED, isInService)) {
                disconnectedNodesByBranch
                        .computeIfAbsent(branch.getId(), unused -> new HashSet<>())
                        .add(node);
            }
        }
    }

    private void indexTerminals() {
        List<CimObject> terminals = dataset.getObjects().stream()
                .filter(object ->
                        object.getClassName().equals("Terminal") || object.hasValue(CimProperty.TERMINAL_EQUIPMENT))
                .sorted(Comparator.comparingDouble(terminal -> terminal.getNumber(CimProperty.TERMINAL_SEQUENCE, 0)))
                .toList();
        if (terminals.stream().noneMatch(terminal -> terminal.hasValue(CimProperty.TERMINAL_EQUIPMENT))) {
            throw new InvalidInputException(
                    "the input defines no conducting equipment; include the equipment (EQ) profile");
        }
        if (terminals.stream().noneMatch(terminal -> terminal.hasValue(CimProperty.TERMINAL_NODE))) {
            throw SourceNetwork.createBusBranchError("no terminal has a ConnectivityNode");
        }
        for (CimObject terminal : terminals) {
            CimObject equipment = dataset.findTarget(terminal, CimProperty.TERMINAL_EQUIPMENT);
            if (equipment == null) {
                target.addError(terminal.getLabel(), describeBadReference(terminal, CimProperty.TERMINAL_EQUIPMENT));
            } else {
                terminalsByEquipment
                        .computeIfAbsent(equipment.getId(), unused -> new ArrayList<>())
                        .add(terminal);
            }
        }
    }

    private boolean isConductingEquipment(CimObject object) {
        return EquipmentClass.findClass(object.getClassName()) != null
                || terminalsByEquipment.containsKey(object.getId())
                || object.hasValue(CimProperty.EQUIPMENT_BASE_VOLTAGE)
                || object.hasValue(CimProperty.SWITCH_NORMAL_OPEN);
    }

    private void addEquipment(CimObject object) {
        EquipmentClass equipmentClass = EquipmentClass.findClass(object.getClassName());
        if (object.getDefiningDocument() == null) {
            target.addError(object.getLabel(), "it " + UNDEFINED_HINT);
        } else if (equipmentClass == null) {
            target.addError(object.getLabel(), "this class of conducting equipment is not supported");
        } else if (equipmentClass.role() == EquipmentRole.PART_OF_LINE) {
            addLinePart(object, CimProperty.CLAMP_SEGMENT);
        } else if (object.hasValue(CimProperty.CUT_SEGMENT)) {
            addLinePart(object, CimProperty.CUT_SEGMENT);
        } else {
            List<String> nodes = resolveNodes(object, equipmentClass.role());
            if (nodes.size() < equipmentClass.minNodeCount() || nodes.size() > equipmentClass.maxNodeCount()) {
                int expectedCount =
                        Math.clamp(nodes.size(), equipmentClass.minNodeCount(), equipmentClass.maxNodeCount());
                target.addError(
                        object.getLabel(),
                        "it has " + nodes.size() + " connected terminal(s); expected " + expectedCount);
            }
            addWithRole(object, refineRole(object, equipmentClass.role()), nodes);
        }
    }

    /** The earth side of an earthing switch or shunt, and a boundary junction, may have a terminal without a node. */
    private List<String> resolveNodes(CimObject equipment, EquipmentRole role) {
        List<String> nodes = new ArrayList<>();
        for (CimObject terminal : getTerminals(equipment)) {
            String nodeId = terminal.findValue(CimProperty.TERMINAL_NODE);
            if (nodeId == null
                    && (role == EquipmentRole.EARTHING_SWITCH
                            || role == EquipmentRole.SHUNT
                            || role == EquipmentRole.CONNECTION)) {
                continue;
            }
            CimObject node = dataset.findTarget(terminal, CimProperty.TERMINAL_NODE);
            if (node == null || !node.getClassName().equals("ConnectivityNode")) {
                target.addError(equipment.getLabel(), describeBadReference(terminal, CimProperty.TERMINAL_NODE));
            }
            nodes.add(Objects.requireNonNullElse(nodeId, terminal.getId()));
        }
        return nodes;
    }

    private EquipmentRole refineRole(CimObject object, EquipmentRole defaultRole) {
        if (LINK_CLASSES.contains(object.getClassName()) && !isOpen(object)) {
            target.addWarning(ImportWarning.FIXED_LINK, object.getId());
            return EquipmentRole.LINE;
        }
        if (object.getClassName().equals("EquivalentBranch") && joinsDifferentVoltages(object)) {
            return EquipmentRole.TRANSFORMER;
        }
        boolean generates = object.hasValue(CimProperty.GENERATING_UNIT)
                || "AsynchronousMachineKind.generator".equals(object.findValue(CimProperty.ASYNCHRONOUS_MACHINE_TYPE));
        return defaultRole == EquipmentRole.LOAD && generates ? EquipmentRole.SOURCE : defaultRole;
    }

    private boolean joinsDifferentVoltages(CimObject branch) {
        return getTerminals(branch).stream()
                        .map(terminal -> dataset.findTarget(terminal, CimProperty.TERMINAL_NODE))
                        .filter(Objects::nonNull)
                        .map(node -> containers.findLocation(node).nominalKv())
                        .filter(Objects::nonNull)
                        .distinct()
                        .count()
                > 1;
    }

    /** A clamp or a closed cut along a line segment makes its nodes further ends of that line. */
    private void addLinePart(CimObject object, CimProperty segmentProperty) {
        CimObject segment = dataset.findTarget(object, segmentProperty);
        if (segment == null || !segment.getClassName().equals("ACLineSegment")) {
            target.addError(object.getLabel(), describeBadReference(object, segmentProperty));
        } else if (segmentProperty == CimProperty.CUT_SEGMENT && isOpen(object)) {
            target.addError(
                    object.getLabel(),
                    "it divides " + segment.getLabel() + "; export the two parts as separate segments");
        } else {
            List<String> nodes = resolveNodes(object, EquipmentRole.PART_OF_LINE);
            tapNodesByLine
                    .computeIfAbsent(segment.getId(), unused -> new ArrayList<>())
                    .addAll(nodes);
            collectDisconnectedNodes(segment, object);
            addWithRole(object, EquipmentRole.PART_OF_LINE, nodes);
        }
    }

    private void addWithRole(CimObject object, EquipmentRole role, List<String> nodes) {
        boolean open = isOpen(object);
        if (role == EquipmentRole.LINE || role == EquipmentRole.TRANSFORMER) {
            collectDisconnectedNodes(object, object);
        } else if (open && !role.isSwitch() && role != EquipmentRole.EARTH && role != EquipmentRole.PART_OF_LINE) {
            target.addWarning(ImportWarning.TERMINAL_KEPT_CONNECTED, object.getId());
        }
        if ((role == EquipmentRole.SOURCE || role == EquipmentRole.LOAD)
                && !object.getBoolean(CimProperty.EQUIPMENT_IN_SERVICE, true)) {
            target.markInactive(object.getId());
        }
        if (role == EquipmentRole.LOAD && isInfeed(object)) {
            target.addWarning(ImportWarning.INFEED_LOAD, object.getId());
        }
        if (role.isSwitch() && object.getBoolean(CimProperty.SWITCH_NORMAL_OPEN, open) != open) {
            target.addWarning(ImportWarning.POSITION_NOT_NORMAL, object.getId());
        }
        if (role.isSwitch()
                && !open
                && !object.hasValue(CimProperty.SWITCH_OPEN)
                && !object.hasValue(CimProperty.SWITCH_NORMAL_OPEN)) {
            target.addWarning(ImportWarning.POSITION_MISSING, object.getId());
        }
        CimObject container = dataset.findTarget(object, CimProperty.EQUIPMENT_CONTAINER);
        if (container != null && container.getClassName().equals("Line")) {
            target.setLine(object.getId(), container.getId());
        }
        String station = role.isSwitch() ? containers.findLocation(object).station() : null;
        target.addEquipment(new Equipment(
                object.getId(), object.findValue(CimProperty.NAME), object.getClassName(), role, nodes, station, open));
    }

    private boolean isInfeed(CimObject load) {
        return LOAD_POWERS.stream().anyMatch(property -> load.getNumber(property, 0) < 0)
                || getTerminals(load).stream().anyMatch(terminal -> infeedTerminalIds.contains(terminal.getId()));
    }

    /** The state at the time of the export. CGMES says "open" with Switch.open, with Switch.normalOpen if SSH omits the switch, or with a terminal. */
    private boolean isOpen(CimObject object) {
        return object.getBoolean(CimProperty.SWITCH_OPEN, object.getBoolean(CimProperty.SWITCH_NORMAL_OPEN, false))
                || getTerminals(object).stream()
                        .anyMatch(terminal -> !terminal.getBoolean(CimProperty.TERMINAL_CONNECTED, true));
    }

    private List<CimObject> getTerminals(CimObject equipment) {
        return terminalsByEquipment.getOrDefault(equipment.getId(), List.of());
    }

    private static String describeBadReference(CimObject object, CimProperty property) {
        if (object.getDefiningDocument() == null) {
            return "it " + UNDEFINED_HINT;
        }
        String value = object.findValue(property);
        return property.getLocalName() + (value == null ? " is missing" : " '" + value + "' " + UNDEFINED_HINT);
    }
}
