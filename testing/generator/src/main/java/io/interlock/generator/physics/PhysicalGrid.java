package io.interlock.generator.physics;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The true contact state of every device, and the live nodes that follow from it. It is two-valued: uncertainty exists
 * only in readings. Nodes and devices are indexes into the lists of the model. A grid-following source energizes nothing
 * unless the caller, who has the clock, {@linkplain #setRunning keeps it running}.
 */
public final class PhysicalGrid {
    private final Wiring wiring;
    private final boolean[] isClosed;
    private final boolean[] isLive;
    private final BitSet runningNodes = new BitSet();
    private final ConductorSearch traversal;
    private final ConductorSearch oppositeTraversal;

    public PhysicalGrid(ModelDefinition model, IntPredicate isInitiallyClosed) {
        wiring = new Wiring(model);
        traversal = new ConductorSearch(wiring);
        oppositeTraversal = new ConductorSearch(wiring);
        isLive = new boolean[wiring.nodeCount];
        isClosed = new boolean[wiring.deviceKinds.length];
        for (int device = 0; device < isClosed.length; device++) {
            isClosed[device] = isInitiallyClosed.test(device);
        }
        wiring.sourceNodes.stream().forEach(source -> {
            if (!isLive[source]) {
                traversal.forEachReachableNode(source, this::isConducting, node -> isLive[node] = true);
            }
        });
    }

    public int getNodeIndex(String nodeId) {
        return wiring.getNodeIndex(nodeId);
    }

    public boolean isClosed(int device) {
        return isClosed[device];
    }

    public boolean isLive(int node) {
        return isLive[node];
    }

    public boolean isLive(String nodeId) {
        return isLive[getNodeIndex(nodeId)];
    }

    /** Moves the contact of {@code device}, and passes each node that became live or dead to {@code nodeListener}. */
    public void setClosed(int device, boolean closed, IntConsumer nodeListener) {
        if (isClosed[device] == closed) {
            return;
        }
        isClosed[device] = closed;
        int first = wiring.firstTerminals[device];
        int second = wiring.secondTerminals[device];
        IntPredicate otherEdges = excludeDevice(device);
        IntConsumer toggleNode = node -> {
            isLive[node] = closed;
            nodeListener.accept(node);
        };
        if (closed && isLive[first] != isLive[second]) {
            traversal.forEachReachableNode(isLive[first] ? second : first, otherEdges, toggleNode);
        } else if (!closed && isLive[first] && !hasPathAround(device, this::isConducting)) {
            // A search from the larger side would visit much of the grid for each feeder that is switched off.
            int smallerSide = traversal.isExhausted() ? first : second;
            if (!reachesSource(smallerSide, otherEdges)
                    || !reachesSource(smallerSide == first ? second : first, otherEdges)) {
                traversal.forEachVisitedNode(toggleNode);
            }
        }
    }

    public boolean hasFollowingSource(int node) {
        return wiring.followingNodes.get(node);
    }

    /** Sets whether the grid-following source at {@code node} holds up the voltage, and passes each node that became live or dead to {@code nodeListener}. */
    public void setRunning(int node, boolean isRunning, IntConsumer nodeListener) {
        runningNodes.set(node, isRunning);
        if (isLive[node] != isRunning && (isRunning || !reachesSource(node, this::isConducting))) {
            traversal.forEachReachableNode(node, this::isConducting, reached -> {
                isLive[reached] = isRunning;
                nodeListener.accept(reached);
            });
        }
    }

    /** Returns whether {@code node} reaches a load, but no grid-forming source. */
    public boolean isLoadedIsland(int node) {
        return !traversal.findNode(node, this::isConducting, wiring.sourceNodes::get)
                && traversal.findNode(node, this::isConducting, wiring.loadNodes::get);
    }

    /**
     * Returns the accident that moving {@code device} to its other position would cause now, or null.
     *
     * @param isSynchronized whether a synchronizer has matched the phases of both sides
     */
    public @Nullable AccidentKind findAccident(int device, boolean isSynchronized) {
        int first = wiring.firstTerminals[device];
        int second = wiring.secondTerminals[device];
        SwitchKind kind = wiring.deviceKinds[device];
        if (!isLive[first] && !isLive[second]) {
            return null;
        }
        if (kind == SwitchKind.EARTHING_SWITCH) {
            return isClosed[device] ? null : AccidentKind.EARTH_ON_LIVE;
        }
        int oppositeOfLiveTerminal = isLive[first] ? second : first;
        if (!isClosed[device]) {
            if (!isLive[oppositeOfLiveTerminal]
                    && traversal.findNode(oppositeOfLiveTerminal, this::isConducting, this::hasClosedEarth)) {
                return AccidentKind.ENERGIZED_EARTH;
            }
            if (!isSynchronized && isOutOfPhase(device)) {
                return AccidentKind.OUT_OF_PHASE_CLOSE;
            }
        }
        boolean isUnderLoad = kind == SwitchKind.DISCONNECTOR
                && !hasPathAround(device, label -> label >= 0 && isClosed[label])
                && traversal.findNode(first, excludeDevice(device), this::hasSourceOrLoad)
                && traversal.findNode(second, excludeDevice(device), this::hasSourceOrLoad);
        return isUnderLoad ? AccidentKind.DISCONNECTOR_UNDER_LOAD : null;
    }

    /** Returns whether both terminals are live, with no other connection that keeps them synchronous. */
    public boolean isOutOfPhase(int device) {
        return isLive[wiring.firstTerminals[device]]
                && isLive[wiring.secondTerminals[device]]
                && !hasPathAround(device, label -> label < 0 || isClosed[label]);
    }

    /** Returns the closed breakers that protection opens to clear a fault at {@code faultNode}. */
    public List<Integer> findProtectingBreakers(int faultNode) {
        return findZoneDevices(faultNode, label -> !isBreaker(label) && isConducting(label)).stream()
                .filter(device -> isBreaker(device) && isClosed[device])
                .toList();
    }

    /**
     * Returns the switches of the zone that {@code node} reaches with all breakers closed and all other switches open,
     * or an empty list if that zone has a source or load.
     */
    public List<Integer> findIsolationZoneDevices(int node) {
        IntPredicate isCrossed = label -> label == Wiring.BRANCH || isBreaker(label);
        return traversal.findNode(node, isCrossed, this::hasSourceOrLoad)
                ? List.of()
                : findZoneDevices(node, isCrossed);
    }

    /** Returns the nodes of each live network that has a load. */
    public List<BitSet> findIslands() {
        List<BitSet> islands = new ArrayList<>();
        BitSet visitedNodes = new BitSet();
        wiring.loadNodes.stream().forEach(load -> {
            if (isLive[load] && !visitedNodes.get(load)) {
                BitSet island = new BitSet();
                traversal.forEachReachableNode(load, this::isConducting, island::set);
                visitedNodes.or(island);
                islands.add(island);
            }
        });
        return islands;
    }

    private List<Integer> findZoneDevices(int startNode, IntPredicate isCrossed) {
        Set<Integer> devices = new LinkedHashSet<>();
        traversal.forEachReachableNode(startNode, isCrossed, node -> {
            for (int edge = wiring.edgeOffsets[node]; edge < wiring.edgeOffsets[node + 1]; edge++) {
                if (wiring.edgeLabels[edge] >= 0) {
                    devices.add(wiring.edgeLabels[edge]);
                }
            }
        });
        return List.copyOf(devices);
    }

    private boolean isBreaker(int label) {
        return label >= 0 && wiring.deviceKinds[label] == SwitchKind.BREAKER;
    }

    private boolean hasPathAround(int device, IntPredicate isUsable) {
        return traversal.findPath(
                wiring.firstTerminals[device],
                wiring.secondTerminals[device],
                label -> label != device && isUsable.test(label),
                oppositeTraversal);
    }

    private boolean reachesSource(int node, IntPredicate isUsable) {
        return traversal.findNode(node, isUsable, other -> wiring.sourceNodes.get(other) || runningNodes.get(other));
    }

    private boolean hasSourceOrLoad(int node) {
        return wiring.sourceNodes.get(node) || hasFollowingSource(node) || wiring.loadNodes.get(node);
    }

    private boolean hasClosedEarth(int node) {
        for (int edge = wiring.edgeOffsets[node]; edge < wiring.edgeOffsets[node + 1]; edge++) {
            int label = wiring.edgeLabels[edge];
            if (label >= 0 && isClosed[label] && wiring.deviceKinds[label] == SwitchKind.EARTHING_SWITCH) {
                return true;
            }
        }
        return false;
    }

    private boolean isConducting(int label) {
        return label >= 0 ? isClosed[label] : label == Wiring.BRANCH;
    }

    private IntPredicate excludeDevice(int device) {
        return label -> label != device && isConducting(label);
    }
}
