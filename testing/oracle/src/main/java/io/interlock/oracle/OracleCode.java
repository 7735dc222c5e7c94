package io.interlock.oracle;

import java.util.Arrays;
import java.util.List;

/** The reason codes that the oracle decides, under their names in the API. */
public enum OracleCode {
    ENERGIZE_EARTHED,
    EARTH_ENERGIZED,
    EARTH_NOT_ISOLATED,
    EARTH_BOUNDARY_LOAD,
    VOLTAGE_PRESENT,
    UNSYNCHRONIZED_PARALLEL,
    DISCONNECTOR_UNDER_LOAD,
    DISCONNECTOR_IN_TRAVEL,
    DISCONNECTOR_CHARGING,
    LOAD_INTERRUPTION,
    NETWORK_SPLIT,
    BYPASS_REMOVAL,
    EARTH_SPREAD,
    UNDEFINED_AREA,
    UNPROVEN_ISLAND,
    TAGGED,
    POSITION_UNKNOWN,
    ALREADY_IN_POSITION,
    DEVICE_RESERVED,
    KIND_UNCONFIRMED,
    PERMIT_CONFLICT;

    /** The mode of a rule. */
    public enum Mode {
        DO_NOT_CHECK,
        OVERRIDABLE,
        LOCKED
    }

    public static final List<OracleCode> RULES = List.of(Arrays.copyOf(values(), TAGGED.ordinal() + 1));

    /** The rules that forbid reaching a state, whatever the moment at which a device moves. */
    public static final List<OracleCode> STATE_RULES =
            List.of(ENERGIZE_EARTHED, EARTH_NOT_ISOLATED, DISCONNECTOR_IN_TRAVEL);

    public boolean isOpeningRule() {
        return this == LOAD_INTERRUPTION || this == NETWORK_SPLIT || this == BYPASS_REMOVAL;
    }

    public boolean isDefinedOnOneWorld() {
        return RULES.contains(this) && !isOpeningRule() && this != UNDEFINED_AREA;
    }

    Mode getDefaultMode() {
        return switch (this) {
            case EARTH_BOUNDARY_LOAD,
                    DISCONNECTOR_CHARGING,
                    LOAD_INTERRUPTION,
                    NETWORK_SPLIT,
                    BYPASS_REMOVAL,
                    UNPROVEN_ISLAND -> Mode.OVERRIDABLE;
            case EARTH_SPREAD, UNDEFINED_AREA -> Mode.DO_NOT_CHECK;
            default -> Mode.LOCKED;
        };
    }
}
