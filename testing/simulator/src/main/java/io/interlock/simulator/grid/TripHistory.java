package io.interlock.simulator.grid;

import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.protocol.simulator.ControlMessages.Trip;
import io.interlock.simulator.grid.PointCatalog.Device;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The latest contact movements that no command caused, which can explain an accident. */
final class TripHistory {
    private static final int MAX_MOVEMENT_COUNT = 10_000;

    /** A movement this long before a command has been reported, or its reading has expired. */
    private static final long MAX_UNREPORTED_TIME_NS = TimeUnit.SECONDS.toNanos(2);

    private final PhysicalGrid physics;

    /** Newest first. */
    private final Deque<Movement> movements = new ArrayDeque<>();

    private record Movement(Device device, boolean closed, long timeNs) {}

    TripHistory(PhysicalGrid physics) {
        this.physics = physics;
    }

    void recordMovement(Device device, boolean closed, long timeNs) {
        movements.addFirst(new Movement(device, closed, timeNs));
        if (movements.size() > MAX_MOVEMENT_COUNT) {
            movements.removeLast();
        }
    }

    /**
     * Undoes movements, newest first, until {@code isAccident} is false, and returns the last one undone. Returns null
     * if the accident needs none of them. The grid is unchanged afterwards.
     */
    @Nullable
    Trip findCause(long commandTimeNs, BooleanSupplier isAccident) {
        Map<Integer, Boolean> actualContacts = new HashMap<>();
        Trip cause = null;
        for (Movement movement : movements) {
            long delayNs = movement.timeNs() - commandTimeNs;
            if (cause != null || delayNs < -MAX_UNREPORTED_TIME_NS) {
                break;
            }
            int index = movement.device().index();
            actualContacts.putIfAbsent(index, physics.isClosed(index));
            physics.setClosed(index, !movement.closed(), node -> {});
            if (!isAccident.getAsBoolean()) {
                cause = new Trip(movement.device().id(), movement.closed(), Math.floorDiv(delayNs, 1_000_000));
            }
        }
        actualContacts.forEach((index, closed) -> physics.setClosed(index, closed, node -> {}));
        return cause;
    }
}
