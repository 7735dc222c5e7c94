package io.interlock.core.rules;

import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.Witness;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.OutstandingCommand;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.search.WhatIf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that would gain a violation if a new command were outstanding too. */
final class ConflictFinder {
    /** One conflict refuses the command. A few more help the operator; thousands would only fill the log. */
    private static final int MAX_CONFLICTS = 4;

    private final WhatIf whatIf;
    private final TopologyState state;
    private final RuleModes modes;
    private final Movement movement;
    private final WitnessSearch search;

    /** {@code permit} gains the violation in {@code finding}. */
    record PermitConflict(OutstandingCommand permit, Finding finding) {}

    ConflictFinder(WhatIf whatIf, RuleModes modes, Movement movement, WitnessSearch search) {
        this.whatIf = whatIf;
        this.state = whatIf.getState();
        this.modes = modes;
        this.movement = movement;
        this.search = search;
    }

    List<PermitConflict> findConflicts() {
        List<PermitConflict> conflicts = new ArrayList<>();
        if (!state.hasOutstandingCommands()) {
            return conflicts;
        }
        boolean includeEarthColor =
                modes.isCheckedAnywhere(ReasonCode.EARTH_SPREAD) || modes.isCheckedAnywhere(ReasonCode.UNDEFINED_AREA);
        for (int device : Influence.findPermitDevices(whatIf, movement, includeEarthColor)) {
            for (OutstandingCommand permit : state.getOutstanding(device)) {
                Finding finding =
                        permit.unprotected() || conflicts.size() == MAX_CONFLICTS ? null : findGainedViolation(permit);
                if (finding != null) {
                    conflicts.add(new PermitConflict(permit, finding));
                }
            }
        }
        return conflicts;
    }

    private @Nullable Finding findGainedViolation(OutstandingCommand outstanding) {
        Movement permit = Movement.of(state.getModel(), outstanding.command());
        for (ReasonCode rule : ApplicableRules.listRules(permit)) {
            RuleMode mode = modes.getMode(rule, state.getModel(), permit.device());
            if (mode == RuleMode.LOCKED || (mode == RuleMode.OVERRIDABLE && !rule.isSupplyRule())) {
                Condition gain = switch (rule) {
                    case LOAD_INTERRUPTION, NETWORK_SPLIT -> createSupplyGain(permit, rule);
                    case UNDEFINED_AREA -> Condition.of(gainsUndefinedArea(permit));
                    default -> createHazardGain(permit, rule);
                };
                Witness witness = search.findWitness(gain);
                if (witness != null) {
                    return new Finding(rule, gain, witness);
                }
            }
        }
        return null;
    }

    /** In one world, {@code permit} violates {@code rule} with the device moved and not with it unmoved. */
    private Condition createHazardGain(Movement permit, ReasonCode rule) {
        Condition moved = createHazardViolation(permit, rule, movement.isClose());
        if (search.isRefutedByBounds(moved)) {
            return Condition.of(false);
        }
        Condition unmoved = createHazardViolation(permit, rule, !movement.isClose());
        return Condition.allOf(moved.requireCause(movement, false), Condition.not(unmoved));
    }

    private Condition createHazardViolation(Movement permit, ReasonCode rule, boolean deviceClosed) {
        // The possible graph follows the readings, so it keeps a device that is about to open.
        Overlay possible = Overlay.ALL_ACTIVE.withPosition(movement.device(), deviceClosed || !movement.isClose());
        return new HazardRules(whatIf, permit, Overlay.EMPTY.withPosition(movement.device(), deviceClosed), possible)
                .createViolation(rule);
    }

    private Condition createSupplyGain(Movement permit, ReasonCode rule) {
        Witness existing = search.findWitness(new SupplyRules(whatIf, permit, null).createViolation(rule));
        return existing != null && existing.isProven()
                ? Condition.of(false)
                : new SupplyRules(whatIf, permit, movement).createViolation(rule);
    }

    private boolean gainsUndefinedArea(Movement permit) {
        Overlay unmoved = point -> point == movement.device() ? state.getPointState(point) : PointState.UNCERTAIN;
        return UndefinedAreaRule.findViolation(whatIf, permit, Overlay.EMPTY) != null
                && UndefinedAreaRule.findViolation(whatIf, permit, unmoved) == null;
    }
}
