package io.interlock.core.api.telemetry;

import io.interlock.core.model.Action;

/**
 * A dispatched command as its log entry fixed it. Every delivery is identical, so a duplicate has no effect.
 *
 * @param deadlineStationClockMs the last instant on the monotonic clock of {@code stationEpoch} to accept the command
 */
public record FieldCommand(
        String permitId,
        long incarnation,
        String station,
        String device,
        Action action,
        boolean synchronize,
        long stationEpoch,
        long deadlineStationClockMs) {
    public FieldCommand withSynchronize() {
        return new FieldCommand(
                permitId, incarnation, station, device, action, true, stationEpoch, deadlineStationClockMs);
    }

    public FieldCommand withDeadline(long newDeadlineMs) {
        return new FieldCommand(
                permitId, incarnation, station, device, action, synchronize, stationEpoch, newDeadlineMs);
    }
}
