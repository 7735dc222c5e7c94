package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.Category.Condition;
import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that one movement may endanger. */
final class ConflictCheck {
    private final RuleCheck rules;
    private final SwitchMovement movement;
    private final ClaimChecker checker;
    private final PermitIndex index;
    private final ExposedRegions regions;
    private final Map<Condition, Boolean> conditions = new EnumMap<>(Condition.class);

    ConflictCheck(RuleCheck rules, PermitIndex index) {
        this.rules = rules;
        this.index = index;
        movement = rules.movement();
        checker = rules.checker();
        regions = new ExposedRegions(movement, rules.facts(), checker, new HashMap<>(), new HashMap<>());
    }

    /** Returns the claims without a proof. It omits some only after one that refuses the movement. */
    List<Claim> findConflicts() {
        index.applyChanges(checker);
        List<Claim> conflicts = new ArrayList<>();
        for (Obligation obligation : listCandidates()) {
            Claim conflict = findConflict(obligation);
            if (conflict != null
                    && (getCondition(obligation.category) != Condition.REMOVES_BYPASS_OR_SUPPLY
                            || isExposed(obligation))) {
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
            index.getUnproven().forEach((category, unproven) -> addExposed(category, unproven, candidates));
        }
        checker.traversal().getMeter().addSteps((long) PermitIndex.STEPS_PER_OBLIGATION * candidates.size());
        Comparator<Obligation> order = Comparator.<Obligation>comparingLong(this::getWaitRank)
                .thenComparing(obligation -> obligation.category.rule() == ReasonCode.DISCONNECTOR_IN_TRAVEL)
                .thenComparingInt(obligation -> obligation.movement.device() ^ movement.device())
                .thenComparing(obligation -> obligation.permit.permitId())
                .thenComparingInt(obligation -> obligation.category.getNumber());
        candidates.removeIf(other -> other.movement.device() == movement.device() || !countsConflict(other.category));
        return candidates.stream().sorted(order).toList();
    }

    private long getWaitRank(Obligation obligation) {
        return movement.isOpening() && obligation.permit.isDispatched()
                ? -obligation.permit.windowEndMs()
                : Long.MAX_VALUE;
    }

    private void addExposed(Category category, Int2ObjectMap<List<Obligation>> unproven, Set<Obligation> candidates) {
        // The state rules cost more than the regions, which are usually empty.
        if (unproven.isEmpty()
                || (getCondition(category) != Condition.VIOLATES_STATE_RULE && !countsConflict(category))) {
            return;
        }
        IntList nodes = regions.findNodes(category);
        if (nodes == null) {
            unproven.values().forEach(candidates::addAll);
        } else {
            nodes.forEach(node -> candidates.addAll(unproven.getOrDefault(node, List.of())));
        }
    }

    /** The regions omit gains that the table does not count. A verdict must not depend on whether a support found the permit. */
    private boolean isExposed(Obligation obligation) {
        IntList nodes = regions.findNodes(obligation.category);
        return nodes == null || obligation.movement.getTerminals().intStream().anyMatch(nodes::contains);
    }

    /** A condition of the table counts unless it is proven false. */
    private boolean countsConflict(Category category) {
        return conditions.computeIfAbsent(getCondition(category), this::mayHold);
    }

    private Condition getCondition(Category category) {
        return category.getCondition(movement.isClose(), movement.isOpening());
    }

    private boolean mayHold(Condition condition) {
        return switch (condition) {
            case NEVER -> false;
            case ALWAYS -> true;
            case VIOLATES_STATE_RULE -> !ReasonCode.STATE_RULES.stream().allMatch(rules::passesWithoutSensors);
            case REMOVES_BYPASS_OR_SUPPLY -> !movement.isEarthingSwitch() && !onlyReducesCurrent();
        };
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
        return checker.isLemmaProven(anyOf(mayRemoveBypass, leavesSensor), rules.facts());
    }

    /** Returns the claim that the movement does not endanger {@code obligation}, or null if that is proven. */
    private @Nullable Claim findConflict(Obligation obligation) {
        Facts view = obligation.selectReadings(rules.facts());
        Facts moved = addPermit(view);
        // A support may rely on the absence of all portable earths, which no view of one node contradicts.
        if (movement.device() != IdIndex.ABSENT && index.adoptSupport(obligation, moved)) {
            return null;
        }
        Claim unmoved = obligation.createClaim(Kind.NO_CONFLICT, view);
        // A rule about several worlds is gained if it is violated with a permit for the command, and not without.
        if (!Rules.getRule(unmoved.rule()).isDefinedOnOneWorld()) {
            Claim passes = obligation.createClaim(Kind.NO_CONFLICT, moved);
            Claim failsAlready = unmoved.withFormula(Kind.ALREADY_VIOLATED, not(unmoved.formula()));
            return checker.isProven(passes) || checker.isProven(failsAlready) ? null : passes;
        }
        // That the permit still passes is the simpler claim, and its support can be kept.
        Claim claim = unmoved.withFormula(Kind.NO_CONFLICT, new Gain(movement).deriveFormula(unmoved.formula()));
        BooleanSupplier stillPasses = () -> index.proveObligation(obligation, Kind.PERMIT_STILL_PASSES, moved, checker);
        boolean isSafe = obligation.hasFailedSearch
                ? checker.isProven(claim) || stillPasses.getAsBoolean()
                : claim.formula().isConstant(false) || stillPasses.getAsBoolean() || checker.isProven(claim);
        return isSafe ? null : claim;
    }

    private Facts addPermit(Facts view) {
        boolean isPortable = movement.device() == IdIndex.ABSENT;
        int key = isPortable ? view.state().getNodeKey(movement.node1()) : movement.device();
        int flag = isPortable ? EARTH : movement.isClose() ? Status.CLOSE_PERMIT : Status.OPEN_PERMIT;
        return view.withStatus(key, rules.facts().getStatus(key) | flag);
    }
}
