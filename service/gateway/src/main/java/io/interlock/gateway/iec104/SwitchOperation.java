package io.interlock.gateway.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.model.Action;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.List;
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
final class SwitchOperation {
    private final FieldCommand command;
    private final long operatingTimeMs;
    private final StationReadings station;
    private final RequestSender sender;
    private final @Nullable PointAddress point;
    private final int address;
    private final CommandEndDetector endDetector;

    /** Null unless the command comes from the SCADA, whose frames the station must check itself. */
    private final @Nullable CommandFrames scadaFrames;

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

    SwitchOperation(
            FieldCommand command,
            long operatingTimeMs,
            @Nullable CommandFrames scadaFrames,
            StationReadings station,
            RequestSender sender) {
        this.scadaFrames = scadaFrames;
        this.command = command;
        this.operatingTimeMs = operatingTimeMs;
        this.station = station;
        this.sender = sender;
        point = station.findAddresses(command.device());
        endDetector = new CommandEndDetector(command, point, operatingTimeMs);
        if (point == null) {
            address = PointList.NO_ADDRESS;
        } else if (scadaFrames != null) {
            // The SCADA may also use the synchronize address for a command without synchronize, such as an opening.
            address = scadaFrames.execute().objects().getFirst().address();
        } else {
            address = command.synchronize() ? point.synchronizeAddress() : point.commandAddress();
        }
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
        if (station.getSettings().isShadow()) {
            rejectCommand("the station is in shadow mode");
        } else if (address == PointList.NO_ADDRESS) {
            rejectCommand("the point list has no " + (command.synchronize() ? "synchronize_address" : "command_address")
                    + " for the device");
        }
    }

    /** Reports that the command did not and never will move the switch. */
    void rejectCommand(String reason) {
        phase = Phase.ENDED;
        setStatus(CommandStatus.NOT_EXECUTED, false, reason);
    }

    void startHandshake(long nowMs) {
        hasReportedTarget = station.watchPosition(command.device(), isClose());
        hasReportedTargetSinceExecute = hasReportedTarget;
        evidence = new MovementEvidence(command, station, nowMs);
        station.setValueListener(command.device(), this::applyValue);
        sendActivation(usesDirectExecute() ? Phase.EXECUTING : Phase.SELECTING, nowMs);
    }

    /** Sends the execute of a confirmed select, or cancels the select at the deadline. Call it after each frame. */
    void advanceHandshake(long nowMs) {
        if (isSelectOutstanding() && nowMs > getDeadlineMs()) {
            sendRequest(Cause.DEACTIVATION, InformationObject.SELECT);
            if (phase == Phase.SELECTED) {
                abortHandshake(CommandStatus.ACKNOWLEDGED, "the execute could not be sent before the deadline", nowMs);
            } else {
                abortHandshake(
                        CommandStatus.UNKNOWN,
                        "the select was not confirmed before the deadline; if that persists, check "
                                + (scadaFrames == null
                                        ? "timeZone, commandTimeTags and directExecute"
                                        : "the SCADA's clock"),
                        nowMs);
            }
        } else if (phase == Phase.SELECTED && sender.isWindowOpen()) {
            sendActivation(Phase.EXECUTING, nowMs);
        } else if (getEvidence().evaluateEvents(nowMs)) {
            repeatStatus();
        } else if (phase == Phase.EXECUTING) {
            getEvidence().evaluateUnacknowledgedExecute();
        }
    }

    /** Ignores the time tag and the qualifier, which stations replace in their responses. */
    boolean matchesResponse(Asdu response) {
        InformationObject object = response.objects().getFirst();
        return hasCommonAddress(response.commonAddress())
                && object.address() == address
                && object.getDoubleState() == encodeState();
    }

    boolean hasCommonAddress(int commonAddress) {
        return requireNonNull(point).commonAddress() == commonAddress;
    }

    /**
     * Processes a response that {@link #matchesResponse}, and returns false if this phase does not expect it.
     *
     * @param isAmbiguous true if it may answer an earlier command instead
     */
    boolean acceptResponse(Asdu response, boolean isAmbiguous, long nowMs) {
        boolean isTermination = response.cause() == Cause.ACTIVATION_TERMINATION;
        boolean isSelect = !isTermination && response.objects().getFirst().isSelect();
        boolean provesOperation = isTermination && !response.isRejection() && !isAmbiguous;
        if (phase == Phase.ABORTED && provesOperation && getEvidence().maySelectOperate()) {
            recordTermination(nowMs);
            getEvidence().recordTermination(nowMs);
            getEvidence().evaluateAbortedHandshake();
            repeatStatus();
            return true;
        }
        boolean isExpected = isSelect ? phase == Phase.SELECTING : phase == Phase.EXECUTING || phase == Phase.CONFIRMED;
        if (!isExpected
                || !(isTermination
                        || response.cause() == Cause.ACTIVATION_CONFIRMATION
                        || Cause.isError(response.cause()))) {
            return false;
        }
        if (isTermination) {
            recordTermination(nowMs);
            if (provesOperation) {
                getEvidence().recordTermination(nowMs);
            }
        } else if (!isSelect && !response.isRejection()) {
            getEvidence().recordExecuteConfirmation(phase == Phase.EXECUTING, nowMs);
            if (phase == Phase.EXECUTING) {
                hasReportedTargetSinceExecute = station.watchPosition(command.device(), isClose());
            }
        }
        boolean isFirstFrame = isSelect || (phase == Phase.EXECUTING && usesDirectExecute());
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
            rejectCommand(describeRejection(response, isSelect));
        } else {
            abortHandshake(CommandStatus.ACKNOWLEDGED, describeRejection(response, isSelect), nowMs);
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
            if (phase == Phase.CONFIRMED
                    && station.getRawValue(command.device()) == ValueDecoder.toPosition(isClose())) {
                recordArrival();
            }
            return;
        }
        if (receivedByMs == null) {
            receivedByMs = nowMs;
        }
        isOperatingTimeOver = sendTimeMs - receivedByMs >= operatingTimeMs;
        int position = station.getRawValue(command.device());
        boolean isAtTarget = position == ValueDecoder.toPosition(isClose());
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
        } else if (isOperatingTimeOver && phase == Phase.ABORTED && position == ValueDecoder.toPosition(!isClose())) {
            endInOriginalPosition();
        } else if (isOperatingTimeOver && isPending) {
            isPending = false;
            repeatStatus();
        }
    }

    void repeatStatus() {
        if (status != null) {
            ChangeStream stream = station.getStream();
            stream.appendCommandStatus(
                    new CommandReport(
                            stream.getSequence() + 1,
                            command.permitId(),
                            status,
                            detail,
                            isPending,
                            evidence != null && evidence.explainsMovement()),
                    command.device());
        }
    }

    /** Handles a new value of the switch before the stream reports it, until a later command for that switch starts. */
    private void applyValue(int rawValue) {
        getEvidence().recordValue(rawValue);
        if (rawValue == ValueDecoder.toPosition(isClose())) {
            if (phase == Phase.EXECUTING && hasPolledSinceExecute.getAsBoolean()) {
                // The station sends no confirmation, and only a movement after the acknowledgement is the command's.
                recordArrival();
            }
        } else if (hasArrived && phase != Phase.ENDED && !isPending && !endDetector.isTerminated()) {
            // Something else may have caused the arrival. The permit has ended, so only a snapshot protects the switch.
            acknowledgeCommand(true);
            station.getStream().requestSnapshot();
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
        hasArrived = !CommandEndDetector.canOutlastTarget(command, point);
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

    private String describeRejection(Asdu response, boolean isSelect) {
        String settings = switch (response.cause()) {
            case Cause.UNKNOWN_TYPE -> "commandTimeTags and command_type";
            case Cause.UNKNOWN_COMMON_ADDRESS, Cause.UNKNOWN_OBJECT_ADDRESS -> "the point list and commandTimeTags";
            default -> "directExecute, commandQualifier, originatorAddress and commandTimeTags";
        };
        return "the station rejected the " + (isSelect ? "select" : "execute") + ": "
                + Cause.describeRejection(response.cause()) + "; if that persists, check "
                + (scadaFrames == null ? settings : "the SCADA's command");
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
            hasPolledSinceExecute = station.watchPolls(command.device());
            hasReportedTargetSinceExecute = station.watchPosition(command.device(), isClose());
            getEvidence().recordExecute(usesDirectExecute(), nowMs);
        }
        sendRequest(Cause.ACTIVATION, newPhase == Phase.SELECTING ? InformationObject.SELECT : 0);
    }

    private void sendRequest(int cause, int selectBit) {
        if (scadaFrames != null) {
            sender.sendAsdu((selectBit == 0 ? scadaFrames.execute() : requireNonNull(scadaFrames.select()))
                    .createReply(cause, false));
            return;
        }
        Iec104Station settings = station.getSettings();
        AsduType type = requireNonNull(point).commandType().getAsduType(settings.usesCommandTimeTags());
        InformationObject object = new InformationObject(
                address,
                selectBit | settings.getCommandQualifierBits(point) | encodeState(),
                0,
                sender.createTimeTag(settings.getZone()));
        sender.sendAsdu(Asdu.of(type, cause, point.commonAddress(), List.of(object))
                .withOriginatorAddress(settings.getOriginatorAddress()));
    }

    private int encodeState() {
        return scadaFrames == null
                ? requireNonNull(point).commandType().encodeState(isClose())
                : scadaFrames.execute().objects().getFirst().getDoubleState();
    }

    private boolean usesDirectExecute() {
        return scadaFrames == null
                ? station.getSettings().usesDirectExecute(requireNonNull(point))
                : scadaFrames.select() == null;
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
