package io.interlock.core.prover.search;

import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.contraction.Contraction;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Graph;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.prover.search.PathFinder.Outcome;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A resumable search for a path of one atom. If its targets can be listed, it also proceeds from them. */
final class PathSearch {
    /** A path to a feature is usually short, so the targets are listed only after this many visits. */
    private static final int MAX_ONE_SIDED_VISITS = 24;

    private static final int TARGETS_PER_VISIT = 8;

    /** After this many visits, each side of a connection heads for the other. */
    private static final int MIN_DIRECTED_VISITS = 128;

    /** The kernel finds a shorter path in the contracted graph faster than it is traced. */
    private static final int MIN_TRACED_EDGES = 3;

    private final SearchGraph graph;
    final Atom atom;
    private final @Nullable IntPredicate region;
    private final Exploration forward;
    private @Nullable Exploration backward;
    /** The numbers of the nodes of each side that are known not to end the search; finally, that of the one that does. */
    private int forwardCount;

    private int backwardCount;
    private long nextListingCount;

    /** The number of nodes around the end that has no path. */
    private int cutSize;

    private Outcome outcome = Outcome.LIMIT_REACHED;

    PathSearch(SearchGraph graph, Atom atom) {
        this(
                graph,
                atom,
                null,
                graph.getExploration(atom.start()),
                atom.isConnection() ? graph.getExploration(atom.target()) : null);
    }

    private PathSearch(
            SearchGraph graph,
            Atom atom,
            @Nullable IntPredicate region,
            Exploration forward,
            @Nullable Exploration backward) {
        this.region = region;
        this.graph = graph;
        this.atom = atom;
        this.forward = forward;
        this.backward = backward;
        nextListingCount = atom.ignoredNodes() == null ? 0 : Long.MAX_VALUE;
    }

    /** Starts a search for a path whose vertices are in {@code region}. It shares no work. */
    static PathSearch startWithin(SearchGraph graph, Atom atom, IntPredicate region) {
        return new PathSearch(
                graph,
                atom,
                region,
                new Exploration(graph, atom.start(), region),
                atom.isConnection() ? new Exploration(graph, atom.target(), region) : null);
    }

    /** Continues until the search ends, or its sides have together visited {@code visitLimit} nodes. */
    Outcome advanceTo(long visitLimit) {

        boolean isGuided = (atom.features() & Feature.SOURCES) != 0;
        while (outcome == Outcome.LIMIT_REACHED && !findEnd()) {
            Exploration other = backward;
            if (forward.isExhausted()
                    && (other == null || !other.isExhausted() || forward.getSize() <= other.getSize())) {
                endExhausted(Outcome.START_EXHAUSTED, forward);
            } else if (other != null && other.isExhausted()) {
                endExhausted(Outcome.TARGET_EXHAUSTED, other);

            } else if (other == null) {
                if (forward.getExpandedCount() >= visitLimit) {
                    break;
                }
                forward.expandNodes(visitLimit, isGuided);
            } else {
                Exploration side = forward.getExpandedCount() <= other.getExpandedCount() ? forward : other;
                if (2L * side.getExpandedCount() >= visitLimit) {
                    break;
                }
                if (graph.isContracted && atom.isConnection() && side.getExpandedCount() >= MIN_DIRECTED_VISITS) {
                    side.directToward(side.equals(forward) ? atom.target() : atom.start());
                }
                side.expandNodes(visitLimit - visitLimit / 2, false);
            }
        }
        return outcome;
    }

    /**
     * Lets the search from the target of a connection follow the order in which a search of the coarse graph from the start avoids
     * {@code barrier}. The number of lines ignores the barrier, and so leads a long route into every dead end of a silent area.
     */
    void followCoarseRoute(Barrier barrier) {
        if (!graph.isContracted || !atom.isConnection()) {
            return;
        }
        Traversal traversal = graph.workspace.traversal();
        Graph coarse =
                traversal.getGraphs().selectGraph(graph.worlds.getFacts(), graph.frame, Contraction.Level.COARSE);
        int target = coarse.findVertex(atom.target());
        Int2IntMap numbers = new Int2IntOpenHashMap();
        numbers.defaultReturnValue(Integer.MAX_VALUE);
        traversal.visitRegion(
                coarse, graph.worlds, graph.frame, IntList.of(atom.start()), barrier, Long.MAX_VALUE, vertex -> {
                    numbers.put(vertex, numbers.size());
                    return vertex != target;
                });
        requireNonNull(backward).directToward(atom.start(), node -> numbers.get(coarse.findVertex(node)));
    }

    Outcome getOutcome() {
        return outcome;
    }

    long getVisitCount() {
        return backward == null
                ? forward.getExpandedCount()
                : 2L * Math.min(forward.getExpandedCount(), backward.getExpandedCount());
    }

    /** Returns the result so far. Most paths are never needed, so only this method traces one. */
    PathFinder.Result getResult() {

        if (outcome != Outcome.FOUND) {
            return new PathFinder.Result(outcome);
        }
        int[] edges = new int[getProofSize()];
        forward.tracePath(forwardCount, edges);
        int endNode = backward == null ? forward.getNode(forwardCount) : backward.traceReturnPath(backwardCount, edges);
        return new PathFinder.Result(outcome, IntArrayList.wrap(edges), endNode);
    }

    /** For a search that has found a path, returns the step that proves its atom. */
    Step createPathStep() {
        return graph.isContracted
                ? new Step.Component(
                        atom,
                        getProofSize() < MIN_TRACED_EDGES
                                ? IntList.of()
                                : getResult().edges())
                : new Step.Path(atom, getResult().edges());
    }

    /** For a search that has ended, returns the number of nodes that the kernel visits to check its result. */
    int getProofSize() {
        return outcome == Outcome.FOUND
                ? forward.getDepth(forwardCount) + (backward == null ? 0 : backward.getDepth(backwardCount))
                : cutSize;
    }

    private void endExhausted(Outcome newOutcome, Exploration side) {

        outcome = newOutcome;
        cutSize = side.getSize();
    }

    /** Examines the nodes that either side has reached since the last call, also for other atoms. */
    private boolean findEnd() {
        if (backward == null && forward.getExpandedCount() >= nextListingCount) {
            backward = graph.findTargetExploration(atom, TARGETS_PER_VISIT * nextListingCount, region);
            nextListingCount = nextListingCount == 0 ? MAX_ONE_SIDED_VISITS : 4 * nextListingCount;
        }
        Exploration other = backward;
        if (other == null) {
            forwardCount = forward.findTarget(atom, forwardCount);
            return forwardCount < forward.getSize() && endAt(forwardCount, 0);
        }
        for (; forwardCount < forward.getSize(); forwardCount++) {
            int node = forward.getNode(forwardCount);
            if (other.containsNode(node)) {
                return endAt(forwardCount, other.findNumber(node));
            }
        }
        for (; backwardCount < other.getSize(); backwardCount++) {
            int node = other.getNode(backwardCount);
            if (forward.containsNode(node)) {
                return endAt(forward.findNumber(node), backwardCount);
            }
        }
        return false;
    }

    private boolean endAt(int forwardNumber, int backwardNumber) {
        outcome = Outcome.FOUND;
        forwardCount = forwardNumber;
        backwardCount = backwardNumber;
        return true;
    }
}
