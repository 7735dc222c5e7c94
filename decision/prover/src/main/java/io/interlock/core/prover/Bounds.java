package io.interlock.core.prover;

import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.prover.PathFinder.Outcome;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refutes single literals in the certain and the possible graph, lists domains, and remembers the results. */
final class Bounds {
    /** The searches of a formula advance in rounds, whose limits are numbers of visited nodes. */
    static final int FIRST_VISIT_LIMIT = 8;

    static final int LIMIT_FACTOR = 4;

    /** Refuting the formula of one more disconnector takes about this many steps. */
    private static final int STEPS_PER_DISCONNECTOR = 64;

    private static final int MIN_TRAVELING_DOMAIN_STEPS = 512;

    private final WorldSet worlds;
    private final Workspace workspace;
    /** The value that a point needs for a path to be possible. */
    private final Truth possibleBound;

    private final Map<Atom, Attempt> positiveAttempts = new HashMap<>();
    private final Map<Frame, SearchGraph> certainGraphs = new HashMap<>();
    private final Map<Frame, SearchGraph> possibleGraphs = new HashMap<>();
    private final Map<Domain, Attempt> domainAttempts = new HashMap<>();

    /** The state of the search for the step that refutes one literal or lists one domain. */
    static final class Attempt {
        long limit;
        boolean isComplete;

        @Nullable
        PathSearch search;

        @Nullable
        Step step;

        IntList elements = IntList.of();

        /** The attempt for the negated literal. */
        Attempt negation = this;

        /** The node that requires the literal, if {@link #requiringCase} is the current case of a {@link FormulaTree}. */
        FormulaTree.@Nullable Node requiringNode;

        @Nullable
        Object requiringCase;
    }

    Bounds(WorldSet worlds, Workspace workspace) {
        this(worlds, workspace, Truth.UNCERTAIN);
    }

    private Bounds(WorldSet worlds, Workspace workspace, Truth possibleBound) {
        this.worlds = worlds;
        this.workspace = workspace;
        this.possibleBound = possibleBound;
    }

    /** Returns exact bounds for the world in which, of the uncertain points, just {@code activePoints} are active. */
    Bounds restrictToWorld(IntList activePoints) {
        return new Bounds(worlds.withValues(activePoints, true), workspace, Truth.TRUE);
    }

    boolean isExact() {
        return possibleBound == Truth.TRUE;
    }

    WorldSet getWorlds() {
        return worlds;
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
            attempt.search = getGraph(atom.frame(), literal.isPositive() ? possibleBound : Truth.TRUE)
                    .startSearch(atom);
        }
        Outcome outcome =
                attempt.search.advanceTo(Math.min(visitLimit, attempt.search.getVisitCount() + budget.requireVisits()));
        if (outcome == Outcome.LIMIT_REACHED) {
            budget.requireSteps();
        } else if ((outcome == Outcome.FOUND) == literal.isPositive()) {
            attempt.isComplete = true;
        } else if (isExact() || attempt.search.getProofSize() <= visitLimit) {
            attempt.isComplete = true;
            attempt.step = literal.isPositive()
                    ? new Step.Cut(atom, outcome == Outcome.TARGET_EXHAUSTED)
                    : new Step.Path(atom, attempt.search.getResult().edges());
        }
        attempt.limit = visitLimit;
    }

    /** Lists all traveling disconnectors of the grid once the search for those of a domain costs more than they would. */
    Attempt searchDomain(Domain domain, long stepLimit, Budget budget) {
        Attempt attempt = domainAttempts.computeIfAbsent(domain, unused -> new Attempt());
        if (!attempt.isComplete && attempt.limit < stepLimit) {
            IntList elements = domain.feature() == TRAVELING_DISCONNECTOR && attempt.limit >= MIN_TRAVELING_DOMAIN_STEPS
                    ? domain.listAllTravelingDisconnectors(worlds.getFacts())
                    : null;
            boolean isGridWide = elements != null && (long) STEPS_PER_DISCONNECTOR * elements.size() < stepLimit;
            if (!isGridWide) {
                elements = domain.listElements(
                        worlds.getFacts(), workspace.traversal(), Math.min(stepLimit, budget.requireSteps()));
            }
            budget.requireSteps();
            attempt.limit = stepLimit;
            if (elements != null) {
                attempt.isComplete = true;
                attempt.elements = elements;
                attempt.step = new Step.Enumeration(domain, isGridWide);
            }
        }
        return attempt;
    }

    private SearchGraph getGraph(Frame frame, Truth bound) {
        return (bound == Truth.TRUE ? certainGraphs : possibleGraphs)
                .computeIfAbsent(frame, unused -> new SearchGraph(workspace, worlds, frame, bound));
    }
}
