package io.interlock.core.state;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.RejectedException;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.CompiledModel;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TrackedPermit;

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
        tables.stations()
                .listPendingDevices()
                .forEach(device -> requireDevice(device, "a command pending at its station"));
        tables.tags()
                .listTagsNearChanges(next.getMigration(current))
                .forEach(new TagLocationValidator(current, next)::validateTag);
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
}
