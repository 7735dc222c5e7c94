package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** Finds out, in resumable rounds, whether the kernel accepts a cut behind a {@link Barrier}. */
final class CutSearch {
    /** A search of the contracted graph that needs more visits is in a silent area, which the coarse graph crosses far sooner. */
    static final int EXACT_VISIT_LIMIT = 1_024;

    final Step.Cut cut;

    final RegionSearch region;
    private final SearchGraph graph;
    /** Its targets are the nodes that the region must lack. */
    private final Atom remainder;

    private int examinedCount;
    private boolean hasTriedCoarseGraph;

    /** The part of the barrier with which the cut is valid on the coarse graph, if it is. */
    private @Nullable Barrier coarseBarrier;

    private CutSearch(Step.Cut cut, RegionSearch region, SearchGraph graph, Atom remainder) {
        this.cut = cut;
        this.region = region;
        this.graph = graph;
        this.remainder = remainder;
    }

    static CutSearch ofStart(SearchCache cache, Atom atom, Barrier barrier) {
        return new CutSearch(
                new Step.Cut(atom, false),
                cache.getRegion(atom.frame(), atom.start(), barrier),
                cache.getGraph(atom.frame(), Truth.UNCERTAIN),
                atom.withoutFeatures(barrier.features()));
    }

    /** Returns null if the targets of {@code atom} cannot be listed. */
    static @Nullable CutSearch ofTargets(SearchCache cache, Atom atom, Barrier barrier) {
        Frame frame = atom.frame();
        IntList carriers =
                atom.isConnection() ? IntList.of() : cache.worlds.getFacts().listCarrierNodes(atom.features());
        return carriers == null
                ? null
                : new CutSearch(
                        new Step.Cut(atom, true),
                        atom.isConnection()
                                ? cache.getRegion(frame, atom.target(), barrier)
                                : cache.createRegion(frame, carriers, barrier),
                        cache.getGraph(frame, Truth.UNCERTAIN),
                        new Atom(frame, IdIndex.ABSENT, Feature.NONE, atom.start(), null));
    }

    /** For a valid cut, returns the part of its barrier that it needs. */
    Barrier getUsedBarrier() {
        return coarseBarrier != null
                ? coarseBarrier
                : region.getUsedBarrier(cut.atom().features());
    }

    /** Returns true only if the cut is valid. Its features alone are tried first, because other cases share those. */
    boolean checkOnCoarseGraph() {
        if (!hasTriedCoarseGraph && graph.isContracted && (cut.atom().isConnection() || !cut.isFromTarget())) {
            hasTriedCoarseGraph = true;
            int start = cut.isFromTarget() ? cut.atom().target() : cut.atom().start();
            Barrier features = new Barrier(region.barrier.features());
            if (features.features() != Feature.NONE && graph.isOutsideCoarseRegion(remainder, start, features)) {
                coarseBarrier = features;
            } else if (graph.isOutsideCoarseRegion(remainder, start, region.barrier)) {
                coarseBarrier = region.barrier;
            }
        }
        return coarseBarrier != null;
    }

    /** Returns whether the cut is valid, or UNCERTAIN if the kernel needs more than {@code visitLimit} steps to see that. */
    Truth advanceTo(long visitLimit, Budget budget) {
        long limit = Math.min(visitLimit, region.getVisitCount() + budget.requireVisits());
        while (true) {
            graph.workspace.addVisits((region.getAcceptedCount() - examinedCount) / Workspace.VISITS_PER_STEP);
            for (; examinedCount < region.getAcceptedCount(); examinedCount++) {
                int node = region.getAcceptedNode(examinedCount);
                if (remainder.isConnection()
                        ? node == graph.findVertex(remainder.target())
                        : graph.isTarget(remainder, node)) {
                    return Truth.FALSE;
                }
            }
            if (!region.isComplete() && region.getVisitCount() >= EXACT_VISIT_LIMIT && checkOnCoarseGraph()) {
                return Truth.TRUE;
            } else if (region.isComplete() || region.getVisitCount() >= limit) {
                return region.isComplete() && region.getVisitCount() <= visitLimit ? Truth.TRUE : Truth.UNCERTAIN;
            }
            region.advanceTo(limit);
        }
    }
}
