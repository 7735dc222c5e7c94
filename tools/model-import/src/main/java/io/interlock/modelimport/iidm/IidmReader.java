package io.interlock.modelimport.iidm;

import com.powsybl.commons.report.ReportNode;
import com.powsybl.iidm.network.BoundaryLine;
import com.powsybl.iidm.network.Connectable;
import com.powsybl.iidm.network.EnergySource;
import com.powsybl.iidm.network.Generator;
import com.powsybl.iidm.network.Identifiable;
import com.powsybl.iidm.network.IdentifiableType;
import com.powsybl.iidm.network.Load;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.Substation;
import com.powsybl.iidm.network.Switch;
import com.powsybl.iidm.network.Terminal;
import com.powsybl.iidm.network.TieLine;
import com.powsybl.iidm.network.TopologyKind;
import com.powsybl.iidm.network.VoltageLevel;
import com.powsybl.iidm.network.impl.NetworkFactoryImpl;
import com.powsybl.iidm.serde.ImportOptions;
import com.powsybl.iidm.serde.NetworkSerDe;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.SourceNetwork;
import io.interlock.modelimport.assembly.SourceNetwork.Location;
import io.interlock.modelimport.cgmes.EquipmentClass;
import io.interlock.modelimport.input.Document;
import io.interlock.modelimport.input.XmlCursor;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.xml.namespace.QName;
import org.jspecify.annotations.Nullable;

/** Loads an IIDM document with PowSyBl and gives each of its identifiable objects a role. */
public final class IidmReader {
    private static final String ORIGINAL_CLASS_PROPERTY = "CGMES.originalClass";
    private static final String DC_PROPERTY = "isHvdc";

    private final SourceNetwork target;
    private final TerminalSwitches terminalSwitches;
    private final Set<String> dcExtensionIds;

    private IidmReader(SourceNetwork target, TerminalSwitches terminalSwitches, Set<String> dcExtensionIds) {
        this.target = target;
        this.terminalSwitches = terminalSwitches;
        this.dcExtensionIds = dcExtensionIds;
    }

    public static boolean isRootElement(QName name) {
        return name.getLocalPart().equals("network") && name.getNamespaceURI().contains("/schema/iidm/");
    }

    public static void readNetwork(Document document, SourceNetwork target) {
        Set<String> dcExtensionIds = scanDocument(document);
        Network network = parseDocument(document);
        if (network.getSourceFormat().equals("CGMES")) {
            target.addWarning(ImportWarning.CONVERTED_FROM_CGMES, network.getId());
        }
        IidmReader reader = new IidmReader(target, new TerminalSwitches(network), dcExtensionIds);
        network.getVoltageLevels().forEach(reader::addVoltageLevel);
        network.getIdentifiables().stream()
                .sorted(Comparator.comparing(Identifiable::getId))
                .forEach(reader::addObject);
    }

    /**
     * Applies the limits and rejects a DTD, because PowSyBl configures its own parser. Returns the ids of the objects
     * that an extension marks as DC.
     */
    private static Set<String> scanDocument(Document document) {
        Set<String> dcIds = new HashSet<>();
        try (XmlCursor cursor = XmlCursor.openDocument(document)) {
            String extendedId = null;
            while (cursor.advanceToElement()) {
                if (cursor.getName().getLocalPart().equals("extension")) {
                    extendedId = cursor.findAttribute("", "id");
                } else if (extendedId != null && Boolean.parseBoolean(cursor.findAttribute("", DC_PROPERTY))) {
                    dcIds.add(extendedId);
                }
            }
        }
        return dcIds;
    }

    private static Network parseDocument(Document document) {
        ImportOptions options = new ImportOptions().setIncludedExtensions(Set.of());
        try (InputStream input = new BufferedInputStream(Files.newInputStream(document.file()))) {
            return NetworkSerDe.read(input, options, null, new NetworkFactoryImpl(), ReportNode.NO_OP);
        } catch (IOException | RuntimeException e) {
            // PowSyBl reports bad content with many unchecked types, NullPointerException included.
            String cause = Objects.requireNonNullElse(e.getMessage(), "a required attribute is missing");
            throw new InvalidInputException(document.name() + ": invalid IIDM: " + cause, e);
        }
    }

    private void addVoltageLevel(VoltageLevel level) {
        if (level.getTopologyKind() != TopologyKind.NODE_BREAKER) {
            throw SourceNetwork.createBusBranchError(
                    "voltage level '" + level.getId() + "' has topologyKind " + level.getTopologyKind());
        }
        Location location =
                new Location(level.getSubstation().map(Substation::getId).orElse(null), level.getNominalV());
        for (int node : level.getNodeBreakerView().getNodes()) {
            target.setLocation(getNodeId(level, node), location);
            if (level.isFictitious()) {
                target.markLineJoint(getNodeId(level, node));
            }
        }
        for (var connection : level.getNodeBreakerView().getInternalConnections()) {
            String id = level.getId() + "#" + connection.getNode1() + "-" + connection.getNode2();
            List<String> nodes =
                    List.of(getNodeId(level, connection.getNode1()), getNodeId(level, connection.getNode2()));
            target.addEquipment(
                    new Equipment(id, null, "INTERNAL_CONNECTION", EquipmentRole.CONNECTION, nodes, null, false));
        }
    }

    private void addObject(Identifiable<?> object) {
        IidmLoadingReader.readValues(object, target.getLoadingData());
        switch (object.getType()) {
            case NETWORK, VOLTAGE_LEVEL, AREA, OVERLOAD_MANAGEMENT_SYSTEM, DC_NODE, DC_BUS -> {}
            case SUBSTATION -> target.addStation(new Station(object.getId(), findName(object)));
            case SWITCH -> addSwitch((Switch) object);
            case BUSBAR_SECTION -> addEquipment(object, EquipmentRole.BUSBAR);
            case LINE -> addEquipment(object, EquipmentRole.LINE);
            case TIE_LINE ->
                addEquipment(object, isDcLink((TieLine) object) ? EquipmentRole.DC_LINK : EquipmentRole.LINE);
            case TWO_WINDINGS_TRANSFORMER, THREE_WINDINGS_TRANSFORMER ->
                addEquipment(object, EquipmentRole.TRANSFORMER);
            case GENERATOR -> addGenerator((Generator) object);
            case BATTERY, HVDC_CONVERTER_STATION, LINE_COMMUTATED_CONVERTER, VOLTAGE_SOURCE_CONVERTER ->
                addEquipment(object, EquipmentRole.SOURCE);
            case LOAD -> addLoad((Load) object);
            case SHUNT_COMPENSATOR, STATIC_VAR_COMPENSATOR -> addEquipment(object, EquipmentRole.SHUNT);
            case BOUNDARY_LINE -> addBoundaryLine((BoundaryLine) object);
            case GROUND -> addEquipment(object, EquipmentRole.EARTH);
            case HVDC_LINE, DC_LINE, DC_SWITCH, DC_GROUND -> addEquipment(object, EquipmentRole.DC_LINK);
            default ->
                target.addError(
                        Equipment.formatLabel(object.getType().name(), object.getId(), findName(object)),
                        "this type is not supported");
        }
    }

    /**
     * PowSyBl converts the CIM classes EnergySource and AsynchronousMachine to a load, also if the machine is a generator.
     * A missing power is NaN, which is not negative.
     */
    private void addLoad(Load load) {
        String className = load.getProperty(ORIGINAL_CLASS_PROPERTY, "");
        EquipmentClass originalClass = EquipmentClass.findClass(className);
        boolean isSource = originalClass != null && originalClass.role() == EquipmentRole.SOURCE;
        addEquipment(load, isSource ? EquipmentRole.SOURCE : EquipmentRole.LOAD);
        if (!isSource
                && (load.getP0() < 0 || load.getTerminal().getP() < 0 || className.equals("AsynchronousMachine"))) {
            target.addWarning(ImportWarning.INFEED_LOAD, load.getId());
        }
    }

    private void addGenerator(Generator generator) {
        addEquipment(generator, EquipmentRole.SOURCE);
        if (generator.getEnergySource() == EnergySource.WIND || generator.getEnergySource() == EnergySource.SOLAR) {
            target.markWindOrSolar(generator.getId());
        }
    }

    private void addBoundaryLine(BoundaryLine line) {
        boolean isDc =
                hasDcFlag(line) || line.getTieLine().filter(this::isDcLink).isPresent();
        if (line.isPaired() && !isDc) {
            addEquipment(line, EquipmentRole.PART_OF_LINE);
        } else {
            addEquipment(line, EquipmentRole.SOURCE);
            target.addWarning(isDc ? ImportWarning.DC_BOUNDARY_SOURCE : ImportWarning.BOUNDARY_SOURCE, line.getId());
        }
    }

    private boolean isDcLink(TieLine tie) {
        return hasDcFlag(tie) || hasDcFlag(tie.getBoundaryLine1()) || hasDcFlag(tie.getBoundaryLine2());
    }

    private boolean hasDcFlag(Identifiable<?> object) {
        return Boolean.parseBoolean(object.getProperty(DC_PROPERTY)) || dcExtensionIds.contains(object.getId());
    }

    private void addSwitch(Switch device) {
        EquipmentRole role = switch (device.getKind()) {
            case BREAKER -> EquipmentRole.BREAKER;
            case LOAD_BREAK_SWITCH -> EquipmentRole.LOAD_BREAK_SWITCH;
            case DISCONNECTOR -> EquipmentRole.DISCONNECTOR;
        };
        String sourceType = device.getKind().name();
        // Depending on its version, PowSyBl keeps the CIM class of a converted switch in either property.
        String className = device.getProperty(ORIGINAL_CLASS_PROPERTY, device.getProperty("CGMES.switchType", ""));
        EquipmentClass originalClass = EquipmentClass.findClass(className);
        if (originalClass != null && originalClass.role().isSwitch()) {
            role = originalClass.role();
            sourceType = className;
        }
        if (terminalSwitches.isConnection(device)) {
            role = EquipmentRole.CONNECTION;
            sourceType = "disconnected terminal";
        } else if (device.isFictitious() && role != EquipmentRole.EARTHING_SWITCH) {
            sourceType = "FICTITIOUS_" + sourceType;
            target.addWarning(device.isOpen() ? ImportWarning.OPEN_LINK : ImportWarning.CLOSED_LINK, device.getId());
        }
        VoltageLevel level = device.getVoltageLevel();
        List<String> nodes = List.of(
                getNodeId(level, level.getNodeBreakerView().getNode1(device.getId())),
                getNodeId(level, level.getNodeBreakerView().getNode2(device.getId())));
        boolean isOpen = device.isOpen() || terminalSwitches.hasDisconnectedTerminal(device);
        target.addEquipment(new Equipment(device.getId(), findName(device), sourceType, role, nodes, null, isOpen));
    }

    private void addEquipment(Identifiable<?> object, EquipmentRole role) {
        List<? extends Terminal> terminals = switch (object) {
            case TieLine tie when role == EquipmentRole.LINE -> List.of(tie.getTerminal1(), tie.getTerminal2());
            case Connectable<?> connectable -> connectable.getTerminals();
            default -> List.of();
        };
        List<String> nodes = terminals.stream()
                .map(terminal -> getNodeId(
                        terminal.getVoltageLevel(),
                        terminal.getNodeBreakerView().getNode()))
                .toList();
        target.addEquipment(new Equipment(
                object.getId(),
                findName(object),
                object.getType().name(),
                role,
                nodes,
                null,
                terminalSwitches.hasDisconnectedTerminal(object)));
    }

    /** IIDM nodes have only numbers, which can change between exports, so a busbar lends its id to its node. */
    private static String getNodeId(VoltageLevel level, int node) {
        Terminal terminal = level.getNodeBreakerView().getTerminal(node);
        return terminal != null && terminal.getConnectable().getType() == IdentifiableType.BUSBAR_SECTION
                ? terminal.getConnectable().getId()
                : level.getId() + "#" + node;
    }

    private static @Nullable String findName(Identifiable<?> object) {
        return object.getOptionalName().filter(name -> !name.isBlank()).orElse(null);
    }
}
