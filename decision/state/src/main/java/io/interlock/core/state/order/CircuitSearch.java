package io.interlock.core.state.order;

import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Relates switches to the circuits (lines, transformers and feeders) that they protect or energize. Commands, orders and plans
 * share it. A search visits the side that a close may energize, and the paths to the nearest supplies.
 */
public final class CircuitSearch {
    private static final int FIRST_NODE_LIMIT = 64;

    /** So many sources without a dead sensor among them count as a supply, so a grid with few sensors is not searched whole. */
    private static final int MAX_UNOBSERVED_SOURCE_COUNT = 16;

    private final SwitchGraph graph;
    private final CircuitEnds ends;

    public CircuitSearch(TopologyState topology) {
        this(topology, node -> false);
    }

    /** A search for a source also ends at a node that {@code isKnownEnergized}. */
    public CircuitSearch(TopologyState topology, IntPredicate isKnownEnergized) {
        this(new SwitchGraph(topology, isKnownEnergized, topology::getStatus));
    }

    private CircuitSearch(SwitchGraph graph) {
        this.graph = graph;
        ends = new CircuitEnds(graph);
    }

    /** Returns a search that assumes for each switch the {@link Status} that {@code switchStatus} returns. */
    public static CircuitSearch assumeStatuses(TopologyState topology, IntUnaryOperator switchStatus) {
        return new CircuitSearch(new SwitchGraph(topology, node -> false, switchStatus));
    }

    /** Returns a measure of the work so far, in visited nodes. */
    public long getVisitCount() {
        return graph.getVisitCount();
    }

    /** Returns the terminals of the circuits that have {@code device} at one of their ends. */
    public IntStream findProtectedTerminals(int device) {
        return ends.findProtectedTerminals(device);
    }

    /** Returns the switches that {@code isRestricted}, at the ends of the circuits that a close of {@code device} may energize. */
    public IntSet findRestrictedEnds(int device, IntPredicate isRestricted) {
        int[] terminals = graph.getTerminals(device).toArray();
        IntPredicate isOther = other -> other != device;
        Truth[] supplies = compareSupplies(terminals, isOther);
        IntSet restricted = new IntLinkedOpenHashSet();
        for (int side = 0; side < terminals.length; side++) {
            Truth otherSupply = supplies[1 - side];
            if (otherSupply != Truth.FALSE) {
                IntList found = IntArrayList.toList(findEndsBehind(terminals[side], isOther, isRestricted));
                if (!found.isEmpty()
                        && (otherSupply == Truth.TRUE
                                || findSupply(terminals[1 - side], isOther, Integer.MAX_VALUE) == Truth.TRUE)) {
                    restricted.addAll(found);
                }
            }
        }
        return restricted;
    }

    /** Returns whether each terminal may be supplied. Once one is not, the other stays UNCERTAIN, since its side may be far larger. */
    private Truth[] compareSupplies(int[] terminals, IntPredicate isIncluded) {
        Truth[] supplies = {Truth.UNCERTAIN, Truth.UNCERTAIN};
        for (long nodeLimit = FIRST_NODE_LIMIT; ; nodeLimit *= 4) {
            for (int side = 0; side < terminals.length; side++) {
                if (supplies[side] == Truth.UNCERTAIN) {
                    supplies[side] = findSupply(terminals[side], isIncluded, nodeLimit);
                }
                if (supplies[side] == Truth.FALSE) {
                    return supplies;
                }
            }
            if (terminals.length == 0 || (supplies[0] == Truth.TRUE && supplies[1] == Truth.TRUE)) {
                return supplies;
            }
        }
    }

    /** Returns whether {@code terminal} may reach a source or a live sensor, or UNCERTAIN after {@code nodeLimit} nodes. */
    private Truth findSupply(int terminal, IntPredicate isIncluded, long nodeLimit) {
        IntSet nodes = new IntOpenHashSet();
        boolean isEnded = graph.searchNodes(
                terminal,
                isIncluded.and(graph::mayConduct),
                node -> nodes.size() > nodeLimit || graph.isSupplied.test(node) || graph.hasLiveSensor(node),
                nodes);
        return isEnded && nodes.size() > nodeLimit ? Truth.UNCERTAIN : Truth.of(isEnded);
    }

    /** Returns the switches that {@code isRestricted} at the ends of the circuits without a certain supply that {@code terminal} may reach. */
    private IntStream findEndsBehind(int terminal, IntPredicate isIncluded, IntPredicate isRestricted) {
        IntSet deadRegion = new IntLinkedOpenHashSet(findDeadSourceRegion(terminal, isIncluded.and(graph::mayConduct)));
        deadRegion.addAll(findDeadSourceRegion(terminal, isIncluded.and(graph::isClosed)));
        IntSet zone = new IntLinkedOpenHashSet(findUnprovenSourceZone(terminal, isIncluded));
        zone.addAll(deadRegion);
        IntPredicate mayBeRestricted = ends.createEndFilter(isRestricted);
        IntStream circuitTerminals = IntStream.concat(
                new UnsuppliedRegions(graph, isIncluded)
                        .collectNodes(IntStream.of(terminal), false, passable -> {})
                        .intStream()
                        .filter(graph::isCircuitTerminal),
                zone.intStream()
                        .filter(node ->
                                deadRegion.contains(node) ? graph.isCircuitTerminal(node) : graph.hasBranch(node)));
        return IntStream.concat(
                circuitTerminals.filter(mayBeRestricted).flatMap(node -> ends.findEndSwitches(node, isRestricted)),
                ends.findTieBreakers(zone.intStream().filter(mayBeRestricted)).filter(isRestricted));
    }

    /**
     * Returns the nodes that {@code terminal} may reach without a breaker, if they have a source but no live sensor. The source of
     * a tie line or generator bay is switched outside the model, so it proves no supply.
     */
    private IntSet findUnprovenSourceZone(int terminal, IntPredicate isIncluded) {
        IntSet zone = new IntLinkedOpenHashSet();
        boolean isLive = graph.searchNodes(
                terminal,
                isIncluded
                        .and(graph::mayConduct)
                        .and(device -> !graph.model.getSwitchKind(device).isLoadBreaking()),
                graph::hasLiveSensor,
                zone);
        return !isLive && zone.intStream().anyMatch(graph::hasSource) ? zone : IntSet.of();
    }

    /** Returns the nodes that {@code terminal} reaches, even through breakers, if they have a source, a dead sensor and no live one. */
    private IntSet findDeadSourceRegion(int terminal, IntPredicate isPassable) {
        if (graph.model.getSwitchCount() == graph.model.getPoints().size()) {
            return IntSet.of();
        }
        IntPredicate provesSupply = new IntPredicate() {
            private int sourceCount;
            private boolean hasDeadSensor;

            @Override
            public boolean test(int node) {
                hasDeadSensor |= graph.hasDeadSensor(node);
                sourceCount += graph.hasSource(node) ? 1 : 0;
                return graph.hasLiveSensor(node) || (!hasDeadSensor && sourceCount > MAX_UNOBSERVED_SOURCE_COUNT);
            }
        };
        IntSet region = new IntLinkedOpenHashSet();
        return !graph.searchNodes(terminal, isPassable, provesSupply, region) && graph.hasSourceAndDeadSensor(region)
                ? region
                : IntSet.of();
    }
}
