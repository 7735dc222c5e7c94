package io.interlock.core.decider.request;

import io.interlock.core.api.Reading;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** Tells the operator who places a hold that its section is not dead. No permit depends on it. */
final class LiveSectionWarning {
    /** Bounds the work on the state thread. A live section nearly always has a source or a live sensor much closer. */
    private static final int MAX_VISITED_NODES = 2_000;

    private LiveSectionWarning() {}

    /** Returns null if {@code node} certainly reaches neither a source nor a live sensor. */
    static @Nullable String findWarning(TopologyState topology, int node) {
        if (!searchVoltage(topology, node, /* includesUnknown= */ true)) {
            return null;
        }
        return "The section " + (searchVoltage(topology, node, /* includesUnknown= */ false) ? "was" : "may have been")
                + " live when this hold was placed. A hold does not isolate or earth it.";
    }

    /** Searches breadth first for a source or a live sensor. At the limit, the result is {@code includesUnknown}. */
    private static boolean searchVoltage(TopologyState topology, int start, boolean includesUnknown) {
        GridModel model = topology.getModel();
        Adjacency adjacency = model.getAdjacency();
        IntList queue = IntArrayList.of(start);
        IntSet visited = IntOpenHashSet.of(start);
        for (int index = 0; index < queue.size(); index++) {
            int node = queue.getInt(index);
            if (index == MAX_VISITED_NODES) {
                return includesUnknown;
            }
            if (!model.getNodeSources(node).isEmpty()
                    || model.getShuntPoints(node)
                            .intStream()
                            .anyMatch(point ->
                                    topology.getReading(point) == Reading.LIVE && !topology.isOutOfService(point))) {
                return true;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                Reading position = adjacency.getKind(edge).isSwitch()
                        ? topology.getReading(adjacency.getElement(edge))
                        : Reading.CLOSED;
                if ((position == Reading.CLOSED || (includesUnknown && position.isUnknown()))
                        && visited.add(adjacency.getTarget(edge))) {
                    queue.add(adjacency.getTarget(edge));
                }
            }
        }
        return false;
    }
}
