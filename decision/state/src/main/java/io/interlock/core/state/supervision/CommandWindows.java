package io.interlock.core.state.supervision;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.table.NetworkTables;

/** The intervals of log time in which a command to an IEC 60870-5-104 station can move a switch. */
final class CommandWindows {
    /** Exceeds the delivery of a command plus the travel of a motor drive. */
    private static final long MOVEMENT_TIMEOUT_MS = 60_000;

    private static final long SYNCHRONIZED_MOVEMENT_TIMEOUT_MS = 660_000;

    /** How long a station may report the original position of a switch that is already moving. */
    private static final long MAX_HIDDEN_TRAVEL_MS = 15_000;

    /** The age of a fresh reading plus the duration of a leader failover. */
    private static final long MAX_FAILOVER_GAP_MS = 2 * StationLink.MAX_AGE_MS;

    /** How long after its termination a select that has operated a breaker can leave it reading closed. */
    private static final long MAX_SELECT_OPERATION_DELAY_MS = 2_000;

    private final NetworkTables tables;
    private final GridModel model;

    CommandWindows(NetworkTables tables) {
        this.tables = tables;
        model = tables.grid().getModel();
    }

    static long getMovementTimeoutMs(boolean synchronize) {
        return synchronize ? SYNCHRONIZED_MOVEMENT_TIMEOUT_MS : MOVEMENT_TIMEOUT_MS;
    }

    static long getStartMs(AwaitedCommand command) {
        return command.deadlineMs() - getMovementTimeoutMs(command.synchronize());
    }

    long computeOperatingTimeMs(String device, boolean synchronize) {
        return OperatingTimes.computeOperatingTimeMs(getSwitchKind(device), synchronize);
    }

    long computeOperatingWindowMs(String device, boolean synchronize) {
        int station = model.getPointStation(model.getPoints().requireIndex(device));
        return OperatingTimes.DELIVERY_WINDOW_MS
                + tables.stations().getStream(station).maxCommandDelayMs()
                + computeOperatingTimeMs(device, synchronize);
    }

    /** Returns by how much a command on {@code device} can outlast its movement timeout, at a station with a long command delay. */
    long computeExtensionMs(String device) {
        return Math.max(0, computeLatestDepartureMs(device, 0));
    }

    /** Returns false if {@code device} was still in its original position when the command with {@code deadlineMs} could no longer move it. */
    boolean canCauseMovement(String device, long deadlineMs, long earliestDepartureMs) {
        return earliestDepartureMs <= computeLatestDepartureMs(device, deadlineMs);
    }

    /** Returns whether {@code command} explains an arrival in its target position at {@code arrivalMs}. */
    boolean explainsArrival(AwaitedCommand command, long earliestDepartureMs, long arrivalMs) {
        if (command.action() != Action.OPEN || getSwitchKind(command.device()) != SwitchKind.BREAKER) {
            return canCauseMovement(command.device(), command.deadlineMs(), earliestDepartureMs);
        }
        // Any other opening may be a trip. A late report precedes the whole backlog of its gateway's telemetry.
        long startMs = getStartMs(command);
        return arrivalMs - startMs <= computeOperatingWindowMs(command.device(), command.synchronize())
                && (!command.isSelectTerminated() || earliestDepartureMs - startMs <= MAX_SELECT_OPERATION_DELAY_MS)
                && (!command.isReportedLate() || startMs - earliestDepartureMs <= MAX_FAILOVER_GAP_MS);
    }

    /** A synchronizer adds the same time to the deadline and to the operating window. */
    private long computeLatestDepartureMs(String device, long deadlineMs) {
        return deadlineMs - MOVEMENT_TIMEOUT_MS + computeOperatingWindowMs(device, false) + MAX_HIDDEN_TRAVEL_MS;
    }

    private SwitchKind getSwitchKind(String device) {
        return model.getSwitchKind(model.getPoints().requireIndex(device));
    }
}
