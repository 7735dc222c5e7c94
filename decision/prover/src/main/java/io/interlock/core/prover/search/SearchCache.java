package io.interlock.core.prover.search;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The graphs and searches of one set of worlds, which all formulas and cases of a check share. */
final class SearchCache {
    final WorldSet worlds;
    final Workspace workspace;

    /** Null for the graphs of single nodes. */
    final @Nullable Level level;

    final long maxVisitCount;

    private final Map<Frame, FrameSearches> searchesByFrame = new HashMap<>();

    /** The cache from which {@link #withValues} has derived this one, or this one. */
    private SearchCache root = this;

    private static final class FrameSearches {
        final Map<Barrier, BarrierFilter> filters = new HashMap<>(0);

        @Nullable
        SearchGraph certain;

        @Nullable
        SearchGraph possible;

        final List<RegionSearch> regions = new ArrayList<>();
    }

    /** Ends the attempt to solve a formula on single nodes. */
    static final class LongSearchException extends RuntimeException {
        private static final long serialVersionUID = 1;

        LongSearchException() {
            super(null, null, false, false);
        }
    }

    SearchCache(WorldSet worlds, Workspace workspace, @Nullable Level level) {
        this(worlds, workspace, level, Long.MAX_VALUE);
    }

    /** A search that the contraction could shorten throws {@link LongSearchException} after {@code maxVisitCount} nodes. */
    SearchCache(WorldSet worlds, Workspace workspace, @Nullable Level level, long maxVisitCount) {
        this.maxVisitCount = maxVisitCount;
        this.level = level;
        this.worlds = worlds;
        this.workspace = workspace;
    }

    /** Returns an empty cache for the worlds in which {@code points} have the value {@code isActive}. */
    SearchCache withValues(IntList points, boolean isActive) {
        if (points.isEmpty()) {
            return this;
        }
        SearchCache derived = withWorlds(worlds.withValues(points, isActive));
        derived.root = root;
        return derived;
    }

    /** Returns an empty cache on the same level. */
    SearchCache withWorlds(WorldSet newWorlds) {
        return new SearchCache(newWorlds, workspace, level, maxVisitCount);
    }

    SearchGraph getGraph(Frame frame, Truth bound) {
        FrameSearches searches = getSearches(frame);

        if (bound == Truth.TRUE) {
            searches.certain = searches.certain == null ? new SearchGraph(this, frame, bound) : searches.certain;
            return searches.certain;
        }
        searches.possible = searches.possible == null ? new SearchGraph(this, frame, bound) : searches.possible;
        return searches.possible;
    }

    private FrameSearches getSearches(Frame frame) {
        return searchesByFrame.computeIfAbsent(frame, unused -> new FrameSearches());
    }

    /** Returns the exact filter for the worlds without assumed values, which all cases share. Assuming a value removes no certain edge. */
    BarrierFilter getSharedFilter(Frame frame, Barrier barrier) {
        return root.getSearches(frame)
                .filters
                .computeIfAbsent(barrier, unused -> new BarrierFilter(root, frame, barrier, Integer.MAX_VALUE, null));
    }

    PathSearch startSearch(Atom atom, Truth bound) {
        return getGraph(atom.frame(), bound).startSearch(atom);
    }

    RegionSearch getRegion(Frame frame, int start, Barrier barrier) {
        List<RegionSearch> regions = getSearches(frame).regions;
        for (RegionSearch region : regions) {
            if (region.hasOrigin(start, barrier)) {
                return region;
            }
        }
        regions.add(createRegion(frame, IntList.of(start), barrier));
        return regions.getLast();
    }

    RegionSearch createRegion(Frame frame, IntList starts, Barrier barrier) {
        return new RegionSearch(getGraph(frame, Truth.TRUE), getGraph(frame, Truth.UNCERTAIN), starts, barrier);
    }
}
