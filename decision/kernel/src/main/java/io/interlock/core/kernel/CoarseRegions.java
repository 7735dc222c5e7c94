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
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the devices in those {@link ExposedRegions} that a short search cannot bound. It searches the coarse graph, without a limit. */
final class CoarseRegions {
    /** Enough to pass the switches of one bay. */
    private static final int SUPPLY_CANDIDATE_STEP_LIMIT = 12;

    private final SwitchMovement movement;
    private final WorldSet worlds;
    private final Traversal traversal;
    private final Frame open;
    private final Map<Side, Region> sides = new HashMap<>(0);
    private final Map<Side, IntList> bayPoints = new HashMap<>(0);

    private record Side(View view, int terminal, Barrier barrier) {}

    /**
     * @param points those in the region that have a permit or are in travel
     * @param frontier the nodes outside it to which an edge other than a breaker may lead
     */
    record Region(IntList points, IntList frontier) {}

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
        Side side = new Side(exposure.view(), near, extended);
        Region region = sides.computeIfAbsent(side, unused -> searchRegion(frame, IntList.of(near), extended));
        points.addAll(region.points);
        if (exposure.extent() == Extent.BAY) {
            points.addAll(bayPoints.computeIfAbsent(side, unused -> listBayPoints(region)));
        }
    }

    Region searchRegion(Frame frame, IntList starts, Barrier barrier) {
        Graph graph = selectGraph(frame);
        IntList vertices = new IntArrayList();
        traversal.visitRegion(graph, worlds, frame, starts, barrier, Long.MAX_VALUE, vertices::add);
        Region region = new Region(new IntArrayList(), new IntArrayList());
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
        EdgeRange exits = new EdgeRange();
        Frame bay = getBayFrame();
        for (int number = 0; number < vertices.size(); number++) {
            graph.forEachPoint(vertices.getInt(number), point -> {
                if (worlds.getFacts().hasAnyFlag(point, Status.PERMITS | Status.IN_TRAVEL)) {
                    region.points.add(point);
                }
            });
            graph.selectExits(vertices.getInt(number), exits);
            for (int index = exits.getFirstIndex(); index < exits.getEndIndex(); index++) {
                int edge = exits.getEdge(index);
                if (!traversal.hasVisited(graph.findVertex(adjacency.getTarget(edge)))
                        && worlds.getEdgeValue(bay, edge) != Truth.FALSE) {
                    region.frontier.add(adjacency.getTarget(edge));
                }
            }
        }
        return region;
    }

    /**
     * A coarse vertex does not list its unknown disconnectors. But a path without a breaker from one of them, or from one that
     * leaves the region, has the nodes outside the region behind its frontier or the device.
     */
    private IntList listBayPoints(Region region) {
        IntList starts = new IntArrayList(region.frontier);
        starts.addAll(movement.getTerminals());
        return searchRegion(getBayFrame(), starts, Barrier.NONE).points;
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
        return traversal.getGraphs().selectGraph(worlds.getFacts(), frame, Level.COARSE);
    }
}
