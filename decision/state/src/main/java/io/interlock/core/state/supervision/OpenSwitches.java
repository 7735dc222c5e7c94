package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Reading;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.table.NetworkTables;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Why each switch is open, and who has released it. The release is part of its history, so a movement ends it. */
public final class OpenSwitches {
    /** From this format level, a restore ends all releases, and the movements that it hid raise no alarm. */
    public static final int RESTORE_LEVEL = 4;

    private OpenSwitches() {}

    /** Returns null unless {@code device} is an {@link OpenSwitch} by its last known position. */
    public static @Nullable OpenSwitch findOpenSwitch(
            Supervision supervision, NetworkTables tables, int device, OpenSwitch.@Nullable Withdrawal withdrawal) {
        ModelDefinition.Switch definition = tables.grid().getModel().getSwitch(device);
        if (definition.kind() == SwitchKind.EARTHING_SWITCH
                || supervision.findKnownValue(device, tables) != Reading.OPEN) {
            return null;
        }
        PointHistory history = supervision.points.getHistory(device);
        Movement movement = history.lastMovement();
        if (definition.normalPosition() == Position.OPEN
                && withdrawal == null
                && (movement == null || !definition.kind().isLoadBreaking())) {
            return null;
        }
        if (movement == null) {
            return new OpenSwitch(
                    definition.id(),
                    definition.station(),
                    OpenSwitch.Cause.UNRECORDED,
                    null,
                    null,
                    history.releasedBy(),
                    withdrawal,
                    null);
        }
        OpenSwitch.Cause tripCause =
                movement.foundAfterRestore() ? OpenSwitch.Cause.UNRECORDED : OpenSwitch.Cause.TRIPPED;
        return new OpenSwitch(
                definition.id(),
                definition.station(),
                hasTripped(definition.kind(), history) ? tripCause : OpenSwitch.Cause.SWITCHED_OFF,
                movement.user(),
                movement.wallTimeMs(),
                history.releasedBy(),
                withdrawal,
                movement.commandInDoubt());
    }

    /** Unlike {@link #findOpenSwitch}, it also holds for a switch that has not been reported since a model update. */
    public static boolean hasUnreleasedTrip(Supervision supervision, NetworkTables tables, int device) {
        PointHistory history = supervision.points.getHistory(device);
        return history.releasedBy() == null
                && hasTripped(tables.grid().getModel().getSwitchKind(device), history)
                && supervision.findKnownValue(device, tables) != Reading.CLOSED;
    }

    /** Unlike {@link #findOpenSwitch}, it also covers a normally open switch that has never moved. */
    public static boolean hasRelease(Supervision supervision, int device) {
        return supervision.points.getHistory(device).releasedBy() != null;
    }

    /** Returns, in ascending order, the switches whose last movement is a trip that nobody has released. */
    public static IntList listTrippedSwitches(Supervision supervision) {
        return supervision.points.listTrippedSwitches();
    }

    static boolean hasTripped(SwitchKind kind, PointHistory history) {
        return history.lastMovement() != null
                && isTrip(requireNonNullElse(history.kindAtMovement(), kind), history.lastMovement());
    }

    /** Passes each switch whose last movement may be a trip to {@code action}. It skips the points without a history. */
    public static void forEachTrippedSwitch(Supervision supervision, GridModel model, IntConsumer action) {
        supervision.points.forEachPoint(point -> {
            if (model.isSwitch(point) && hasTripped(model.getSwitchKind(point), supervision.points.getHistory(point))) {
                action.accept(point);
            }
        });
    }

    public static boolean isTrip(SwitchKind kind, Movement movement) {
        return MovementTracker.isPossibleTrip(kind, movement.action(), movement.cause());
    }

    /** Returns true if the last movement of {@code device} is a trip that an auto-reclose can still follow. */
    public static boolean mayAutoReclose(Supervision supervision, NetworkTables tables, int device, long logTimeMs) {
        return MovementTracker.mayAutoReclose(
                tables.grid().getModel().getSwitchKind(device), supervision.findLastMovement(device), logTimeMs);
    }

    /** Ends the releases of {@code station}, whose switches may have moved and returned without a record. */
    public static void endReleases(Supervision supervision, GridModel model, String station) {
        for (int point : model.getStationPoints(model.getStations().requireIndex(station))) {
            PointHistory history = supervision.points.getHistory(point);
            if (history.releasedBy() != null) {
                supervision.points.setHistory(point, history.withReleasedBy(null));
            }
        }
    }

    public static void applyRelease(Supervision supervision, GridModel model, SwitchRelease release) {
        for (String id : release.devices()) {
            int device = model.getPoints().requireIndex(id);
            supervision.points.setHistory(
                    device,
                    supervision.points.getHistory(device).withReleasedBy(release.withdrawn() ? null : release.user()));
        }
    }
}
