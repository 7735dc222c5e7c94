package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Runs single searches of the certain or the possible graph, which share no work and find short paths. */
public record PathFinder(Workspace workspace) {
    /** How a search ended. */
    public enum Outcome {
        FOUND,
        START_EXHAUSTED,
        TARGET_EXHAUSTED,
        LIMIT_REACHED
    }

    /** {@code edges} lead from the start to {@code endNode}, if the outcome is FOUND. */
    public record Result(Outcome outcome, IntList edges, int endNode) {
        Result(Outcome outcome) {
            this(outcome, IntList.of(), IdIndex.ABSENT);
        }

        public boolean isFound() {
            return outcome == Outcome.FOUND;
        }
    }

    /** Follows the edges whose value is at least {@code bound}, and visits at most {@code visitLimit} nodes. */
    public Result findPath(WorldSet worlds, Atom atom, Truth bound, long visitLimit) {
        PathSearch search = new SearchGraph(workspace, worlds, atom.frame(), bound).startSearch(atom);
        search.advanceTo(visitLimit);
        return search.getResult();
    }

    /** Searches the possible graph for a path that stays within {@code region}, except near listed targets. */
    Result findPathWithin(WorldSet worlds, Atom atom, long visitLimit, IntPredicate region) {
        SearchGraph graph = new SearchGraph(workspace, worlds, atom.frame(), Truth.UNCERTAIN);
        IntFunction<Exploration> startAt = node -> new Exploration(graph, node, region);
        PathSearch search = new PathSearch(
                graph, atom, startAt.apply(atom.start()), atom.isConnection() ? startAt.apply(atom.target()) : null);
        search.advanceTo(visitLimit);
        return search.getResult();
    }
}
