package io.interlock.core.kernel.rules;

import static java.util.Objects.requireNonNull;

import io.interlock.core.format.SinceLevel;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Why a command or dispatch is refused: one of the configurable rules, or a refusal that is always locked. */
public enum ReasonCode {
    ENERGIZE_EARTHED(RuleMode.LOCKED, new EnergizeEarthedRule()),
    EARTH_ENERGIZED(RuleMode.LOCKED, new EarthEnergizedRule()),
    EARTH_NOT_ISOLATED(RuleMode.LOCKED, new EarthNotIsolatedRule()),
    EARTH_BOUNDARY_LOAD(RuleMode.OVERRIDABLE, new EarthBoundaryLoadRule()),
    VOLTAGE_PRESENT(RuleMode.LOCKED, new VoltagePresentRule()),
    UNSYNCHRONIZED_PARALLEL(RuleMode.LOCKED, new UnsynchronizedParallelRule()),
    DISCONNECTOR_UNDER_LOAD(RuleMode.LOCKED, new DisconnectorUnderLoadRule()),
    DISCONNECTOR_IN_TRAVEL(RuleMode.LOCKED, new DisconnectorInTravelRule()),
    DISCONNECTOR_CHARGING(RuleMode.OVERRIDABLE, new DisconnectorChargingRule()),
    LOAD_INTERRUPTION(RuleMode.OVERRIDABLE, new LoadInterruptionRule()),
    NETWORK_SPLIT(RuleMode.OVERRIDABLE, new NetworkSplitRule()),
    @SinceLevel(value = 2, fallback = "DISCONNECTOR_IN_TRAVEL")
    BYPASS_REMOVAL(RuleMode.OVERRIDABLE, new BypassRemovalRule()),
    EARTH_SPREAD(RuleMode.DO_NOT_CHECK, new EarthSpreadRule()),
    UNDEFINED_AREA(RuleMode.DO_NOT_CHECK, new UndefinedAreaRule()),
    POSITION_UNKNOWN,
    ALREADY_IN_POSITION,
    DEVICE_RESERVED,
    PERMIT_CONFLICT,
    /** A do-not-operate tag, or a hold. */
    TAGGED(RuleMode.LOCKED, new HoldRule()),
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
            Arrays.stream(values()).filter(code -> code.rule != null).toList();

    @SuppressWarnings("ImmutableEnumChecker") // Each rule is a record without components.
    private final @Nullable Rule rule;

    private final RuleMode defaultMode;

    ReasonCode(RuleMode defaultMode, @Nullable Rule rule) {
        this.rule = rule;
        this.defaultMode = defaultMode;
    }

    ReasonCode() {
        this(RuleMode.LOCKED, null);
    }

    /** Returns whether this code has a configurable mode. */
    public boolean isRule() {
        return rule != null && this != TAGGED;
    }

    /** Returns the rule of one of the {@link #CHECKED_CODES}. */
    public Rule getRule() {
        return requireNonNull(rule);
    }

    /** Returns true for the rules of openings, which count only if they hold for every value of the unknown readings. */
    public boolean isOpeningRule() {
        return this == LOAD_INTERRUPTION || this == NETWORK_SPLIT || this == BYPASS_REMOVAL;
    }

    public RuleMode getDefaultMode() {
        return defaultMode;
    }
}
