package io.interlock.iec104.pointlist;

import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import java.util.Locale;

/** How a station encodes the command to a switch. */
public enum CommandType {
    DOUBLE(AsduType.C_DC_NA_1, AsduType.C_DC_TA_1, InformationObject.DOUBLE_OFF, InformationObject.DOUBLE_ON),
    /** A double command whose state "on" opens the switch. */
    DOUBLE_INVERTED(AsduType.C_DC_NA_1, AsduType.C_DC_TA_1, InformationObject.DOUBLE_ON, InformationObject.DOUBLE_OFF),
    SINGLE(AsduType.C_SC_NA_1, AsduType.C_SC_TA_1, 0, 1);

    private final AsduType untaggedType;
    private final AsduType taggedType;
    private final int openState;
    private final int closeState;

    CommandType(AsduType untaggedType, AsduType taggedType, int openState, int closeState) {
        this.untaggedType = untaggedType;
        this.taggedType = taggedType;
        this.openState = openState;
        this.closeState = closeState;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public AsduType getAsduType(boolean hasTimeTag) {
        return hasTimeTag ? taggedType : untaggedType;
    }

    /** Returns the state bits of a command, as {@link InformationObject#getDoubleState} reads them. */
    public int encodeState(boolean isClose) {
        return isClose ? closeState : openState;
    }
}
