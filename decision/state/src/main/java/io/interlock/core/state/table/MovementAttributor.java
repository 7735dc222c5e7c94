package io.interlock.core.state.table;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.table.CommandProgress.Attribution;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each reported change of one entry the permit whose command explains it. A command explains at most one
 * movement, and only while it can act.
 */
final class MovementAttributor {
    private static final int POSSIBLE_PERMIT_LEVEL = 5;
    private static final int TRAVEL_END_LEVEL = 5;

    private final NetworkTables tables;
    private final GridModel model;
    private final Transaction transaction;
    private int nextChangeIndex;

    MovementAttributor(NetworkTables tables, Transaction transaction) {
        this.tables = tables;
        this.transaction = transaction;
        model = tables.grid().getModel();
        nextChangeIndex = transaction.getReportedChanges().size();
    }

    /** Attributes the changes since the last call. It must precede the next command status of {@code report}. */
    void attributeChanges(StationReport report) {
        if (transaction.getFormatLevel() < CommandProgress.FORMAT_LEVEL) {
            return;
        }
        List<ReportedChange> changes = transaction.getReportedChanges();
        for (; nextChangeIndex < changes.size(); nextChangeIndex++) {
            ReportedChange change = changes.get(nextChangeIndex);
            if (tables.permits().getPermitsInField(change.point()).isEmpty()) {
                continue;
            }
            trackTravel(change);
            Permit permit = consumeAttribution(change, report);
            if (permit != null) {
                changes.set(nextChangeIndex, change.withPermit(permit));
            } else if (transaction.getFormatLevel() >= POSSIBLE_PERMIT_LEVEL) {
                markPossiblePermit(changes, nextChangeIndex);
            }
            if (transaction.getFormatLevel() >= TRAVEL_END_LEVEL) {
                endTravelAfterRestart(change, report);
            }
        }
    }

    private void markPossiblePermit(List<ReportedChange> changes, int index) {
        ReportedChange change = changes.get(index);
        for (TrackedPermit tracked : tables.permits().getPermitsInField(change.point())) {
            if (change.current() == tracked.getTargetReading()
                    && tracked.getProgress().attribution() != Attribution.EXHAUSTED) {
                changes.set(index, change.withPossiblePermit(tracked.getPermit()));
            }
        }
    }

    /**
     * A restarted station cannot report the end of a command that it had acknowledged. But the end of a reported travel does
     * show it, unless the switch is a breaker: no auto-reclose can get there first, and the contact is no single one.
     */
    private void endTravelAfterRestart(ReportedChange change, StationReport report) {
        StationStream stream = tables.stations().getStream(model.getPointStation(change.point()));
        if (change.previous() != Reading.INTERMEDIATE || !stream.isStationLink()) {
            return;
        }
        for (TrackedPermit tracked : tables.permits().getPermitsInField(change.point())) {
            if (change.current() == tracked.getTargetReading()
                    && tracked.acknowledged()
                    && !tracked.hasEpoch(report.epoch())
                    && model.getSwitchKind(change.point()) != SwitchKind.BREAKER) {
                tables.permits()
                        .applyProgress(
                                tracked.withProgress(tracked.getProgress().markEnded()), transaction);
            }
        }
    }

    private void trackTravel(ReportedChange change) {
        for (TrackedPermit tracked : tables.permits().getPermitsInField(change.point())) {
            boolean startsTravel = change.current() == Reading.INTERMEDIATE
                    && !change.previous().isUnknown()
                    && change.previous() != tracked.getTargetReading();
            if (!tracked.acknowledged()
                    && (startsTravel || tracked.getProgress().travelStartMs() != null)) {
                tables.permits()
                        .replaceProgress(tracked.withProgress(tracked.getProgress()
                                .withTravelStart(startsTravel ? transaction.getLogTimeMs() : null)));
            }
        }
    }

    /** Any of several commands may have caused the movement, so none of them explains another. */
    private @Nullable Permit consumeAttribution(ReportedChange change, StationReport report) {
        Permit permit = null;
        for (TrackedPermit tracked : tables.permits().getPermitsInField(change.point())) {
            if (change.current() == tracked.getTargetReading() && explainsMovement(tracked, change.point(), report)) {
                tables.permits()
                        .replaceProgress(
                                tracked.withProgress(tracked.getProgress().markExhausted()));
                permit = permit == null ? tracked.getPermit() : permit;
            }
        }
        return permit;
    }

    private boolean explainsMovement(TrackedPermit tracked, int device, StationReport report) {
        Attribution attribution = tracked.getProgress().attribution();
        boolean isBreaker = model.getSwitchKind(device) == SwitchKind.BREAKER;
        if (isBreaker && tracked.getPermit().action() == Action.OPEN) {
            // Any other opening may be a trip.
            return attribution == Attribution.PROVEN && !tracked.unprotected();
        }
        if (attribution == Attribution.EXHAUSTED
                || (tracked.unprotected() && !tracked.isReportedPending(report.epoch()))) {
            return false;
        }
        if (attribution == Attribution.PROVEN || isAcknowledgedInGap(tracked, report)) {
            return true;
        }
        // Only a breaker moves by itself. An IEC 104 station, which has an active gateway, need not confirm a command.
        return !isBreaker
                && (tracked.acknowledged()
                        || tables.stations()
                                        .getStream(model.getPointStation(device))
                                        .activeGateway()
                                != null);
    }

    private static boolean isAcknowledgedInGap(TrackedPermit tracked, StationReport report) {
        return report.snapshot() != null
                && tracked.hasEpoch(report.epoch())
                && report.commands().stream()
                        .anyMatch(command ->
                                command.permitId().equals(tracked.getPermit().id())
                                        && command.status() == CommandStatus.ACKNOWLEDGED
                                        && !Boolean.FALSE.equals(command.explainsMovement()));
    }
}
