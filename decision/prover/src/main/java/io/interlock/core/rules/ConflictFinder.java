package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.not;

import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.Witness;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.search.WhatIf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that would gain a violation if a new command were outstanding too. */
final class ConflictFinder {
    private static final long BOUND_STEPS = 500;
    private static final long SHORT_SEARCH_STEPS = 60_000;
    private static final long FULL_EXPLORATION_STEPS = 100_000;
    private static final long SECOND_ATTEMPT_STEPS = 200_000;

    private final WhatIf whatIf;
    private final TopologyState state;
    private final RuleModes modes;
    private final Movement movement;
    private final WitnessSearch fullSearch;
    private final RuleInfluence influence;
    private final Predicate<OutstandingCommand> isSelected;

    /** {@code permit} gains the violation in {@code finding}. */
    record PermitConflict(OutstandingCommand permit, Finding finding) {}

    private record Candidate(OutstandingCommand permit, ReasonCode rule) {}

    /** Creates a finder that considers only the permits that {@code isSelected} accepts. */
    ConflictFinder(
            WhatIf whatIf,
            RuleModes modes,
            Movement movement,
            WitnessSearch search,
            Predicate<OutstandingCommand> isSelected) {
        this.whatIf = whatIf;
        this.state = whatIf.getState();
        this.modes = modes;
        this.movement = movement;
        this.fullSearch = search;
        influence = new RuleInfluence(whatIf, movement);
        this.isSelected = isSelected;
    }

    /** Returns the first conflict that has a proven witness or, failing that, one that could not be excluded. */
    @Nullable
    PermitConflict findConflict() {
        int[] devices = Influence.findPermitDevices(whatIf, movement, includesEarthColor());
        PermitConflict conflict = searchPermits(devices);
        if (conflict == null || conflict.finding().witness().isProven()) {
            return conflict;
        }
        // The first exploration is short, and lists all permits if it does not finish. A full one may exclude this one.
        int[] influencedDevices =
                Influence.findPermitDevices(whatIf, movement, includesEarthColor(), FULL_EXPLORATION_STEPS);
        return influencedDevices.length == devices.length
                ? conflict
                : new ConflictFinder(
                                whatIf, modes, movement, fullSearch.withTotalSteps(SECOND_ATTEMPT_STEPS), isSelected)
                        .searchPermits(influencedDevices);
    }

    /** Returns one conflict, proven or not, for each device that has any. */
    List<PermitConflict> listConflicts() {
        List<PermitConflict> conflicts = new ArrayList<>();
        for (int device : Influence.findPermitDevices(whatIf, movement, includesEarthColor())) {
            PermitConflict conflict = searchPermits(new int[] {device});
            if (conflict != null) {
                conflicts.add(conflict);
            }
        }
        return conflicts;
    }

    /** Returns a conflict with {@code outstanding} that is proven for every value of the unknown readings, or null. */
    @Nullable
    PermitConflict findConflictForAllUnknowns(OutstandingCommand outstanding, ReasonCode reportedRule) {
        Movement permit = Movement.of(state.getModel(), outstanding.command());
        List<ReasonCode> hazardRules = new ArrayList<>();
        for (ReasonCode rule : ApplicableRules.listRules(permit)) {
            if (rule == ReasonCode.UNDEFINED_AREA || !canGainViolation(permit, rule)) {
                continue;
            }
            if (rule.isOpeningRule()) {
                Finding finding = findGain(permit, rule, fullSearch);
                if (finding != null && finding.witness().isProven()) {
                    return new PermitConflict(outstanding, finding);
                }
            } else {
                hazardRules.add(rule);
            }
        }
        Finding finding = new CommandSubsets(state, null)
                .findForAllUnknowns(
                        reportedRule,
                        assumptions -> Condition.anyOf(hazardRules.stream()
                                .map(rule -> createGain(permit, rule, assumptions))
                                .toArray(Condition[]::new)),
                        fullSearch);
        return finding != null && finding.witness().isProven() ? new PermitConflict(outstanding, finding) : null;
    }

    private Condition createGain(Movement permit, ReasonCode rule, Overlay assumptions) {
        HazardRules moved = HazardRules.ofPermit(whatIf, permit, movement, true, assumptions);
        HazardRules unmoved = HazardRules.ofPermit(whatIf, permit, movement, false, assumptions);
        int[] targets = moved.listTargets(rule);
        return allOf(moved.createAnyViolation(rule, targets), not(unmoved.createAnyViolation(rule, targets)));
    }

    private boolean includesEarthColor() {
        return modes.isCheckedAnywhere(ReasonCode.EARTH_SPREAD) || modes.isCheckedAnywhere(ReasonCode.UNDEFINED_AREA);
    }

    private @Nullable PermitConflict searchPermits(int[] devices) {
        // Each exposed disconnector needs a search of its own, so the other rules of all permits come first.
        PermitConflict conflict = searchCandidates(devices, false);
        if (conflict != null && Finding.endsSearch(conflict.finding(), fullSearch)) {
            return conflict;
        }
        PermitConflict loadingConflict = searchCandidates(devices, true);
        return loadingConflict == null ? conflict : loadingConflict;
    }

    private @Nullable PermitConflict searchCandidates(int[] devices, boolean selectsInTravel) {
        // One proof suffices, so every candidate gets a short search before any gets a long one.
        WitnessSearch shortSearch = fullSearch.withStepsPerSearch(SHORT_SEARCH_STEPS);
        List<PermitConflict> undecided = new ArrayList<>();
        for (int device : devices) {
            for (Candidate candidate : listCandidates(device, selectsInTravel)) {
                PermitConflict conflict = searchConflict(candidate.permit(), candidate.rule(), shortSearch);
                if (conflict != null && Finding.endsSearch(conflict.finding(), shortSearch)) {
                    return conflict;
                }
                if (conflict != null) {
                    undecided.add(conflict);
                }
            }
        }
        PermitConflict unproven = null;
        for (PermitConflict candidate : undecided) {
            PermitConflict conflict =
                    searchConflict(candidate.permit(), candidate.finding().rule(), fullSearch);
            if (conflict != null && Finding.endsSearch(conflict.finding(), fullSearch)) {
                return conflict;
            }
            unproven = unproven == null ? conflict : unproven;
        }
        return unproven;
    }

    /** Lists the rules of the permits on {@code device}: either DISCONNECTOR_IN_TRAVEL, or all others. */
    private List<Candidate> listCandidates(int device, boolean selectsInTravel) {
        List<Candidate> candidates = new ArrayList<>();
        for (OutstandingCommand permit : state.getOutstanding(device)) {
            if (!isSelected.test(permit)) {
                continue;
            }
            int firstIndex = candidates.size();
            for (ReasonCode rule : ApplicableRules.listRules(Movement.of(state.getModel(), permit.command()))) {
                if ((rule == ReasonCode.DISCONNECTOR_IN_TRAVEL) == selectsInTravel) {
                    // In a silent area, a loss of synchronism is the easiest conflict to prove.
                    candidates.add(
                            rule == ReasonCode.UNSYNCHRONIZED_PARALLEL ? firstIndex : candidates.size(),
                            new Candidate(permit, rule));
                }
            }
        }
        return candidates;
    }

    private @Nullable PermitConflict searchConflict(
            OutstandingCommand outstanding, ReasonCode rule, WitnessSearch search) {
        Movement permit = Movement.of(state.getModel(), outstanding.command());
        Finding finding = canGainViolation(permit, rule) ? findGain(permit, rule, search) : null;
        return finding == null ? null : new PermitConflict(outstanding, finding);
    }

    private boolean canGainViolation(Movement permit, ReasonCode rule) {
        RuleMode mode = modes.getMode(rule, state.getModel(), permit.device());
        return (mode == RuleMode.LOCKED || (mode == RuleMode.OVERRIDABLE && !rule.isOpeningRule()))
                && influence.canCauseViolation(permit, rule);
    }

    private @Nullable Finding findGain(Movement permit, ReasonCode rule, WitnessSearch search) {
        if (search.isBudgetSpent()) {
            return new Finding(rule, Condition.of(true), Witness.UNPROVEN);
        }
        return switch (rule) {
            case LOAD_INTERRUPTION, NETWORK_SPLIT ->
                Finding.searchAny(rule, List.of(createSupplyGain(permit, rule, search)), search);
            case UNDEFINED_AREA -> Finding.searchAny(rule, List.of(Condition.of(gainsUndefinedArea(permit))), search);
            case BYPASS_REMOVAL -> {
                Finding existing = findBypassRemoval(permit, null, search);
                yield existing != null && existing.witness().isProven()
                        ? null
                        : findBypassRemoval(permit, movement, search);
            }
            default -> findHazardGain(permit, rule, search);
        };
    }

    /** In one world, {@code permit} violates {@code rule} with the device moved and not with it unmoved. */
    private @Nullable Finding findHazardGain(Movement permit, ReasonCode rule, WitnessSearch search) {
        HazardRules moved = HazardRules.ofPermit(whatIf, permit, movement, true, Overlay.EMPTY);
        HazardRules unmoved = HazardRules.ofPermit(whatIf, permit, movement, false, Overlay.EMPTY);
        int[] targets = moved.listTargets(rule);
        List<Condition> unmovedSafety = List.of();
        Finding best = null;
        for (int index = 0; index < targets.length; index++) {
            if (rule == ReasonCode.DISCONNECTOR_IN_TRAVEL && !influence.canCauseLoading(permit, targets[index])) {
                continue;
            }
            Condition violation = moved.createViolation(rule, targets[index]);
            if (!search.isRefutedByBounds(violation, BOUND_STEPS)) {
                if (unmovedSafety.isEmpty()) {
                    unmovedSafety = Arrays.stream(targets)
                            .mapToObj(target -> not(unmoved.createViolation(rule, target)))
                            .toList();
                }
                Witness witness = search.findWitness(allOf(violation, unmovedSafety.get(index)), unmovedSafety);
                if (witness != null) {
                    Condition gain = allOf(violation, allOf(unmovedSafety.toArray(Condition[]::new)));
                    best = Finding.selectStronger(best, new Finding(rule, gain, witness));
                    // An undecided short search is repeated in full anyway.
                    if (search != fullSearch || Finding.endsSearch(best, search)) {
                        break;
                    }
                }
            }
        }
        return best;
    }

    private Condition createSupplyGain(Movement permit, ReasonCode rule, WitnessSearch search) {
        Witness existing = search.findWitness(new SupplyRules(whatIf, permit, null).createViolation(rule));
        return existing != null && existing.isProven()
                ? Condition.of(false)
                : new SupplyRules(whatIf, permit, movement).createViolation(rule);
    }

    private @Nullable Finding findBypassRemoval(
            Movement permit, @Nullable Movement additionalCommand, WitnessSearch search) {
        CommandSubsets subsets = new CommandSubsets(state, additionalCommand);
        Finding best = null;
        for (int disconnector : BypassRemovalRule.listDisconnectors(whatIf, permit)) {
            best = Finding.selectStronger(
                    best,
                    HazardRules.findOpeningViolation(
                            whatIf, permit, ReasonCode.BYPASS_REMOVAL, new int[] {disconnector}, subsets, search));
        }
        return best;
    }

    private boolean gainsUndefinedArea(Movement permit) {
        Overlay unmoved = point -> point == movement.device() ? state.getPointState(point) : PointState.UNCERTAIN;
        return UndefinedAreaRule.findViolation(whatIf, permit, Overlay.EMPTY) != null
                && UndefinedAreaRule.findViolation(whatIf, permit, unmoved) == null;
    }
}
