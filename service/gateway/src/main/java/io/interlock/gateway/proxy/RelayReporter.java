package io.interlock.gateway.proxy;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.RelayedCommand.Response;
import io.interlock.core.model.Action;
import io.interlock.iec104.asdu.Cause;
import org.jspecify.annotations.Nullable;

/** Reports to the leader the switch commands that pass unchecked in shadow mode, and the station's responses to them. */
record RelayReporter(CommandAddresses addresses, ProxyClient client) {
    void reportRequest(RawAsdu request) {
        if (isSwitchCommand(request) && request.getCause() == Cause.ACTIVATION && !request.isSelect()) {
            reportCommand(request, null);
        }
    }

    void reportResponse(RawAsdu response) {
        if (!isSwitchCommand(response)) {
            return;
        }
        if (response.getCause() == Cause.DEACTIVATION_CONFIRMATION) {
            if (!response.isRejection()) {
                reportCommand(response, Response.ABORTED);
            }
        } else if (response.getCause() == Cause.ACTIVATION_TERMINATION) {
            if (response.isRejection()) {
                reportCommand(response, Response.ABORTED);
            }
        } else if (!response.isSelect()
                && (response.isRejection() || response.getCause() == Cause.ACTIVATION_CONFIRMATION)) {
            reportCommand(response, response.isRejection() ? Response.REJECTED : Response.ACCEPTED);
        }
    }

    private static boolean isSwitchCommand(RawAsdu asdu) {
        return asdu.getCategory() == RawAsdu.Category.SWITCH_COMMAND && asdu.hasSingleObject() && !asdu.isTest();
    }

    private void reportCommand(RawAsdu asdu, @Nullable Response response) {
        CommandAddresses.Target target = addresses.findTarget(asdu);
        if (target != null && target.isSwitch()) {
            Action action = target.decodeAction(asdu);
            if (action != null) {
                client.reportRelayedCommand(new RelayedCommand(
                        target.station().station(),
                        target.point().point(),
                        action,
                        target.isSynchronizeAddress(),
                        response));
            }
        }
    }
}
