package io.interlock.core.api.telemetry;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * A SCADA's switch command that a gateway passed to a station in shadow mode without a check.
 *
 * @param response the station's response to the execute; null when it is sent
 * @param origin null if the gateway never repeats a report
 */
public record RelayedCommand(
        String station,
        String device,
        Action action,
        boolean synchronize,
        @SinceLevel(4) @Nullable Response response,
        @SinceLevel(value = 4, omittable = true) @Nullable Origin origin) {
    /** Creates a report without an origin. */
    public RelayedCommand(
            String station, String device, Action action, boolean synchronize, @Nullable Response response) {
        this(station, device, action, synchronize, response, null);
    }

    public RelayedCommand withOrigin(Origin newOrigin) {
        return new RelayedCommand(station, device, action, synchronize, response, newOrigin);
    }

    /**
     * Identifies a report, so that its repetition is logged only once.
     *
     * @param runId differs for each start of a gateway
     * @param sequence increases within one run
     * @param delayMs the age of a repeated report; 0 for its first transmission
     */
    public record Origin(long runId, long sequence, long delayMs) {}

    public enum Response {
        /** A positive confirmation. */
        ACCEPTED,
        /** A negative confirmation. */
        REJECTED,
        /** A negative termination or a confirmed deactivation. */
        ABORTED,
        /** A positive termination of a confirmed select whose execute was rejected or not sent. */
        SELECT_TERMINATED
    }
}
