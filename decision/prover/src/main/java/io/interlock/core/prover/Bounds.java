package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Frame;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refutes single literals in the certain and the possible graph, lists domains, and remembers the results. */
final class Bounds {
    static final int FIRST_STEP_LIMIT = 6;
    static final int LIMIT_FACTOR = 8;

    /** Beyond this many steps, all traveling disconnectors of the grid are cheaper than those of a domain. */
    private static final int MAX_TRAVELING_DOMAIN_STEPS = 512;

    private final WorldSet worlds;
    private final Workspace workspace;

    /** The value that a point needs for a path to be possible. */
    private final Truth possibleBound;

    private final Map<Literal, Attempt> literalAttempts = new HashMap<>();
    private final Map<Frame, SearchGraph> certainGraphs = new HashMap<>();
    private final Map<Frame, SearchGraph> possibleGraphs = new HashMap<>();
    private final Map<Domain, Attempt> domainAttempts = new HashMap<>();

    /** The state of the search for the step that refutes one literal or lists one domain. */
    static final class Attempt {
        long stepLimit;
        boolean isComplete;

        @Nullable
        PathSearch search;

        @Nullable
        Step step;

        IntList elements = IntList.of();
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
        return literalAttempts.computeIfAbsent(literal, unused -> new Attempt());
    }

    /** A refutation counts only once {@code stepLimit} covers its check, so that a smaller one is preferred. */
    void searchLiteral(Literal literal, Attempt attempt, long stepLimit, Budget budget) {
        if (attempt.isComplete || attempt.stepLimit >= stepLimit) {
            return;
        }
        Atom atom = literal.atom();
        if (attempt.search == null) {
            attempt.search = getGraph(atom.frame(), literal.isPositive() ? possibleBound : Truth.TRUE).startSearch(atom);
        }
        PathFinder.Outcome outcome = attempt.search.advanceTo(Math.min(stepLimit, attempt.search.getVisitCount() + budget.requireVisits()));
        if (outcome == PathFinder.Outcome.LIMIT_REACHED) {
            budget.requireSteps();
        } else if ((outcome == PathFinder.Outcome.FOUND) == literal.isPositive()) {
            attempt.isComplete = true;
        } else if (isExact() || attempt.search.getProofSize() <= stepLimit) {
            attempt.isComplete = true;
            attempt.step = literal.isPositive()
                    ? new Step.Cut(atom, outcome == PathFinder.Outcome.TARGET_EXHAUSTED)
                    : new Step.Path(atom, attempt.search.getResult().edges());
        }
        attempt.stepLimit = stepLimit;
    }

    private SearchGraph getGraph(Frame frame, Truth bound) {
        return (bound == Truth.TRUE ? certainGraphs : possibleGraphs)
                .computeIfAbsent(frame, unused -> new SearchGraph(workspace, worlds, frame, bound));
    }

    Attempt searchDomain(Domain domain, long stepLimit, Budget budget) {
        Attempt attempt = domainAttempts.computeIfAbsent(domain, unused -> new Attempt());
        if (!attempt.isComplete && attempt.stepLimit < stepLimit) {
            boolean isGridWide = domain.feature() == TRAVELING_DISCONNECTOR && stepLimit > MAX_TRAVELING_DOMAIN_STEPS;
            IntList elements = isGridWide
                    ? domain.listAllTravelingDisconnectors(worlds.getFacts())
                    : domain.listElements(
                            worlds.getFacts(), workspace.traversal(), Math.min(stepLimit, budget.requireSteps()));
            budget.requireSteps();
            attempt.stepLimit = stepLimit;
            if (elements != null) {
                attempt.isComplete = true;
                attempt.elements = elements;
                attempt.step = new Step.Enumeration(domain, isGridWide);
            }
        }
        return attempt;
    }
}
