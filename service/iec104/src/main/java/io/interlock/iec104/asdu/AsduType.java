package io.interlock.iec104.asdu;

import org.jspecify.annotations.Nullable;

/** The supported type identifications, named as in the standard, with the layout of their information elements. */
public enum AsduType {
    /** Single point. */
    M_SP_NA_1(1, 1, false, false),
    /** Double point. */
    M_DP_NA_1(3, 1, false, false),
    /** Normalized measurement. */
    M_ME_NA_1(9, 2, true, false),
    /** Scaled measurement. */
    M_ME_NB_1(11, 2, true, false),
    /** Floating-point measurement. */
    M_ME_NC_1(13, 4, true, false),
    /** Normalized measurement without quality descriptor. */
    M_ME_ND_1(21, 2, false, false),
    /** Single point with time tag. */
    M_SP_TB_1(30, 1, false, true),
    /** Double point with time tag. */
    M_DP_TB_1(31, 1, false, true),
    /** Normalized measurement with time tag. */
    M_ME_TD_1(34, 2, true, true),
    /** Scaled measurement with time tag. */
    M_ME_TE_1(35, 2, true, true),
    /** Floating-point measurement with time tag. */
    M_ME_TF_1(36, 4, true, true),
    /** Single command. */
    C_SC_NA_1(45, 1, false, false),
    /** Double command. */
    C_DC_NA_1(46, 1, false, false),
    /** Single command with time tag. */
    C_SC_TA_1(58, 1, false, true),
    /** Double command with time tag. */
    C_DC_TA_1(59, 1, false, true),
    /** End of initialization. */
    M_EI_NA_1(70, 1, false, false),
    /** Interrogation command. */
    C_IC_NA_1(100, 1, false, false),
    /** Read command. */
    C_RD_NA_1(102, 0, false, false),
    /** Clock synchronization command. */
    C_CS_NA_1(103, 0, false, true);

    private static final @Nullable AsduType[] BY_ID = new AsduType[256];

    static {
        for (AsduType type : values()) {
            BY_ID[type.id] = type;
        }
    }

    final int valueBytes;
    final boolean hasQualityOctet;
    final boolean hasTimeTag;
    private final int id;

    AsduType(int id, int valueBytes, boolean hasQualityOctet, boolean hasTimeTag) {
        this.id = id;
        this.valueBytes = valueBytes;
        this.hasQualityOctet = hasQualityOctet;
        this.hasTimeTag = hasTimeTag;
    }

    static @Nullable AsduType findById(int id) {
        return BY_ID[id];
    }

    public int getId() {
        return id;
    }

    public boolean hasTimeTag() {
        return hasTimeTag;
    }

    /** Returns true for a position or measurement. */
    public boolean isProcessValue() {
        return id < C_SC_NA_1.id;
    }

    public boolean isSwitchCommand() {
        return this == C_SC_NA_1 || this == C_DC_NA_1 || this == C_SC_TA_1 || this == C_DC_TA_1;
    }

    /** Returns the number of individually addressed objects that fit in one ASDU. */
    public int getMaxObjectCount() {
        return (AsduCodec.MAX_BYTES - AsduCodec.HEADER_BYTES) / (AsduCodec.ADDRESS_BYTES + getElementBytes());
    }

    int getElementBytes() {
        return valueBytes + (hasQualityOctet ? 1 : 0) + (hasTimeTag ? TimeTag.BYTES : 0);
    }
}
