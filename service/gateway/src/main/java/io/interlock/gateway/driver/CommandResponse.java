package io.interlock.gateway.driver;

/**
 * A station's response to a step of a command.
 *
 * @param commandKey identifies the switch and the target position
 * @param causeCode has a meaning only to the driver
 */
public record CommandResponse(long commandKey, Kind kind, boolean isRejection, int causeCode) {
    /** What the response answers. */
    public enum Kind {
        SELECT_CONFIRMATION,
        OPERATE_CONFIRMATION,
        /** Rejects an operate because the selection that the station has just confirmed has ended, as it does if the select has operated. */
        SELECTION_END,
        TERMINATION
    }
}
