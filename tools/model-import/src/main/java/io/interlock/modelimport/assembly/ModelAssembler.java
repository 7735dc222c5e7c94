package io.interlock.modelimport.assembly;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.modelimport.assembly.SourceNetwork.Location;
import io.interlock.modelimport.overlay.OverlayRow;
import io.interlock.modelimport.overlay.Setting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Runs the assembly steps on a source network and emits its model. */
public final class ModelAssembler {
    private final SourceNetwork network;
    private final LoadingOverlay loadingOverlay;
    private final ModelBuilder model = new ModelBuilder();
    private final Map<String, String> namesByNode = new HashMap<>();
    private final Map<String, Node> nodesById = new HashMap<>();

    private ModelAssembler(SourceNetwork network) {
        this.network = network;
        loadingOverlay = new LoadingOverlay(network);
    }

    /** Afterwards each piece of equipment in {@code network} has its final role and nodes. */
    public static ModelDefinition assembleModel(SourceNetwork network, boolean isInVolts) {
        network.throwIfInvalid();
        if (network.getEquipment().stream().noneMatch(item -> item.role().isSwitch())) {
            throw SourceNetwork.createBusBranchError("it has no switch");
        }
        VoltageUnits.convertToKilovolts(network, isInVolts);
        OverlayApplier overlay = new OverlayApplier(network);
        overlay.setSwitchKinds();
        overlay.convertInfeedLoads();
        NodeMerger.mergeNodes(network);
        EarthResolver.resolveEarths(network);
        BoundarySources.addSourcesAtLineEnds(network);
        overlay.removeUnconfirmedSources();
        NodeLocator.locateNodes(network);
        overlay.addDevices();
        GapInserter.insertGaps(network);
        overlay.removeEquipment();
        EarthResolver.rejectUnconfirmedEarthsAtSources(network);
        QuestionFinder.classifySourceBreakers(network);
        network.throwIfInvalid();
        return AutoRecloseAssigner.assignTimes(network, new ModelAssembler(network).buildModel());
    }

    private ModelDefinition buildModel() {
        network.getStations().forEach(model::addStation);
        for (Equipment item : network.getEquipment()) {
            if (item.role() == EquipmentRole.BUSBAR) {
                item.nodes()
                        .forEach(node -> namesByNode.putIfAbsent(
                                node, "busbar " + Objects.requireNonNullElse(item.name(), item.id())));
            }
        }
        network.getEquipment().forEach(this::emitEquipment);
        return model.build();
    }

    private void emitEquipment(Equipment item) {
        if (item.role() == EquipmentRole.EARTH || item.role() == EquipmentRole.CONNECTION) {
            return;
        }
        List<Node> nodes = item.nodes().stream()
                .distinct()
                .map(node -> emitNode(node, item))
                .toList();
        switch (item.role()) {
            case BREAKER -> emitSwitch(item, SwitchKind.BREAKER, nodes);
            case LOAD_BREAK_SWITCH -> emitSwitch(item, SwitchKind.LOAD_BREAK_SWITCH, nodes);
            case DISCONNECTOR -> emitSwitch(item, SwitchKind.DISCONNECTOR, nodes);
            case EARTHING_SWITCH -> emitSwitch(item, SwitchKind.EARTHING_SWITCH, nodes);
            case LINE -> model.addLine(createBranch(item, nodes));
            case TRANSFORMER -> model.addTransformer(createBranch(item, nodes));
            case SOURCE -> emitSource(item, nodes);
            case LOAD, SHUNT -> {
                boolean isCustomer = network.isEnabled(Setting.CUSTOMER, item, item.role() == EquipmentRole.LOAD);
                emitAtEachNode(
                        item,
                        nodes,
                        (id, node) -> model.addLoad(new Load(
                                id,
                                item.name(),
                                node,
                                !isCustomer,
                                loadingOverlay.correctValue(
                                        Setting.ACTIVE_POWER_MW,
                                        item,
                                        network.getLoadingData().findActivePowerMw(id)),
                                loadingOverlay.findPriority(item))));
            }
            case VOLTAGE_SENSOR -> {
                boolean isPhaseToEarth = network.isEnabled(
                        Setting.PHASE_TO_EARTH, item, network.hasWarning(ImportWarning.PHASE_VOLTAGE, item));
                model.addSensor(new VoltageSensor(
                        item.id(), item.name(), nodes.getFirst().id(), isPhaseToEarth));
            }
            case BUSBAR, CONNECTION, EARTH, PART_OF_LINE, DC_LINK, REPLACED_BY_NEIGHBOR, REMOVED -> {}
        }
    }

    private Branch createBranch(Equipment item, List<Node> nodes) {
        Branch branch = network.getLoadingData().createBranch(item, ensureTwoEnds(item, nodes), nodesById);
        return loadingOverlay.correctBranch(
                item, branch, nodes.stream().map(Node::station).toList());
    }

    private void emitSource(Equipment item, List<Node> nodes) {
        boolean isWindOrSolar = network.hasClass(SourceNetwork.WIND_OR_SOLAR_CLASS, item);
        // A row for a class must not make a conventional generator or a tie line stop counting as a supply.
        Optional<OverlayRow> followingRow = isWindOrSolar
                ? network.findRow(Setting.GRID_FOLLOWING, item)
                : network.findRow(Setting.GRID_FOLLOWING, item, List.of());
        boolean isFollowing = followingRow.map(OverlayRow::isEnabled).orElse(isWindOrSolar);
        if (isFollowing && followingRow.isEmpty()) {
            network.addWarning(ImportWarning.GRID_FOLLOWING_ASSUMED, item.id());
        }
        // A row for a class would make a DC link, or an island without that source, synchronous with the AC neighbors.
        boolean needsOwnRow = isFollowing
                || network.hasWarning(ImportWarning.DC_BOUNDARY_SOURCE, item)
                || (network.hasWarning(ImportWarning.BOUNDARY_UNCONFIRMED, item)
                        && !network.isEnabled(Setting.INFEED, item, false));
        Optional<OverlayRow> row = needsOwnRow
                ? network.findRow(Setting.EXTERNAL_NETWORK, item, List.of())
                : network.findRow(Setting.EXTERNAL_NETWORK, item);
        if (isFollowing && row.isPresent()) {
            throw new InvalidInputException(row.get().getLabel()
                    + ": the source is grid-following; set grid_following to no, or remove this row");
        }
        String externalNetwork = row.map(OverlayRow::value).orElse(null);
        emitAtEachNode(
                item,
                nodes,
                (id, node) -> model.addSource(new Source(
                        id,
                        item.name(),
                        node,
                        externalNetwork,
                        isFollowing,
                        loadingOverlay.correctValue(
                                Setting.MAX_POWER_MW,
                                item,
                                network.getLoadingData().findMaxPowerMw(id)),
                        loadingOverlay.correctValue(
                                Setting.ACTIVE_POWER_MW,
                                item,
                                network.getLoadingData().findOutputMw(id)))));
    }

    /** A converter or a shunt may have a second terminal. {@code emitter} receives an element id and a node id. */
    private static void emitAtEachNode(Equipment item, List<Node> nodes, BiConsumer<String, String> emitter) {
        for (int index = 0; index < nodes.size(); index++) {
            emitter.accept(
                    index == 0 ? item.id() : item.id() + "#" + (index + 1),
                    nodes.get(index).id());
        }
    }

    private Node emitNode(String id, Equipment user) {
        return nodesById.computeIfAbsent(id, unused -> {
            Location location = network.getLocation(id);
            if (location.station() == null || location.nominalKv() == null) {
                throw new InvalidInputException(user.getLabel() + ": node '" + id + "' has no "
                        + (location.station() == null ? "substation" : "nominal voltage")
                        + ", and is connected to no node that has one");
            }
            Node node = new Node(id, namesByNode.get(id), location.station(), location.nominalKv());
            model.addNode(node);
            return node;
        });
    }

    private void emitSwitch(Equipment item, SwitchKind kind, List<Node> nodes) {
        String node2 = kind == SwitchKind.EARTHING_SWITCH
                ? null
                : ensureTwoEnds(item, nodes).get(1);
        String station =
                Objects.requireNonNullElse(item.station(), nodes.getFirst().station());
        boolean isNormallyOpen = item.open() != network.hasWarning(ImportWarning.POSITION_NOT_NORMAL, item);
        Position position = isNormallyOpen ? Position.OPEN : Position.CLOSED;
        model.addSwitch(new Switch(
                item.id(),
                item.name(),
                station,
                kind,
                nodes.getFirst().id(),
                node2,
                position,
                kind == SwitchKind.BREAKER && network.isEnabled(Setting.SYNCHRO_CHECK, item, false),
                network.hasWarning(ImportWarning.KIND_UNCONFIRMED, item),
                null));
    }

    /** The model requires distinct ends, and a station still reports a switch that is permanently bridged. */
    private List<String> ensureTwoEnds(Equipment item, List<Node> nodes) {
        if (nodes.size() > 1) {
            return nodes.stream().map(Node::id).toList();
        }
        Node node = nodes.getFirst();
        Node auxiliaryNode = new Node(item.id() + "#end", null, node.station(), node.nominalKv());
        List<String> ends = List.of(node.id(), auxiliaryNode.id());
        model.addNode(auxiliaryNode);
        model.addLine(new Branch(item.id() + "#bridge", null, ends, 0.0, null, null));
        network.addWarning(ImportWarning.BOTH_ENDS_ON_ONE_NODE, item.id());
        return ends;
    }
}
