package io.interlock.core.kernel.rules;

import io.interlock.core.format.SinceLevel;
import java.util.Arrays;
import java.util.List;

/** Why a command or dispatch is refused: one of the configurable rules, or a refusal that is always locked. */
public enum ReasonCode {
    ENERGIZE_EARTHED(RuleMode.LOCKED),
    EARTH_ENERGIZED(RuleMode.LOCKED),
    EARTH_NOT_ISOLATED(RuleMode.LOCKED),
    EARTH_BOUNDARY_LOAD(RuleMode.OVERRIDABLE),
    VOLTAGE_PRESENT(RuleMode.LOCKED),
    UNSYNCHRONIZED_PARALLEL(RuleMode.LOCKED),
    DISCONNECTOR_UNDER_LOAD(RuleMode.LOCKED),
    DISCONNECTOR_IN_TRAVEL(RuleMode.LOCKED),
    DISCONNECTOR_CHARGING(RuleMode.OVERRIDABLE),
    LOAD_INTERRUPTION(RuleMode.OVERRIDABLE),
    NETWORK_SPLIT(RuleMode.OVERRIDABLE),
    @SinceLevel(value = 2, fallback = "DISCONNECTOR_IN_TRAVEL")
    BYPASS_REMOVAL(RuleMode.OVERRIDABLE),
    EARTH_SPREAD(RuleMode.DO_NOT_CHECK),
    UNDEFINED_AREA(RuleMode.DO_NOT_CHECK),
    POSITION_UNKNOWN,
    ALREADY_IN_POSITION,
    DEVICE_RESERVED,
    PERMIT_CONFLICT,
    TAGGED,
    PERMIT_EXPIRED,
    PERMIT_USED,
    PERMIT_CANCELLED,
    SECTION_CHANGED,
    /** The station has never reported its clock, so a command cannot carry a deadline. */
    UNDELIVERABLE,
    /** An opening voided the permit. */
    @SinceLevel(2)
    PERMIT_PREEMPTED,
    /** The model does not say whether the device is an earthing switch. */
    @SinceLevel(2)
    KIND_UNCONFIRMED;

    /** The codes that have a configurable mode. */
    public static final List<ReasonCode> RULES =
            Arrays.stream(values()).filter(ReasonCode::isRule).toList();

    private final boolean rule;
    private final RuleMode defaultMode;

    ReasonCode(RuleMode defaultMode) {
        this.rule = true;
        this.defaultMode = defaultMode;
    }

    ReasonCode() {
        this.rule = false;
        this.defaultMode = RuleMode.LOCKED;
    }

    public boolean isRule() {
        return rule;
    }

    /** Returns true for the rules that protect supply, not people or equipment. */
    public boolean isSupplyRule() {
        return this == LOAD_INTERRUPTION || this == NETWORK_SPLIT;
    }

    /** Returns true for the rules of openings, which count only if they hold for every value of the unknown readings. */
    public boolean isOpeningRule() {
        return isSupplyRule() || this == BYPASS_REMOVAL;
    }

    public RuleMode getDefaultMode() {
        return defaultMode;
    }
}
