package io.interlock.core.explain;

import io.interlock.core.api.ReasonCode;

/** What an operator can do about a certain violation. It is advice; each further command is checked. */
public final class Remedies {
    private Remedies() {}

    public static String getRemedy(ReasonCode code) {
        return switch (code) {
            case ENERGIZE_EARTHED, EARTH_SPREAD -> "have that earth removed once no work relies on it";
            case EARTH_ENERGIZED -> "first open the breakers, then the disconnectors, at every end";
            case EARTH_NOT_ISOLATED -> "first open a disconnector on every such path";
            case EARTH_BOUNDARY_LOAD -> "have the load isolated on its own side";
            case VOLTAGE_PRESENT -> "isolate its source or, if the sensor has failed, have it taken out of service";
            case UNSYNCHRONIZED_PARALLEL -> "join them by a synchronizing close, or de-energize one";
            case UNPROVEN_ISLAND -> "disconnect that source first, or its load 3 s before";
            case DISCONNECTOR_UNDER_LOAD ->
                "open the circuit's breaker first or, for a busbar transfer, close the coupler";
            case DISCONNECTOR_IN_TRAVEL, BYPASS_REMOVAL, POSITION_UNKNOWN, UNDEFINED_AREA ->
                "have the readings checked on site";
            case DISCONNECTOR_CHARGING -> "de-energize it with a breaker first";
            case LOAD_INTERRUPTION -> "connect another supply first";
            case NETWORK_SPLIT -> "close another connection first";
            case ALREADY_IN_POSITION -> "check that you selected the right switch";
            case DEVICE_RESERVED, PERMIT_CONFLICT -> "have the permit used or cancelled";
            case WITHDRAWN_CIRCUIT -> "have that switch released once its circuit is safe";
            case BRANCH_OVERLOAD -> "reduce its flow or connect a parallel path first";
            case TAGGED -> "ask each owner to remove the tag";
            case PERMIT_EXPIRED, PERMIT_CANCELLED, PERMIT_PREEMPTED, SECTION_CHANGED -> "request a new permit";
            case PERMIT_USED -> "check the switch's position before you request another";
            case KIND_UNCONFIRMED -> "have its kind set in the import overlay";
            case UNDELIVERABLE -> "have the station's link restored";
            case ADDRESS_UNVERIFIED -> "have two operators verify its address";
            case SHADOW_MODE -> "switch it from the SCADA";
            case UNRECOGNIZED -> "upgrade the client";
        };
    }
}
