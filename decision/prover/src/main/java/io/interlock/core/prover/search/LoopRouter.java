package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.LoopCheck;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds a world in which the terminals of a disconnector are connected, but not by switches alone. The shortest route is such a bypass, and
 * splits on its switches would enumerate the positions of all bays between two busbars. So it tries each line and transformer of the switchyard.
 */
final class LoopRouter {
    /** For the switchyard, and for each route back to it. */
    private static final int VISIT_LIMIT = 4_096;

    private final List<Literal> literals;
    private final Budget budget;
    private final Atom loop;
    private final Atom bypass;

    private LoopRouter(List<Literal> literals, Budget budget, Atom loop, Atom bypass) {
        this.literals = literals;
        this.budget = budget;
        this.loop = loop;
        this.bypass = bypass;
    }

    /** Returns null unless {@code forbidden} is a bypass, and the positive ones of {@code literals} join its nodes. */
    static @Nullable LoopRouter findRouter(List<Literal> literals, Atom forbidden, WorldSet worlds, Budget budget) {
        if (forbidden.frame().view() != View.SWITCHES_ONLY || !forbidden.isConnection()) {
            return null;
        }
        List<Atom> connections = literals.stream()
                .filter(Literal::isPositive)
                .map(Literal::atom)
                .filter(Atom::isConnection)
                .toList();
        return connections.stream()
                .filter(atom -> atom.frame().view() == View.CONDUCTING)
                .map(atom -> forbidden.withStart(atom.frame(), forbidden.start()))
                .filter(loop -> isImplied(loop, connections, worlds))
                .findFirst()
                .map(loop -> new LoopRouter(literals, budget, loop, forbidden))
                .orElse(null);
    }

    private static boolean isImplied(Atom loop, List<Atom> connections, WorldSet worlds) {
        IntSet nodes = IntArraySet.of(loop.start());
        for (int round = 0; round < connections.size(); round++) {
            for (Atom atom : connections) {
                if ((nodes.contains(atom.start()) || nodes.contains(atom.target()))
                        && atom.impliesAtom(atom.withStart(loop.frame(), atom.start()), worlds)) {
                    nodes.addAll(IntList.of(atom.start(), atom.target()));
                }
            }
        }
        return nodes.contains(loop.target());
    }

    /** Returns the step that ends the case in which the loop is one of the literals, or null if a loop may exist. */
    Step.@Nullable MissingLoop findRefutation(SearchCache cache) {
        Step.MissingLoop step = new Step.MissingLoop(loop, bypass);
        List<Literal> assumptions = new ArrayList<>(literals);
        assumptions.add(new Literal(loop, true));
        return LoopCheck.checkStep(cache.worlds, assumptions, step, cache.workspace.traversal(), VISIT_LIMIT)
                ? step
                : null;
    }

    /** Returns the uncertain points of paths for all of {@code required} that {@code isAllowed} accepts, or null if it finds none. */
    @Nullable
    IntList findWorld(SearchCache cache, List<Literal> required, Predicate<IntList> isAllowed) {
        PathRouter router = new PathRouter(literals, budget);
        List<Literal> others = required.stream()
                .filter(literal -> literal.atom().frame().view() != View.CONDUCTING)
                .toList();
        IntList otherPoints = new IntArrayList();
        // Routed first, the paths of smaller views keep their bays, but may take the only one that the loop can use.
        List<IntList> prefixes = router.closePaths(cache, others, otherPoints) == null && isAllowed.test(otherPoints)
                ? List.of(otherPoints, IntList.of())
                : List.of(IntList.of());
        Exploration switchyard = cache.getGraph(bypass.frame(), Truth.UNCERTAIN).getExploration(loop.start());
        switchyard.expandAll(VISIT_LIMIT);
        Adjacency adjacency = cache.worlds.getFacts().getModel().getAdjacency();
        for (IntList prefix : prefixes) {
            for (int number = 0; number < switchyard.getSize(); number++) {
                int node = switchyard.getNode(number);
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    IntList points = new IntArrayList(prefix);
                    if (View.CONDUCTING.getValue(adjacency.getKindOrdinal(edge)) == Truth.TRUE
                            && closeLoop(cache, node, adjacency.getTarget(edge), points)
                            && router.closePaths(cache, required, points) == null
                            && isAllowed.test(points)) {
                        return points;
                    }
                }
            }
        }
        return null;
    }

    /** Adds the points of a loop that leaves the switchyard by the branch from {@code nearEnd} to {@code farEnd}, or returns false. */
    private boolean closeLoop(SearchCache cache, int nearEnd, int farEnd, IntList points) {
        Literal exit = (Literal) loop.frame().withView(View.SWITCHES_ONLY).connects(loop.start(), nearEnd);
        if (new PathRouter(literals, budget).closePaths(cache, List.of(exit), points) != null) {
            return false;
        }
        // A contracted vertex would have both ends of the branch.
        SearchCache nodes = new SearchCache(cache.worlds.withValues(points, true), cache.workspace, null);
        Exploration startSide = nodes.getGraph(bypass.frame(), Truth.TRUE).getExploration(loop.start());
        startSide.expandAll(VISIT_LIMIT);
        BarrierFilter filter = new BarrierFilter(
                nodes,
                loop.frame(),
                Barrier.deriveFrom(literals, loop, nodes.worlds),
                PathRouter.SHORT_COMPONENT_SIZE,
                null);
        SearchGraph graph = nodes.getGraph(loop.frame(), Truth.UNCERTAIN);
        Atom entry = loop.withStart(loop.frame(), farEnd);
        PathSearch search =
                PathSearch.startWithin(graph, entry, node -> !startSide.containsNode(node) && filter.test(node));
        if (budget.advanceSearch(search, VISIT_LIMIT) != PathFinder.Outcome.FOUND) {
            return false;
        }
        PathRouter.addUncertainPoints(graph, entry, search.getResult(), points);
        return true;
    }
}
