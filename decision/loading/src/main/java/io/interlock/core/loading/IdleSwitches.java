package io.interlock.core.loading;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** The local test that spares most commands the load flow. */
public final class IdleSwitches {
    private static final int MAX_NODE_COUNT = 24;

    private IdleSwitches() {}

    /** Returns true only if {@code device} breaks no load, or if one of its sides leads nowhere whatever is unknown or permitted. */
    public static boolean movesNoPower(NetworkState state, int device) {
        return movesNoPower(state, device, IdIndex.ABSENT);
    }

    /** As {@link #movesNoPower(NetworkState, int)}, with {@code commandedDevice} in either position too. */
    static boolean movesNoPower(NetworkState state, int device, int commandedDevice) {
        GridModel model = state.getModel();
        return !model.getSwitchKind(device).isLoadBreaking()
                || isDeadEnd(state, device, commandedDevice, model.getNode1(device), model.getNode2(device))
                || isDeadEnd(state, device, commandedDevice, model.getNode2(device), model.getNode1(device));
    }

    private static boolean isDeadEnd(NetworkState state, int device, int commandedDevice, int start, int otherEnd) {
        GridModel model = state.getModel();
        Adjacency adjacency = model.getAdjacency();
        IntList nodes = IntArrayList.of(start);
        for (int head = 0; head < nodes.size(); head++) {
            int node = nodes.getInt(head);
            if (node == otherEnd
                    || nodes.size() > MAX_NODE_COUNT
                    || model.hasFormingSource(node)
                    || model.hasFollowingSource(node)
                    || !model.getNodeLoads(node).isEmpty()) {
                return false;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                int element = adjacency.getElement(edge);
                boolean mayConduct = !kind.isSwitch()
                        || element == commandedDevice
                        || (element != device
                                && (state.getStatus(element) & (Status.ACTIVE | Status.UNKNOWN | Status.CLOSE_PERMIT))
                                        != 0);
                if (mayConduct && !nodes.contains(adjacency.getTarget(edge))) {
                    nodes.add(adjacency.getTarget(edge));
                }
            }
        }
        return true;
    }
}
