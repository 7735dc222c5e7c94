package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.Rules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The prover for one check. It keeps the result for each claim, from which a decision is explained and logged. */
public final class ProofSearch implements Prover {
    /** The steps for a result that cannot change the outcome. See journal/proofs.md. */
    private static final long SHORT_SEARCH_STEPS = 20_000;

    /** The steps for a detail of a refusal that no override can lift. */
    private static final long DETAIL_SEARCH_STEPS = 10_000;

    /** The number of values of the unknown readings that a proof for an opening tries. */
    private static final int MAX_SELECTION_COUNT = 4;

    /** The steps for a proof that only saves later work. */
    private static final long OPTIONAL_SEARCH_STEPS = 1_500;

    private static final long FIRST_CONFLICT_STEPS = 10_000;

    /** No other check gives the kernel more steps to show that a permit is too far away. */
    private static final int FULL_REGION_STEPS = 4_096;

    /** A support with more keys costs more to watch than it saves. */
    public static final int MAX_SUPPORT_SIZE = 1_024;

    private final Workspace workspace;
    private long stepLimit;
    private final Predicate<ReasonCode> isLocked;
    private final IdentityHashMap<Claim, Solution> solutions = new IdentityHashMap<>();
    private final Map<ReasonCode, List<Step>> commandProofs = new EnumMap<>(ReasonCode.class);
    private final Map<Facts, Bounds> boundsByFacts = new HashMap<>();
    /** The generation of the {@link ArrayPool} in which {@link #boundsByFacts} is valid. */
    private long poolGeneration;

    /** The results for conflicts whose proof the kernel has not asked for yet. */
    private final IdentityHashMap<Claim, Solution> earlySolutions = new IdentityHashMap<>(1);

    private long remainingConflictSteps;
    private boolean provesPermitsInFull;
    private boolean isRefused;
    private boolean wasConflictSearchShortened;

    /** Whether the latest search for a proof that a permit still passes was skipped or shortened. */
    private boolean isPermitSearchReduced;

    /** The latest conflict for whose permit that search is neither skipped nor shortened. */
    private @Nullable Claim undecidedConflict;

    /** The world in which the latest permit does not pass. The command usually endangers it in that world. */
    private Solution.@Nullable Witness lastViolation;

    /** The {@link #lastViolation} before the latest claim. */
    private Solution.@Nullable Witness previousViolation;

    /** {@code stepLimit} applies to each rule of the command, and to all conflicts together. */
    public ProofSearch(Workspace workspace, long stepLimit) {
        this(workspace, stepLimit, rule -> false);
    }

    /** Once a rule that {@code isLocked} is violated, the other results only add detail, and get short searches. */
    public ProofSearch(Workspace workspace, long stepLimit, Predicate<ReasonCode> isLocked) {
        this.isLocked = isLocked;
        this.workspace = workspace;
        this.stepLimit = stepLimit;
        remainingConflictSteps = stepLimit;
        workspace.pool.releaseAll();
    }

    @Override
    public List<Step> findProof(Claim claim) {
        boolean needsSupport = claim.kind() == Claim.Kind.COMMAND_PASSES
                || ((claim.kind() == Claim.Kind.PERMIT_PASSES || claim.kind() == Claim.Kind.PERMIT_STILL_PASSES)
                        && expectsSupport(claim));
        workspace.setNeedsSupport(needsSupport);
        Solution solution = switch (claim.kind()) {
            case PASSES_AFTER_OPENING, PASSES_AFTER_RECLOSE -> solveFormula(claim.formula(), claim.facts());
            case PASSES_WITHOUT_SENSORS -> solveBriefly(claim.formula(), claim.facts());
            case COMMAND_PASSES, NO_FURTHER_ELEMENT ->
                selectUnknownValues(claim, solveFormula(claim.formula(), claim.facts()));
            case INDEPENDENT_OF_UNKNOWNS, ALREADY_VIOLATED -> proveViolation(claim);
            case PERMIT_PASSES -> needsSupport ? renewProof(claim) : new Solution.Undecided();
            case LEMMA -> provesPermitsInFull ? solveBriefly(claim.formula(), claim.facts()) : solveOptionally(claim);
            case PERMIT_STILL_PASSES, NO_CONFLICT -> selectUnknownValues(claim, solveConflict(claim));
        };
        workspace.setNeedsSupport(false);
        if (needsSupport && solution instanceof Solution.Proof(List<Step> steps)) {
            solution = new Solution.Proof(expandPaths(steps, claim.facts()));
        }
        putSolution(claim, solution);
        if (claim.kind() == Claim.Kind.COMMAND_PASSES
                && solution instanceof Solution.Witness
                && isLocked.test(claim.rule())) {
            isRefused = true;
            stepLimit = Math.min(stepLimit, getDetailSteps());
            remainingConflictSteps = stepLimit;
        }
        return solution instanceof Solution.Proof(List<Step> steps) ? steps : List.of();
    }

    private Solution solveOptionally(Claim claim) {
        return solveWithin(
                claim.formula(), claim.facts(), new Budget(workspace, Math.min(stepLimit, OPTIONAL_SEARCH_STEPS)));
    }

    /** Every context asks for the same renewals. They share a success as a support, and a failure here. */
    private Solution renewProof(Claim claim) {
        if (workspace.proofs.unrenewablePermits.containsClaim(claim)
                && !workspace.failedRenewals.containsClaim(claim)) {
            return new Solution.Undecided();
        }
        Solution solution = solveOptionally(claim);
        if (!(solution instanceof Solution.Proof) && !isExhausted()) {
            workspace.proofs.unrenewablePermits.addClaim(claim);
            workspace.failedRenewals.addClaim(claim);
        }
        return solution;
    }

    /** Replaces each component before the first case by a path, which a support can have. */
    private List<Step> expandPaths(List<Step> steps, Facts facts) {
        List<Step> expanded = steps;
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index) instanceof Step.Component(Atom atom, IntList unused)) {
                PathFinder.Result path =
                        workspace.pathFinder().findPath(new WorldSet(facts), atom, Truth.TRUE, Long.MAX_VALUE);
                expanded = new ArrayList<>(expanded);
                expanded.set(index, path.isFound() ? new Step.Path(atom, path.edges()) : steps.get(index));
            } else if (!(steps.get(index) instanceof Step.Path
                    || steps.get(index) instanceof Step.Cut
                    || steps.get(index) instanceof Step.Enumeration
                    || steps.get(index) instanceof Step.Instances)) {
                break;
            }
        }
        return expanded;
    }

    private Solution proveViolation(Claim claim) {
        Formula violation = Formula.negateExactly(claim.formula());
        Solution solution = solveFormula(violation, claim.facts());
        if (claim.kind() == Claim.Kind.INDEPENDENT_OF_UNKNOWNS) {
            solution = preferIndependentWitness(violation, claim.facts(), solution);
        }
        return solution instanceof Solution.Witness witness
                ? proveForPositions(violation, claim.facts(), witness.activePoints())
                : new Solution.Undecided();
    }

    /**
     * Returns a witness whose permit positions satisfy {@code formula} for every value of the unknown readings, which an
     * override needs. Returns {@code solution} if it finds none, or if a locked rule refuses the command anyway.
     */
    public Solution preferIndependentWitness(Formula formula, Facts facts, Solution solution) {
        if (isRefused || !(solution instanceof Solution.Witness first)) {
            return solution;
        }
        Budget budget = createShortBudget(0);
        PositionSearch search = new PositionSearch(
                facts,
                worlds -> solveWithin(formula, new Bounds(worlds, workspace), budget),
                activePoints -> proveForPositions(formula, facts, activePoints));
        return Objects.requireNonNullElse(search.findIndependentWitness(first), first);
    }

    @Override
    public void reportPassedRules() {
        workspace.reportPassedRules();
    }

    long getStepCount() {
        return workspace.getStepCount();
    }

    /** Continues as if the cached proof of the latest claim, which the kernel has rejected, had not been offered. */
    void retractSolution(Claim claim) {
        solutions.remove(claim);
        lastViolation = previousViolation;
    }

    void putSolution(Claim claim, Solution solution) {
        previousViolation = lastViolation;
        lastViolation = claim.kind() == Claim.Kind.PERMIT_STILL_PASSES && solution instanceof Solution.Witness witness
                ? witness
                : null;
        solutions.put(claim, solution);
        if (claim.kind() == Claim.Kind.COMMAND_PASSES) {
            commandProofs.compute(
                    claim.rule(), (rule, previous) -> solution instanceof Solution.Proof proof ? proof.steps() : null);
        }
    }

    /** Spares the search for {@code conflict} if the world of {@code activePoints} violates it. */
    void suggestWorld(Claim conflict, IntList activePoints) {
        IntList points = listUncertainPoints(activePoints, conflict.facts());
        earlySolutions.computeIfAbsent(
                conflict,
                unused -> FormulaTree.evaluateWorld(
                        conflict.formula(), getBounds(conflict.facts()), points, createShortBudget(0)));
    }

    /** A live sensor is uncertain for a synchronizing close. */
    private static IntList listUncertainPoints(IntList points, Facts facts) {
        return IntArrayList.toList(points.intStream()
                .filter(point -> (facts.getStatus(point) & (Status.UNKNOWN | Status.PERMITS)) != 0
                        || (!facts.getModel().isSwitch(point) && facts.getStatus(point) != 0)));
    }

    /** A permit to which no supply can be routed is usually in another silent area than the command. */
    @Override
    public int getRegionStepLimit(Claim conflict, SwitchMovement command) {
        if (provesPermitsInFull) {
            return FULL_REGION_STEPS;
        }
        if (conflict.rule() != ReasonCode.TAGGED
                || command.isClose()
                || command.isEarthingSwitch()
                || !canSearchConflicts()
                || earlySolutions.containsKey(conflict)) {
            return 0;
        }
        Budget budget = new Budget(workspace, Math.min(remainingConflictSteps, SHORT_SEARCH_STEPS));
        HoldConflictSearch search = new HoldConflictSearch(conflict, command, getBounds(conflict.facts()), budget);
        Solution routed = earlySolutions.computeIfAbsent(conflict, unused -> search.findSolution(lastViolation));
        remainingConflictSteps -= budget.getUsedSteps();
        return routed == null ? search.getRegionStepLimit() : 0;
    }

    @Override
    public boolean expectsSupport(Claim claim) {
        return !workspace.proofs.unwatchablePermits.containsClaim(claim);
    }

    @Override
    public void reportSupport(Claim claim, Support support) {
        if (!support.isWatchable() || support.getKeys().size() > MAX_SUPPORT_SIZE) {
            workspace.proofs.unwatchablePermits.addClaim(claim);
        } else {
            workspace.proofs.unrenewablePermits.removeClaim(claim);
        }
    }

    /** Another request may have left that proof in the cache, so without a search for it the verdict would depend on them. */
    @Override
    public boolean requestsPermitProof(Claim conflict) {
        if (!isPermitSearchReduced || !hasReachedWorkLimit(conflict) || !canSearchConflicts()) {
            return false;
        }
        undecidedConflict = conflict;
        return true;
    }

    /** After an undecided conflict, the search continues for a certain one. */
    @Override
    public boolean endsSearch(Claim conflict) {
        return getSolution(conflict) instanceof Solution.Witness || !canSearchConflicts();
    }

    private boolean canSearchConflicts() {
        return remainingConflictSteps > 0 && !isExhausted();
    }

    /** Returns whether the attempt may no longer search or offer a proof. */
    public boolean isExhausted() {
        return workspace.isInterrupted();
    }

    /** Returns the result for a claim that the kernel has asked about. */
    public Solution getSolution(Claim claim) {
        return solutions.getOrDefault(claim, new Solution.Undecided());
    }

    /** For a claim that the kernel did not accept, returns whether no world is known that contradicts it. */
    public boolean isUndecided(Claim claim) {
        return !(getSolution(claim) instanceof Solution.Witness);
    }

    @Override
    public boolean hasReachedWorkLimit(Claim claim) {
        return solutions.get(claim) instanceof Solution.Undecided;
    }

    @Override
    public boolean wasInterrupted(Claim claim) {
        return solutions.get(claim) instanceof Solution.Undecided undecided && undecided.isInterrupted();
    }

    /** Returns the proofs of the command's own rules. */
    public Map<ReasonCode, List<Step>> getCommandProofs() {
        return commandProofs;
    }

    public Solution solveFormula(Formula formula, Facts facts) {
        return solveWithin(formula, facts, new Budget(workspace, stepLimit));
    }

    /** As {@link #solveFormula}, with a low limit, for a detail of an explanation. */
    public Solution solveBriefly(Formula formula, Facts facts) {
        return solveWithin(formula, facts, createShortBudget(0));
    }

    /** Returns true only if {@code formula} is false where, of the uncertain points, just {@code activePoints} are active. */
    public boolean isFalseInWorld(Formula formula, Facts facts, IntList activePoints) {
        try {
            return getBounds(facts)
                    .runSearch(
                            createShortBudget(0),
                            (bounds, budget) -> new FormulaTree(formula, bounds, budget)
                                            .findViolatedNode(bounds.restrictToWorld(activePoints))
                                    != null);
        } catch (Budget.ExhaustedException e) {
            return false;
        }
    }

    private Budget createShortBudget(long furtherSteps) {
        return new Budget(workspace, isRefused ? getDetailSteps() : SHORT_SEARCH_STEPS + furtherSteps);
    }

    private long getDetailSteps() {
        return workspace.skipsDetails() ? 0 : DETAIL_SEARCH_STEPS;
    }

    private Bounds getBounds(Facts facts) {
        if (poolGeneration != workspace.pool.getGeneration()) {
            poolGeneration = workspace.pool.getGeneration();
            boundsByFacts.clear();
        }
        return boundsByFacts.computeIfAbsent(facts, key -> new Bounds(new WorldSet(key), workspace));
    }

    /**
     * Tries to prove that, with the permitted devices as in the world of {@code activePoints}, {@code formula} holds
     * whatever the unknown readings are. A witness has values of the unknown readings that avoid the formula.
     */
    public Solution proveForPositions(Formula formula, Facts facts, IntList activePoints) {
        return solveSelection(
                Formula.negateExactly(formula), facts, new Step.PermitPositions(new IntOpenHashSet(activePoints)));
    }

    /**
     * Where a witness relies on unknown values that the proof may select, tries values that avoid it. They may fail for
     * other positions of the permitted devices, for which it then tries again.
     */
    private Solution selectUnknownValues(Claim claim, Solution solution) {
        Solution result = solution;
        for (int count = 0; count < MAX_SELECTION_COUNT; count++) {
            if (!(result instanceof Solution.Witness witness)
                    || witness.literals().stream()
                            .noneMatch(literal -> literal.atom().frame().mode() == Mode.UNKNOWN_SELECTED)
                    || !(proveForClosedDevices(
                                    claim.formula(),
                                    claim.facts(),
                                    device -> isClosedIn(witness, claim.facts(), device))
                            instanceof Solution.Witness safe)) {
                return result;
            }
            result = solveSelection(
                    claim.formula(), claim.facts(), new Step.UnknownValues(new IntOpenHashSet(safe.activePoints())));
        }
        return result instanceof Solution.Witness ? new Solution.Undecided() : result;
    }

    /** A device that reads CLOSED with a permit to close stays closed, although a witness may leave it open. */
    private static boolean isClosedIn(Solution.Witness witness, Facts facts, int device) {
        return facts.getStatus(device) == (Status.ACTIVE | Status.CLOSE_PERMIT)
                || witness.activePoints().contains(device);
    }

    /** As {@link #proveForPositions}. A proof is valid only as long as {@code isClosed} is, so it must not be cached. */
    private Solution proveForClosedDevices(Formula formula, Facts facts, IntPredicate isClosed) {
        return solveSelection(
                Formula.negateExactly(formula),
                facts,
                new Step.PermitPositions(new DeviceSetView(facts.getModel().getSwitchCount(), isClosed)));
    }

    private Solution solveSelection(Formula formula, Facts facts, Step.Selection selection) {
        Solution solution = solveWithin(
                formula,
                new Bounds(WorldSet.ofSelection(facts, selection), workspace),
                createShortBudget(facts.getModel().getNodes().size()));
        return solution instanceof Solution.Proof(List<Step> steps)
                ? new Solution.Proof(
                        Stream.concat(Stream.of(selection), steps.stream()).toList())
                : solution;
    }

    /**
     * Gives every permit a full search for a proof of its own, and every lemma and region a longer one. Another replica may have had that proof in
     * its cache, or more of its optional steps left. Without it, a violating world that the table of conflicts does not count would be a conflict.
     */
    public void enableFullPermitProofs() {
        provesPermitsInFull = true;
    }

    private Solution solveConflict(Claim claim) {
        if (claim.kind() == Claim.Kind.PERMIT_STILL_PASSES && provesPermitsInFull) {
            return solveFormula(claim.formula(), claim.facts());
        }
        long optionalSteps = SHORT_SEARCH_STEPS;
        if (claim.kind() == Claim.Kind.PERMIT_STILL_PASSES) {
            optionalSteps = getPermitSearchSteps(claim);
            isPermitSearchReduced = optionalSteps < SHORT_SEARCH_STEPS;
            if (optionalSteps == 0) {
                return claim.rule() == ReasonCode.UNPROVEN_ISLAND ? proveObservation(claim) : new Solution.Undecided();
            }
        }
        // Until half of the steps are used, the limit of a conflict does not depend on the proofs that were cached for
        // others.
        Budget budget = new Budget(
                workspace,
                claim.kind() == Claim.Kind.NO_CONFLICT
                        ? getConflictSteps(claim)
                        : Math.min(remainingConflictSteps, optionalSteps));
        if (claim.kind() == Claim.Kind.NO_CONFLICT
                && lastViolation != null
                && Rules.getRule(claim.rule()).isDefinedOnOneWorld()) {
            suggestWorld(claim, lastViolation.activePoints());
        }
        IntList earlierWorld = claim.kind() == Claim.Kind.PERMIT_STILL_PASSES && claim.rule() == ReasonCode.TAGGED
                ? workspace.holdViolations.findWorld(requireNonNull(claim.permit()))
                : null;
        if (earlierWorld != null) {
            suggestWorld(claim, earlierWorld);
        }
        Solution known = earlySolutions.remove(claim);
        Solution solution = known != null ? known : solveWithin(claim.formula(), claim.facts(), budget);
        remainingConflictSteps -= budget.getUsedSteps();
        if (claim.kind() == Claim.Kind.PERMIT_STILL_PASSES
                && solution instanceof Solution.Undecided
                && budget.getUsedSteps() >= SHORT_SEARCH_STEPS) {
            workspace.proofs.undecidedPermits.addClaim(claim);
        }
        return solution;
    }

    /** All commands in a silent area ask about each of its permits, and can then share this proof. */
    private Solution proveObservation(Claim stillPasses) {
        Budget budget = new Budget(workspace, Math.min(remainingConflictSteps, SHORT_SEARCH_STEPS));
        Solution solution = ObservationSearch.findProof(stillPasses.formula(), getBounds(stillPasses.facts()), budget);
        remainingConflictSteps -= budget.getUsedSteps();
        return solution;
    }

    /**
     * In a check with long searches, the first one for a conflict is short if a full one for the permit's own proof, which is often
     * easier, can still follow. Only a shortened search is repeated.
     */
    private long getConflictSteps(Claim conflict) {
        long steps = Math.clamp(remainingConflictSteps / 2, stepLimit / 256, stepLimit / 4);
        if (solutions.containsKey(conflict)) {
            return wasConflictSearchShortened ? steps : 0;
        }
        wasConflictSearchShortened = isPermitSearchReduced
                && workspace.prefersContraction()
                && remainingConflictSteps > SHORT_SEARCH_STEPS
                && Rules.getRule(conflict.rule()).isDefinedOnOneWorld();
        return wasConflictSearchShortened ? Math.min(steps, FIRST_CONFLICT_STEPS) : steps;
    }

    private long getPermitSearchSteps(Claim stillPasses) {
        OutstandingCommand permit = requireNonNull(stillPasses.permit());
        if (undecidedConflict != null
                && permit.equals(undecidedConflict.permit())
                && stillPasses.rule() == undecidedConflict.rule()) {
            return SHORT_SEARCH_STEPS;
        }
        // Few permits in a silent station have a proof of their own.
        if (Status.isSilent(stillPasses.facts().getStatus(permit.command().device()))) {
            return 0;
        }
        return workspace.proofs.undecidedPermits.containsClaim(stillPasses)
                ? OPTIONAL_SEARCH_STEPS
                : SHORT_SEARCH_STEPS;
    }

    private Solution solveWithin(Formula formula, Facts facts, Budget budget) {
        return solveWithin(formula, getBounds(facts), budget);
    }

    private Solution solveWithin(Formula formula, Bounds bounds, Budget budget) {
        return workspace.solveFormula(formula, bounds, budget);
    }
}
