package io.interlock.core.state;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Tag;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.CompiledModel;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.StationStream;
import io.interlock.core.state.table.TagTable;
import io.interlock.core.state.table.TrackedPermit;
import org.jspecify.annotations.Nullable;

/** Rejects a model that would lose a dispatched command, a rule mode or the protection of a tag. */
final class ModelUpdateValidator {
    private final InterlockState state;
    private final CompiledModel current;
    private final CompiledModel next;

    ModelUpdateValidator(InterlockState state, CompiledModel next) {
        this.state = state;
        this.current = state.getTables().grid().getCompiledModel();
        this.next = next;
    }

    /** Throws {@link RejectedException} unless the model can replace the active one now. */
    void validateUpdate() {
        NetworkTables tables = state.getTables();
        for (TrackedPermit tracked : tables.permits().getPermitsInField()) {
            requireDevice(
                    tracked.getPermit().device(),
                    "the dispatched permit " + tracked.getPermit().id());
        }
        for (StationStream stream : tables.stations().getStreams()) {
            stream.pendingDevices().forEach(device -> requireDevice(device, "a command pending at its station"));
        }
        tables.tags().getTags().forEach(this::validateTag);
        try {
            state.getRuleModes().validateScopes(next.getGrid());
        } catch (InvalidInputException e) {
            throw RejectedException.createConflict(
                    "The model removes an element that has its own rule modes: " + e.getMessage());
        }
    }

    private void requireDevice(String device, String cause) {
        if (current.findEqualPoint(current.getGrid().getPoints().requireIndex(device), next) == IdIndex.ABSENT) {
            throw RejectedException.createConflict(
                    "The model removes device '" + device + "', or changes its kind or station, but it has " + cause);
        }
    }

    /** A tag names one node or line but protects its whole section, so that section may grow but must not split. */
    private void validateTag(Tag tag) {
        String description = "the " + tag.kind() + " tag " + tag.id();
        int nextTarget = TagTable.findTarget(tag, next);
        if (nextTarget == IdIndex.ABSENT) {
            throw RejectedException.createConflict("The model removes the equipment that has " + description);
        }
        if (tag.device() != null) {
            return;
        }
        GridModel model = current.getGrid();
        int nextSection = next.getGrid().getNodeSection(nextTarget);
        for (int node : model.getSectionNodes(model.getNodeSection(TagTable.findTarget(tag, current)))) {
            String element = findSeparatedElement(node, nextSection);
            if (element != null) {
                throw RejectedException.createConflict(
                        "The model separates " + element + " from " + description + ", which protects it now");
            }
        }
    }

    /** Describes {@code node}, or one of its switches, if the next model has it outside {@code nextSection}. */
    private @Nullable String findSeparatedElement(int node, int nextSection) {
        GridModel model = current.getGrid();
        GridModel nextModel = next.getGrid();
        String nodeId = model.getNodes().getId(node);
        int nextNode = nextModel.getNodes().findIndex(nodeId);
        if (nextNode != IdIndex.ABSENT && !isInSection(nextNode, nextSection)) {
            return "node '" + nodeId + "'";
        }
        // Exports may renumber nodes, which would move a tag while every node id still exists.
        Adjacency adjacency = model.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch()) {
                String deviceId = model.getPoints().getId(adjacency.getElement(edge));
                int nextDevice = nextModel.getPoints().findIndex(deviceId);
                if (nextDevice != IdIndex.ABSENT
                        && !isInSection(nextModel.getNode1(nextDevice), nextSection)
                        && !isInSection(nextModel.getNode2(nextDevice), nextSection)) {
                    return "the terminal of switch '" + deviceId + "'";
                }
            }
        }
        return null;
    }

    private boolean isInSection(int nextNode, int nextSection) {
        return nextNode != IdIndex.ABSENT && next.getGrid().getNodeSection(nextNode) == nextSection;
    }
}
