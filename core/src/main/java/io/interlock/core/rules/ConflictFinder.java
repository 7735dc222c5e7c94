package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;

import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.Witness;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.OutstandingCommand;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.search.WhatIf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that would gain a violation if a new command were outstanding too. */
final class ConflictFinder {
    /** Enough for a connected silent area of about 180 stations. Beyond it, no permit can be shown to stay safe. */
    private static final long INFLUENCE_STEP_BUDGET = 100_000;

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

    /** Returns the first conflict that has a proven witness or, failing that, one that could not be excluded. */
    @Nullable
    PermitConflict findConflict() {
        if (!state.hasOutstandingCommands()) {
            return null;
        }
        PermitConflict unproven = null;
        boolean includeEarthColor =
                modes.isCheckedAnywhere(ReasonCode.EARTH_SPREAD) || modes.isCheckedAnywhere(ReasonCode.UNDEFINED_AREA);
        int[] devices = whatIf.getPathSearch()
                .runWithin(
                        INFLUENCE_STEP_BUDGET,
                        () -> Influence.findPermitDevices(whatIf, movement, includeEarthColor),
                        () -> {
                            search.spendBudget();
                            return state.listOutstandingDevices();
                        });
        for (int device : devices) {
            for (OutstandingCommand permit : state.getOutstanding(device)) {
                Finding finding = permit.unprotected() ? null : findGainedViolation(permit);
                if (finding != null && finding.witness().isProven()) {
                    return new PermitConflict(permit, finding);
                }
                unproven = unproven == null && finding != null ? new PermitConflict(permit, finding) : unproven;
                if (unproven != null && search.isBudgetSpent()) {
                    return unproven;
                }
            }
        }
        return unproven;
    }

    private @Nullable Finding findGainedViolation(OutstandingCommand outstanding) {
        Movement permit = Movement.of(state.getModel(), outstanding.command());
        Finding best = null;
        for (ReasonCode rule : ApplicableRules.listRules(permit)) {
            RuleMode mode = modes.getMode(rule, state.getModel(), permit.device());
            if (mode == RuleMode.LOCKED || (mode == RuleMode.OVERRIDABLE && !rule.isSupplyRule())) {
                if (search.isBudgetSpent()) {
                    return Finding.selectStronger(best, new Finding(rule, Condition.of(true), Witness.UNPROVEN));
                }
                Finding finding = switch (rule) {
                    case LOAD_INTERRUPTION, NETWORK_SPLIT ->
                        Finding.searchAny(rule, List.of(createSupplyGain(permit, rule)), search);
                    case UNDEFINED_AREA ->
                        Finding.searchAny(rule, List.of(Condition.of(gainsUndefinedArea(permit))), search);
                    default -> findHazardGain(permit, rule);
                };
                best = Finding.selectStronger(best, finding);
                if (Finding.endsSearch(best, search)) {
                    break;
                }
            }
        }
        return best;
    }

    /** In one world, {@code permit} violates {@code rule} with the device moved and not with it unmoved. */
    private @Nullable Finding findHazardGain(Movement permit, ReasonCode rule) {
        List<Condition> moved = listHazardViolations(permit, rule, movement.isClose());
        List<Condition> unmoved = List.of();
        Finding best = null;
        for (int index = 0; index < moved.size() && !Finding.endsSearch(best, search); index++) {
            Condition violation = moved.get(index);
            if (!search.isRefutedByBounds(violation)) {
                unmoved = unmoved.isEmpty() ? listHazardViolations(permit, rule, !movement.isClose()) : unmoved;
                Condition gain = allOf(violation, not(anyOf(unmoved.toArray(Condition[]::new))));
                Witness witness = search.findWitness(
                        allOf(violation, not(unmoved.get(index))),
                        unmoved.stream().map(Condition::not).toList());
                best = Finding.selectStronger(best, witness == null ? null : new Finding(rule, gain, witness));
            }
        }
        return best;
    }

    private List<Condition> listHazardViolations(Movement permit, ReasonCode rule, boolean deviceClosed) {
        // The possible graph follows the readings, so it keeps a device that is about to open.
        Overlay possible = Overlay.ALL_ACTIVE.withPosition(movement.device(), deviceClosed || !movement.isClose());
        return new HazardRules(whatIf, permit, Overlay.EMPTY.withPosition(movement.device(), deviceClosed), possible)
                .listViolations(rule);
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
