package io.interlock.dnp3.application;

import java.util.OptionalLong;

/**
 * A static value or an event of an input point.
 *
 * @param value 0 or 1 for a binary input. For a double-bit input, 0 is intermediate, 1 off, 2 on and 3 indeterminate
 * @param flags the quality bits, without those of the state
 * @param epochMs the time of an event by the outstation's clock, if it has one
 */
public record InputValue(Kind kind, long index, boolean isEvent, double value, int flags, OptionalLong epochMs) {
    public static final int ONLINE = 0x01;
    public static final int RESTART = 0x02;
    public static final int COMMUNICATION_LOST = 0x04;
    public static final int REMOTE_FORCED = 0x08;
    public static final int LOCAL_FORCED = 0x10;

    /** Of a binary or double-bit input. */
    public static final int CHATTER_FILTER = 0x20;

    /** Of an analog input. */
    public static final int OVER_RANGE = 0x20;

    /** Of an analog input. */
    public static final int REFERENCE_ERROR = 0x40;

    /** Each kind numbers its points separately. */
    public enum Kind {
        BINARY,
        DOUBLE_BIT,
        ANALOG
    }
}
