package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The buses for the switch positions of {@code version}. It leads to any other version at the cost of their difference. */
record TopologySnapshot(NetworkVersion version, BusTopology topology) {
    static TopologySnapshot computeSnapshot(FlowNetwork network, NetworkState state) {
        YardBuses[] yardBuses = new YardBuses[network.yardCount];
        Arrays.setAll(yardBuses, yard -> YardBuses.computeBuses(network, yard, state, Int2IntMaps.EMPTY_MAP));
        return new TopologySnapshot(state.publishNetwork(), new BusTopology(network, yardBuses));
    }

    /** Returns the partitions of {@code state} that differ from those of this snapshot. */
    List<YardBuses> listChangedYards(NetworkState state) {
        FlowNetwork network = topology.network;
        GridModel model = network.model;
        IntSet yards = new IntLinkedOpenHashSet();
        state.forEachDifferentKey(version, key -> {
            if (key < model.getSwitchCount() && model.getNode2(key) != ABSENT) {
                yards.add(network.getSwitchYard(key));
            }
        });
        List<YardBuses> partitions = new ArrayList<>();
        yards.forEach(yard -> {
            YardBuses partition = YardBuses.computeBuses(network, yard, state, Int2IntMaps.EMPTY_MAP);
            if (!partition.equals(topology.getBuses(yard))) {
                partitions.add(partition);
            }
        });
        return partitions;
    }

    TopologySnapshot followState(NetworkState state) {
        return new TopologySnapshot(state.publishNetwork(), topology.replaceYards(listChangedYards(state)));
    }

    /** Returns this snapshot, with a new factorization if its rank exceeds {@code maxRank}. */
    TopologySnapshot limitRank(int maxRank) {
        return topology.rank <= maxRank ? this : new TopologySnapshot(version, topology.factorizeAgain());
    }
}
