package io.interlock.core.planning.study;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelMemo;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.prover.topology.NodeSearch;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The graph queries of studies and plans. */
public final class NodeGraph {
    /** A bay is a chain, so a node with this many closed switches joins circuits. */
    private static final int MIN_JUNCTION_DEGREE = 3;

    private static final ModelMemo<NormalState> NORMAL_STATES = new ModelMemo<>(NormalState::new);

    private final GridModel model;
    private final NormalState normalState;
    private final Adjacency adjacency;
    private final TopologyState topology;
    private final NodeSearch search;

    private BitSet possiblySupplied = new BitSet();
    private long possiblySuppliedChangeCount = -1;

    /** Reading the definitions of the switches would cost a cache miss for each. */
    private static final class NormalState {
        final BitSet closedSwitches = new BitSet();
        volatile @Nullable BitSet suppliedNodes;

        NormalState(GridModel model) {
            IntStream.range(0, model.getSwitchCount())
                    .filter(device -> model.getSwitch(device).normalPosition() == Position.CLOSED)
                    .forEach(closedSwitches::set);
        }
    }

    NodeGraph(TopologyState topology) {
        this.topology = topology;
        model = topology.getModel();
        normalState = NORMAL_STATES.getValue(model);
        adjacency = model.getAdjacency();
        search = new NodeSearch(model);
    }

    public GridModel getModel() {
        return model;
    }

    /** Returns whether {@code device} is certainly in the position that {@code action} leads to. */
    public boolean isInPosition(int device, Action action) {
        int status = topology.getStatus(device);
        return action == Action.CLOSE ? status == Status.ACTIVE : status == 0 || status == Status.RECLOSING;
    }

    public boolean isClosed(int device) {
        return isInPosition(device, Action.CLOSE);
    }

    public boolean isOpen(int device) {
        return isInPosition(device, Action.OPEN);
    }

    public boolean mayConduct(int device) {
        return !isOpen(device);
    }

    public boolean isUnknown(int point) {
        return topology.getReading(point).isUnknown();
    }

    public IntStream getSensorNodes(Reading reading) {
        return IntStream.range(model.getSwitchCount(), model.getPoints().size())
                .filter(sensor -> topology.getReading(sensor) == reading)
                .map(model::getNode1);
    }

    public boolean hasSensorWith(int node, Reading reading) {
        for (int point : model.getShuntPoints(node)) {
            if (!model.isSwitch(point) && topology.getReading(point) == reading) {
                return true;
            }
        }
        return false;
    }

    public boolean hasSensorInService(int node) {
        return model.getShuntPoints(node)
                .intStream()
                .anyMatch(point -> !model.isSwitch(point) && !topology.isOutOfService(point));
    }

    boolean isLiveSensor(int sensor) {
        return topology.getReading(sensor) == Reading.LIVE && !topology.isOutOfService(sensor);
    }

    public boolean isNormallyClosed(int device) {
        return normalState.closedSwitches.get(device);
    }

    public boolean isNormallySupplied(int node) {
        BitSet nodes = normalState.suppliedNodes;
        if (nodes == null) {
            nodes = markRegion(getSourceNodes(), this::isNormallyClosed);
            normalState.suppliedNodes = nodes;
        }
        return nodes.get(node);
    }

    public boolean isTagged(int device) {
        return topology.isTagged(device);
    }

    public boolean isLoadBreaking(int device) {
        return model.getSwitchKind(device).isLoadBreaking();
    }

    public boolean isBreaker(int device) {
        return model.getSwitchKind(device) == SwitchKind.BREAKER;
    }

    public boolean isDisconnector(int device) {
        return model.getSwitchKind(device) == SwitchKind.DISCONNECTOR;
    }

    public boolean isEarthingSwitch(int device) {
        return model.getSwitchKind(device) == SwitchKind.EARTHING_SWITCH;
    }

    public boolean isClosedDisconnector(int device) {
        return isDisconnector(device) && isClosed(device);
    }

    public boolean hasSynchroCheck(int device) {
        return model.getSwitch(device).synchroCheck();
    }

    /** Returns the one or two nodes of {@code point}. */
    public IntStream getTerminals(int point) {
        int node2 = model.getNode2(point);
        return node2 == IdIndex.ABSENT
                ? IntStream.of(model.getNode1(point))
                : IntStream.of(model.getNode1(point), node2);
    }

    public int getOtherTerminal(int device, int node) {
        return model.getNode1(device) == node ? model.getNode2(device) : model.getNode1(device);
    }

    /** Returns the terminal of {@code device}, a switch on the boundary of {@code nodes}, that is outside them. */
    public int getOuterTerminal(int device, IntSet nodes) {
        return nodes.contains(model.getNode1(device)) ? model.getNode2(device) : model.getNode1(device);
    }

    /** Returns the two-terminal switches at {@code node}. */
    public IntStream getSwitches(int node) {
        return getEdges(node).filter(edge -> adjacency.getKind(edge).isSwitch()).map(adjacency::getElement);
    }

    /** As {@code getSwitches(node).anyMatch(predicate)}, without a stream. */
    public boolean hasSwitch(int node, IntPredicate predicate) {
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch() && predicate.test(adjacency.getElement(edge))) {
                return true;
            }
        }
        return false;
    }

    public IntStream getEarthingSwitches(int node) {
        return model.getShuntPoints(node).intStream().filter(model::isSwitch);
    }

    /** Returns the switches with exactly one terminal in {@code nodes}. */
    public IntStream getBoundary(IntSet nodes) {
        IntArrayList devices = new IntArrayList();
        nodes.forEach(node -> {
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (adjacency.getKind(edge).isSwitch() && !nodes.contains(adjacency.getTarget(edge))) {
                    devices.add(adjacency.getElement(edge));
                }
            }
        });
        Arrays.sort(devices.elements(), 0, devices.size());
        return Arrays.stream(devices.elements(), 0, devices.size());
    }

    /** Returns the load-breaking devices that {@code nodes} reach first through closed disconnectors. */
    public IntStream findEnclosingBreakers(IntStream nodes) {
        return getBoundary(collectRegion(nodes, this::isClosedDisconnector)).filter(this::isLoadBreaking);
    }

    public IntStream getNodes() {
        return IntStream.range(0, model.getNodes().size());
    }

    public IntStream getSourceNodes() {
        return model.streamFormingSourceNodes();
    }

    /** Returns whether {@code node} has a grid-forming source. No other supplies a load. */
    public boolean hasSource(int node) {
        return model.hasFormingSource(node);
    }

    /** Returns the loads at {@code node} whose supply matters. */
    public IntStream getCustomerLoads(int node) {
        return model.getNodeCustomers(node).intStream();
    }

    /** Returns whether a line, transformer, source or load ends at {@code node}. */
    public boolean isCircuitTerminal(int node) {
        return !model.getNodeSources(node).isEmpty()
                || !model.getNodeLoads(node).isEmpty()
                || getEdges(node).anyMatch(edge -> !adjacency.getKind(edge).isSwitch());
    }

    /** Returns whether {@code node} joins several bays in the normal state, as a busbar or the corner of a ring does. */
    public boolean isJunction(int node) {
        return getSwitches(node).filter(this::isNormallyClosed).count() >= MIN_JUNCTION_DEGREE;
    }

    /** Returns the nodes that no switch separates from {@code node}. */
    public IntSet collectEquipment(int node) {
        return collectRegion(IntStream.of(node), device -> false);
    }

    /** Returns the nodes that {@code start} reaches through lines, transformers and the switches that {@code isPassable}. */
    public IntSet collectRegion(IntStream start, IntPredicate isPassable) {
        IntSet region = new IntLinkedOpenHashSet();
        searchRegion(start, isPassable, node -> !region.add(node));
        return region;
    }

    /** As {@link #collectRegion(IntStream, IntPredicate)}, but stops once the region has more than {@code maxNodeCount} nodes. */
    public IntSet collectRegion(IntStream start, IntPredicate isPassable, int maxNodeCount) {
        IntSet region = new IntLinkedOpenHashSet();
        searchRegion(start, isPassable, node -> region.add(node) && region.size() > maxNodeCount);
        return region;
    }

    /** As {@link #markRegion} through the closed switches, for a region that may be the whole grid. */
    public BitSet markCertainRegion(IntStream start) {
        return ComponentLabels.labelCertain(topology).markReachableNodes(start);
    }

    /** Returns the nodes that a source reaches through the switches that {@link #mayConduct}. */
    public BitSet markPossiblySupplied() {
        if (possiblySuppliedChangeCount != topology.getChangeCount()) {
            possiblySuppliedChangeCount = topology.getChangeCount();
            possiblySupplied = ComponentLabels.labelPossible(topology).markReachableNodes(getSourceNodes());
        }
        return (BitSet) possiblySupplied.clone();
    }

    /** As {@link #collectRegion}, for a large region. */
    public BitSet markRegion(IntStream start, IntPredicate isPassable) {
        // The nodes of a station are adjacent in memory, so depth first has far fewer cache misses than breadth first.
        IntArrayList stack = IntArrayList.toList(start);
        BitSet region = new BitSet();
        stack.forEach(region::set);
        while (!stack.isEmpty()) {
            int node = stack.popInt();
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int target = adjacency.getTarget(edge);
                if (!region.get(target) && search.isCrossed(edge, isPassable)) {
                    region.set(target);
                    stack.push(target);
                }
            }
        }
        return region;
    }

    /** Returns the nodes that {@code node} reaches through the switches that {@code isPassable} alone. */
    public IntSet collectSwitchgear(int node, IntPredicate isPassable) {
        IntSet region = new IntLinkedOpenHashSet();
        search.searchSwitchgear(IntStream.of(node), isPassable, other -> !region.add(other));
        return region;
    }

    /** Returns the smallest region around {@code nodes} that can be isolated. An open breaker is not isolation. */
    public IntSet collectIsolationZone(IntSet nodes) {
        return collectRegion(nodes.intStream(), this::isBreaker);
    }

    /** Visits the same nodes as {@link #collectRegion}, breadth first, and returns true as soon as one {@code isTarget}. */
    public boolean searchRegion(IntStream start, IntPredicate isPassable, IntPredicate isTarget) {
        return search.searchRegion(start, isPassable, isTarget);
    }

    private IntStream getEdges(int node) {
        return IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1));
    }
}
