package io.interlock.core.kernel;

import static io.interlock.core.kernel.network.Feature.NONE;

import io.interlock.core.kernel.Exposure.Extent;
import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.EdgeRange;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Graph;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** Finds the devices in those {@link ExposedRegions} that a short search cannot bound. It searches the coarse graph, without a limit. */
final class CoarseRegions {
    /** Enough to pass the switches of one bay. */
    private static final int SUPPLY_CANDIDATE_STEP_LIMIT = 12;

    /** A region with this many times the vertices of a short search also serves for narrower ones. */
    private static final int REUSED_SIZE_FACTOR = 2;

    private final SwitchMovement movement;
    private final WorldSet worlds;
    private final Traversal traversal;
    private final Frame open;
    private final Map<Search, Region> regions = new LinkedHashMap<>(0);
    private final IdentityHashMap<Region, IntList> bayPoints = new IdentityHashMap<>(0);

    private record Search(Frame frame, IntList starts, Barrier barrier) {
        /** Returns whether this differs from {@code other} only in further starts, and a barrier with fewer features and nodes. */
        boolean includesSearch(Search other) {
            return frame.equals(other.frame)
                    && new IntOpenHashSet(starts).containsAll(other.starts)
                    && (barrier.features() & ~Feature.addSpecialCases(other.barrier.features())) == 0
                    && other.barrier.nodes().containsAll(barrier.nodes())
                    && other.barrier.partialAtoms().containsAll(barrier.partialAtoms());
        }
    }

    /** {@code points} are those at {@code vertices} that have a permit or are in travel. */
    record Region(IntList vertices, IntList points) {}

    CoarseRegions(SwitchMovement movement, WorldSet worlds, Traversal traversal) {
        this.movement = movement;
        this.worlds = worlds;
        this.traversal = traversal;
        open = Frame.CONDUCTING.withPosition(movement.device(), false);
    }

    /** Returns the frame in which a disconnector reaches the closes that it is beside. */
    Frame getBayFrame() {
        return open.withView(View.WITHOUT_BREAKERS).withPosition(movement.device(), true);
    }

    /** Adds the points for the case that {@code near} does not reach {@code barrier}. An earthing switch has no {@code far} terminal. */
    void addSide(Exposure exposure, int near, int far, Barrier barrier, IntCollection points) {
        Frame frame = open.withView(exposure.view());
        if (far != IdIndex.ABSENT && !maySupply(exposure, frame, far, IntSet.of(near))) {
            return;
        }
        Barrier extended = far == IdIndex.ABSENT ? barrier : addSupplyNodes(exposure, frame, near, far, barrier);
        Region region = searchRegion(frame, IntList.of(near), extended);
        points.addAll(region.points);
        if (exposure.extent() == Extent.BAY) {
            points.addAll(bayPoints.computeIfAbsent(region, unused -> listBayPoints(frame, region)));
        }
    }

    /** Returns the region, or an earlier one that includes it and is so large that a further search would cost more than it saves. */
    Region searchRegion(Frame frame, IntList starts, Barrier barrier) {
        Search search = new Search(frame, starts, barrier);
        int minSize = REUSED_SIZE_FACTOR * traversal.getGraphs().getNodeStepLimit();
        return regions.entrySet().stream()
                .filter(entry -> entry.getKey().equals(search)
                        || (entry.getValue().vertices.size() > minSize
                                && entry.getKey().includesSearch(search)))
                .map(Map.Entry::getValue)
                .min(Comparator.comparingInt(region -> region.vertices.size()))
                .orElseGet(() -> regions.computeIfAbsent(search, this::runSearch));
    }

    private Region runSearch(Search search) {
        Graph graph = selectGraph(search.frame);
        Region region = new Region(new IntArrayList(), new IntArrayList());
        IntConsumer pointCollector = point -> {
            int status = worlds.getFacts().getStatus(point);
            if ((status & (Status.PERMITS | Status.IN_TRAVEL)) != 0 && status != Status.RECLOSING) {
                region.points.add(point);
            }
        };
        traversal.visitRegion(graph, worlds, search.frame, search.starts, search.barrier, Long.MAX_VALUE, vertex -> {
            graph.forEachPoint(vertex, pointCollector);
            return region.vertices.add(vertex);
        });
        return region;
    }

    /**
     * A coarse vertex does not list its unknown disconnectors. But a path without a breaker from one of them, or from one that
     * leaves the region, has the nodes outside the region behind the device or its frontier: the edges other than breakers that may leave it.
     */
    private IntList listBayPoints(Frame frame, Region region) {
        Graph graph = selectGraph(frame);
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
        IntSet vertices = new IntOpenHashSet(region.vertices);
        EdgeRange exits = new EdgeRange();
        Frame bay = getBayFrame();
        IntList starts = new IntArrayList();
        region.vertices.forEach(vertex -> {
            graph.selectExits(vertex, exits);
            for (int index = exits.getFirstIndex(); index < exits.getEndIndex(); index++) {
                int edge = exits.getEdge(index);
                if (worlds.getEdgeValue(bay, edge) != Truth.FALSE
                        && !vertices.contains(graph.findVertex(adjacency.getTarget(edge)))) {
                    starts.add(adjacency.getTarget(edge));
                }
            }
        });
        starts.addAll(movement.getTerminals());
        return searchRegion(bay, starts, Barrier.NONE).points;
    }

    /** Adds to {@code barrier} nodes that every path from {@code far} to its supply passes, so that the separate side lacks them. */
    private Barrier addSupplyNodes(Exposure exposure, Frame frame, int near, int far, Barrier barrier) {
        if (exposure.supplied() == NONE) {
            return barrier;
        }
        IntList candidates = new IntArrayList();
        traversal.visitRegion(
                selectGraph(frame),
                worlds,
                frame,
                IntList.of(far),
                new Barrier(exposure.supplied(), IntSet.of(near), List.of()),
                SUPPLY_CANDIDATE_STEP_LIMIT,
                candidates::add);
        IntSet nodes = new IntArraySet(barrier.nodes());
        candidates.forEach(node -> {
            if (node != near && !maySupply(exposure, frame, far, IntSet.of(near, node))) {
                nodes.add(node);
            }
        });
        return new Barrier(barrier.features(), nodes, barrier.partialAtoms());
    }

    /** Returns false only if, in no world, {@code far} has what {@code exposure} asks of it and reaches none of {@code avoidedNodes}. */
    private boolean maySupply(Exposure exposure, Frame frame, int far, IntSet avoidedNodes) {
        int lacking = exposure.extent() == Extent.BOTH_LACKING ? exposure.lacking() : NONE;
        Barrier barrier = new Barrier(lacking, avoidedNodes, List.of());
        return exposure.supplied() == NONE
                || traversal.mayReachFeature(
                        selectGraph(frame), worlds, frame, far, barrier, exposure.supplied(), Long.MAX_VALUE);
    }

    private Graph selectGraph(Frame frame) {
        return traversal.getGraphs().selectGraph(worlds.getFacts(), frame, Level.AREA);
    }
}
