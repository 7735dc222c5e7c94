package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;

/** The last clause of a refusal: what the operator can do about its cause. It is advice; each further command is checked. */
public final class Remedies {
    private Remedies() {}

    /** Returns the clause for a certain violation of {@code code}, with its leading semicolon, or "" if there is none. */
    public static String getClause(ReasonCode code) {
        return switch (code) {
            case ENERGIZE_EARTHED, EARTH_SPREAD -> "; that earth must be removed first, once no work relies on it";
            case EARTH_ENERGIZED -> "; open the breakers and then the disconnectors at every end first";
            case EARTH_NOT_ISOLATED ->
                "; an earth needs an open disconnector on every such path, not only an open breaker";
            case EARTH_BOUNDARY_LOAD ->
                "; have the load isolated on its own side, then request an override if the rule allows one";
            case VOLTAGE_PRESENT -> "; isolate its source or, if the sensor has failed, have it taken out of service";
            case UNSYNCHRONIZED_PARALLEL ->
                "; join them with a synchronizing close of a synchro-check breaker, or de-energize one first";
            case DISCONNECTOR_UNDER_LOAD ->
                "; open the circuit's breaker first or, for a busbar transfer, close the coupler";
            case DISCONNECTOR_IN_TRAVEL, BYPASS_REMOVAL -> "; wait until that disconnector reports its end position";
            case DISCONNECTOR_CHARGING -> "; open a breaker in series with it first";
            case LOAD_INTERRUPTION -> "; connect another supply first";
            case NETWORK_SPLIT -> "; close another connection between them first";
            case UNDEFINED_AREA -> "; have its readings checked on site";
            case POSITION_UNKNOWN -> "; wait for a valid reading";
            case DEVICE_RESERVED, PERMIT_CONFLICT -> "; wait until that permit has ended";
            case TAGGED -> "; each owner must remove the tag first";
            case PERMIT_EXPIRED, PERMIT_CANCELLED, PERMIT_PREEMPTED, SECTION_CHANGED -> "; request a new permit";
            case KIND_UNCONFIRMED -> "; set its kind in the import overlay";
            case UNDELIVERABLE -> "; restore the station's link first";
            case ALREADY_IN_POSITION, UNRECOGNIZED, PERMIT_USED, ADDRESS_UNVERIFIED, SHADOW_MODE -> "";
        };
    }
}
