package io.interlock.gateway.dnp3proxy;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.model.Action;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.dnp3.outstation.ResponsePart;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the proxy does with one request of the SCADA. Only {@link Relay} sends the outstation anything without a permit. */
sealed interface RequestRoute {
    /**
     * The outstation gets the request unchanged.
     *
     * @param read not null for a read
     * @param shadowCommands the switch commands in the request, by their output index; empty unless the station is in shadow mode
     */
    record Relay(@Nullable ReadRequest read, Map<Long, RelayedCommand> shadowCommands) implements RequestRoute {
        static final Relay PLAIN = new Relay(null, Map.of());
    }

    /** A valid control for one switch, which needs a permit. */
    record CheckedControl(
            List<ObjectBlock> blocks,
            String station,
            String device,
            Action action,
            boolean isSynchronizeAddress,
            boolean allowsDirectExecute)
            implements RequestRoute {}

    record Rejection(ResponsePart response) implements RequestRoute {}

    /** The gateway takes all events from the outstation, so the proxy sends the unsolicited responses. */
    record UnsolicitedSetting(int classMask, boolean isEnabled) implements RequestRoute {}

    /** The gateway has already cleared the outstation's own indication. */
    record RestartClearing() implements RequestRoute {}

    record SecureAuthentication() implements RequestRoute {}
}
