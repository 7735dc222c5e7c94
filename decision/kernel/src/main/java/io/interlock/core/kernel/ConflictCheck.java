package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Category.Condition;
import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Facts.Substitution;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that one movement may endanger. */
final class ConflictCheck {
    private final Movement movement;
    private final Facts facts;
    private final Map<ReasonCode, Support> supports;
    private final PermitIndex index;
    private final ClaimChecker checker;
    private final ExposedRegions regions;
    private final Map<Condition, Boolean> conditions =
            new EnumMap<>(Map.of(Condition.NEVER, false, Condition.ALWAYS, true));
    /** {@code facts} are the current ones, without a permit for {@code movement}. {@code supports} prove its own rules. */
    ConflictCheck(
            Movement movement,
            Facts facts,
            Map<ReasonCode, Support> supports,
            PermitIndex index,
            ClaimChecker checker) {
        this.movement = movement;
        this.facts = facts;
        this.supports = supports;
        this.index = index;
        this.checker = checker;
        regions = new ExposedRegions(movement, facts, checker);
    }

    /** Returns the claims without a proof. It omits some only after one that refuses the movement. */
    List<Claim> findConflicts() {
        index.applyChanges(checker);
        List<Claim> conflicts = new ArrayList<>();
        for (Obligation obligation : listCandidates()) {
            Claim conflict = obligation.category.rule().getRule().isDefinedOnOneWorld()
                    ? checkGain(obligation)
                    : compareVerdicts(obligation);
            if (conflict != null) {
                conflicts.add(conflict);
                if (!conflict.isPreemptedBy(movement) && checker.prover().endsSearch(conflict)) {
                    break;
                }
            }
        }
        return conflicts;
    }

    /**
     * For an opening, the first conflict must have the longest remaining wait. The costliest rule comes last. Devices
     * are numbered by station, so near permits come first. No cache affects the order.
     */
    private List<Obligation> listCandidates() {
        Set<Obligation> candidates = new LinkedHashSet<>();
        if (movement.device() == IdIndex.ABSENT) {
            index.streamObligations().forEach(candidates::add);
        } else {
            for (Obligation obligation : index.getWatchers(movement.device())) {
                if (requireNonNull(obligation.support).getKeys().contains(movement.device())) {
                    candidates.add(obligation);
                }
            }
            index.getUnproven().forEach((category, unproven) -> addUnprovenCandidates(category, unproven, candidates));
        }
        checker.traversal().getMeter().addSteps((long) PermitIndex.STEPS_PER_OBLIGATION * candidates.size());
        List<Obligation> list = new ArrayList<>(candidates);
        list.removeIf(obligation ->
                obligation.movement.device() == movement.device() || !countsConflict(obligation.category));
        list.sort(Comparator.<Obligation>comparingLong(
                        obligation -> movement.isOpening() && obligation.permit.isDispatched()
                                ? -obligation.permit.windowEndMs()
                                : Long.MAX_VALUE)
                .thenComparing(obligation -> obligation.category.rule() == ReasonCode.DISCONNECTOR_IN_TRAVEL)
                .thenComparingInt(obligation -> obligation.movement.device() ^ movement.device())
                .thenComparing(obligation -> obligation.permit.permitId())
                .thenComparing(obligation -> obligation.category.rule())
                .thenComparing(obligation -> !obligation.category.isAdjacent())
                .thenComparing(obligation -> obligation.category.isRetained()));
        return list;
    }

    private void addUnprovenCandidates(
            Category category, Int2ObjectMap<Set<Obligation>> unproven, Set<Obligation> candidates) {
        if (unproven.isEmpty() || !countsConflict(category)) {
            return;
        }
        List<Exposure> exposures =
                movement.isClose() ? Exposure.listForClose(category) : Exposure.listForOpen(category);
        for (int index = 0; exposures == null || index < exposures.size(); index++) {
            IntSet nodes = exposures == null ? null : regions.findNodes(exposures.get(index));
            if (nodes == null) {
                unproven.values().forEach(candidates::addAll);
                return;
            }
            nodes.forEach(node -> candidates.addAll(unproven.getOrDefault(node, Set.of())));
        }
    }

    /** A condition of the table counts unless it is proven false. */
    private boolean countsConflict(Category category) {
        return conditions.computeIfAbsent(
                category.getCondition(movement.isClose(), movement.isOpening()),
                condition -> condition == Condition.VIOLATES_STATE_RULE
                        ? !ReasonCode.RULES.stream().allMatch(rule -> !rule.isStateRule() || passesWithoutSensors(rule))
                        : !onlyReducesCurrent());
    }

    private boolean passesWithoutSensors(ReasonCode rule) {
        Facts view = facts.withSubstitution(Substitution.LIVE_SENSORS_UNKNOWN);
        Support support = supports.get(rule);
        return (support != null && support.agreesWith(view))
                || checker.isProven(new Claim(
                        Kind.PASSES_WITHOUT_SENSORS,
                        rule,
                        null,
                        view,
                        rule.getRule().defineViolation(movement, RuleScope.of(facts.getModel()))));
    }

    /** A disconnector with a permit or an unknown reading is uncertain, and so is the loop that its bypass forms with it. */
    private boolean onlyReducesCurrent() {
        Frame after = movement.getFrameAfter();
        Frame switchyard = after.withView(View.SWITCHES_ONLY);
        Formula mayRemoveBypass = allOf(
                switchyard.withMode(Mode.POSSIBLE).connects(movement.node1(), movement.node2()),
                not(switchyard.withMode(Mode.CERTAIN).connects(movement.node1(), movement.node2())));
        Formula leavesSensor = movement.matchEitherSide((near, far) ->
                allOf(not(after.reaches(near, SOURCE)), after.reaches(near, LIVE_SENSOR), after.reaches(far, SOURCE)));
        return movement.isEarthingSwitch() || checker.isLemmaProven(anyOf(mayRemoveBypass, leavesSensor), facts);
    }

    /** Either of two claims excludes a conflict. That the permit still passes is simpler, and its support can be kept. */
    private @Nullable Claim checkGain(Obligation obligation) {
        Facts view = obligation.selectReadings(facts);
        boolean readsOpen = movement.device() != IdIndex.ABSENT && view.getStatus(movement.device()) == 0;
        // A permit would add a device that is retained as open to the possible graph, which opening it does not.
        Facts moved = !movement.isClose() && readsOpen ? view : addPermit(view);
        if (isCached(obligation, moved)) {
            return null;
        }
        Formula gain = new Gain(movement, readsOpen || movement.device() == IdIndex.ABSENT)
                .deriveFormula(obligation.createFormula(facts.getModel()));
        Claim claim = new Claim(Kind.NO_CONFLICT, obligation.category.rule(), obligation.permit, view, gain);
        BooleanSupplier stillPasses = () -> index.proveObligation(obligation, Kind.PERMIT_STILL_PASSES, moved, checker);
        boolean isSafe = (obligation.failureCount == 0 && !gain.isConstant(false))
                ? stillPasses.getAsBoolean() || checker.isProven(claim)
                : checker.isProven(claim) || stillPasses.getAsBoolean();
        return isSafe ? null : claim;
    }

    /** A rule about several worlds is gained if it is violated with a permit for the command, and not without. */
    private @Nullable Claim compareVerdicts(Obligation obligation) {
        Facts view = obligation.selectReadings(facts);
        Formula formula = obligation.createFormula(facts.getModel());
        Claim passes =
                new Claim(Kind.NO_CONFLICT, obligation.category.rule(), obligation.permit, addPermit(view), formula);
        Claim failsAlready = new Claim(Kind.ALREADY_VIOLATED, passes.rule(), obligation.permit, view, not(formula));
        return isCached(obligation, passes.facts()) || checker.isProven(passes) || checker.isProven(failsAlready)
                ? null
                : passes;
    }

    /** A support may rely on the absence of all portable earths, which no view of one node contradicts. */
    private boolean isCached(Obligation obligation, Facts moved) {
        return movement.device() != IdIndex.ABSENT && index.cache.findSupport(obligation, moved) != null;
    }

    private Facts addPermit(Facts view) {
        if (movement.device() == IdIndex.ABSENT) {
            int key = facts.state().getNodeKey(movement.node1());
            return view.withStatus(key, facts.getStatus(key) | EARTH);
        }
        int permit = movement.isClose() ? Status.CLOSE_PERMIT : Status.OPEN_PERMIT;
        return view.withStatus(movement.device(), facts.getStatus(movement.device()) | permit);
    }
}
