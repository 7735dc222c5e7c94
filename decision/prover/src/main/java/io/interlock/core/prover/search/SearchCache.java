package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;

/** The graphs and searches of one set of worlds, which all formulas and cases of a check share. */
final class SearchCache {
    final WorldSet worlds;
    final Workspace workspace;

    private final Map<Frame, SearchGraph> certainGraphs = new HashMap<>();
    private final Map<Frame, SearchGraph> possibleGraphs = new HashMap<>();
    private final Map<RegionKey, RegionSearch> regions = new HashMap<>();

    private record RegionKey(Frame frame, int start, Barrier barrier) {}

    SearchCache(WorldSet worlds, Workspace workspace) {
        this.worlds = worlds;
        this.workspace = workspace;
    }

    /** Returns an empty cache for the worlds in which {@code points} have the value {@code isActive}. */
    SearchCache withValues(IntList points, boolean isActive) {
        return points.isEmpty() ? this : new SearchCache(worlds.withValues(points, isActive), workspace);
    }

    SearchGraph getGraph(Frame frame, Truth bound) {
        Map<Frame, SearchGraph> graphs = bound == Truth.TRUE ? certainGraphs : possibleGraphs;
        SearchGraph graph = graphs.get(frame);
        if (graph == null) {
            graph = new SearchGraph(workspace, worlds, frame, bound);
            graphs.put(frame, graph);
        }
        return graph;
    }

    PathSearch startSearch(Atom atom, Truth bound) {
        return getGraph(atom.frame(), bound).startSearch(atom);
    }

    RegionSearch getRegion(Frame frame, int start, Barrier barrier) {
        return regions.computeIfAbsent(
                new RegionKey(frame, start, barrier), unused -> createRegion(frame, IntList.of(start), barrier));
    }

    RegionSearch createRegion(Frame frame, IntList starts, Barrier barrier) {
        return new RegionSearch(getGraph(frame, Truth.TRUE), getGraph(frame, Truth.UNCERTAIN), starts, barrier);
    }
}
