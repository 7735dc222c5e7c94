package io.interlock.dnp3.application;

/** The status bits of each response, in their order on the wire. */
public enum InternalIndication {
    BROADCAST,
    CLASS_1_EVENTS,
    CLASS_2_EVENTS,
    CLASS_3_EVENTS,
    NEED_TIME,
    LOCAL_CONTROL,
    DEVICE_TROUBLE,
    DEVICE_RESTART,
    FUNCTION_NOT_SUPPORTED,
    OBJECT_UNKNOWN,
    PARAMETER_ERROR,
    EVENT_BUFFER_OVERFLOW,
    ALREADY_EXECUTING,
    CONFIGURATION_CORRUPT;

    /** Returns the index of the point in {@link ObjectVariation#INTERNAL_INDICATIONS}. */
    public int getIndex() {
        return ordinal();
    }

    public int getMask() {
        return 1 << getIndex();
    }
}
