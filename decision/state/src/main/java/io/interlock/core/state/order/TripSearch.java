package io.interlock.core.state.order;

import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Finds the switches that trips have disconnected. The application of entries uses it, so its results are part of the format level. */
final class TripSearch {
    /** So few sources may all be dead tie lines: two double circuits. With more, the trip of a generator stops no order. */
    private static final int MAX_UNPROVEN_SOURCE_COUNT = 4;

    /** Bounds the search from a dead sensor into silent stations. */
    private static final int MAX_UNCERTAIN_SWITCH_COUNT = 256;

    private final SwitchGraph graph;
    private final GridModel model;

    /** It takes a breaker that may reclose as it reads. A search for a source also ends at a node that {@code isKnownEnergized}. */
    TripSearch(TopologyState topology, IntPredicate isKnownEnergized) {
        graph = new SwitchGraph(
                topology,
                isKnownEnergized,
                device -> topology.getStatus(device) == Status.RECLOSING ? 0 : topology.getStatus(device));
        model = graph.model;
    }

    /**
     * Returns, for each of {@code breakers} in turn, the switches behind it that may conduct, and have no certain supply while
     * all {@code breakers} are open. A region belongs to the first breaker that reaches it.
     */
    List<BitSet> findDisconnectedSwitches(IntList breakers) {
        IntSet openBreakers = new IntOpenHashSet(breakers);
        UnsuppliedRegions regions = new UnsuppliedRegions(graph, device -> !openBreakers.contains(device));
        IntPredicate isCertain = device -> graph.isClosed(device) && !openBreakers.contains(device);
        IntSet searchedNodes = new IntOpenHashSet();
        SeparatedRegions separatedRegions = new SeparatedRegions(openBreakers, isCertain);
        BitSet sourcelessNodes = new BitSet();
        List<BitSet> switchesByBreaker = new ArrayList<>();
        for (int index = 0; index < breakers.size(); index++) {
            BitSet switches = new BitSet();
            // The loss of supply spreads from the breaker across each switch of uncertain position.
            IntList queue = IntArrayList.of(breakers.getInt(index));
            IntConsumer switchConsumer = device -> {
                if (!switches.get(device) && !graph.isClosed(device)) {
                    queue.add(device);
                }
                switches.set(device);
            };
            for (int position = 0; position < queue.size(); position++) {
                int device = queue.getInt(position);
                if (graph.getTerminals(device).allMatch(sourcelessNodes::get)) {
                    continue;
                }
                boolean isTripped = openBreakers.contains(device);
                regions.collectNodes(graph.getTerminals(device), isTripped, switchConsumer)
                        .forEach(sourcelessNodes::set);
                graph.getTerminals(device)
                        .filter(terminal -> !sourcelessNodes.get(terminal))
                        .flatMap(terminal -> IntStream.concat(
                                findDeadSourceRegion(terminal, isCertain, searchedNodes)
                                        .intStream(),
                                isTripped
                                        ? separatedRegions
                                                .takeRegion(device, terminal)
                                                .intStream()
                                        : IntStream.empty()))
                        .flatMap(graph::getSwitches)
                        .filter(other -> graph.mayConduct(other) && !openBreakers.contains(other))
                        .forEach(switchConsumer);
            }
            switchesByBreaker.add(switches);
        }
        return switchesByBreaker;
    }

    /** Returns the breakers that {@code isTripped} beside the parts of the grid that {@code sensors} reach without a live sensor. */
    IntList findTripsBesideSensors(IntList sensors, IntPredicate isTripped) {
        IntSet breakers = new IntLinkedOpenHashSet();
        IntSet searchedNodes = new IntOpenHashSet();
        for (int sensor : sensors.toIntArray()) {
            IntList starts = IntArrayList.of(model.getNode1(sensor));
            for (int index = 0; index < Math.min(starts.size(), 1 + MAX_UNCERTAIN_SWITCH_COUNT); index++) {
                IntSet nodes = new IntLinkedOpenHashSet();
                boolean isSkipped = graph.searchNodes(
                        starts.getInt(index),
                        graph::isClosed,
                        node -> searchedNodes.contains(node) || graph.hasLiveSensor(node),
                        nodes);
                searchedNodes.addAll(nodes);
                if (!isSkipped) {
                    nodes.forEach(node -> graph.getSwitches(node).forEach(device -> {
                        if (isTripped.test(device)) {
                            breakers.add(device);
                        } else if (graph.mayConduct(device)
                                && !searchedNodes.contains(graph.getOtherTerminal(device, node))) {
                            starts.add(graph.getOtherTerminal(device, node));
                        }
                    }));
                }
            }
        }
        return new IntArrayList(breakers);
    }

    /**
     * Returns the nodes that {@code terminal} reaches, even through breakers, if they have a source, a dead sensor and no live one.
     * Calls that share {@code searchedNodes} search each region once.
     */
    private IntSet findDeadSourceRegion(int terminal, IntPredicate isPassable, IntSet searchedNodes) {
        IntSet region = new IntLinkedOpenHashSet();
        boolean isLive = graph.searchNodes(
                terminal, isPassable, node -> searchedNodes.contains(node) || graph.hasLiveSensor(node), region);
        searchedNodes.addAll(region);
        return !isLive && graph.hasSourceAndDeadSensor(region) ? region : IntSet.of();
    }

    /**
     * The regions that a trip has separated from a possible supply, and whose own sources may all be dead. Their sensors prove nothing,
     * because a report can lag behind that of the trip.
     */
    private final class SeparatedRegions {
        private final IntSet openBreakers;
        private final IntPredicate isCertain;

        /** Empty for a node whose region has no source, has too many, or was taken. */
        private final Int2ObjectMap<IntSet> regionByNode = new Int2ObjectOpenHashMap<>();

        /** The nodes that only one region may have supplied. No other region with a source adjoins them, so one search suffices. */
        private final IntSet dependentNodes = new IntOpenHashSet();

        SeparatedRegions(IntSet openBreakers, IntPredicate isCertain) {
            this.openBreakers = openBreakers;
            this.isCertain = isCertain;
        }

        /**
         * Returns the region of {@code terminal} if {@code breaker} may have supplied it from a source outside it, and no earlier call has
         * returned it.
         */
        IntSet takeRegion(int breaker, int terminal) {
            if (!regionByNode.containsKey(terminal)) {
                searchRegion(terminal);
            }
            IntSet region = regionByNode.get(terminal);
            int otherTerminal = graph.getOtherTerminal(breaker, terminal);
            if (region.isEmpty() || region.contains(otherTerminal) || !reachesOtherSource(otherTerminal, region)) {
                return IntSet.of();
            }
            region.forEach(node -> regionByNode.put(node, IntSet.of()));
            return region;
        }

        /** Returns whether {@code start} may have reached a source before the trip, without passing through {@code region}. */
        private boolean reachesOtherSource(int start, IntSet region) {
            IntSet nodes = new IntOpenHashSet();
            boolean isFound = !dependentNodes.contains(start)
                    && graph.searchNodes(
                            start,
                            device -> (graph.mayConduct(device) || openBreakers.contains(device))
                                    && !region.contains(model.getNode1(device))
                                    && !region.contains(model.getNode2(device)),
                            graph.isSupplied,
                            nodes);
            if (!isFound) {
                dependentNodes.addAll(nodes);
            }
            return isFound;
        }

        private void searchRegion(int start) {
            IntSet nodes = new IntOpenHashSet();
            IntList sourceNodes = new IntArrayList();
            // Only a search that found too many sources leaves a part of its region unvisited.
            boolean hasManySources = graph.searchNodes(
                    start,
                    isCertain,
                    node -> {
                        if (graph.hasSource(node)) {
                            sourceNodes.add(node);
                        }
                        return sourceNodes.size() > MAX_UNPROVEN_SOURCE_COUNT || regionByNode.containsKey(node);
                    },
                    nodes);
            IntSet region = hasManySources || sourceNodes.isEmpty() ? IntSet.of() : nodes;
            nodes.forEach(node -> regionByNode.put(node, region));
        }
    }
}
