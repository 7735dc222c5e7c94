package io.interlock.core.state.order;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.kernel.logic.Truth;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the restricted ends of the circuits that one close may energize. It lists a small region behind the close node by node. A
 * large one only tests, on the contracted graph, the nodes around the restricted switches. See journal/withdrawn-circuits.md.
 */
final class EnergizedEndSearch {
    private static final int FIRST_NODE_LIMIT = 64;

    /** So many sources without a dead sensor among them count as a supply, so a grid with few sensors is not searched whole. */
    private static final int MAX_UNOBSERVED_SOURCE_COUNT = 16;

    /** In a large region, the ends among this many nodes around the close come first. */
    private static final int NEAR_NODE_COUNT = 128;

    private final SwitchGraph graph;
    private final CircuitEnds ends;
    private final int device;
    private final int visitLimit;
    private final IntPredicate mayConduct;
    private final IntPredicate isClosed;
    private @Nullable SwitchGraph contracted;

    /** {@code nodes} is null if the region is too large to list. */
    private record Region(@Nullable IntSet nodes, IntPredicate containsNode) {
        static final Region EMPTY = new Region(IntSet.of());

        Region(IntSet nodes) {
            this(nodes, nodes::contains);
        }
    }

    /** A search that needs more than {@code visitLimit} visits starts again on the contracted graph. */
    EnergizedEndSearch(SwitchGraph graph, CircuitEnds ends, int device, int visitLimit) {
        this.graph = graph;
        this.ends = ends;
        this.device = device;
        this.visitLimit = visitLimit;
        mayConduct = other -> other != device && graph.mayConduct(other);
        isClosed = other -> other != device && graph.isClosed(other);
    }

    IntSet findEnds(RestrictedSwitches switches, int maxCount) {
        int[] terminals = graph.getTerminals(device).toArray();
        Truth[] supplies = compareSupplies(terminals);
        IntSet restricted = new IntLinkedOpenHashSet();
        for (int side = 0; side < terminals.length && restricted.size() < maxCount; side++) {
            Truth otherSupply = supplies[1 - side];
            if (otherSupply != Truth.FALSE) {
                IntList found = IntArrayList.toList(streamEndsBehind(terminals[side], switches)
                        .filter(end -> !restricted.contains(end))
                        .distinct()
                        .limit(maxCount - restricted.size()));
                if (!found.isEmpty() && (otherSupply == Truth.TRUE || mayBeSupplied(terminals[1 - side]))) {
                    restricted.addAll(found);
                }
            }
        }
        graph.addVisits(contracted == null ? 0 : contracted.getVisitCount());
        return restricted;
    }

    /** Returns whether each terminal may be supplied. Once one is not, the other stays UNCERTAIN, since its side may be far larger. */
    private Truth[] compareSupplies(int[] terminals) {
        Truth[] supplies = {Truth.UNCERTAIN, Truth.UNCERTAIN};
        for (long nodeLimit = Math.min(FIRST_NODE_LIMIT, visitLimit + 1L); ; nodeLimit *= 4) {
            for (int side = 0; side < terminals.length; side++) {
                if (supplies[side] == Truth.UNCERTAIN) {
                    supplies[side] =
                            findSupply(nodeLimit <= visitLimit ? graph : getContracted(), terminals[side], nodeLimit);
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

    private boolean mayBeSupplied(int terminal) {
        Truth supply = findSupply(graph, terminal, visitLimit);
        return (supply == Truth.UNCERTAIN ? findSupply(getContracted(), terminal, Long.MAX_VALUE) : supply)
                == Truth.TRUE;
    }

    /** Returns whether {@code terminal} may reach a source or a live sensor, or UNCERTAIN after {@code nodeLimit} nodes. */
    private Truth findSupply(SwitchGraph searched, int terminal, long nodeLimit) {
        IntSet nodes = new IntOpenHashSet();
        boolean isEnded = searched.searchNodes(
                terminal,
                mayConduct,
                node -> nodes.size() > nodeLimit
                        || searched.isSupplied.test(node)
                        || searched.hasLiveSensor(node)
                        || searched.hasFollowingSource(node),
                nodes);
        return isEnded && nodes.size() > nodeLimit ? Truth.UNCERTAIN : Truth.of(isEnded);
    }

    /** Returns the {@code switches} at the ends of the circuits without a certain supply that {@code terminal} may reach, some repeatedly. */
    private IntStream streamEndsBehind(int terminal, RestrictedSwitches switches) {
        IntPredicate isRestricted = switches.isRestricted();
        Region unsupplied = findUnsuppliedRegion(terminal);
        Region zone = new Region(findUnprovenSourceZone(terminal));
        Region possiblyDead = findDeadSourceRegion(terminal, mayConduct);
        Region certainlyDead = findDeadSourceRegion(terminal, isClosed);
        IntPredicate isDead = possiblyDead.containsNode.or(certainlyDead.containsNode);
        IntList listedNodes = new IntArrayList();
        boolean isListed = true;
        for (Region region : List.of(unsupplied, zone, possiblyDead, certainlyDead)) {
            isListed &= region.nodes != null;
            listedNodes.addAll(requireNonNullElse(region.nodes, IntSet.of()));
        }
        if (!isListed) {
            IntSet nearNodes = new IntLinkedOpenHashSet();
            graph.searchNodes(terminal, mayConduct, node -> nearNodes.size() > NEAR_NODE_COUNT, nearNodes);
            listedNodes.addAll(nearNodes);
        }
        IntPredicate isRelevant = node -> graph.isCircuitTerminal(node) || graph.hasSource(node);
        IntStream nodes = IntStream.concat(
                listedNodes.intStream().filter(isRelevant).filter(ends.createEndFilter(isRestricted)),
                isListed
                        ? IntStream.empty()
                        : ends.streamEndNodes(switches.candidates().get().filter(isRestricted))
                                .filter(isRelevant));
        return nodes.flatMap(node -> {
            boolean isInZone = zone.containsNode.test(node);
            boolean isEnergized = (isInZone && graph.hasBranch(node))
                    || (graph.isCircuitTerminal(node) && (isDead.test(node) || unsupplied.containsNode.test(node)));
            boolean isTie = graph.hasSource(node) && (isInZone || isDead.test(node));
            return !isEnergized && !isTie
                    ? null
                    : IntStream.concat(
                            isEnergized ? ends.findEndSwitches(node, isRestricted) : IntStream.empty(),
                            isTie ? ends.findTieBreakers(node).filter(isRestricted) : IntStream.empty());
        });
    }

    /** A large region is searched from the tested nodes, so that a close beside a silent area does not cross it for a distant switch. */
    private Region findUnsuppliedRegion(int terminal) {
        IntPredicate isIncluded = other -> other != device;
        IntList nodes = graph.runWithin(
                visitLimit, () -> collectUnsupplied(new UnsuppliedRegions(graph, isIncluded), terminal));
        if (nodes != null) {
            return new Region(new IntLinkedOpenHashSet(nodes));
        }
        SwitchGraph searched = getContracted();
        int start = searched.findVertex(terminal);
        if (!new UnsuppliedRegions(searched, isIncluded).takeIfUnsupplied(start)) {
            return Region.EMPTY;
        }
        UnsuppliedRegions regions = new UnsuppliedRegions(searched, isIncluded);
        IntSet vertices = new IntOpenHashSet();
        return new Region(null, node -> {
            int vertex = searched.findVertex(node);
            if (vertex != start && vertices.isEmpty()) {
                IntList region = collectUnsupplied(regions, vertex);
                vertices.addAll(region.contains(start) ? region : IntList.of());
            }
            return vertex == start || vertices.contains(vertex);
        });
    }

    private static IntList collectUnsupplied(UnsuppliedRegions regions, int start) {
        return regions.collectNodes(IntStream.of(start), false, passable -> {});
    }

    /**
     * Returns the nodes that {@code terminal} may reach without a breaker, if they have a source but no live sensor. The source of
     * a tie line or generator bay is switched outside the model, so it proves no supply.
     */
    private IntSet findUnprovenSourceZone(int terminal) {
        return findUnprovenSources(
                graph,
                terminal,
                mayConduct.and(other -> !graph.model.getSwitchKind(other).isLoadBreaking()));
    }

    /** Returns what {@code terminal} reaches, even through breakers, if that has a source, a dead sensor and no live one. */
    private Region findDeadSourceRegion(int terminal, IntPredicate isPassable) {
        if (graph.model.getSwitchCount() == graph.model.getPoints().size()) {
            return Region.EMPTY;
        }
        IntSet nodes = graph.runWithin(
                visitLimit,
                () -> reachesDeadSensorFirst(terminal, isPassable)
                        ? findUnprovenSources(graph, terminal, isPassable)
                        : IntSet.of());
        if (nodes != null) {
            return new Region(nodes);
        }
        SwitchGraph searched = getContracted();
        IntSet vertices = findUnprovenSources(searched, terminal, isPassable);
        return vertices.isEmpty() || !reachesDeadSensorFirst(terminal, isPassable)
                ? Region.EMPTY
                : new Region(null, node -> vertices.contains(searched.findVertex(node)));
    }

    /** Returns what {@code terminal} reaches if that has a source and no live sensor, and else nothing. */
    private static IntSet findUnprovenSources(SwitchGraph searched, int terminal, IntPredicate isPassable) {
        IntSet nodes = new IntLinkedOpenHashSet();
        boolean isLive = searched.searchNodes(terminal, isPassable, searched::hasLiveSensor, nodes);
        return !isLive && nodes.intStream().anyMatch(searched::hasSource) ? nodes : IntSet.of();
    }

    /** Returns whether a search from {@code terminal} meets a dead sensor before a live one, and before too many sources. */
    private boolean reachesDeadSensorFirst(int terminal, IntPredicate isPassable) {
        var evidence = new IntPredicate() {
            private int sourceCount;
            private boolean hasDeadSensor;

            @Override
            public boolean test(int node) {
                hasDeadSensor = graph.hasDeadSensor(node);
                sourceCount += graph.hasSource(node) ? 1 : 0;
                return hasDeadSensor || graph.hasLiveSensor(node) || sourceCount > MAX_UNOBSERVED_SOURCE_COUNT;
            }
        };
        graph.searchNodes(terminal, isPassable, evidence, new IntOpenHashSet());
        return evidence.hasDeadSensor;
    }

    private SwitchGraph getContracted() {
        contracted = contracted == null ? graph.contractAround(device) : contracted;
        return contracted;
    }
}
