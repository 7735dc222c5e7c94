package io.interlock.gateway.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.model.Action;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.protocol.gateway.ReplicaToGateway.ProxyResult;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the switch commands of one SCADA connection into requests to the leader. It sends the outstation nothing. */
public final class SwitchCommands<F extends RelayFrame> {
    /** Exceeds the delivery window, so an execute that is confirmed negatively can no longer be sent. */
    private static final long CONFIRMATION_TIMEOUT_NS = MILLISECONDS.toNanos(OperatingTimes.DELIVERY_WINDOW_MS + 100);

    /** After this long, an execute no longer belongs to a select whose permit has ended. */
    private static final long ENDED_SELECTION_LIFETIME_NS = SECONDS.toNanos(30);

    private static final int MAX_OPERATIONS = 256;

    private final EventLoop loop;
    private final ProxyClient client;
    private final ProxyClient.Account account;
    private final Responder<F> responder;
    private final Supplier<String> requestIdGenerator;
    private final ExecutedCommands<F> executedCommands;
    private final List<Operation> operations = new ArrayList<>();

    /** The answer to a select, an execute or a cancellation. */
    public enum Confirmation {
        POSITIVE,
        /** A logged decision has refused the command, or its permit has ended. */
        REFUSED,
        /** The leader would not decide it, as for an account without authority. */
        REJECTED,
        /** No leader has answered in time, or the request was withdrawn. */
        UNDECIDED
    }

    /** Encodes the responses to the SCADA. */
    public interface Responder<F> {
        void sendConfirmation(F request, Confirmation confirmation);

        /** The command has ended in {@code state}. */
        void sendTermination(F execute, PermitState state);
    }

    /** A select until it is executed or deselected, or an execute until it is terminated. */
    private final class Operation {
        final ProxiedCommand<F> request;
        final Request.ProxyCommand command;

        /** The request that awaits its confirmation, with any repetitions of a select. */
        final List<F> unconfirmed = new ArrayList<>();

        Cancellable timeout = () -> {};

        @Nullable
        String permitId;

        /** Of an execute: its select, whose release would cancel the permit before the dispatch is logged. */
        @Nullable
        String selectRequestId;

        /** Of a select: its latest repetition. */
        ExecutedCommands.@Nullable TimedFrame<F> latestSelect;

        /** Of a select: its permit has ended. It is retained so that its execute gets a refusal with the reason. */
        boolean hasEnded;

        Operation(ProxiedCommand<F> request, Request.ProxyCommand command) {
            this.request = request;
            this.command = command;
        }
    }

    /** The outstation's connection, and on its clock the earliest arrival of a command and the time at which it was read. */
    public record Arrival(long stationEpoch, long stationClockMs, long readClockMs) {
        /** An expired execute gets a deadline before the clock's origin, so that the leader refuses it whatever watermark it has. */
        long computeExecuteDeadlineMs() {
            long deadlineMs = stationClockMs + OperatingTimes.DELIVERY_WINDOW_MS;
            return deadlineMs < readClockMs ? -1 : deadlineMs;
        }
    }

    SwitchCommands(ProxyContext context, Responder<F> responder, ExecutedCommands<F> executedCommands) {
        this.executedCommands = executedCommands;
        this.responder = responder;
        loop = context.loop();
        client = context.client();
        account = context.account();
        requestIdGenerator = context.requestIdGenerator();
    }

    /** Returns false if the caller must confirm it negatively. */
    public boolean acceptCommand(ProxiedCommand<F> request, Arrival arrival) {
        String device = request.device();
        F frame = request.frame();
        var timedFrame = new ExecutedCommands.TimedFrame<>(frame, arrival.stationClockMs());
        List<Operation> selections = operations.stream()
                .filter(operation -> !operation.command.dispatch()
                        && operation.command.device().equals(device))
                .toList();
        if (request.step() == CommandChannel.Step.CANCEL) {
            selections.forEach(this::endOperation);
            responder.sendConfirmation(frame, selections.isEmpty() ? Confirmation.REFUSED : Confirmation.POSITIVE);
            return true;
        }
        Action action = request.action();
        if (action == null) {
            return false;
        }
        Operation selection = selections.stream()
                .filter(operation -> operation.command.action() == action
                        && operation.request.isSynchronizeAddress() == request.isSynchronizeAddress())
                .findFirst()
                .orElse(null);
        boolean isSelect = request.step() == CommandChannel.Step.SELECT;
        if (isSelect && selection != null && !selection.hasEnded) {
            selection.latestSelect = timedFrame;
            submitOperation(selection, frame);
            return true;
        }
        String permitId = isSelect || selection == null ? null : selection.permitId;
        boolean canStart = (isSelect
                        || (selections.stream().allMatch(operation -> operation.hasEnded)
                                && request.allowsDirectExecute()))
                && operations.stream().filter(operation -> !operation.hasEnded).count() < MAX_OPERATIONS;
        if (permitId == null && !canStart) {
            return false;
        }
        // The frame's originator address and time tag let an auditor find the command in the SCADA's own log.
        String requestId = requestIdGenerator.get() + "-" + HexFormat.of().formatHex(frame.getBytes());
        // A select sends nothing, so it does not matter how long it has waited for a paused gateway.
        long deadlineMs = isSelect
                ? arrival.readClockMs() + OperatingTimes.DELIVERY_WINDOW_MS
                : executedCommands.findUnusedDeadlineMs(device, action, arrival.computeExecuteDeadlineMs());
        Operation operation = new Operation(
                request,
                new Request.ProxyCommand(
                        requestId,
                        device,
                        action,
                        request.isSynchronizeAddress() && action == Action.CLOSE,
                        !isSelect,
                        permitId,
                        arrival.stationEpoch(),
                        deadlineMs));
        if (isSelect) {
            operation.latestSelect = timedFrame;
        } else {
            executedCommands.addCommand(
                    operation.command, selection == null ? null : selection.latestSelect, timedFrame);
        }
        if (selection != null) {
            confirmSelection(selection);
            operations.remove(selection);
            operation.selectRequestId = selection.command.requestId();
        }
        operations.add(operation);
        submitOperation(operation, frame);
        return true;
    }

    /** Confirms the execute with {@code requestId}, if it is this connection's: it will run even if the leader's reply is lost. */
    public void acceptDelivery(String requestId) {
        for (Operation operation : operations) {
            if (operation.command.requestId().equals(requestId)) {
                confirmOperation(operation, Confirmation.POSITIVE);
                return;
            }
        }
    }

    /** Confirms nothing, because an execute that the leader has already received may still run. */
    public void endOperations() {
        operations.forEach(operation -> operation.unconfirmed.clear());
        List.copyOf(operations).forEach(this::endOperation);
    }

    private void submitOperation(Operation operation, F frame) {
        if (operation.unconfirmed.isEmpty()) {
            operation.timeout = loop.schedule(CONFIRMATION_TIMEOUT_NS, () -> endOperation(operation));
            client.submitCommand(
                    account,
                    operation.request.station(),
                    operation.command,
                    result -> loop.execute(() -> acceptResult(operation, result)));
        }
        operation.unconfirmed.add(frame);
    }

    private void acceptResult(Operation operation, ProxyResult result) {
        if (!operations.contains(operation)) {
            return;
        }
        PermitState state = result.permitState();
        if (state == null) {
            // A rejection is not logged, so an earlier leader may have dispatched the request.
            if (result.rejection() == null) {
                executedCommands.removeCommand(operation.command);
            }
            confirmOperation(operation, result.rejection() == null ? Confirmation.REFUSED : Confirmation.REJECTED);
            endOperation(operation);
        } else if (operation.command.dispatch()) {
            confirmOperation(operation, Confirmation.POSITIVE);
            if (state != PermitState.DISPATCHED) {
                responder.sendTermination(operation.request.frame(), state);
                endOperation(operation);
            }
        } else {
            operation.permitId = result.permitId();
            operation.hasEnded |= state != PermitState.ISSUED;
            confirmSelection(operation);
            if (operation.hasEnded) {
                client.releaseRequest(operation.command.requestId());
                loop.schedule(ENDED_SELECTION_LIFETIME_NS, () -> operations.remove(operation));
            }
        }
    }

    private void confirmSelection(Operation selection) {
        confirmOperation(selection, selection.hasEnded ? Confirmation.REFUSED : Confirmation.POSITIVE);
    }

    private void confirmOperation(Operation operation, Confirmation confirmation) {
        operation.timeout.cancel();
        operation.unconfirmed.forEach(frame -> responder.sendConfirmation(frame, confirmation));
        operation.unconfirmed.clear();
        if (operation.selectRequestId != null) {
            client.releaseRequest(operation.selectRequestId);
            operation.selectRequestId = null;
        }
    }

    private void endOperation(Operation operation) {
        confirmOperation(operation, Confirmation.UNDECIDED);
        operations.remove(operation);
        client.releaseRequest(operation.command.requestId());
    }
}
