package io.interlock.gateway.proxy;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.RelayedCommand.Response;
import io.interlock.core.model.Action;
import io.interlock.gateway.relay.ProxyClient;
import io.interlock.iec104.asdu.Cause;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reports to the leader the switch commands that pass unchecked in shadow mode, and the station's responses to them. A station
 * that operates on the select rejects the execute, so its positive termination is reported as an unconfirmed execute with
 * {@link Response#SELECT_TERMINATED}.
 */
final class RelayReporter {
    private final CommandAddresses addresses;
    private final ProxyClient client;

    /** The commands with a confirmed select and without an accepted execute. */
    private final Map<RelayedCommand, SelectPhase> phasesByCommand = new HashMap<>();

    private enum SelectPhase {
        /** The leader awaits no execute, because none was sent or it was rejected. */
        SELECTED,
        EXECUTING,
        TERMINATED
    }

    RelayReporter(CommandAddresses addresses, ProxyClient client) {
        this.addresses = addresses;
        this.client = client;
    }

    void reportRequest(RawAsdu request) {
        RelayedCommand command = decodeCommand(request);
        if (command != null && request.getCause() == Cause.ACTIVATION && !request.isSelect()) {
            phasesByCommand.computeIfPresent(
                    command, (key, phase) -> phase == SelectPhase.TERMINATED ? null : SelectPhase.EXECUTING);
            client.reportRelayedCommand(command);
        }
    }

    void reportResponse(RawAsdu response) {
        RelayedCommand command = decodeCommand(response);
        if (command == null) {
            return;
        }
        boolean isConfirmation = response.getCause() == Cause.ACTIVATION_CONFIRMATION && !response.isRejection();
        if (response.getCause() == Cause.DEACTIVATION_CONFIRMATION) {
            if (!response.isRejection()) {
                endSelect(command, Response.ABORTED);
            }
        } else if (response.getCause() == Cause.ACTIVATION_TERMINATION) {
            if (response.isRejection()) {
                endSelect(command, Response.ABORTED);
            } else if (phasesByCommand.remove(command, SelectPhase.SELECTED)) {
                client.reportRelayedCommand(command);
                sendResponse(command, Response.SELECT_TERMINATED);
            } else {
                phasesByCommand.replace(command, SelectPhase.TERMINATED);
            }
        } else if (response.isSelect()) {
            if (isConfirmation) {
                phasesByCommand.put(command, SelectPhase.SELECTED);
            }
        } else if (isConfirmation) {
            endSelect(command, Response.ACCEPTED);
        } else if (response.isRejection()) {
            boolean isTerminated = phasesByCommand.remove(command, SelectPhase.TERMINATED);
            phasesByCommand.replace(command, SelectPhase.SELECTED);
            sendResponse(command, isTerminated ? Response.SELECT_TERMINATED : Response.REJECTED);
        }
    }

    private void endSelect(RelayedCommand command, Response response) {
        phasesByCommand.remove(command);
        sendResponse(command, response);
    }

    private void sendResponse(RelayedCommand command, Response response) {
        client.reportRelayedCommand(new RelayedCommand(
                command.station(), command.device(), command.action(), command.synchronize(), response));
    }

    /** Returns null unless {@code asdu} is, or mirrors, a command to a listed switch. */
    private @Nullable RelayedCommand decodeCommand(RawAsdu asdu) {
        if (asdu.getCategory() != RawAsdu.Category.SWITCH_COMMAND || !asdu.hasSingleObject() || asdu.isTest()) {
            return null;
        }
        CommandAddresses.Target target = addresses.findTarget(asdu);
        if (target == null || !target.isSwitch()) {
            return null;
        }
        Action action = target.decodeAction(asdu);
        return action == null
                ? null
                : new RelayedCommand(
                        target.station().station(),
                        target.point().point(),
                        action,
                        target.isSynchronizeAddress(),
                        null);
    }
}
