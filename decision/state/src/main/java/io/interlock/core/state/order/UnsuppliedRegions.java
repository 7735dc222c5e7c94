package io.interlock.core.state.order;

import io.interlock.core.kernel.logic.EdgeRange;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The nodes without a certain supply if only some switches are included. Its calls together search each node at most twice. */
final class UnsuppliedRegions {
    private final SwitchGraph graph;
    private final IntPredicate isPassable;
    private final SupplySearch certainSearch;
    private final SupplySearch possibleSearch;

    /** The components that only a live sensor shows to be supplied. */
    private final Int2ObjectMap<IntList> liveComponentByNode = new Int2ObjectOpenHashMap<>();

    UnsuppliedRegions(SwitchGraph graph, IntPredicate isIncluded) {
        this.graph = graph;
        isPassable = device -> graph.mayConduct(device) && isIncluded.test(device);
        certainSearch = new SupplySearch(graph, device -> graph.isClosed(device) && isIncluded.test(device));
        possibleSearch = new SupplySearch(graph, isPassable);
    }

    /**
     * Returns those that {@code start} may reach, except the ones that an earlier call returned, and passes each of their
     * included switches that may conduct to {@code switchConsumer}. The report of a sensor can lag behind that of a trip. So a
     * live one proves a supply only if a source could explain it, and never in a component of {@code start} that {@code
     * hasJustTripped}.
     */
    IntList collectNodes(IntStream start, boolean hasJustTripped, IntConsumer switchConsumer) {
        IntList unsupplied = new IntArrayList();
        IntList queue = IntArrayList.toList(start);
        int trippedCount = hasJustTripped ? queue.size() : 0;
        for (int index = 0; index < queue.size(); index++) {
            IntList component = takeComponent(queue.getInt(index), index >= trippedCount);
            for (int number = 0; number < component.size(); number++) {
                int node = component.getInt(number);
                unsupplied.add(node);
                EdgeRange exits = graph.selectExits(node);
                for (int exit = exits.getFirstIndex(); exit < exits.getEndIndex(); exit++) {
                    int edge = exits.getEdge(exit);
                    if (graph.adjacency.getKind(edge).isSwitch() && isPassable.test(graph.adjacency.getElement(edge))) {
                        switchConsumer.accept(graph.adjacency.getElement(edge));
                        queue.add(graph.findTarget(edge));
                    }
                }
            }
        }
        return unsupplied;
    }

    /** Returns whether {@link #collectNodes} would return {@code node}, which no later call then does. */
    boolean takeIfUnsupplied(int node) {
        return !takeComponent(node, true).isEmpty();
    }

    /** Returns the certain component of {@code node}, or no node if it is supplied or was taken before. */
    private IntList takeComponent(int node, boolean trustsSensors) {
        IntList component = certainSearch.searchComponent(node);
        if (!trustsSensors) {
            IntList untaken = liveComponentByNode.getOrDefault(node, component);
            untaken.forEach(liveComponentByNode::remove);
            return untaken;
        }
        for (int index = 0; index < component.size(); index++) {
            if (graph.hasLiveSensor(component.getInt(index)) && possibleSearch.reachesSupply(node)) {
                component.forEach(member -> liveComponentByNode.put(member, component));
                return IntList.of();
            }
        }
        return component;
    }
}
