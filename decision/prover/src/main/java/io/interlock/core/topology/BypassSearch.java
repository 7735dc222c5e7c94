package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the terminals of a switch are connected without it, by Even and Shiloach's interleaved search.
 *
 * <p>A cycle through several stations has dozens of edges, but finding it visits hundreds of nodes. So each switch
 * remembers the shortest and the last other cycle found through it. A cycle is tested before each use, and
 * therefore needs no invalidation.
 */
final class BypassSearch {
    private static final int MAX_CYCLE_LENGTH = 100;

    private final GridModel model;
    private final Adjacency adjacency;
    private final SearchGuide guide;
    private final int[] @Nullable [] shortestCycles;
    private final int[] @Nullable [] latestCycles;
    /** For each visited node, twice its index in its queue, plus its side. */
    private final NodeMap visits;

    private final Side[] sides = {new Side(), new Side()};

    private static final class Side {
        final IntArrayList queue = new IntArrayList();
        /** For each entry of the queue: the index of its predecessor, and the edge from it. */
        final IntArrayList predecessors = new IntArrayList();
    }

    BypassSearch(GridModel model, SearchGuide guide) {
        this.guide = guide;
        this.model = model;
        adjacency = model.getAdjacency();
        shortestCycles = new int[model.getSwitchCount()][];
        latestCycles = new int[model.getSwitchCount()][];
        visits = new NodeMap(model.getNodes().size());
    }

    /**
     * Returns the nodes of the side of {@code device} that is smaller without its dead ends, or none if it has a bypass.
     * The list is valid until the next call. {@code isEdgeConducting} must be false for the device itself.
     */
    IntList findSmallerSide(int device, IntPredicate isEdgeConducting) {
        if (isCycleIntact(shortestCycles[device], isEdgeConducting)
                || isCycleIntact(latestCycles[device], isEdgeConducting)) {
            return IntList.of();
        }
        visits.clearValues();
        for (int side = 0; side < 2; side++) {
            sides[side].queue.clear();
            sides[side].predecessors.clear();
            visitNode(
                    side == 0 ? model.getNode1(device) : model.getNode2(device), side, IdIndex.ABSENT, IdIndex.ABSENT);
        }
        for (int step = 0; ; step++) {
            int side = step % 2;
            int head = step / 2;
            if (head == sides[side].queue.size()) {
                return addDeadEnds(sides[side].queue, isEdgeConducting);
            }
            int node = sides[side].queue.getInt(head);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (guide.leadsToDeadEnd(edge)) {
                    continue;
                }
                int visit = visits.getValue(adjacency.getTarget(edge));
                if ((visit >= 0 && visit % 2 == side) || !isEdgeConducting.test(edge)) {
                    continue;
                }
                if (visit >= 0) {
                    storeCycle(device, edge, step, visit);
                    return IntList.of();
                }
                visitNode(adjacency.getTarget(edge), side, head, edge);
            }
        }
    }

    private IntList addDeadEnds(IntArrayList nodes, IntPredicate isEdgeConducting) {
        for (int head = 0; head < nodes.size(); head++) {
            int node = nodes.getInt(head);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (guide.leadsToDeadEnd(edge)
                        && visits.getValue(adjacency.getTarget(edge)) < 0
                        && isEdgeConducting.test(edge)) {
                    nodes.add(adjacency.getTarget(edge));
                }
            }
        }
        return nodes;
    }

    private static boolean isCycleIntact(int @Nullable [] cycle, IntPredicate isEdgeConducting) {
        if (cycle == null) {
            return false;
        }
        int openCount = 0;
        for (int index = 0; index < cycle.length && openCount < 2; index++) {
            openCount += isEdgeConducting.test(cycle[index]) ? 0 : 1;
        }
        return openCount == 1;
    }

    private void visitNode(int node, int side, int predecessorIndex, int edge) {
        visits.putValue(node, 2 * sides[side].queue.size() + side);
        sides[side].queue.add(node);
        sides[side].predecessors.add(predecessorIndex);
        sides[side].predecessors.add(edge);
    }

    /** Stores the switch edges of the cycle through {@code device} whose two paths {@code joiningEdge} joins. */
    private void storeCycle(int device, int joiningEdge, int... endVisits) {
        IntArrayList edges = IntArrayList.of(joiningEdge, adjacency.findSwitchEdge(model.getNode1(device), device));
        for (int visit : endVisits) {
            IntArrayList predecessors = sides[visit % 2].predecessors;
            for (int index = visit / 2; index > 0; index = predecessors.getInt(2 * index)) {
                edges.add(predecessors.getInt(2 * index + 1));
            }
        }
        edges.removeIf(edge -> !adjacency.getKind(edge).isSwitch());
        if (edges.size() > MAX_CYCLE_LENGTH) {
            return;
        }
        int[] cycle = edges.toIntArray();
        for (int edge : cycle) {
            int[] shortest = shortestCycles[adjacency.getElement(edge)];
            (shortest == null || shortest.length > cycle.length ? shortestCycles : latestCycles)
                    [adjacency.getElement(edge)] = cycle;
        }
    }
}
