package io.interlock.core.prover.topology;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.ints.IntSortedSets;
import java.util.Arrays;
import java.util.BitSet;

/** The devices with an overdue command, by station. Each read first follows the state's change log. */
final class OverdueIndex {
    private final NetworkState state;
    private final BitSet devices = new BitSet();
    private final Int2ObjectMap<IntSortedSet> devicesByStation = new Int2ObjectOpenHashMap<>();
    private long changeCount = Integer.MIN_VALUE;

    OverdueIndex(NetworkState state) {
        this.state = state;
    }

    boolean hasDevices() {
        applyChanges();
        return !devicesByStation.isEmpty();
    }

    IntSortedSet getDevices(int station) {
        applyChanges();
        return devicesByStation.getOrDefault(station, IntSortedSets.EMPTY_SET);
    }

    private void applyChanges() {
        if (changeCount != state.getChangeCount() && !state.replayChanges(changeCount, this::updateKey)) {
            devices.clear();
            devicesByStation.clear();
            Arrays.stream(state.listOutstandingDevices()).forEach(this::updateKey);
        }
        changeCount = state.getChangeCount();
    }

    private void updateKey(int key) {
        if (!state.getModel().isSwitch(key) || isOverdue(key) == devices.get(key)) {
            return;
        }
        devices.flip(key);
        int station = state.getModel().getPointStation(key);
        IntSortedSet members = devicesByStation.computeIfAbsent(station, unused -> new IntRBTreeSet());
        if (!members.remove(key)) {
            members.add(key);
        } else if (members.isEmpty()) {
            devicesByStation.remove(station);
        }
    }

    private boolean isOverdue(int device) {
        if ((state.getStatus(device) & Status.PERMITS) != 0) {
            for (OutstandingCommand permit : state.getOutstanding(device)) {
                if (permit.phase() == OutstandingCommand.Phase.OVERDUE) {
                    return true;
                }
            }
        }
        return false;
    }
}
