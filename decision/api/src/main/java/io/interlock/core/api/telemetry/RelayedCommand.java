package io.interlock.core.api.telemetry;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * A SCADA's switch command that a gateway passed to a station in shadow mode without a check.
 *
 * @param response the station's response to the execute; null when it is sent
 */
public record RelayedCommand(
        String station,
        String device,
        Action action,
        boolean synchronize,
        @SinceLevel(4) @Nullable Response response) {
    /** A positive confirmation, a negative one, or a negative termination or confirmed deactivation. */
    public enum Response {
        ACCEPTED,
        REJECTED,
        ABORTED
    }
}
