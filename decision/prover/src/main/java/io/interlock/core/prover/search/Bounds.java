package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.search.PathFinder.Outcome;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Refutes single literals in the certain and the possible graph, lists domains, and remembers the results. */
final class Bounds {
    /** The searches of a formula advance in rounds, whose limits are numbers of visited nodes. */
    static final int FIRST_VISIT_LIMIT = 8;

    static final int LIMIT_FACTOR = 4;

    /** From this limit on, another round costs more than a smaller refutation that it may find saves. */
    private static final int LONG_ROUND_VISITS = 512;

    /** Refuting the formula of one more element takes about this many steps. */
    private static final int STEPS_PER_ELEMENT = 64;

    private static final int MIN_GRID_WIDE_VISITS = 512;
    private static final int MAX_LOCAL_ELEMENT_COUNT = 16;

    private static final int MAX_REFUTED_ELEMENT_COUNT = 4_096;
    private static final int TRIED_ELEMENT_COUNT = 64;

    private final SearchCache cache;
    /** The value that a point needs for a path to be possible. */
    private final Truth possibleBound;

    private final Map<Atom, Attempt> positiveAttempts = new HashMap<>();
    private final Map<Domain, Attempt> domainAttempts = new HashMap<>();
    private @Nullable SearchCache domainCache;
    private @Nullable Bounds contracted;

    /** The generation of the contraction in which {@link #contracted} is valid. */
    private long contractedGeneration;

    /** The state of the search for the step that refutes one literal or lists one domain. */
    static final class Attempt {
        long limit;
        boolean isComplete;

        @Nullable
        PathSearch search;

        /** The literal, once {@link #search} has refuted it. */
        @Nullable
        Literal refutedLiteral;

        private @Nullable Step step;

        /** The last proof that has listed the step. */
        @Nullable
        Object listingProof;

        IntList elements = IntList.of();

        /** The attempt for the negated literal. */
        Attempt negation = this;

        /** The node that requires the literal, if {@link #requiringCase} is the current case of a {@link FormulaTree}. */
        FormulaTree.@Nullable Node requiringNode;

        @Nullable
        Object requiringCase;

        /** Returns the step of a listed domain or a refuted literal. Few of those end up in a proof. */
        Step getStep() {
            if (step == null) {
                Atom atom = requireNonNull(refutedLiteral).atom();
                PathSearch ended = requireNonNull(search);
                step = ended.getOutcome() == Outcome.FOUND
                        ? ended.createPathStep()
                        : new Step.Cut(atom, ended.getOutcome() == Outcome.TARGET_EXHAUSTED);
            }
            return step;
        }
    }

    Bounds(WorldSet worlds, Workspace workspace) {
        this(
                new SearchCache(
                        worlds,
                        workspace,
                        null,
                        workspace.traversal().getGraphs().getNodeStepLimit()),
                Truth.UNCERTAIN);
    }

    private Bounds(SearchCache cache, Truth possibleBound) {
        this.cache = cache;
        this.possibleBound = possibleBound;
    }

    /**
     * Returns the result of {@code search} on single nodes if none of its searches is long, and else on the contracted graph. Throws {@link
     * Budget.ExhaustedException} at the end of {@code budget}.
     */
    <T extends @Nullable Object> T runSearch(Budget budget, BiFunction<Bounds, Budget, T> search) {
        Workspace workspace = cache.workspace;
        if (!workspace.prefersContraction()) {
            try {
                return search.apply(this, budget);
            } catch (SearchCache.LongSearchException e) {
                budget.requireSteps();
            }
        }
        long generation = workspace.prepareContraction(cache.worlds.getFacts());
        if (contracted == null || contractedGeneration != generation) {
            contracted = new Bounds(new SearchCache(cache.worlds, workspace, Level.GRID), possibleBound);
            contractedGeneration = generation;
        }
        return search.apply(contracted, budget);
    }

    /** Returns exact bounds for the world in which, of the uncertain points, just {@code activePoints} are active. */
    Bounds restrictToWorld(IntList activePoints) {
        return new Bounds(cache.withValues(activePoints, true), Truth.TRUE);
    }

    boolean isExact() {
        return possibleBound == Truth.TRUE;
    }

    WorldSet getWorlds() {
        return cache.worlds;
    }

    SearchCache getCache() {
        return cache;
    }

    Attempt getAttempt(Literal literal) {
        Attempt positive = positiveAttempts.computeIfAbsent(literal.atom(), unused -> {
            Attempt attempt = new Attempt();
            attempt.negation = new Attempt();
            attempt.negation.negation = attempt;
            return attempt;
        });
        return literal.isPositive() ? positive : positive.negation;
    }

    /** A refutation counts only once {@code visitLimit} covers its check, so that a smaller one is preferred. */
    void searchLiteral(Literal literal, Attempt attempt, long visitLimit, Budget budget) {
        if (attempt.isComplete || attempt.limit >= visitLimit) {
            return;
        }
        Atom atom = literal.atom();
        if (attempt.search == null) {
            attempt.search = cache.startSearch(atom, literal.isPositive() ? possibleBound : Truth.TRUE);
        }
        Outcome outcome = budget.advanceSearch(attempt.search, visitLimit);
        attempt.limit = visitLimit;
        if (outcome == Outcome.LIMIT_REACHED) {
            return;
        }
        if ((outcome == Outcome.FOUND) == literal.isPositive()) {
            attempt.isComplete = true;
        } else if (isExact()
                || attempt.search.getProofSize() <= (visitLimit < LONG_ROUND_VISITS ? 1 : LIMIT_FACTOR) * visitLimit) {
            attempt.isComplete = true;
            attempt.refutedLiteral = literal;
        }
    }

    /** Lists the elements of the whole grid once the search for those of a domain costs more than they would. */
    Attempt searchDomain(Domain domain, long visitLimit, Budget budget) {
        Attempt attempt = domainAttempts.computeIfAbsent(domain, unused -> new Attempt());
        if (attempt.isComplete || attempt.limit >= visitLimit) {
            return attempt;
        }
        Facts facts = cache.worlds.getFacts();
        boolean expectsNoElement = budget.expectsNoRecentClosing && domain.feature() == Feature.RECENT_CLOSING;
        if (domain.hasGridWideList() && (expectsNoElement || attempt.limit >= MIN_GRID_WIDE_VISITS)) {
            IntList elements = attempt.elements.isEmpty()
                    ? domain.listGridWideElements(facts, cache.workspace.traversal())
                    : attempt.elements;
            attempt.elements = elements;
            if (expectsNoElement && !elements.isEmpty()) {
                throw new Budget.ExhaustedException();
            }
            budget.addSteps(elements.size());
            if ((long) STEPS_PER_ELEMENT * elements.size() < visitLimit) {
                return completeDomain(attempt, new Step.Enumeration(domain, true), elements);
            }
        }
        RegionSearch region =
                getDomainCache().getRegion(domain.frame(), domain.start(), new Barrier(domain.barrierFeatures()));
        long limit = Math.min(visitLimit, region.getVisitCount() + budget.requireVisits());
        while (!region.isComplete() && region.getVisitCount() < limit) {
            region.advanceTo(limit);
        }
        budget.requireSteps();
        attempt.limit = visitLimit;
        if (!region.isComplete() || region.getVisitCount() > visitLimit) {
            return attempt;
        }
        IntList elements = listElements(domain, region, budget);
        // A dead area has hundreds of elements in a few vertices, and the list of the whole grid omits most of them.
        if (domain.hasGridWideList() && cache.level != null && elements.size() > MAX_LOCAL_ELEMENT_COUNT) {
            IntList gridWideElements = domain.listGridWideElements(facts, cache.workspace.traversal());
            if (gridWideElements.size() < elements.size()) {
                return completeDomain(attempt, new Step.Enumeration(domain, true), gridWideElements);
            }
        }
        return completeDomain(attempt, new Step.Enumeration(domain, false), selectTriedElements(domain, elements));
    }

    /** The operands of a quantifier are numbered in the kernel's order, so a domain that has any is listed by its code. */
    private IntList listElements(Domain domain, RegionSearch region, Budget budget) {
        SearchGraph graph = getDomainCache().getGraph(domain.frame(), Truth.TRUE);
        Atom atom = new Atom(domain.frame(), domain.start(), domain.feature(), IdIndex.ABSENT, null);
        for (int index = 0; index < region.getAcceptedCount(); index++) {
            if (graph.isTarget(atom, region.getAcceptedNode(index))) {
                if (region.getVisitCount() > budget.requireSteps()) {
                    throw new Budget.ExhaustedException();
                }
                return requireNonNull(
                        domain.listElements(cache.worlds.getFacts(), cache.workspace.traversal(), Long.MAX_VALUE));
            }
        }
        return IntList.of();
    }

    /**
     * No proof can refute each of so many recent closings within a work limit. A violating world needs just one, so the search tries the
     * nearest. If it refutes those, the kernel rejects that proof, and the claim stays undecided.
     */
    private IntList selectTriedElements(Domain domain, IntList elements) {
        if (domain.feature() != Feature.RECENT_CLOSING || elements.size() <= MAX_REFUTED_ELEMENT_COUNT) {
            return elements;
        }
        Facts facts = cache.worlds.getFacts();
        GridModel model = facts.getModel();
        char[] distances = cache.workspace.getDistancesTo(model.getNodeStation(domain.start()));
        IntList tried = new IntArrayList(domain.listGridWideElements(facts, cache.workspace.traversal()));
        tried.sort((one, other) -> distances[model.getPointStation(one)] - distances[model.getPointStation(other)]);
        return tried.isEmpty() ? elements : tried.subList(0, Math.min(tried.size(), TRIED_ELEMENT_COUNT));
    }

    private static Attempt completeDomain(Attempt attempt, Step.Enumeration step, IntList elements) {
        attempt.isComplete = true;
        attempt.elements = elements;
        attempt.step = step;
        return attempt;
    }

    /** A domain is defined on all worlds of the facts. */
    private SearchCache getDomainCache() {
        if (domainCache == null) {
            domainCache =
                    cache.worlds.hasAssumptions() ? cache.withWorlds(new WorldSet(cache.worlds.getFacts())) : cache;
        }
        return domainCache;
    }
}
