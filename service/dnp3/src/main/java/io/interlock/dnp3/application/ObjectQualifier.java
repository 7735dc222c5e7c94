package io.interlock.dnp3.application;

/** The octet of an object header that says how the header counts its objects, and what precedes each of them. */
public record ObjectQualifier(int code) {
    public static final ObjectQualifier RANGE_8 = new ObjectQualifier(0x00);
    public static final ObjectQualifier RANGE_16 = new ObjectQualifier(0x01);
    public static final ObjectQualifier ALL_POINTS = new ObjectQualifier(0x06);
    public static final ObjectQualifier COUNT_8 = new ObjectQualifier(0x07);
    public static final ObjectQualifier INDEXED_8 = new ObjectQualifier(0x17);
    public static final ObjectQualifier INDEXED_16 = new ObjectQualifier(0x28);

    private static final int MAX_START_STOP_CODE = 2;
    private static final int MIN_COUNT_CODE = 7;
    private static final int MAX_COUNT_CODE = 9;
    private static final int FREE_FORMAT_CODE = 11;
    private static final int MAX_INDEX_PREFIX_CODE = 3;
    private static final int MAX_SIZE_PREFIX_CODE = 6;

    /** Returns false for virtual addresses and for reserved codes. */
    boolean isSupported() {
        if (hasStartAndStop() || getRangeCode() == ALL_POINTS.code) {
            return getPrefixCode() == 0;
        }
        return getRangeCode() == FREE_FORMAT_CODE
                ? hasSizePrefix()
                : getRangeCode() >= MIN_COUNT_CODE
                        && getRangeCode() <= MAX_COUNT_CODE
                        && getPrefixCode() <= MAX_INDEX_PREFIX_CODE;
    }

    public boolean hasStartAndStop() {
        return getRangeCode() <= MAX_START_STOP_CODE;
    }

    boolean hasIndexPrefix() {
        return getPrefixCode() > 0 && getPrefixCode() <= MAX_INDEX_PREFIX_CODE;
    }

    /** Returns true if the objects are counted, and have no index. */
    public boolean hasOnlyCount() {
        return getPrefixCode() == 0 && getRangeCode() >= MIN_COUNT_CODE;
    }

    public boolean hasSizePrefix() {
        return getPrefixCode() > MAX_INDEX_PREFIX_CODE && getPrefixCode() <= MAX_SIZE_PREFIX_CODE;
    }

    /** Returns the size of the count, or that of the start and of the stop index. */
    public int getRangeFieldBytes() {
        if (hasStartAndStop()) {
            return 1 << getRangeCode();
        }
        if (getRangeCode() == FREE_FORMAT_CODE) {
            return 1;
        }
        return getRangeCode() == ALL_POINTS.code ? 0 : 1 << (getRangeCode() - MIN_COUNT_CODE);
    }

    public int getPrefixBytes() {
        return getPrefixCode() == 0 ? 0 : 1 << ((getPrefixCode() - 1) % MAX_INDEX_PREFIX_CODE);
    }

    private int getRangeCode() {
        return code & 0x0F;
    }

    private int getPrefixCode() {
        return code >>> 4;
    }

    @Override
    public String toString() {
        return "qualifier 0x%02X".formatted(code);
    }
}
