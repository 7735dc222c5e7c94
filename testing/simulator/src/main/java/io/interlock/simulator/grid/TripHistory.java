package io.interlock.simulator.grid;

import io.interlock.core.model.SwitchKind;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.protocol.simulator.ControlMessages.Trip;
import io.interlock.simulator.grid.PointCatalog.Device;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest contact movements, among which one that no command caused can explain an accident. */
final class TripHistory {
    private static final int MAX_MOVEMENT_COUNT = 10_000;

    /** A movement this long before a command has been reported, or its reading has expired. */
    private static final long MAX_UNREPORTED_TIME_NS = TimeUnit.SECONDS.toNanos(2);

    private final PhysicalGrid physics;

    /** Newest first. */
    private final Deque<Movement> movements = new ArrayDeque<>();

    /** {@code commandTimeNs} is the arrival of the command at the drive, or null for a trip or reclose. */
    private record Movement(
            Device device,
            boolean closed,
            long timeNs,
            @Nullable Long commandTimeNs) {
        Trip describeTrip(long harmedCommandTimeNs) {
            return new Trip(device.id(), closed, Math.floorDiv(timeNs - harmedCommandTimeNs, 1_000_000));
        }
    }

    TripHistory(PhysicalGrid physics) {
        this.physics = physics;
    }

    void recordMovement(Device device, boolean closed, long timeNs, @Nullable Long commandTimeNs) {
        movements.addFirst(new Movement(device, closed, timeNs, commandTimeNs));
        if (movements.size() > MAX_MOVEMENT_COUNT) {
            movements.removeLast();
        }
    }

    /**
     * Returns the latest trip or reclose without which {@code isAccident} is false for the command on {@code device}, or
     * null. A reclose is no excuse if the interlock had to anticipate it for this command, or for a later one that the
     * accident needs. The grid is unchanged afterwards.
     */
    @Nullable
    Trip findCause(Device device, long commandTimeNs, BooleanSupplier isAccident) {
        Movement cause = undoMovements(
                commandTimeNs - MAX_UNREPORTED_TIME_NS, movement -> movement.commandTimeNs() == null, isAccident);
        Movement trip = cause == null ? null : findTripBefore(cause);
        if (cause == null || trip == null) {
            return cause == null ? null : cause.describeTrip(commandTimeNs);
        }
        Integer autoRecloseMs = cause.device().definition().autoRecloseMs();
        boolean isModeled =
                autoRecloseMs != null && cause.timeNs() - trip.timeNs() <= TimeUnit.MILLISECONDS.toNanos(autoRecloseMs);
        if (trip.timeNs() < commandTimeNs) {
            return (isModeled ? trip : cause).describeTrip(commandTimeNs);
        }
        boolean needsLaterCommand = (isModeled || device.definition().kind() == SwitchKind.DISCONNECTOR)
                && undoMovements(
                                trip.timeNs(),
                                movement ->
                                        movement.commandTimeNs() != null && movement.commandTimeNs() > trip.timeNs(),
                                isAccident)
                        != null;
        return needsLaterCommand ? null : cause.describeTrip(commandTimeNs);
    }

    /** Returns the trip that {@code reclose} has undone, or null if that is no reclose. */
    private @Nullable Movement findTripBefore(Movement reclose) {
        return movements.stream()
                .filter(movement -> movement.device().equals(reclose.device()))
                .dropWhile(movement -> !movement.equals(reclose))
                .skip(1)
                .findFirst()
                .filter(previous -> reclose.closed() && previous.commandTimeNs() == null)
                .orElse(null);
    }

    /** Undoes the selected movements since {@code startNs}, newest first, until {@code isAccident} is false, and returns the last one undone. */
    private @Nullable Movement undoMovements(long startNs, Predicate<Movement> isSelected, BooleanSupplier isAccident) {
        Map<Integer, Boolean> actualContacts = new HashMap<>();
        Movement cause = null;
        for (Movement movement : movements) {
            if (cause != null || movement.timeNs() < startNs) {
                break;
            }
            if (isSelected.test(movement)) {
                int index = movement.device().index();
                actualContacts.putIfAbsent(index, physics.isClosed(index));
                physics.setClosed(index, !movement.closed(), node -> {});
                cause = isAccident.getAsBoolean() ? null : movement;
            }
        }
        actualContacts.forEach((index, closed) -> physics.setClosed(index, closed, node -> {}));
        return cause;
    }
}
