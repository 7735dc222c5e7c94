package io.interlock.core.model;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the errors that make a model definition unusable, and reports the first few together. */
final class ModelValidator {
    private static final int MAX_REPORTED_ERRORS = 20;
    private static final int MAX_QUOTED_LENGTH = 120;

    private final List<String> errors = new ArrayList<>();
    private final Set<String> stationIds = new HashSet<>();
    private final Set<String> nodeIds = new HashSet<>();
    private final Set<String> pointIds = new HashSet<>();
    private int errorCount;

    private record Element(String type, String id) {}

    private ModelValidator() {}

    static void validateDefinition(ModelDefinition definition) {
        if (definition.format() != ModelDefinition.FORMAT) {
            throw new InvalidInputException(
                    "model format " + definition.format() + " is not supported; expected " + ModelDefinition.FORMAT);
        }
        ModelValidator validator = new ModelValidator();
        for (Station station : definition.stations()) {
            validator.checkIdentity("station", station.id(), station.name(), validator.stationIds);
        }
        definition.nodes().forEach(validator::checkNode);
        definition.switches().forEach(validator::checkSwitch);
        validator.checkBranches("line", definition.lines());
        validator.checkBranches("transformer", definition.transformers());
        validator.checkAttachments(definition);
        if (validator.errorCount > 0) {
            int omittedCount = validator.errorCount - validator.errors.size();
            throw new InvalidInputException("invalid model: " + String.join("; ", validator.errors)
                    + (omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
        }
    }

    private void checkNode(Node node) {
        Element element = checkIdentity("node", node.id(), node.name(), nodeIds);
        checkReference(element, "station", node.station(), stationIds);
        if (!Double.isFinite(node.nominalKv()) || node.nominalKv() <= 0) {
            addError(element, "nominalKv must be a positive number, but is " + node.nominalKv());
        }
    }

    private void checkSwitch(Switch device) {
        Element element = checkIdentity("switch", device.id(), device.name(), pointIds);
        checkReference(element, "station", device.station(), stationIds);
        checkReference(element, "node1", device.node1(), nodeIds);
        Integer autoRecloseMs = device.autoRecloseMs();
        if (autoRecloseMs != null && device.kind() != SwitchKind.BREAKER) {
            addError(element, "only a BREAKER may have autoRecloseMs, but its kind is " + device.kind());
        } else if (autoRecloseMs != null && (autoRecloseMs < 0 || autoRecloseMs > Switch.MAX_AUTO_RECLOSE_MS)) {
            addError(
                    element,
                    "autoRecloseMs must be from 0 to " + Switch.MAX_AUTO_RECLOSE_MS + ", but is " + autoRecloseMs);
        }
        String node2 = device.node2();
        if (device.kind() == SwitchKind.EARTHING_SWITCH) {
            if (node2 != null) {
                addError(element, "an EARTHING_SWITCH must not have node2");
            }
        } else if (node2 == null) {
            addError(element, "a " + device.kind() + " requires node2");
        } else if (node2.equals(device.node1())) {
            addError(element, "node1 and node2 are both " + quoteText(node2));
        } else {
            checkReference(element, "node2", node2, nodeIds);
        }
    }

    private void checkBranches(String type, List<Branch> branches) {
        Set<String> ids = new HashSet<>();
        for (Branch branch : branches) {
            Element element = checkIdentity(type, branch.id(), branch.name(), ids);
            branch.nodes().forEach(node -> checkReference(element, "node", node, nodeIds));
            if (new HashSet<>(branch.nodes()).size() < 2) {
                addError(element, "nodes must list at least 2 distinct nodes");
            }
            checkLoadingValues(element, branch);
        }
    }

    private void checkLoadingValues(Element element, Branch branch) {
        int nodeCount = branch.nodes().size();
        List<BranchEnd> ends = branch.ends();
        if (nodeCount > 2 && (branch.reactanceOhm() != null || branch.ratingMw() != null)) {
            addError(
                    element,
                    "it has " + nodeCount + " nodes, so give reactanceOhm and ratingMw in ends, for each node");
        } else if (ends != null && nodeCount <= 2) {
            addError(element, "ends requires more than 2 nodes; give reactanceOhm and ratingMw directly");
        } else if (ends != null && ends.size() != nodeCount) {
            addError(
                    element,
                    "ends has " + ends.size() + " entries; expected one for each of the " + nodeCount + " nodes");
        }
        for (BranchEnd end : ends == null ? List.of(new BranchEnd(branch.reactanceOhm(), branch.ratingMw())) : ends) {
            if (end.reactanceOhm() != null && !Double.isFinite(end.reactanceOhm())) {
                addError(element, "reactanceOhm must be a finite number, but is " + end.reactanceOhm());
            }
            checkPower(element, "ratingMw", end.ratingMw(), 0);
            if (end.ratingMw() != null && end.ratingMw() == 0) {
                addError(element, "ratingMw is 0; omit it for a branch without a rating");
            }
        }
    }

    private void checkPower(Element element, String field, @Nullable Double powerMw, int minMw) {
        if (powerMw != null && !(powerMw >= minMw && powerMw <= ModelDefinition.MAX_POWER_MW)) {
            addError(
                    element,
                    field + " must be from " + minMw + " to " + ModelDefinition.MAX_POWER_MW + " megawatts, but is "
                            + powerMw);
        }
    }

    private void checkAttachments(ModelDefinition definition) {
        Set<String> sourceIds = new HashSet<>();
        for (Source source : definition.sources()) {
            Element element = checkIdentity("source", source.id(), source.name(), sourceIds);
            checkReference(element, "node", source.node(), nodeIds);
            checkPower(element, "maxPowerMw", source.maxPowerMw(), 0);
            checkPower(element, "activePowerMw", source.activePowerMw(), -ModelDefinition.MAX_POWER_MW);
            if (source.externalNetwork() != null && source.externalNetwork().isBlank()) {
                // A blank name would declare unrelated sources synchronous.
                addError(element, "externalNetwork is blank; name the network or omit the field");
            } else if (source.externalNetwork() != null && source.gridFollowing()) {
                addError(
                        element,
                        "a gridFollowing source must not have externalNetwork, but it is "
                                + quoteText(source.externalNetwork()));
            }
        }
        Set<String> loadIds = new HashSet<>();
        for (Load load : definition.loads()) {
            Element element = checkIdentity("load", load.id(), load.name(), loadIds);
            checkReference(element, "node", load.node(), nodeIds);
            checkPower(element, "activePowerMw", load.activePowerMw(), -ModelDefinition.MAX_POWER_MW);
        }
        for (VoltageSensor sensor : definition.voltageSensors()) {
            Element element = checkIdentity("voltage sensor", sensor.id(), sensor.name(), pointIds);
            checkReference(element, "node", sensor.node(), nodeIds);
        }
    }

    private Element checkIdentity(String type, String id, @Nullable String name, Set<String> namespace) {
        Element element = new Element(type, id);
        if (id.isEmpty() || id.length() > IdIndex.MAX_TEXT_LENGTH) {
            addError(element, "id must have 1 to " + IdIndex.MAX_TEXT_LENGTH + " characters");
        }
        if (name != null && name.length() > IdIndex.MAX_TEXT_LENGTH) {
            addError(element, "name must have at most " + IdIndex.MAX_TEXT_LENGTH + " characters");
        }
        if (!namespace.add(id)) {
            addError(element, "duplicate id");
        }
        return element;
    }

    private void checkReference(Element element, String field, String id, Set<String> namespace) {
        if (!namespace.contains(id)) {
            addError(element, field + " " + quoteText(id) + " is not defined");
        }
    }

    private void addError(Element element, String cause) {
        if (errorCount++ < MAX_REPORTED_ERRORS) {
            errors.add(element.type() + " " + quoteText(element.id()) + ": " + cause);
        }
    }

    private static String quoteText(String text) {
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }
}
