package io.interlock.core.state.order;

import io.interlock.core.api.Reading;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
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
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Relates switches to the circuits (lines, transformers and feeders) that they protect or energize. Orders and plans
 * share it. The application of entries uses {@link #findDisconnectedSwitches}, so its result is part of the format level.
 */
public final class CircuitSearch {
    /** An end with more breakers may be a busbar, which the trip of one of its feeders does not put in doubt. */
    private static final int MAX_BREAKERS_AT_CIRCUIT_END = 2;

    /** So few sources may all be dead tie lines: two double circuits. With more, the trip of a generator stops no order. */
    private static final int MAX_UNPROVEN_SOURCE_COUNT = 4;

    private final TopologyState topology;
    private final GridModel model;
    private final Adjacency adjacency;
    private final IntPredicate isSupplied;

    public CircuitSearch(TopologyState topology) {
        this(topology, node -> false);
    }

    /** A search for a source also ends at a node that {@code isKnownEnergized}. */
    public CircuitSearch(TopologyState topology, IntPredicate isKnownEnergized) {
        this.topology = topology;
        model = topology.getModel();
        adjacency = model.getAdjacency();
        isSupplied = isKnownEnergized.or(this::hasSource);
    }

    /** Returns the terminals of the circuits that have {@code device} at one of their ends. */
    public IntStream findProtectedTerminals(int device) {
        return getTerminals(device)
                .flatMap(node -> IntStream.concat(
                        findCircuitEndNodes(node),
                        isSharedEndBreaker(device, node) ? findSharedEndNodes(node) : IntStream.empty()))
                .filter(this::isCircuitTerminal)
                .distinct();
    }

    /** Returns a switch that {@code isRestricted}, at an end of a circuit that a close of {@code device} may energize. */
    public OptionalInt findRestrictedEnd(int device, IntPredicate isRestricted) {
        IntPredicate isOther = other -> other != device;
        for (int terminal : getTerminals(device).toArray()) {
            IntSet deadRegion = new IntLinkedOpenHashSet(
                    findDeadSourceRegion(terminal, isOther.and(this::mayConduct), new IntOpenHashSet()));
            deadRegion.addAll(findDeadSourceRegion(terminal, isOther.and(this::isClosed), new IntOpenHashSet()));
            IntSet zone = new IntLinkedOpenHashSet(findUnprovenSourceZone(terminal, isOther));
            zone.addAll(deadRegion);
            IntStream ends = IntStream.concat(
                    new UnsuppliedRegions(isOther)
                            .collectNodes(IntStream.of(terminal), false, passable -> {})
                            .intStream()
                            .filter(this::isCircuitTerminal),
                    zone.intStream()
                            .filter(node -> deadRegion.contains(node) ? isCircuitTerminal(node) : hasBranch(node)));
            OptionalInt restricted = IntStream.concat(
                            ends.flatMap(node -> findEndSwitches(node, isRestricted)),
                            findTieBreakers(zone).filter(isRestricted))
                    .findFirst();
            if (restricted.isPresent()
                    && searchNodes(
                            getOtherTerminal(device, terminal),
                            isOther.and(this::mayConduct),
                            isSupplied.or(this::hasLiveSensor),
                            new IntOpenHashSet())) {
                return restricted;
            }
        }
        return OptionalInt.empty();
    }

    /**
     * Returns, for each of {@code breakers} in turn, the switches behind it that may conduct, and have no certain supply while
     * all {@code breakers} are open. A region belongs to the first breaker that reaches it.
     */
    List<BitSet> findDisconnectedSwitches(IntList breakers) {
        IntSet openBreakers = new IntOpenHashSet(breakers);
        UnsuppliedRegions regions = new UnsuppliedRegions(device -> !openBreakers.contains(device));
        IntPredicate isCertain = device -> isClosed(device) && !openBreakers.contains(device);
        IntSet searchedNodes = new IntOpenHashSet();
        SeparatedRegions separatedRegions = new SeparatedRegions(openBreakers, isCertain);
        BitSet sourcelessNodes = new BitSet();
        List<BitSet> switchesByBreaker = new ArrayList<>();
        for (int index = 0; index < breakers.size(); index++) {
            BitSet switches = new BitSet();
            // The loss of supply spreads from the breaker across each switch of uncertain position.
            IntList queue = IntArrayList.of(breakers.getInt(index));
            IntConsumer switchConsumer = device -> {
                if (!switches.get(device) && !isClosed(device)) {
                    queue.add(device);
                }
                switches.set(device);
            };
            for (int position = 0; position < queue.size(); position++) {
                int device = queue.getInt(position);
                if (getTerminals(device).allMatch(sourcelessNodes::get)) {
                    continue;
                }
                boolean isTripped = openBreakers.contains(device);
                regions.collectNodes(getTerminals(device), isTripped, switchConsumer)
                        .forEach(sourcelessNodes::set);
                getTerminals(device)
                        .filter(terminal -> !sourcelessNodes.get(terminal))
                        .flatMap(terminal -> IntStream.concat(
                                findDeadSourceRegion(terminal, isCertain, searchedNodes)
                                        .intStream(),
                                isTripped
                                        ? separatedRegions
                                                .takeRegion(device, terminal)
                                                .intStream()
                                        : IntStream.empty()))
                        .flatMap(this::getSwitches)
                        .filter(other -> mayConduct(other) && !openBreakers.contains(other))
                        .forEach(switchConsumer);
            }
            switchesByBreaker.add(switches);
        }
        return switchesByBreaker;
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
            int otherTerminal = getOtherTerminal(breaker, terminal);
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
                    && searchNodes(
                            start,
                            device -> (mayConduct(device) || openBreakers.contains(device))
                                    && !region.contains(model.getNode1(device))
                                    && !region.contains(model.getNode2(device)),
                            isSupplied,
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
            boolean hasManySources = searchNodes(
                    start,
                    isCertain,
                    node -> {
                        if (hasSource(node)) {
                            sourceNodes.add(node);
                        }
                        return sourceNodes.size() > MAX_UNPROVEN_SOURCE_COUNT || regionByNode.containsKey(node);
                    },
                    nodes);
            IntSet region = hasManySources || sourceNodes.isEmpty() ? IntSet.of() : nodes;
            nodes.forEach(node -> regionByNode.put(node, region));
        }
    }

    /** The nodes without a certain supply if only some switches are included. Its calls together search each node at most twice. */
    private final class UnsuppliedRegions {
        private final IntPredicate isPassable;
        private final SupplySearch certainSearch;
        private final SupplySearch possibleSearch;

        /** The components that only a live sensor shows to be supplied. */
        private final Int2ObjectMap<IntList> liveComponentByNode = new Int2ObjectOpenHashMap<>();

        UnsuppliedRegions(IntPredicate isIncluded) {
            isPassable = device -> mayConduct(device) && isIncluded.test(device);
            certainSearch =
                    new SupplySearch(adjacency, device -> isClosed(device) && isIncluded.test(device), isSupplied);
            possibleSearch = new SupplySearch(adjacency, isPassable, isSupplied);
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
                    for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                        if (adjacency.getKind(edge).isSwitch() && isPassable.test(adjacency.getElement(edge))) {
                            switchConsumer.accept(adjacency.getElement(edge));
                            queue.add(adjacency.getTarget(edge));
                        }
                    }
                }
            }
            return unsupplied;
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
                if (hasLiveSensor(component.getInt(index)) && possibleSearch.reachesSupply(node)) {
                    component.forEach(member -> liveComponentByNode.put(member, component));
                    return IntList.of();
                }
            }
            return component;
        }
    }

    /** Adds the nodes that {@code start} reaches to {@code visited}, breadth first, until one {@code isTarget}. */
    private boolean searchNodes(int start, IntPredicate isPassable, IntPredicate isTarget, IntSet visited) {
        IntList queue = IntArrayList.of(start);
        visited.add(start);
        for (int index = 0; index < queue.size(); index++) {
            int node = queue.getInt(index);
            if (isTarget.test(node)) {
                return true;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                if ((kind.isSwitch() ? isPassable.test(adjacency.getElement(edge)) : kind != EdgeKind.EXTERNAL)
                        && visited.add(adjacency.getTarget(edge))) {
                    queue.add(adjacency.getTarget(edge));
                }
            }
        }
        return false;
    }

    /**
     * Returns the nodes that {@code terminal} may reach without a breaker, if they have a source but no live sensor. The source of
     * a tie line or generator bay is switched outside the model, so it proves no supply.
     */
    private IntSet findUnprovenSourceZone(int terminal, IntPredicate isIncluded) {
        IntSet zone = new IntLinkedOpenHashSet();
        boolean isLive = searchNodes(
                terminal,
                isIncluded
                        .and(this::mayConduct)
                        .and(device -> !model.getSwitchKind(device).isLoadBreaking()),
                this::hasLiveSensor,
                zone);
        return !isLive && zone.intStream().anyMatch(this::hasSource) ? zone : IntSet.of();
    }

    /** Returns the nodes that {@code terminal} reaches, even through breakers, if they have a source, a dead sensor and no live one. Calls that share {@code searchedNodes} search each region once. */
    private IntSet findDeadSourceRegion(int terminal, IntPredicate isPassable, IntSet searchedNodes) {
        IntSet region = new IntLinkedOpenHashSet();
        boolean isDead =
                !searchNodes(terminal, isPassable, node -> searchedNodes.contains(node) || hasLiveSensor(node), region)
                        && region.intStream().anyMatch(node -> hasSensorReading(node, Reading.DEAD));
        searchedNodes.addAll(region);
        return isDead && region.intStream().anyMatch(this::hasSource) ? region : IntSet.of();
    }

    /** An import may reduce a tie line to a source. Returns the breakers at such an end, except those of other circuits. */
    private IntStream findTieBreakers(IntSet zone) {
        return zone.intStream()
                .filter(this::hasSource)
                .flatMap(this::findCircuitEndNodes)
                .flatMap(node -> getSwitches(node).filter(device -> isSharedEndBreaker(device, node)));
    }

    private boolean hasSource(int node) {
        return !model.getNodeSources(node).isEmpty();
    }

    /** Returns the switches that {@code isIncluded} at the circuit end with {@code terminal}. */
    private IntStream findEndSwitches(int terminal, IntPredicate isIncluded) {
        return IntStream.concat(
                findCircuitEndNodes(terminal).flatMap(this::getSwitches).filter(isIncluded),
                findSharedEndNodes(terminal)
                        .flatMap(node -> getSwitches(node)
                                .filter(device -> isIncluded.test(device) && isSharedEndBreaker(device, node))));
    }

    /** Returns the nodes that disconnectors join to {@code node} in their normal or present positions, with any number of breakers. */
    private IntStream findSharedEndNodes(int node) {
        return Stream.<IntPredicate>of(this::isNormallyClosed, this::mayConduct)
                .flatMapToInt(isPassable ->
                        collectCircuitEnd(node, isPassable, Integer.MAX_VALUE).intStream())
                .distinct();
    }

    /** Returns whether {@code device} is a breaker whose trip can concern {@code node}: any but the only one of a circuit on its other side. */
    private boolean isSharedEndBreaker(int device, int node) {
        return model.getSwitchKind(device).isLoadBreaking()
                && Stream.<IntPredicate>of(other -> true, this::isNormallyClosed, this::mayConduct)
                        .flatMapToInt(isPassable -> collectCircuitEnd(getOtherTerminal(device, node), isPassable, 1)
                                .intStream())
                        .noneMatch(this::isCircuitTerminal);
    }

    private boolean isNormallyClosed(int device) {
        return model.getSwitch(device).normalPosition() == Position.CLOSED;
    }

    /**
     * Returns the nodes that disconnectors join to {@code node}, unless they form a busbar. An open disconnector does
     * not end the relation. An open bypass would make a bay look like a busbar, so the normal and the present positions
     * count too.
     */
    private IntStream findCircuitEndNodes(int node) {
        return Stream.<IntPredicate>of(device -> true, this::isNormallyClosed, this::mayConduct)
                .flatMapToInt(isPassable -> collectCircuitEnd(node, isPassable, MAX_BREAKERS_AT_CIRCUIT_END)
                        .intStream())
                .distinct();
    }

    private IntList collectCircuitEnd(int start, IntPredicate isPassable, int maxBreakerCount) {
        IntList nodes = IntArrayList.of(start);
        IntSet breakers = new IntOpenHashSet();
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            for (int device : getSwitches(node).toArray()) {
                if (model.getSwitchKind(device).isLoadBreaking()) {
                    breakers.add(device);
                } else if (isPassable.test(device) && !nodes.contains(getOtherTerminal(device, node))) {
                    nodes.add(getOtherTerminal(device, node));
                }
            }
            if (breakers.size() > maxBreakerCount) {
                return IntList.of();
            }
        }
        return nodes;
    }

    private boolean isCircuitTerminal(int node) {
        return !model.getNodeLoads(node).isEmpty()
                || getEdges(node).anyMatch(edge -> !adjacency.getKind(edge).isSwitch());
    }

    private boolean hasBranch(int node) {
        return getEdges(node)
                .mapToObj(adjacency::getKind)
                .anyMatch(kind -> !kind.isSwitch() && kind != EdgeKind.EXTERNAL);
    }

    private boolean hasLiveSensor(int node) {
        return hasSensorReading(node, Reading.LIVE);
    }

    private boolean hasSensorReading(int node, Reading reading) {
        IntList points = model.getShuntPoints(node);
        return !points.isEmpty()
                && points.intStream()
                        .anyMatch(point -> topology.getReading(point) == reading && !topology.isOutOfService(point));
    }

    private boolean isClosed(int device) {
        return topology.getReading(device) == Reading.CLOSED
                && topology.getOutstanding(device).isEmpty();
    }

    private boolean mayConduct(int device) {
        return topology.getReading(device) != Reading.OPEN
                || !topology.getOutstanding(device).isEmpty();
    }

    /** Returns no node for an earthing switch, which energizes nothing. */
    private IntStream getTerminals(int device) {
        return model.getNode2(device) == IdIndex.ABSENT
                ? IntStream.empty()
                : IntStream.of(model.getNode1(device), model.getNode2(device));
    }

    private int getOtherTerminal(int device, int node) {
        return model.getNode1(device) == node ? model.getNode2(device) : model.getNode1(device);
    }

    private IntStream getSwitches(int node) {
        return getEdges(node).filter(edge -> adjacency.getKind(edge).isSwitch()).map(adjacency::getElement);
    }

    private IntStream getEdges(int node) {
        return IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1));
    }
}
