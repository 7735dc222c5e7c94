package io.interlock.iec104.pointlist;

import io.interlock.protocol.codec.CsvTable;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The process commands, each with its ASDU types with and without a time tag. */
public enum CommandKind {
    SINGLE("45 58 C_SC_NA_1 C_SC_TA_1"),
    DOUBLE("46 59 C_DC_NA_1 C_DC_TA_1"),
    STEP("47 60 C_RC_NA_1 C_RC_TA_1"),
    SETPOINT("48 49 50 61 62 63 C_SE_NA_1 C_SE_NB_1 C_SE_NC_1 C_SE_TA_1 C_SE_TB_1 C_SE_TC_1"),
    BITSTRING("51 64 C_BO_NA_1 C_BO_TA_1");

    private static final Map<String, CommandKind> BY_NAME = new HashMap<>();

    static {
        for (CommandKind kind : values()) {
            for (String name : (kind.name() + " " + kind.typeNames).split(" ", -1)) {
                BY_NAME.put(CsvTable.normalizeName(name), kind);
            }
        }
    }

    private final String typeNames;

    CommandKind(String typeNames) {
        this.typeNames = typeNames;
    }

    /** Returns null unless the type identification {@code typeId} is a process command. */
    public static @Nullable CommandKind findByTypeId(int typeId) {
        return BY_NAME.get(Integer.toString(typeId));
    }

    /** Accepts a constant's name, or the mnemonic or number of one of its ASDU types. */
    static @Nullable CommandKind findByName(String name) {
        return BY_NAME.get(CsvTable.normalizeName(name));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isSwitchCommand() {
        return this == SINGLE || this == DOUBLE;
    }
}
