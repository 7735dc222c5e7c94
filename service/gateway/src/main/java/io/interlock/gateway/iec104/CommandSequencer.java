package io.interlock.gateway.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.Action;
import io.interlock.core.telemetry.CommandStatus;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Performs select and execute for the commands of one connection, one handshake at a time.
 *
 * <p>A station cannot detect a duplicate, so this class does. A command names the random epoch of one connection of one
 * gateway, and that connection sends at most one execute for each permit. Nothing is sent again after a timeout.
 */
final class CommandSequencer {
    private static final int MAX_OPERATIONS = 1024;
    private static final int MAX_WAITING = 64;
    private static final long CONFIRMATION_TIMEOUT_MS = 10_000;

    private final PointIndex points;
    private final Channel channel;
    private final SequencedMap<String, Operation> operationsByPermit = new LinkedHashMap<>();
    private final Deque<Operation> waiting = new ArrayDeque<>();
    private final Map<String, Operation> pendingByDevice = new LinkedHashMap<>();
    private @Nullable Operation unconfirmed;
    private long latestEvictedDeadlineMs = Long.MIN_VALUE;

    /** The connection on which commands are sent, and the stream to which their status is reported. */
    interface Channel {
        /** Returns true if an ASDU would be transmitted at once, and not queued past its deadline. */
        boolean isWindowOpen();

        /** Sends a command with the current time tag, and returns its information object. */
        InformationObject sendCommand(AsduType type, int cause, int address, int qualifier);

        void reportStatus(FieldCommand command, CommandStatus status, boolean isPending, String detail);
    }

    private static final class Operation {
        final FieldCommand command;
        int pointIndex;
        int address;

        @Nullable
        InformationObject request;

        @Nullable
        CommandStatus status;

        String detail = "";
        long lastStepMs;

        @Nullable
        Asdu termination;

        Operation(FieldCommand command) {
            this.command = command;
        }

        boolean isExpired(long nowMs) {
            return nowMs > command.deadlineStationClockMs();
        }
    }

    CommandSequencer(PointIndex points, Channel channel) {
        this.points = points;
        this.channel = channel;
    }

    /** Accepts a command of this connection's epoch. A duplicate only repeats the status. */
    void submitCommand(FieldCommand command, long nowMs) {
        Operation known = operationsByPermit.get(command.permitId());
        if (known != null) {
            if (known.status != null) {
                setStatus(known, known.status, known.detail);
            }
        } else if (command.deadlineStationClockMs() <= latestEvictedDeadlineMs) {
            channel.reportStatus(
                    command, CommandStatus.UNKNOWN, false, "the gateway no longer has a record of the command");
        } else {
            Operation operation = new Operation(command);
            operationsByPermit.put(command.permitId(), operation);
            if (operationsByPermit.size() > MAX_OPERATIONS) {
                FieldCommand evicted = operationsByPermit.sequencedValues().removeFirst().command;
                latestEvictedDeadlineMs = Math.max(latestEvictedDeadlineMs, evicted.deadlineStationClockMs());
            }
            enqueueOperation(operation);
            advanceQueue(nowMs);
        }
    }

    /** Expires commands and starts the next handshake. Call it after each frame and several times a second. */
    void advanceQueue(long nowMs) {
        while (!waiting.isEmpty() && waiting.getFirst().isExpired(nowMs)) {
            setStatus(
                    waiting.removeFirst(),
                    CommandStatus.NOT_EXECUTED,
                    "the deadline passed before the select was sent");
        }
        Operation current = unconfirmed;
        if (current == null) {
            if (!waiting.isEmpty() && channel.isWindowOpen()) {
                sendRequest(waiting.removeFirst(), InformationObject.SELECT, nowMs);
            }
        } else if (nowMs - current.lastStepMs > CONFIRMATION_TIMEOUT_MS) {
            throw new InvalidInputException("the command to address " + current.address + " was not confirmed within "
                    + CONFIRMATION_TIMEOUT_MS + " ms");
        } else if (current.status == null
                && current.request != null
                && current.request.isSelect()
                && current.isExpired(nowMs)) {
            setStatus(current, CommandStatus.NOT_EXECUTED, "the select was not confirmed before the deadline");
        }
    }

    void acceptResponse(Asdu response, long nowMs) {
        InformationObject object = response.objects().getFirst();
        if (response.cause() == Cause.ACTIVATION_TERMINATION) {
            // The time tag distinguishes this termination from that of an earlier command to the same address.
            for (Operation operation : pendingByDevice.values()) {
                if (object.equals(operation.request)) {
                    operation.termination = response;
                    operation.lastStepMs = nowMs;
                }
            }
            return;
        }
        Operation operation = unconfirmed;
        boolean isConfirmation = response.cause() == Cause.ACTIVATION_CONFIRMATION || Cause.isError(response.cause());
        if (isConfirmation
                && operation != null
                && operation.request != null
                && object.address() == operation.address
                && object.value() == operation.request.value()) {
            unconfirmed = null;
            acceptConfirmation(operation, response, nowMs);
        }
    }

    /** Ends the pending commands whose result is shown by an interrogation that was sent at {@code sendTimeMs}. */
    void resolvePending(IntUnaryOperator rawValueByIndex, long sendTimeMs) {
        for (Operation operation : List.copyOf(pendingByDevice.values())) {
            int position = rawValueByIndex.applyAsInt(operation.pointIndex);
            boolean isOpening = operation.command.action() == Action.OPEN;
            int startPosition = isOpening ? SWITCH_STATE_CLOSED_VALUE : SWITCH_STATE_OPEN_VALUE;
            int targetPosition = isOpening ? SWITCH_STATE_OPEN_VALUE : SWITCH_STATE_CLOSED_VALUE;
            Asdu termination = operation.termination;
            boolean hasFailed = termination != null && termination.isNegative() && position == startPosition;
            boolean hasFinished = position == targetPosition || (termination != null && !termination.isNegative());
            if (operation.lastStepMs >= sendTimeMs || !(hasFailed || hasFinished)) {
                continue;
            }
            pendingByDevice.remove(operation.command.device());
            if (hasFailed) {
                setStatus(operation, CommandStatus.NOT_EXECUTED, "the station terminated the command without success");
            } else {
                setStatus(operation, CommandStatus.ACKNOWLEDGED, "");
            }
        }
    }

    private void enqueueOperation(Operation operation) {
        boolean isSynchronize = operation.command.synchronize();
        operation.pointIndex = points.findById(operation.command.device());
        if (operation.pointIndex != PointIndex.NOT_FOUND) {
            PointAddress point = points.getPoint(operation.pointIndex);
            operation.address = isSynchronize ? point.synchronizeAddress() : point.commandAddress();
        }
        if (operation.address == PointList.NO_ADDRESS) {
            setStatus(
                    operation,
                    CommandStatus.NOT_EXECUTED,
                    "the point list has no " + (isSynchronize ? "synchronize_address" : "command_address")
                            + " for the device");
        } else if (waiting.size() >= MAX_WAITING) {
            setStatus(operation, CommandStatus.NOT_EXECUTED, MAX_WAITING + " commands already wait for the station");
        } else {
            waiting.add(operation);
        }
    }

    private void acceptConfirmation(Operation operation, Asdu response, long nowMs) {
        InformationObject object = response.objects().getFirst();
        if (response.isRejection()) {
            setStatus(
                    operation,
                    CommandStatus.NOT_EXECUTED,
                    "the station rejected the " + (object.isSelect() ? "select" : "execute") + ": "
                            + Cause.describeRejection(response.cause()));
        } else if (!object.isSelect()) {
            operation.lastStepMs = nowMs;
            Operation superseded = pendingByDevice.put(operation.command.device(), operation);
            if (superseded != null) {
                setStatus(superseded, CommandStatus.ACKNOWLEDGED, "");
            }
            setStatus(operation, CommandStatus.ACKNOWLEDGED, "");
        } else if (!operation.isExpired(nowMs) && channel.isWindowOpen()) {
            sendRequest(operation, 0, nowMs);
        } else {
            channel.sendCommand(response.type(), Cause.DEACTIVATION, operation.address, object.value());
            setStatus(operation, CommandStatus.NOT_EXECUTED, "the execute could not be sent before the deadline");
        }
    }

    private void sendRequest(Operation operation, int selectBit, long nowMs) {
        AsduType type = points.getPoint(operation.pointIndex).commandType();
        int state = InformationObject.encodeCommandState(type, operation.command.action() == Action.CLOSE);
        unconfirmed = operation;
        operation.lastStepMs = nowMs;
        operation.request = channel.sendCommand(type, Cause.ACTIVATION, operation.address, selectBit | state);
    }

    private void setStatus(Operation operation, CommandStatus status, String detail) {
        operation.status = status;
        operation.detail = detail;
        channel.reportStatus(
                operation.command, status, operation.equals(pendingByDevice.get(operation.command.device())), detail);
    }
}
