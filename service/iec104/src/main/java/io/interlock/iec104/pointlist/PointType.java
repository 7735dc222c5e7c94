package io.interlock.iec104.pointlist;

import io.interlock.iec104.asdu.AsduType;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.pointlist.ListedPoint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a station encodes a point. It uses the untagged ASDU type in an interrogation, and either type for events. */
public enum PointType implements ListedPoint.Type {
    /** A switch with two auxiliary contacts. */
    DOUBLE(AsduType.M_DP_NA_1, AsduType.M_DP_TB_1),
    /** A switch whose double point is on when it is open. */
    DOUBLE_INVERTED(AsduType.M_DP_NA_1, AsduType.M_DP_TB_1),
    /** A switch whose single point is on when it is closed. */
    SINGLE(AsduType.M_SP_NA_1, AsduType.M_SP_TB_1),
    /** A switch whose single point is on when it is open. */
    SINGLE_INVERTED(AsduType.M_SP_NA_1, AsduType.M_SP_TB_1),
    /** A switch with one single point for its closed contact and one for its open contact. */
    SINGLE_PAIR(AsduType.M_SP_NA_1, AsduType.M_SP_TB_1),
    FLOAT(AsduType.M_ME_NC_1, AsduType.M_ME_TF_1),
    SCALED(AsduType.M_ME_NB_1, AsduType.M_ME_TE_1),
    /** A measurement as a fraction of its range, from -1 to 1. */
    NORMALIZED(AsduType.M_ME_NA_1, AsduType.M_ME_TD_1),
    /** A single point that turns on when the station loses events. It is not part of the model. */
    OVERFLOW(AsduType.M_SP_NA_1, AsduType.M_SP_TB_1),
    /** A tap changer or setpoint command that the SCADA proxy relays. It is not monitored, so its ASDU types are unused. */
    PASS_THROUGH(AsduType.M_SP_NA_1, AsduType.M_SP_TB_1);

    private static final Map<String, PointType> BY_NAME = new HashMap<>();

    static {
        for (PointType type : values()) {
            BY_NAME.put(CsvTable.normalizeName(type.name()), type);
            BY_NAME.put(CsvTable.normalizeName(type.name() + " point"), type);
            for (AsduType asduType :
                    Arrays.stream(AsduType.values()).filter(type::isReportedAs).toList()) {
                BY_NAME.putIfAbsent(CsvTable.normalizeName(asduType.name()), type);
                BY_NAME.putIfAbsent(Integer.toString(asduType.getId()), type);
            }
        }
    }

    private final AsduType untaggedType;
    private final AsduType taggedType;

    PointType(AsduType untaggedType, AsduType taggedType) {
        this.untaggedType = untaggedType;
        this.taggedType = taggedType;
    }

    /** Accepts a constant's name, or the mnemonic or number of one of its ASDU types. */
    static @Nullable PointType findByName(String name) {
        return BY_NAME.get(Character.isLetter(name.charAt(0)) ? CsvTable.normalizeName(name) : name);
    }

    @Override
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public AsduType getUntaggedType() {
        return untaggedType;
    }

    public AsduType getTaggedType() {
        return taggedType;
    }

    @Override
    public boolean isSensor() {
        return this == FLOAT || this == SCALED || this == NORMALIZED;
    }

    @Override
    public boolean isInModel() {
        return this != OVERFLOW && this != PASS_THROUGH;
    }

    @Override
    public boolean showsTargetDuringTravel(boolean isClose) {
        return this == (isClose ? SINGLE_INVERTED : SINGLE);
    }

    public boolean isReportedAs(AsduType type) {
        return type == untaggedType || type == taggedType || (this == NORMALIZED && type == AsduType.M_ME_ND_1);
    }
}
