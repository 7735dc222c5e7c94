package io.interlock.core.api.telemetry;

/** A station's statement about a dispatched command. */
public enum CommandStatus {
    /** The station accepted the command before its deadline. */
    ACKNOWLEDGED,
    /** The command did not and never will move the device. It may follow {@link #ACKNOWLEDGED}. */
    NOT_EXECUTED,
    /** The station cannot tell, for example because the command names another epoch. */
    UNKNOWN
}
