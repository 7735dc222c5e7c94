package io.interlock.core.explain;

import io.interlock.core.api.ReasonCode;

/** What each code guards against, in an operator's words and without names. */
public final class Hazards {
    private Hazards() {}

    /** Returns the words that complete "this could". */
    public static String getHazard(ReasonCode code) {
        return switch (code) {
            case ENERGIZE_EARTHED -> "energize an earthed section";
            case EARTH_ENERGIZED, VOLTAGE_PRESENT -> "earth a live section";
            case EARTH_NOT_ISOLATED -> "leave an earth without isolation";
            case EARTH_BOUNDARY_LOAD -> "earth a load that can back-feed";
            case UNSYNCHRONIZED_PARALLEL -> "join two unsynchronized networks";
            case UNPROVEN_ISLAND -> "close onto a running island out of phase";
            case DISCONNECTOR_UNDER_LOAD -> "move a disconnector under load";
            case DISCONNECTOR_IN_TRAVEL, BYPASS_REMOVAL -> "load a moving disconnector";
            case DISCONNECTOR_CHARGING -> "switch charging current";
            case LOAD_INTERRUPTION -> "interrupt supply";
            case NETWORK_SPLIT -> "split the network";
            case EARTH_SPREAD -> "extend an earthed zone";
            case UNDEFINED_AREA -> "connect a section of undefined state";
            case WITHDRAWN_CIRCUIT -> "energize a withdrawn circuit";
            case BRANCH_OVERLOAD -> "overload a line or transformer";
            case TAGGED -> "defeat a safety tag";
            case POSITION_UNKNOWN -> "move a switch of unknown position";
            case KIND_UNCONFIRMED -> "move an earthing switch";
            case ADDRESS_UNVERIFIED -> "move the wrong switch";
            case DEVICE_RESERVED, PERMIT_CONFLICT -> "conflict with another permit";
            case PERMIT_EXPIRED, PERMIT_USED, PERMIT_CANCELLED, PERMIT_PREEMPTED, SECTION_CHANGED ->
                "rely on an outdated check";
            case ALREADY_IN_POSITION, SHADOW_MODE, UNDELIVERABLE -> "not move the switch";
            case UNRECOGNIZED -> "violate a rule";
        };
    }
}
