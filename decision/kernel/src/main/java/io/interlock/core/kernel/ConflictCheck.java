package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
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
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.kernel.rules.UnprovenIslandRule;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that one movement may endanger. */
final class ConflictCheck {
    /** Proofs for this many obligations usually cost less than the state rules without sensors. */
    private static final int MAX_DEFERRAL_COUNT = 4;

    /** Short proofs for this many obligations usually cost less than the coarse regions. */
    private static final int MAX_SHORT_PROOF_COUNT = 3;

    /** Excluding this many permits one by one usually costs less than the coarse regions. */
    private static final int MAX_UNWATCHED_COUNT = 128;

    /** The steps for {@link ExposedRegions#excludesPermit} before the prover is asked. */
    private static final int SEPARATION_STEP_LIMIT = 128;

    /** Within one dead area, that search fails for every permit. It may fail this often at first, and again for each success. */
    private static final int MAX_SEPARATION_DEFICIT = 8;

    /** After this many steps, the regions on the readings of each permit are searched before its proofs. */
    private static final int LONG_CHECK_STEPS = 10_000;

    /** They may fail this often at first, and {@link #MAX_SEPARATION_DEFICIT} times for each success. */
    private static final int MAX_EXCLUSION_DEFICIT = 2;

    private final RuleCheck rules;
    private final SwitchMovement movement;
    private final ClaimChecker checker;
    private final PermitIndex index;
    private final ExposureTable table;

    private final RecloseCheck reclose;
    private final ExposedRegions regions;
    private final Map<Condition, Boolean> conditions = new EnumMap<>(Condition.class);
    private final Map<Facts, ExposedRegions> regionsByView = new HashMap<>(0);
    private final long longCheckStep;
    private int deferralCount;
    private int shortProofCount;
    private int separationDeficit;
    private int exclusionDeficit;
    private boolean hasGridWideRegion;

    /** The groups whose regions a longer search cannot reduce. */
    private long boundedGroups;

    ConflictCheck(RuleCheck rules, RecloseCheck reclose, PermitIndex index) {
        this.reclose = reclose;
        this.rules = rules;
        this.index = index;
        movement = rules.movement();
        checker = rules.checker();
        longCheckStep = checker.traversal().getMeter().getStepCount() + LONG_CHECK_STEPS;
        table = ExposureTable.of(rules.facts().getModel(), movement.isClose());
        regions = new ExposedRegions(movement, rules.facts(), checker);
    }

    /** Returns the claims without a proof. It omits some only after one that refuses the movement. */
    List<Claim> findConflicts() {
        index.applyChanges(checker);
        List<Claim> conflicts = new ArrayList<>();
        for (Map.Entry<Obligation, Long> candidate : listCandidates().entrySet()) {
            Claim conflict = findConflict(candidate.getKey(), candidate.getValue());
            // The check may have found a support.
            index.updateDevice(candidate.getKey().movement().device());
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
     * Returns the obligations that need a proof, each with the groups in which it may be exposed. An indexed group needs no
     * region if a support that holds with the command proves each of its obligations.
     *
     * <p>For an opening, the first conflict must have the longest remaining wait. The costliest rule comes last. Devices
     * are numbered by station, so near permits come first. No cache affects the order.
     */
    private Map<Obligation, Long> listCandidates() {
        Map<Obligation, Long> candidates = new TreeMap<>(Comparator.<Obligation>comparingLong(this::getWaitRank)
                .thenComparing(obligation -> obligation.category().rule() == ReasonCode.DISCONNECTOR_IN_TRAVEL)
                .thenComparingInt(obligation -> obligation.movement().device() ^ movement.device())
                .thenComparing(obligation -> obligation.permit().permitId())
                .thenComparingInt(obligation -> obligation.category().getNumber()));
        // A support may rely on the absence of all portable earths, which no view of one node contradicts.
        long indexedGroups = movement.device() == IdIndex.ABSENT ? 0 : table.indexedGroups;
        IntSet watchers = new IntOpenHashSet();
        index.addWatchers(movement.device(), watchers);
        long groups = table.getGroups(movement);
        long exposedGroups = ~indexedGroups;
        for (int watcher : watchers.toIntArray()) {
            exposedGroups |= addUnsupported(watcher, groups & indexedGroups, new HashMap<>());
        }
        Int2LongMap groupsByDevice = new Int2LongOpenHashMap(0);
        exposedGroups |= index.getUnprovenGroups();
        for (groups &= exposedGroups; groups != 0; groups &= groups - 1) {
            long group = Long.lowestOneBit(groups);
            Exposure exposure = table.getExposure(group);
            IntCollection devices = new IntArrayList();
            if (exposure != null && regions.addLocalDevices(exposure, devices)) {
                boundedGroups |= group;
            } else if (!mayCount(group)) {
                devices = IntList.of();
            } else if ((group & indexedGroups) != 0) {
                devices = listUnwatched(group, exposure, watchers);
            } else if (exposure == null) {
                devices = IntList.of(rules.facts().state().listOutstandingDevices());
            } else {
                boundedGroups |= group;
                devices = regions.findDevices(exposure);
            }
            addGroup(devices, group, groupsByDevice);
            if ((group & boundedGroups & table.tripGroups) != 0) {
                IntList disconnectors = new IntArrayList();
                if (!reclose.addLocalDevices(requireNonNull(exposure), disconnectors)) {
                    disconnectors = reclose.listDisconnectors();
                    boundedGroups &= ~group;
                }
                addGroup(disconnectors, group, groupsByDevice);
            }
        }
        groupsByDevice.forEach((device, mask) -> addUnsupported(device, mask, candidates));
        return candidates;
    }

    private void addGroup(IntCollection devices, long group, Int2LongMap groupsByDevice) {
        for (IntIterator iterator = devices.iterator(); iterator.hasNext(); ) {
            int device = iterator.nextInt();
            int status = rules.facts().getStatus(device);
            if ((status & Status.PERMITS) != 0 && status != Status.RECLOSING) {
                groupsByDevice.put(device, groupsByDevice.get(device) | group);
            }
        }
    }

    /** If many are unproven, it keeps those in the region, until one region has shown that this removes too few. */
    private IntList listUnwatched(long group, @Nullable Exposure exposure, IntSet watchers) {
        IntList devices = index.listUnprovenDevices(group);
        devices.addAll(watchers);
        int count = devices.size();
        if (exposure != null && count > MAX_UNWATCHED_COUNT && !hasGridWideRegion) {
            boundedGroups |= group;
            devices.retainAll(regions.findDevices(exposure));
            hasGridWideRegion = devices.size() > count / 2;
        }
        return devices;
    }

    /** Adds the obligations in {@code groupMask} that no cached support proves with the command outstanding, and returns their groups. */
    private long addUnsupported(int device, long groupMask, Map<Obligation, Long> obligations) {
        if (device == movement.device() || !rules.facts().hasAnyFlag(device, Status.PERMITS)) {
            return 0;
        }
        long groups = 0;
        for (Obligation obligation : index.listObligations(device, table, groupMask)) {
            checker.traversal().getMeter().addSteps(1);
            if (movement.device() == IdIndex.ABSENT
                    || index.findSupport(obligation, addPermit(obligation.selectReadings(rules.facts()))) == null) {
                obligations.put(obligation, groupMask & obligation.groupMask());
                groups |= obligation.groupMask();
            }
        }
        return groups;
    }

    private boolean mayCount(long group) {
        return Arrays.stream(Condition.values())
                .anyMatch(condition -> (table.getGroups(condition) & group) != 0 && counts(condition));
    }

    private long getWaitRank(Obligation obligation) {
        return movement.isOpening() && obligation.permit().isDispatched()
                ? -obligation.permit().windowEndMs()
                : Long.MAX_VALUE;
    }

    /** A condition of the table counts unless it is proven false. */
    private boolean counts(Condition condition) {
        return conditions.computeIfAbsent(condition, this::mayHold);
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
        int source = RuleScope.of(rules.facts().getModel()).addFollowingSources(SOURCE);
        Formula leavesSensor = movement.matchEitherSide((near, far) ->
                allOf(not(after.reaches(near, source)), after.reaches(near, LIVE_SENSOR), after.reaches(far, source)));
        return checker.isLemmaProven(anyOf(mayRemoveBypass, leavesSensor), reclose.getWidestFacts());
    }

    /** Returns the claim that the movement does not endanger {@code obligation}, or null if that is proven. */
    private @Nullable Claim findConflict(Obligation obligation, long groups) {
        Condition condition = obligation.category().getCondition(movement.isClose(), movement.isOpening());
        Facts view = obligation.selectReadings(rules.facts());
        Facts moved = addPermit(view);
        // That the permit still passes is the simplest claim, and its support can be kept.
        BooleanSupplier stillPasses = () -> index.proveObligation(obligation, Kind.PERMIT_STILL_PASSES, moved, checker);
        boolean defersCondition = condition == Condition.VIOLATES_STATE_RULE
                && !conditions.containsKey(condition)
                && deferralCount++ < MAX_DEFERRAL_COUNT;
        if ((defersCondition && stillPasses.getAsBoolean()) || !counts(condition) || isSeparate(obligation, groups)) {
            return null;
        }
        Claim unmoved = obligation.createClaim(Kind.NO_CONFLICT, view);
        // A rule about several worlds is gained if it is violated with a permit for the command, and not without.
        if (!Rules.getRule(unmoved.rule()).isDefinedOnOneWorld()) {
            Claim passes = obligation.createClaim(Kind.NO_CONFLICT, moved);
            Claim failsAlready = unmoved.withFormula(Kind.ALREADY_VIOLATED, not(unmoved.formula()));
            return checker.isProven(passes) || checker.isProven(failsAlready) ? null : passes;
        }
        Claim claim = unmoved.rule() == ReasonCode.UNPROVEN_ISLAND
                ? new Claim(
                        Kind.NO_CONFLICT,
                        unmoved.rule(),
                        obligation.permit(),
                        moved,
                        UnprovenIslandRule.defineConflict(
                                obligation.movement(), movement, RuleScope.of(view.getModel())))
                : unmoved.withFormula(Kind.NO_CONFLICT, new Gain(movement).deriveFormula(unmoved.formula()));
        boolean isUnbounded = (groups & boundedGroups) == 0;
        // No feature bounds the sides of a synchronous area, so they usually are the whole grid.
        boolean defersRegions =
                claim.rule() == ReasonCode.UNSYNCHRONIZED_PARALLEL && !movement.isClose() && !isLongCheck();

        boolean isSafe = claim.formula().isConstant(false)
                || passesHoldsAfterOpening(obligation, view)
                || (isLongCheck()
                        && exclusionDeficit < MAX_EXCLUSION_DEFICIT
                        && isOutsideOwnRegions(obligation, groups, view))
                || (!defersCondition && stillPasses.getAsBoolean())
                || (isUnbounded
                        && shortProofCount++ < MAX_SHORT_PROOF_COUNT
                        && checker.isLemmaProven(claim.formula(), claim.facts()))
                || (isUnbounded && !defersRegions && isOutsideRegions(obligation, groups, view))
                || regions.excludesPermit(obligation, groups, checker.prover().getRegionStepLimit(claim, movement))
                || checker.isProven(claim)
                || (isUnbounded && defersRegions && isOutsideRegions(obligation, groups, view))
                || isOutsideOwnRegions(obligation, groups, view)
                || (checker.prover().requestsPermitProof(claim)
                        && (stillPasses.getAsBoolean() || checker.isProven(claim)));
        return isSafe ? null : claim;
    }

    private boolean isOutsideRegions(Obligation obligation, long groups, Facts view) {
        int device = obligation.movement().device();
        return regions.excludesDevice(device, groups)
                && (view.tripVersion() == Facts.NO_TRIPS || reclose.excludesDevice(device, groups));
    }

    /** At a station that has fallen silent since the permit, the sides of the movement are often far smaller on its retained readings. */
    private boolean isOutsideOwnRegions(Obligation obligation, long groups, Facts view) {
        if (!obligation.category().isRetained()) {
            return false;
        }
        boolean isOutside = regionsByView
                .computeIfAbsent(view, unused -> new ExposedRegions(movement, view, checker))
                .excludesDeviceLocally(obligation.movement().device(), groups);
        exclusionDeficit += isOutside ? -MAX_SEPARATION_DEFICIT : 1;
        return isOutside;
    }

    private boolean isLongCheck() {
        return checker.traversal().getMeter().getStepCount() > longCheckStep;
    }

    private boolean isSeparate(Obligation obligation, long groups) {
        boolean isSeparate = separationDeficit < MAX_SEPARATION_DEFICIT
                && regions.excludesPermit(obligation, groups, SEPARATION_STEP_LIMIT);
        separationDeficit += isSeparate ? -MAX_SEPARATION_DEFICIT : 1;
        return isSeparate;
    }

    /**
     * Between two openings, a hold protects the dispatched one only if it would refuse that opening after the new one.
     * Otherwise an unknown earth would keep a held section live.
     */
    private boolean passesHoldsAfterOpening(Obligation obligation, Facts retained) {
        if (obligation.category().rule() != ReasonCode.TAGGED
                || !movement.isOpening()
                || !obligation.movement().isOpening()
                || !obligation.permit().isDispatched()) {
            return false;
        }
        Formula violation = Rules.getRule(ReasonCode.TAGGED)
                .defineViolation(obligation.movement(), RuleScope.of(retained.getModel()));
        Facts opened = retained.withStatus(movement.device(), Status.of(Reading.OPEN));
        return checker.isProven(
                new Claim(Kind.PASSES_AFTER_OPENING, ReasonCode.TAGGED, obligation.permit(), opened, violation));
    }

    private Facts addPermit(Facts view) {
        boolean isPortable = movement.device() == IdIndex.ABSENT;
        int key = isPortable ? view.state().getNodeKey(movement.node1()) : movement.device();
        int flag = isPortable ? EARTH : movement.isClose() ? Status.CLOSE_PERMIT : Status.OPEN_PERMIT;
        return view.withStatus(key, rules.facts().getStatus(key) | flag);
    }
}
