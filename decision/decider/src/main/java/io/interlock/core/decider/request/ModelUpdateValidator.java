package io.interlock.core.decider.request;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.OpenSwitches;
import io.interlock.core.state.table.CompiledModel;
import io.interlock.core.state.table.EquipmentIndex.Equipment;
import io.interlock.core.state.table.ModelMigration;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TrackedPermit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** Rejects a model that would lose a dispatched command, a rule mode, a trip, an address suspicion, the mark of a source or the protection of a tag, or redirect an order. */
final class ModelUpdateValidator {
    private final InterlockState state;
    private final CompiledModel current;
    private final CompiledModel next;
    private final ModelMigration migration;

    ModelUpdateValidator(InterlockState state, CompiledModel next) {
        this.state = state;
        this.current = state.getTables().grid().getCompiledModel();
        this.next = next;
        migration = next.getMigration(current);
    }

    /** Throws {@link RejectedException} unless the model can replace the active one now. */
    void validateUpdate() {
        NetworkTables tables = state.getTables();
        IntList changedSwitches =
                IntArrayList.toList(migration.getChangedPoints().intStream().filter(current.getGrid()::isSwitch));
        for (TrackedPermit tracked : changedSwitches
                .intStream()
                .mapToObj(tables.permits()::getPermitsInField)
                .flatMap(List::stream)
                .toList()) {
            requireDevice(
                    tracked.getPermit().device(),
                    "the dispatched permit " + tracked.getPermit().id());
        }
        tables.stations()
                .listPendingDevices()
                .forEach(device -> requireDevice(device, "a command pending at its station"));
        tables.tags().listTagsNearChanges(migration).forEach(new TagLocationValidator(current, next)::validateTag);
        migration
                .getGainedEquipment()
                .keySet()
                .intStream()
                .filter(point ->
                        current.getGrid().isSwitch(point) && state.getTopology().isTagged(point))
                .forEach(device -> requireDevice(current.getGrid().getPoints().getId(device), "a do-not-operate tag"));
        try {
            state.getRuleModes().validateScopes(next.getGrid());
        } catch (InvalidInputException e) {
            throw RejectedException.createConflict(
                    "The model removes an element that has its own rule modes: " + e.getMessage());
        }
        state.getRuleModes().devices().keySet().forEach(device -> requireDevice(device, "its own rule modes"));
        changedSwitches
                .intStream()
                .filter(device -> migration.getUnmovedPoint(device) == IdIndex.ABSENT)
                .forEach(this::validateMovedSwitch);
        state.getOrders().getOrders().forEach(this::validateOrder);
        state.getSourceMarks().forEach(this::validateSourceMark);
    }

    /** A removal may be a renaming, after which plans would use the source again. */
    private void validateSourceMark(SourceMark mark) {
        GridModel model = next.getGrid();
        int source = model.getSources().findIndex(mark.source());
        if (source == IdIndex.ABSENT
                || !model.getNode(model.getSourceNode(source)).station().equals(mark.station())) {
            throw RejectedException.createConflict(
                    "The model removes source '%s', or changes its station, but %s has marked it as unavailable"
                            .formatted(mark.source(), mark.user()));
        }
    }

    /** A step on a removed switch is harmless, because it cannot run. */
    private void validateOrder(SwitchingOrder order) {
        for (OrderStep step : order.steps()) {
            int device = current.getGrid().getPoints().findIndex(step.device());
            if ((device == IdIndex.ABSENT || migration.getUnmovedPoint(device) == IdIndex.ABSENT)
                    && next.getGrid().getPoints().findIndex(step.device()) != IdIndex.ABSENT) {
                throw RejectedException.createConflict(
                        "The model may give the id '%s' to other equipment, but order %s has a step on it"
                                .formatted(step.device(), order.id()));
            }
        }
    }

    /** A removal within a remaining station may be a renaming, after which nothing would guard the circuit. */
    private void validateMovedSwitch(int device) {
        ModelDefinition.Switch definition = current.getGrid().getSwitch(device);
        boolean isIdReused = next.getGrid().getPoints().findIndex(definition.id()) != IdIndex.ABSENT;
        if (isIdReused || next.getGrid().getStations().findIndex(definition.station()) != IdIndex.ABSENT) {
            if (state.getOrders().getMark(definition.id()).withdrawal() != null) {
                requireDevice(definition.id(), "a withdrawn release");
            }
            if (OpenSwitches.hasUnreleasedTrip(state.getSupervision(), state.getTables(), device)) {
                requireDevice(definition.id(), "an unreleased trip");
            }
            if (state.getCommissioning(definition.station())
                    .getVerification(definition.id())
                    .suspected()) {
                requireDevice(definition.id(), "not been verified since WRONG_DEVICE_MOVED");
            }
        }
    }

    private void requireDevice(String device, String cause) {
        int point = current.getGrid().getPoints().requireIndex(device);
        Equipment lost = migration.findLostEquipment(point);
        if (lost != null) {
            throw RejectedException.createConflict(
                    "The model moves device '" + device + "' away from " + lost + ", but it has " + cause);
        }
        Equipment gained = migration.getGainedEquipment().get(point);
        if (gained != null && current.getEquipment().contains(gained)) {
            throw RejectedException.createConflict(
                    "The model moves device '" + device + "' from an empty bay to " + gained + ", but it has " + cause);
        }
        if (migration.getNextPoint(point) == IdIndex.ABSENT) {
            throw RejectedException.createConflict(
                    "The model removes device '" + device + "', or changes its kind or station, but it has " + cause);
        }
    }
}
