package io.interlock.benchmarks.connectivity;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** Search on demand: a bidirectional breadth-first search over single nodes, with no index to maintain. */
final class SearchedGraph implements TwoValuedGraph {
    private final GridModel model;
    private final Adjacency adjacency;
    private final boolean[] closedSwitches;
    private final int[] visitMarks;
    private final IntArrayList[] queues = {new IntArrayList(), new IntArrayList()};
    private int mark;

    SearchedGraph(GridModel model) {
        this.model = model;
        adjacency = model.getAdjacency();
        closedSwitches = new boolean[model.getSwitchCount()];
        visitMarks = new int[model.getNodes().size()];
    }

    @Override
    public void setClosed(int device, boolean closed) {
        closedSwitches[device] = closed;
    }

    @Override
    public boolean isBypassed(int device, boolean closed) {
        closedSwitches[device] = false;
        boolean isBypassed =
                findSmallerSide(model.getNode1(device), model.getNode2(device)).isEmpty();
        closedSwitches[device] = closed;
        return isBypassed;
    }

    /** Returns the nodes of the smaller component, starting with the given one, or none if the two are connected. */
    IntList findSmallerSide(int node1, int node2) {
        mark += 2;
        for (int side = 0; side < 2; side++) {
            queues[side].clear();
            queues[side].add(side == 0 ? node1 : node2);
            visitMarks[queues[side].getInt(0)] = mark + side;
        }
        int[] heads = new int[2];
        while (true) {
            int side = queues[0].size() <= queues[1].size() ? 0 : 1;
            if (heads[side] == queues[side].size()) {
                return queues[side];
            }
            int node = queues[side].getInt(heads[side]++);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                EdgeKind kind = adjacency.getKind(edge);
                if (visitMarks[target] != mark + side
                        && (kind.isSwitch() ? closedSwitches[adjacency.getElement(edge)] : kind != EdgeKind.EXTERNAL)) {
                    if (visitMarks[target] == mark + 1 - side) {
                        return IntList.of();
                    }
                    visitMarks[target] = mark + side;
                    queues[side].add(target);
                }
            }
        }
    }
}
