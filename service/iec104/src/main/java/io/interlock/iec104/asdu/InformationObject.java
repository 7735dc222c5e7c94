package io.interlock.iec104.asdu;

/**
 * The octets of one information object, each field as an unsigned little-endian number. A field that the {@link
 * AsduType} lacks is 0.
 *
 * @param value the first element: SIQ, DIQ, NVA, SVA, a float's bits, SCO, DCO, COI or QOI
 * @param quality the separate quality descriptor (QDS) of a measurement
 * @param timeTag see {@link TimeTag}
 */
public record InformationObject(int address, int value, int quality, long timeTag) {
    public static final int DOUBLE_INTERMEDIATE = 0;
    public static final int DOUBLE_OFF = 1;
    public static final int DOUBLE_ON = 2;
    public static final int DOUBLE_INDETERMINATE = 3;

    /** The value of a normalized measurement that would stand for 1. */
    public static final double NORMALIZED_RANGE = 32_768;

    /** The IV bit of a SIQ, DIQ or QDS. */
    public static final int INVALID = 0x80;

    /** The S/E bit of a command. */
    public static final int SELECT = 0x80;

    /** The offset of the qualifier (QU) in a command. */
    public static final int COMMAND_QUALIFIER_SHIFT = 2;

    /** IV (invalid), NT (not topical), SB (substituted) and BL (blocked). */
    private static final int QUALITY_MASK = 0xF0;

    /** OV exists only in a QDS. In a SIQ or DIQ this bit is part of the state. */
    private static final int OVERFLOW = 0x01;

    /** Returns the state of a single point or command. */
    public boolean isOn() {
        return (value & 1) != 0;
    }

    /** Returns the state of a double point or command. */
    public int getDoubleState() {
        return value & 3;
    }

    public boolean isSelect() {
        return (value & SELECT) != 0;
    }

    public boolean hasGoodQuality(AsduType type) {
        return type == AsduType.M_ME_ND_1
                || (type.hasQualityOctet ? quality & (QUALITY_MASK | OVERFLOW) : value & QUALITY_MASK) == 0;
    }
}
