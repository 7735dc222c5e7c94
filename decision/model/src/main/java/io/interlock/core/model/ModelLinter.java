package io.interlock.core.model;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelWarning.Code;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/** Finds the {@link ModelWarning}s of a valid model. */
final class ModelLinter {
    private final GridModel model;
    private final List<ModelWarning> warnings = new ArrayList<>();

    private ModelLinter(GridModel model) {
        this.model = model;
    }

    static List<ModelWarning> findWarnings(GridModel model) {
        ModelLinter linter = new ModelLinter(model);
        linter.checkModel();
        return List.copyOf(linter.warnings);
    }

    private void checkModel() {
        ModelDefinition definition = model.getDefinition();
        if (definition.sources().stream().allMatch(Source::gridFollowing)) {
            warnings.add(new ModelWarning(
                    Code.NO_SOURCE,
                    "",
                    definition.sources().isEmpty()
                            ? "the model has no source"
                            : "the model has only grid-following sources"));
        }
        if (definition.switches().stream().noneMatch(device -> device.kind() == SwitchKind.EARTHING_SWITCH)) {
            warnings.add(new ModelWarning(
                    Code.NO_EARTHING_SWITCH,
                    "",
                    "the model has no earthing switch, so the earthing rules see portable earths only"));
        }
        definition.sources().forEach(this::checkSource);
        definition.switches().forEach(this::checkSwitch);
        for (Branch line : definition.lines()) {
            checkVoltages("line", line.id(), line.nodes());
        }
        Adjacency adjacency = model.getAdjacency();
        for (int node = 0; node < model.getNodes().size(); node++) {
            if (adjacency.getFirstEdge(node) == adjacency.getFirstEdge(node + 1)) {
                addWarning(Code.UNCONNECTED_NODE, "node", model.getNodes().getId(node), "is joined to no other node");
            }
        }
    }

    /** A source has its own switch if a switch bounds its fixed connections, and these hold no other equipment. */
    private void checkSource(Source source) {
        Adjacency adjacency = model.getAdjacency();
        IntArrayList queue = IntArrayList.of(model.getNodes().findIndex(source.node()));
        IntOpenHashSet visited = new IntOpenHashSet(queue);
        int switchCount = 0;
        boolean hasOtherEquipment = false;
        for (int head = 0; head < queue.size(); head++) {
            int node = queue.getInt(head);
            hasOtherEquipment |= !model.getNodeLoads(node).isEmpty()
                    || model.getShuntPoints(node).intStream().anyMatch(model::isSwitch);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (adjacency.getKind(edge).isSwitch()) {
                    switchCount++;
                } else if (adjacency.getKind(edge) != EdgeKind.EXTERNAL && visited.add(adjacency.getTarget(edge))) {
                    queue.add(adjacency.getTarget(edge));
                }
            }
        }
        // A ring or breaker-and-a-half bay has two switches; more than two indicate a busbar.
        if (switchCount == 0 || switchCount > 2 || hasOtherEquipment) {
            addWarning(
                    Code.SOURCE_WITHOUT_SWITCH,
                    "source",
                    source.id(),
                    "has no switch of its own, so node '" + source.node()
                            + (source.gridFollowing() ? "' can never be earthed" : "' always counts as energized"));
        }
    }

    private void checkSwitch(Switch device) {
        List<String> ends = device.node2() == null ? List.of(device.node1()) : List.of(device.node1(), device.node2());
        checkVoltages("switch", device.id(), ends);
        if (device.synchroCheck() && device.kind() != SwitchKind.BREAKER) {
            addWarning(
                    Code.SYNCHRO_CHECK_IGNORED, "switch", device.id(), "has synchroCheck, which only a BREAKER uses");
        }
        if (ends.stream().noneMatch(end -> getNode(end).station().equals(device.station()))) {
            addWarning(
                    Code.SWITCH_OUTSIDE_STATION,
                    "switch",
                    device.id(),
                    "has no terminal in its station '" + device.station() + "'");
        }
    }

    private void checkVoltages(String type, String id, List<String> ends) {
        List<Double> voltagesKv =
                ends.stream().map(end -> getNode(end).nominalKv()).distinct().toList();
        if (voltagesKv.size() > 1) {
            addWarning(Code.VOLTAGE_MISMATCH, type, id, "joins nodes with different nominalKv " + voltagesKv);
        }
    }

    private ModelDefinition.Node getNode(String id) {
        return model.getNode(model.getNodes().findIndex(id));
    }

    private void addWarning(Code code, String type, String id, String finding) {
        warnings.add(new ModelWarning(code, id, type + " '" + id + "' " + finding));
    }
}
