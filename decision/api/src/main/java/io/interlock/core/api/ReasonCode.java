package io.interlock.core.api;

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
    /** A do-not-operate tag, or a hold. */
    TAGGED(RuleMode.LOCKED),
    PERMIT_EXPIRED,
    PERMIT_USED,
    PERMIT_CANCELLED,
    SECTION_CHANGED,
    /** Nobody has verified the device's IEC 60870-5-104 addresses, or they are suspect. */
    @SinceLevel(2)
    ADDRESS_UNVERIFIED,
    /** The service sends no command to this station. */
    @SinceLevel(2)
    SHADOW_MODE,
    /** The station has never reported its clock, so a command cannot carry a deadline. */
    UNDELIVERABLE,
    /** An opening voided the permit. */
    @SinceLevel(2)
    PERMIT_PREEMPTED,
    /** The model does not say whether the device is an earthing switch. */
    @SinceLevel(2)
    KIND_UNCONFIRMED,
    /** A close may energize a circuit with a withdrawn release. The decider checks it, since it has no formula. */
    @SinceLevel(5)
    WITHDRAWN_CIRCUIT(RuleMode.OVERRIDABLE, false),
    /** A close may join an island that a grid-following source keeps alive, and that no sensor observes. */
    @SinceLevel(5)
    UNPROVEN_ISLAND(RuleMode.OVERRIDABLE),
    /** A command takes a branch above its rating, or adds to an overload. The decider checks it. It is approximate, so it cannot be LOCKED. */
    @SinceLevel(5)
    BRANCH_OVERLOAD(RuleMode.OVERRIDABLE, false),
    /** Never sent: the client's substitute for a code that is newer than itself. */
    @SinceLevel(3)
    UNRECOGNIZED;

    /** The codes that have a configurable mode. */
    public static final List<ReasonCode> RULES =
            Arrays.stream(values()).filter(ReasonCode::isRule).toList();

    /** The rules that forbid reaching a state, whichever close completes it. */
    public static final List<ReasonCode> STATE_RULES =
            List.of(ENERGIZE_EARTHED, EARTH_NOT_ISOLATED, DISCONNECTOR_IN_TRAVEL);

    /** The codes that have a formula, all of which the kernel checks. */
    public static final List<ReasonCode> CHECKED_CODES =
            Arrays.stream(values()).filter(code -> code.hasFormula).toList();

    private final boolean hasFormula;

    private final RuleMode defaultMode;

    ReasonCode(RuleMode defaultMode) {
        this(defaultMode, true);
    }

    ReasonCode() {
        this(RuleMode.LOCKED, false);
    }

    ReasonCode(RuleMode defaultMode, boolean hasFormula) {
        this.defaultMode = defaultMode;
        this.hasFormula = hasFormula;
    }

    /** Returns whether this code has a configurable mode. */
    public boolean isRule() {
        return (hasFormula && this != TAGGED) || this == WITHDRAWN_CIRCUIT || this == BRANCH_OVERLOAD;
    }

    /** Returns true for the kernel's rules of openings, which count only if they hold for every value of the unknown readings. */
    public boolean isOpeningRule() {
        return this == LOAD_INTERRUPTION || this == NETWORK_SPLIT || this == BYPASS_REMOVAL;
    }

    public RuleMode getDefaultMode() {
        return defaultMode;
    }
}
