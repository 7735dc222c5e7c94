package io.interlock.gateway.command;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.CommandResponse;
import io.interlock.gateway.stream.RawValue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One dispatched command on its way through select, execute and the movement of the switch. Nothing is sent twice.
 *
 * <p>Some stations operate on the select, and some hide the travel. Only a command of which nothing was sent, or whose
 * first frame was rejected, is therefore reported as not executed at once. Any other failure is reported once a poll
 * shows the original position after the operating time.
 *
 * <p>The target position alone does not end a command: an auto-reclose can get there first, and a single contact shows it
 * from the start of the travel.
 */
final class SwitchOperation implements CommandedStation.ValueListener {
    private final FieldCommand command;
    private final long operatingTimeMs;
    private final CommandedStation station;
    private final CommandChannel channel;
    private final CommandEndDetector endDetector;

    private Phase phase = Phase.WAITING;
    private long phaseStartMs;

    /** When the first poll of this phase completed, by which the station has received every frame of the command. */
    private @Nullable Long receivedByMs;

    private @Nullable CommandStatus status;
    private BooleanSupplier hasReportedTarget = () -> false;

    /** Restarts at the execute and at its confirmation, because an earlier movement does not show that the execute has acted. */
    private BooleanSupplier hasReportedTargetSinceExecute = () -> false;

    private BooleanSupplier hasPolledSinceExecute = () -> false;
    private boolean isPending;
    private boolean isOperatingTimeOver;

    /** Whether a poll has shown the target position of a command that this normally ends. */
    private boolean hasArrived;

    /** Null until the handshake starts. */
    private @Nullable MovementEvidence evidence;

    private String detail = "";

    enum Phase {
        WAITING,
        SELECTING,
        SELECTED,
        EXECUTING,
        CONFIRMED,
        /** The handshake has failed, but the switch may move nevertheless. */
        ABORTED,
        ENDED
    }

    SwitchOperation(FieldCommand command, long operatingTimeMs, CommandChannel channel, CommandedStation station) {
        this.command = command;
        this.operatingTimeMs = operatingTimeMs;
        this.channel = channel;
        this.station = station;
        endDetector = new CommandEndDetector(
                command, channel.describeObstacle() == null && channel.showsTargetDuringTravel(), operatingTimeMs);
    }

    boolean isWindowOpen() {
        return channel.isWindowOpen();
    }

    Phase getPhase() {
        return phase;
    }

    long getPhaseStartMs() {
        return phaseStartMs;
    }

    long getDeadlineMs() {
        return command.deadlineStationClockMs();
    }

    boolean isSelectOutstanding() {
        return phase == Phase.SELECTING || phase == Phase.SELECTED;
    }

    boolean mayStillAct() {
        return phase != Phase.ENDED && !isOperatingTimeOver;
    }

    /** Returns whether a rejection that matches a later command may answer this one instead. */
    boolean mayAwaitConfirmation() {
        return !isOperatingTimeOver && !hasArrived;
    }

    /** Returns whether a termination that matches a later command may end this one instead. */
    boolean mayAwaitTermination() {
        return !endDetector.isTerminated();
    }

    /** Ends a command that the configuration does not allow to be sent. */
    void rejectIfUnsendable() {
        String obstacle = channel.describeObstacle();
        if (obstacle != null) {
            rejectCommand(obstacle);
        }
    }

    /** Reports that the command did not and never will move the switch. */
    void rejectCommand(String reason) {
        phase = Phase.ENDED;
        setStatus(CommandStatus.NOT_EXECUTED, false, reason);
    }

    void startHandshake(long nowMs) {
        hasReportedTarget = watchTarget();
        hasReportedTargetSinceExecute = hasReportedTarget;
        evidence = new MovementEvidence(command, station, nowMs);
        station.setValueListener(command.device(), this);
        sendActivation(channel.usesDirectExecute() ? Phase.EXECUTING : Phase.SELECTING, nowMs);
    }

    /** Sends the execute of a confirmed select, or cancels the select at the deadline. Call it after each frame. */
    void advanceHandshake(long nowMs) {
        if (isSelectOutstanding() && nowMs > getDeadlineMs()) {
            channel.sendStep(CommandChannel.Step.CANCEL);
            if (phase == Phase.SELECTED) {
                abortHandshake(CommandStatus.ACKNOWLEDGED, "the execute could not be sent before the deadline", nowMs);
            } else {
                abortHandshake(
                        CommandStatus.UNKNOWN,
                        "the select was not confirmed before the deadline; if that persists, check "
                                + channel.describeSelectSettings(),
                        nowMs);
            }
        } else if (phase == Phase.SELECTED && channel.isWindowOpen()) {
            sendActivation(Phase.EXECUTING, nowMs);
        } else if (getEvidence().evaluateEvents(nowMs)) {
            repeatStatus();
        } else if (phase == Phase.EXECUTING) {
            getEvidence().evaluateUnacknowledgedExecute();
        }
    }

    boolean matchesResponse(CommandResponse response) {
        return response.commandKey() == channel.getCommandKey();
    }

    boolean hasPollGroup(int pollGroup) {
        return channel.getPollGroup() == pollGroup;
    }

    /**
     * Processes a response that {@link #matchesResponse}, and returns false if this phase does not expect it.
     *
     * @param isAmbiguous true if it may answer an earlier command instead
     */
    boolean acceptResponse(CommandResponse response, boolean isAmbiguous, long nowMs) {
        boolean isTermination = response.kind() == CommandResponse.Kind.TERMINATION;
        boolean isSelect = response.kind() == CommandResponse.Kind.SELECT_CONFIRMATION;
        boolean provesOperation = isTermination && !response.isRejection() && !isAmbiguous;
        if (phase == Phase.ABORTED && provesOperation && getEvidence().maySelectOperate()) {
            recordTermination(nowMs);
            getEvidence().recordTermination(nowMs);
            getEvidence().evaluateAbortedHandshake();
            repeatStatus();
            return true;
        }
        boolean isExpected = isSelect ? phase == Phase.SELECTING : phase == Phase.EXECUTING || phase == Phase.CONFIRMED;
        if (!isExpected) {
            return false;
        }
        if (isTermination) {
            recordTermination(nowMs);
            if (provesOperation) {
                getEvidence().recordTermination(nowMs);
            }
        } else if (response.kind() == CommandResponse.Kind.SELECTION_END) {
            getEvidence().recordSelectionEnd(nowMs);
        } else if (!isSelect && !response.isRejection()) {
            getEvidence().recordExecuteConfirmation(phase == Phase.EXECUTING, nowMs);
            if (phase == Phase.EXECUTING) {
                hasReportedTargetSinceExecute = watchTarget();
            }
        }
        boolean isFirstFrame = isSelect || (phase == Phase.EXECUTING && channel.usesDirectExecute());
        if (!response.isRejection()) {
            if (isSelect) {
                getEvidence().recordSelectConfirmation();
                setPhase(Phase.SELECTED, nowMs);
            } else {
                confirmExecute(nowMs);
            }
        } else if (isTermination) {
            abortHandshake(CommandStatus.ACKNOWLEDGED, "the station terminated the command without success", nowMs);
        } else if (isFirstFrame && !isAmbiguous) {
            rejectCommand(channel.describeRejection(response));
        } else {
            abortHandshake(CommandStatus.ACKNOWLEDGED, channel.describeRejection(response), nowMs);
        }
        return true;
    }

    /** Applies the position that a complete poll, sent at {@code sendTimeMs}, shows. */
    void applyPoll(long sendTimeMs, long nowMs) {
        if (phase == Phase.ENDED) {
            return;
        }
        if (sendTimeMs <= phaseStartMs) {
            // A poll that preceded the confirmation proves no failure, but it can show the arrival.
            if (phase == Phase.CONFIRMED && station.getRawValue(command.device()) == RawValue.toPosition(isClose())) {
                recordArrival();
            }
            return;
        }
        if (receivedByMs == null) {
            receivedByMs = nowMs;
        }
        isOperatingTimeOver = sendTimeMs - receivedByMs >= operatingTimeMs;
        int position = station.getRawValue(command.device());
        boolean isAtTarget = position == RawValue.toPosition(isClose());
        if (phase == Phase.ABORTED && isBreakerOpening() && getEvidence().evaluatePollAfterAbort(sendTimeMs)) {
            repeatStatus();
        }
        boolean isTerminated =
                endDetector.applyPoll(position, sendTimeMs, hasArrived || hasReportedTargetSinceExecute.getAsBoolean());
        boolean hasShownTarget = isAtTarget || hasArrived;
        if ((isTerminated && (hasShownTarget || phase == Phase.CONFIRMED)) || (hasShownTarget && isOperatingTimeOver)) {
            phase = Phase.ENDED;
            acknowledgeCommand(false);
        } else if (isAtTarget) {
            recordArrival();
        } else if (phase == Phase.EXECUTING && position == SWITCH_STATE_INTERMEDIATE_VALUE) {
            confirmExecute(nowMs);
        } else if (isOperatingTimeOver && phase == Phase.ABORTED && position == RawValue.toPosition(!isClose())) {
            endInOriginalPosition();
        } else if (isOperatingTimeOver && isPending) {
            isPending = false;
            repeatStatus();
        }
    }

    void repeatStatus() {
        if (status != null) {
            station.reportStatus(command, status, detail, isPending, evidence != null && evidence.explainsMovement());
        }
    }

    @Override
    public void onReportedEvent(int rawValue) {
        getEvidence().recordValue(rawValue);
    }

    @Override
    public void onQueuedOpening(long earliestMs) {
        if (isBreakerOpening() && getEvidence().recordQueuedOpening(earliestMs)) {
            repeatStatus();
        }
    }

    /** Runs until a later command for the switch starts. */
    @Override
    public void onValue(int rawValue) {
        getEvidence().recordValue(rawValue);
        if (rawValue == RawValue.toPosition(isClose())) {
            if (phase == Phase.EXECUTING && hasPolledSinceExecute.getAsBoolean()) {
                // The station sends no confirmation, and only a movement after the acknowledgement is the command's.
                recordArrival();
            }
        } else if (hasArrived && phase != Phase.ENDED && !isPending && !endDetector.isTerminated()) {
            // Something else may have caused the arrival. The permit has ended, so only a snapshot protects the switch.
            acknowledgeCommand(true);
            station.requestSnapshot();
        }
    }

    private void recordTermination(long nowMs) {
        endDetector.recordTermination(nowMs);
        if (command.synchronize()) {
            // The synchronizer may still be waiting, so a later movement can be an auto-reclose.
            boolean hasMoved = hasReportedTargetSinceExecute.getAsBoolean();
            hasReportedTargetSinceExecute = () -> hasMoved;
        }
    }

    private void recordArrival() {
        hasArrived = !CommandEndDetector.canOutlastTarget(command, channel.showsTargetDuringTravel());
        // A station that operates on the select must not get the execute too.
        phase = phase == Phase.ABORTED ? phase : Phase.CONFIRMED;
        acknowledgeCommand(!hasArrived);
    }

    private void acknowledgeCommand(boolean newIsPending) {
        if (status != CommandStatus.ACKNOWLEDGED || isPending != newIsPending) {
            setStatus(CommandStatus.ACKNOWLEDGED, newIsPending, "");
        }
    }

    private MovementEvidence getEvidence() {
        return requireNonNull(evidence);
    }

    /** A breaker that closes and trips between two polls has executed the command. */
    private void endInOriginalPosition() {
        if (hasReportedTarget.getAsBoolean()) {
            phase = Phase.ENDED;
            setStatus(
                    CommandStatus.UNKNOWN,
                    false,
                    "an event showed the target position, which no poll confirmed, although " + detail);
        } else {
            rejectCommand(detail);
        }
    }

    private void confirmExecute(long nowMs) {
        if (phase == Phase.EXECUTING) {
            setPhase(Phase.CONFIRMED, nowMs);
            setStatus(CommandStatus.ACKNOWLEDGED, true, "");
        }
    }

    private void abortHandshake(CommandStatus newStatus, String reason, long nowMs) {
        setPhase(Phase.ABORTED, nowMs);
        getEvidence().evaluateAbortedHandshake();
        setStatus(newStatus, true, reason);
    }

    private void sendActivation(Phase newPhase, long nowMs) {
        setPhase(newPhase, nowMs);
        if (newPhase == Phase.EXECUTING) {
            hasPolledSinceExecute = ReportCounts.watchAnyContact(
                    station.listReportCounts(command.device()), ReportCounts::getPollCount);
            hasReportedTargetSinceExecute = watchTarget();
            getEvidence().recordExecute(channel.usesDirectExecute(), nowMs);
        }
        channel.sendStep(newPhase == Phase.SELECTING ? CommandChannel.Step.SELECT : CommandChannel.Step.OPERATE);
    }

    /** Returns a test for whether the switch has reported the target position, however briefly, since this call. */
    private BooleanSupplier watchTarget() {
        return ReportCounts.watchEachContact(
                station.listReportCounts(command.device()), contact -> contact.getPositionCount(isClose()));
    }

    private boolean isBreakerOpening() {
        return !isClose() && CommandEndDetector.isBreakerCommand(command, operatingTimeMs);
    }

    private boolean isClose() {
        return command.action() == Action.CLOSE;
    }

    private void setPhase(Phase newPhase, long nowMs) {
        phase = newPhase;
        phaseStartMs = nowMs;
        receivedByMs = null;
    }

    private void setStatus(CommandStatus newStatus, boolean newIsPending, String newDetail) {
        status = newStatus;
        isPending = newIsPending;
        detail = newDetail;
        repeatStatus();
    }
}
