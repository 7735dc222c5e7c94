package io.interlock.core.prover.search;

import io.interlock.core.kernel.contraction.Contraction;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.GraphSelector;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the searches on one state share. Not thread-safe. */
public final class Workspace {
    /** The visits of an {@link Exploration} in one step. They take as long as three of the kernel: see journal/step-cost.md. */
    public static final int VISITS_PER_STEP = 4;

    private static final int VISITS_PER_CHARGE = 4 * VISITS_PER_STEP;
    private static final int MAX_DISTANCE_TABLE_COUNT = 32;

    final ArrayPool pool = new ArrayPool();

    final HoldViolationCache holdViolations = new HoldViolationCache();
    final FeatureNodeCache featureNodes = new FeatureNodeCache();

    final ProofCache proofs;

    /** The {@link ProofCache#unrenewablePermits} that this workspace has added. It alone tries them again. */
    final PermitClaimSet failedRenewals = new PermitClaimSet();

    private final NetworkState state;
    private final Int2ObjectLinkedOpenHashMap<char[]> distancesByStation = new Int2ObjectLinkedOpenHashMap<>();
    private final Traversal traversal;
    private final EarthIndex earthIndex;
    private final SearchGuide guide;
    private final WorkMeter meter;
    private BooleanSupplier interruption = () -> false;

    private int unchargedVisitCount;
    private boolean stopsAfterRules;
    private boolean needsSupport;
    private boolean skipsDetails;

    /** The generation of {@link #pool} in the latest check that searched the contracted graph. */
    private long contractedCheck = -1;

    /** Ends a check in {@link #runUntilRulesPass}. */
    private static final class PassedRulesException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private PassedRulesException() {
            super(null, null, false, false);
        }
    }

    public Workspace(NetworkState state, SearchGuide guide, ProofCache proofs, WorkMeter meter, GraphSelector graphs) {
        this.proofs = proofs;
        this.state = state;
        this.guide = guide;
        this.meter = meter;

        traversal = new Traversal(state.getModel(), meter, graphs);
        earthIndex = new EarthIndex(state, guide);
    }

    public Traversal traversal() {
        return traversal;
    }

    public PathFinder pathFinder() {
        return new PathFinder(this);
    }

    /** Tells whether the kernel records a support for the next proof, which it can only do for one of single nodes. */
    void setNeedsSupport(boolean needsSupport) {
        this.needsSupport = needsSupport;
    }

    /** Returns whether a search should skip the attempt on single nodes, because an earlier one of this check was long. */
    boolean prefersContraction() {
        return !needsSupport && contractedCheck == pool.getGeneration();
    }

    /** Makes the contraction current for a search on {@code facts}, and returns its generation. */
    long prepareContraction(Facts facts) {
        contractedCheck = pool.getGeneration();
        getContraction().applyChanges(facts.replacedKey() < state.getNodeKey(0) ? facts.replacedKey() : IdIndex.ABSENT);
        return getContraction().getGeneration();
    }

    public Contraction getContraction() {
        return traversal.getGraphs().getContraction(state);
    }

    /** Builds or updates the index of earths now, instead of in the next search. */
    public void updateEarthIndex() {
        var unused = earthIndex.countClosedEarths();
    }

    public long getStepCount() {
        return meter.getStepCount();
    }

    WorkMeter getWorkMeter() {
        return meter;
    }

    boolean isInterrupted() {
        return interruption.getAsBoolean();
    }

    /** Decides {@code formula} within {@code budget}. Every search of a check goes through this method. */
    Solution solveFormula(Formula formula, Bounds bounds, Budget budget) {
        try {
            return isInterrupted() || budget.getStepLimit() == 0
                    ? new Solution.Undecided(isInterrupted())
                    : bounds.runSearch(budget, (scope, part) -> new CaseSearch(formula, scope, part).findSolution());
        } catch (Budget.ExhaustedException e) {
            return new Solution.Undecided(isInterrupted());
        }
    }

    /** Runs {@code check}. Once {@code isInterrupted} holds, which must be for good, its searches leave every claim undecided. */
    public <T extends @Nullable Object> T runInterruptibly(BooleanSupplier isInterrupted, Supplier<T> check) {
        interruption = isInterrupted;
        try {
            return check.get();
        } finally {
            interruption = () -> false;
        }
    }

    /** Returns the result of {@code check}, or null as soon as its command has passed its own rules. */
    public <T> @Nullable T runUntilRulesPass(Supplier<T> check) {
        boolean wasStopping = stopsAfterRules;
        stopsAfterRules = true;
        try {
            return check.get();
        } catch (PassedRulesException e) {
            return null;
        } finally {
            stopsAfterRules = wasStopping;
        }
    }

    /** Runs {@code check}, whose searches end once a locked rule is violated. A refusal then lacks its further reasons and details. */
    public <T extends @Nullable Object> T runWithoutDetails(Supplier<T> check) {
        skipsDetails = true;
        try {
            return check.get();
        } finally {
            skipsDetails = false;
        }
    }

    boolean skipsDetails() {
        return skipsDetails;
    }

    void reportPassedRules() {
        if (stopsAfterRules) {
            throw new PassedRulesException();
        }
    }

    /** Returns each station's number of lines from {@code station}. */
    char[] getDistancesTo(int station) {
        char[] distances = distancesByStation.getAndMoveToLast(station);
        if (distances == null) {
            distances = guide.getStationGraph().computeDistances(IntList.of(station));
            distancesByStation.put(station, distances);
            if (distancesByStation.size() > MAX_DISTANCE_TABLE_COUNT) {
                distancesByStation.removeFirst();
            }
        }
        return distances;
    }

    EarthIndex earthIndex() {
        return earthIndex;
    }

    SearchGuide guide() {
        return guide;
    }

    void addVisits(int count) {
        unchargedVisitCount += count;
        if (unchargedVisitCount >= VISITS_PER_CHARGE) {
            int stepCount = unchargedVisitCount / VISITS_PER_STEP;
            unchargedVisitCount = 0;
            meter.addSteps(stepCount);
        }
    }
}
