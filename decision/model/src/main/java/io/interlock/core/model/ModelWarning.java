package io.interlock.core.model;

/** A finding that does not invalidate a model but that an engineer should review. */
public record ModelWarning(Code code, String element, String message) {
    /** The stable key of a finding. */
    public enum Code {
        SOURCE_WITHOUT_SWITCH,
        VOLTAGE_MISMATCH,
        SYNCHRO_CHECK_IGNORED,
        SWITCH_OUTSIDE_STATION,
        UNCONNECTED_NODE,
        NO_SOURCE,
        NO_EARTHING_SWITCH
    }
}
