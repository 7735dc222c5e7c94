package io.interlock.gateway.command;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.stream.RawValue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one command causes the next movement of its switch to the target position. The station must have
 * accepted the command while the switch was in its original position, because an earlier movement may be a trip.
 */
final class MovementEvidence {
    /** How long after the acceptance the event of a breaker's movement is expected. */
    private static final long MAX_EVENT_DELAY_MS = 2_000;

    /** How long the event of a breaker's travel may precede the confirmation of the execute that started it. */
    private static final long MAX_CONFIRMATION_DELAY_MS = 200;

    /** A breaker takes this long to open, so no protocol tells a trip within that time of a command from the command's movement. */
    private static final long BREAKER_OPENING_TIME_MS = 50;

    /** No station lets a selection time out sooner. */
    private static final long MIN_SELECT_TIMEOUT_MS = 1_000;

    private final CommandedStation station;
    private final String device;
    private final int targetPosition;
    private final int originalPosition;
    private final BooleanSupplier hasReportedTarget;
    private final boolean wasFreshAtStart;

    private final long startMs;

    /** When the execute was sent. */
    private long operateMs;

    /** The earliest possible time of the first opening that had to be read from the station's queue. */
    private @Nullable Long queuedOpeningMs;

    private boolean explainsMovement;
    private boolean hasPublishedTarget;

    /** Until when an event of the target position is attributed, if only an event showed the original position. */
    private long eventDeadlineMs = Long.MIN_VALUE;

    /** Until when an event of travel proves the command's movement, if a quarantine or a cache hides the original position. */
    private long travelDeadlineMs = Long.MIN_VALUE;

    /** True if the switch was in its original position when the select was confirmed, and the execute is unconfirmed. */
    private boolean maySelectOperate;

    private @Nullable Long terminationTimeMs;

    /** When the switch first left its original position while the command explained its movement. */
    private @Nullable Long departureMs;

    /** Call it before the first frame of {@code command} is sent. */
    MovementEvidence(FieldCommand command, CommandedStation station, long nowMs) {
        boolean isClose = command.action() == Action.CLOSE;
        this.station = station;
        device = command.device();
        targetPosition = RawValue.toPosition(isClose);
        originalPosition = RawValue.toPosition(!isClose);
        hasReportedTarget = ReportCounts.watchEachContact(
                station.listReportCounts(device), contact -> contact.getPositionCount(isClose));
        wasFreshAtStart = station.isFresh(nowMs);
        startMs = nowMs;
        operateMs = nowMs;
    }

    boolean explainsMovement() {
        return explainsMovement && (queuedOpeningMs == null || queuedOpeningMs >= operateMs - BREAKER_OPENING_TIME_MS);
    }

    boolean maySelectOperate() {
        return maySelectOperate;
    }

    void recordSelectConfirmation() {
        maySelectOperate = wasFreshAtStart && isInOriginalPosition();
    }

    /** Records that the execute is being sent. {@code isDirect} is true if no select preceded it. */
    void recordExecute(boolean isDirect, long nowMs) {
        operateMs = nowMs;
        // Only a confirmed select or a recent poll shows that no earlier trip is still on its way.
        if (!isDirect || station.isFresh(nowMs) || station.hasOnlyCurrentEvents()) {
            evaluatePosition(nowMs);
        }
    }

    /** {@code isFirstResponse} is false if a poll or a termination has already shown that the station accepted it. */
    void recordExecuteConfirmation(boolean isFirstResponse, long nowMs) {
        maySelectOperate = false;
        boolean hasJustStartedTravel = departureMs != null
                && nowMs - departureMs <= MAX_CONFIRMATION_DELAY_MS
                && !hasReportedTarget.getAsBoolean()
                && !hasPublishedTarget;
        if (isFirstResponse && !hasJustStartedTravel) {
            // A switch that has left its position earlier may have tripped.
            evaluatePosition(nowMs);
        }
    }

    /** Records a positive termination that cannot belong to another command. */
    void recordTermination(long nowMs) {
        terminationTimeMs = nowMs;
    }

    /**
     * Without a termination, only a selection that ends before it can time out shows that the select has operated. An opening from
     * before the operate still counts as a trip, which may itself have ended the selection.
     */
    void recordSelectionEnd(long nowMs) {
        if (nowMs - startMs < MIN_SELECT_TIMEOUT_MS) {
            terminationTimeMs = nowMs;
        }
    }

    /** Returns true if the opening may precede the command, which had explained it until now. */
    boolean recordQueuedOpening(long earliestMs) {
        boolean hasExplained = explainsMovement();
        queuedOpeningMs = queuedOpeningMs == null ? Long.valueOf(earliestMs) : queuedOpeningMs;
        return hasExplained != explainsMovement();
    }

    /** Call it when the handshake has failed. A station that terminates it with success has operated on the select. */
    void evaluateAbortedHandshake() {
        eventDeadlineMs = Long.MIN_VALUE;
        travelDeadlineMs = Long.MIN_VALUE;
        explainsMovement = maySelectOperate && terminationTimeMs != null && !hasStreamShownTarget();
    }

    /**
     * Applies a poll that was sent at {@code sendTimeMs}, after the handshake of a breaker's opening has failed. Returns true
     * if it has just shown that the select did not operate the breaker, whose next opening is therefore a trip.
     */
    boolean evaluatePollAfterAbort(long sendTimeMs) {
        if (!explainsMovement
                || terminationTimeMs == null
                || sendTimeMs - terminationTimeMs <= MAX_EVENT_DELAY_MS
                || !isInOriginalPosition()) {
            return false;
        }
        maySelectOperate = false;
        explainsMovement = false;
        return true;
    }

    /** Call it after each frame until the acknowledgement, which must not explain a second movement to the target. */
    void evaluateUnacknowledgedExecute() {
        explainsMovement &= !hasStreamShownTarget();
    }

    /** Records a value that the stream is about to report. */
    void recordValue(int rawValue) {
        hasPublishedTarget |= rawValue == targetPosition;
    }

    /** Call it after each frame. Returns true if an event has just proved that the command moves the switch. */
    boolean evaluateEvents(long nowMs) {
        if (nowMs <= travelDeadlineMs && station.hasLatestValue(device, SWITCH_STATE_INTERMEDIATE_VALUE)) {
            // An event of the target position alone could repeat that of an earlier trip, which a cache still hides.
            travelDeadlineMs = Long.MIN_VALUE;
            departureMs = nowMs;
            explainsMovement = !hasReportedTarget.getAsBoolean();
            return explainsMovement;
        }
        if (explainsMovement && departureMs == null && !isInOriginalPosition()) {
            departureMs = nowMs;
        }

        if (nowMs > eventDeadlineMs || hasPublishedTarget || !station.hasLatestValue(device, targetPosition)) {
            return false;
        }
        eventDeadlineMs = Long.MIN_VALUE;
        explainsMovement = true;
        return true;
    }

    /** Replies that contradict the latest event come from a stale cache, or show a trip, after which no event follows. */
    private void evaluatePosition(long nowMs) {
        explainsMovement = isInOriginalPosition();
        boolean awaitsEvent =
                !explainsMovement && station.isFresh(nowMs) && station.hasCurrentEvent(device, originalPosition);
        eventDeadlineMs = awaitsEvent ? nowMs + MAX_EVENT_DELAY_MS : Long.MIN_VALUE;
        boolean awaitsTravel =
                !explainsMovement && station.hasOnlyCurrentEvents() && station.hasLatestValue(device, originalPosition);
        travelDeadlineMs = awaitsTravel ? nowMs + MAX_EVENT_DELAY_MS : Long.MIN_VALUE;
    }

    /** Returns whether the stream has reported the target position, as a value or as one that the switch has passed. */
    private boolean hasStreamShownTarget() {
        return hasPublishedTarget
                || (hasReportedTarget.getAsBoolean() && !station.hasLatestValue(device, targetPosition));
    }

    private boolean isInOriginalPosition() {
        return station.getRawValue(device) == originalPosition;
    }
}
