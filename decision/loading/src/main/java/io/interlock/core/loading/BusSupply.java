package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Finds out on demand which terminals of a {@link BusTopology} reach a grid-forming source. Not thread-safe. */
final class BusSupply {
    private final FlowNetwork network;
    private final BusTopology topology;
    private final boolean takesUnknownAsOpen;
    private final BitSet visitedTerminals = new BitSet();
    private final BitSet suppliedTerminals = new BitSet();

    BusSupply(BusTopology topology, boolean takesUnknownAsOpen) {
        network = topology.network;
        this.topology = topology;
        this.takesUnknownAsOpen = takesUnknownAsOpen;
    }

    boolean isSupplied(int start) {
        if (!visitedTerminals.get(start)) {
            IntList terminals = new IntArrayList();
            if (searchTerminals(start, visitedTerminals, terminals, terminal -> true, this::hasSupply)) {
                terminals.forEach(suppliedTerminals::set);
            }
        }
        return suppliedTerminals.get(start);
    }

    private boolean hasSupply(int terminal) {
        return network.capacitiesMw[terminal] > 0 || suppliedTerminals.get(terminal);
    }

    /** Returns the terminals that {@code start} reaches through those that {@code isPassable} accepts, and that it adds to {@code visited}. */
    IntList listIsland(int start, BitSet visited, IntPredicate isPassable) {
        IntList terminals = new IntArrayList();
        if (!visited.get(start)) {
            var unused = searchTerminals(start, visited, terminals, isPassable, terminal -> false);
        }
        return terminals;
    }

    /** Adds whole buses to {@code terminals}, breadth first, and returns true once one of them, or a neighbor, is a target. */
    private boolean searchTerminals(
            int start, BitSet visited, IntList terminals, IntPredicate isPassable, IntPredicate isTarget) {
        addBus(start, visited, terminals, isPassable);
        for (int head = 0; head < terminals.size(); head++) {
            int terminal = terminals.getInt(head);
            int partner = network.partners[terminal];
            if (isTarget.test(terminal) || (partner != ABSENT && isTarget.test(partner))) {
                return true;
            } else if (partner != ABSENT && !visited.get(partner)) {
                addBus(partner, visited, terminals, isPassable);
            }
        }
        return false;
    }

    private void addBus(int member, BitSet visited, IntList terminals, IntPredicate isPassable) {
        YardBuses partition = topology.getBuses(network.yards[member]);
        int[] buses = takesUnknownAsOpen ? partition.certainBuses : partition.buses;
        int first = network.firstTerminals[partition.yard];
        for (int index = 0; index < buses.length; index++) {
            if (buses[index] == buses[member - first]
                    && !visited.get(first + index)
                    && isPassable.test(first + index)) {
                visited.set(first + index);
                terminals.add(first + index);
            }
        }
    }
}
