package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The disconnectors in travel that may carry a current, for one state and one commanded device. Each of the others has a
 * certain bypass, or a side without a possible infeed, whatever the uncertain switches and that device do.
 */
record TravelingDisconnectors(NetworkState state, long changeCount, int commandedDevice, IntList devices) {
    /** A longer search leaves its disconnector in the list. */
    private static final int STEP_LIMIT = 256;

    static TravelingDisconnectors findAll(NetworkState state, int commandedDevice, Traversal traversal) {
        Facts widest =
                new Facts(state).withStatus(commandedDevice, Status.UNKNOWN).withTripsAfter(Long.MIN_VALUE);
        WorldSet worlds = new WorldSet(widest);
        IntList devices = IntArrayList.toList(widest.streamTravelingDevices());
        devices.removeIf(
                device -> !worlds.givesFeature(Frame.CONDUCTING, device, Feature.TRAVELING_DISCONNECTOR, Truth.TRUE)
                        || !Domain.mayCarryCurrent(widest, Frame.CONDUCTING, device)
                        || isIdle(device, worlds, traversal));
        return new TravelingDisconnectors(state, state.getChangeCount(), commandedDevice, devices);
    }

    boolean isValidFor(Facts facts) {
        return state.equals(facts.state())
                && changeCount == state.getChangeCount()
                && commandedDevice == facts.replacedKey();
    }

    private static boolean isIdle(int device, WorldSet worlds, Traversal traversal) {
        Frame open = Frame.CONDUCTING.withPosition(device, false);
        int node1 = worlds.getFacts().getModel().getNode1(device);
        int node2 = worlds.getFacts().getModel().getNode2(device);
        Barrier otherTerminal = new Barrier(Feature.NONE, IntSet.of(node2), List.of());
        return lacksInfeed(node1, open, worlds, traversal)
                || lacksInfeed(node2, open, worlds, traversal)
                || traversal.visitRegion(
                        worlds,
                        open.withView(View.SWITCHES_ONLY),
                        IntList.of(node1),
                        otherTerminal,
                        STEP_LIMIT,
                        node -> false);
    }

    private static boolean lacksInfeed(int node, Frame frame, WorldSet worlds, Traversal traversal) {
        return !traversal.mayReachFeature(
                SingleNodeGraph.of(worlds.getFacts()),
                worlds,
                frame,
                node,
                Barrier.NONE,
                Feature.INFEED | Feature.FOLLOWING_SOURCE,
                STEP_LIMIT);
    }
}
