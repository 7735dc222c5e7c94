package io.interlock.core.topology.search;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Three-valued reachability in a {@link ContractedGraph}, under an overlay that assigns some uncertain points.
 *
 * <p>A search returns {@link #CONNECTED} if a path of active points exists, {@link #DISCONNECTED} if no path exists
 * even with all unassigned points active, and otherwise the id of a path that needs the fewest of them.
 */
public final class PathSearch {
    public static final int CONNECTED = -2;
    public static final int DISCONNECTED = -3;

    private final TopologyState state;
    private final Frontier forward = new Frontier();
    private final Frontier backward = new Frontier();
    private final List<Component> avoidedLiveComponents = new ArrayList<>();
    /** Pairs of a point and the id of the path before it. The id of a path is the offset of its last pair. */
    private final IntArrayList pathLinks = new IntArrayList();

    private int avoidedFeatures;
    private int avoidedMark;
    private int lastMark;
    private long stepCount;
    private long stepLimit = Long.MAX_VALUE;

    private static final class StepLimitException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        StepLimitException() {
            super(null, null, false, false);
        }
    }

    PathSearch(TopologyState state) {
        this.state = state;
    }

    /** Returns the work done so far. It depends only on the logical state and the sequence of queries. */
    public long getStepCount() {
        return stepCount;
    }

    int createMark() {
        return ++lastMark;
    }

    public void countSteps(int count) {
        stepCount += count;
        if (stepCount > stepLimit) {
            // The caller counts before it works, so the steps beyond the limit are not taken.
            stepCount = Math.max(stepCount - count, stepLimit);
            throw new StepLimitException();
        }
    }

    /**
     * Returns the result of {@code searches}, or that of {@code fallback} once they exceed {@code stepBudget}. The limit of
     * an enclosing call still applies, and aborts that call.
     */
    public <T extends @Nullable Object> T runWithin(long stepBudget, Supplier<T> searches, Supplier<T> fallback) {
        long outerLimit = stepLimit;
        stepLimit = Math.min(outerLimit, stepCount + stepBudget);
        try {
            return searches.get();
        } catch (StepLimitException exceeded) {
            if (stepLimit == outerLimit) {
                throw exceeded;
            }
        } finally {
            stepLimit = outerLimit;
        }
        return fallback.get();
    }

    /** Searches from node {@code start} for one of {@code features}. */
    public int findFeature(ContractedGraph graph, Overlay overlay, int start, int features, Avoidance avoidance) {
        countSteps(1);
        if ((features & state.getAvailableFeatures()) == 0) {
            return DISCONNECTED;
        }
        int mark = createMark();
        prepareAvoidance(graph, overlay, avoidance);
        forward.reset(start);
        while (!forward.isEmpty()) {
            int node = forward.peekNode();
            int result = forward.removeFirst();
            if (node == IdIndex.ABSENT) {
                return result;
            }
            Component component = graph.getComponent(node);
            if (component.visitMark == mark || isAvoided(graph, component)) {
                continue;
            }
            if (graph.hasFeature(component, features)) {
                return result;
            }
            component = component.findRoot();
            component.visitMark = mark;
            if ((PossibleFeatures.findForComponent(graph, component) & features) != 0) {
                addNeighbors(graph.getOuterBoundary(component), overlay, forward, result, features);
            }
        }
        return DISCONNECTED;
    }

    /** Searches from both nodes for a path between them. */
    public int findConnection(ContractedGraph graph, Overlay overlay, int node1, int node2, Avoidance avoidance) {
        countSteps(1);
        prepareAvoidance(graph, overlay, avoidance);
        int forwardMark = createMark();
        int backwardMark = createMark();
        forward.reset(node1);
        backward.reset(node2);
        // The side that has visited fewer nodes advances, so that an enclosed side ends the search early.
        int forwardLead = 0;
        while (true) {
            Component first = peekComponent(graph, forward, forwardMark);
            Component second = first == null ? null : peekComponent(graph, backward, backwardMark);
            if (first == null || second == null) {
                return DISCONNECTED;
            }
            if (first.visitMark == backwardMark) {
                return joinResults(forward.removeFirst(), first.visitResult);
            }
            if (second.visitMark == forwardMark) {
                return joinResults(second.visitResult, backward.removeFirst());
            }
            Component complete = graph.completeSmaller(first, second, forwardLead);
            if (complete == null) {
                return joinResults(forward.removeFirst(), backward.removeFirst());
            }
            boolean isForward = complete == first.findRoot();
            Frontier frontier = isForward ? forward : backward;
            complete.visitMark = isForward ? forwardMark : backwardMark;
            forwardLead += isForward ? complete.nodeCount : -complete.nodeCount;
            complete.visitResult = frontier.removeFirst();
            addNeighbors(graph.getOuterBoundary(complete), overlay, frontier, complete.visitResult, Features.NONE);
        }
    }

    /** Returns whichever node's side is cheaper to explore completely, or {@link IdIndex#ABSENT} if a path joins them. */
    public int findSmallerSide(ContractedGraph graph, Overlay overlay, int node1, int node2) {
        if (findConnection(graph, overlay, node1, node2, Avoidance.NONE) != DISCONNECTED) {
            return IdIndex.ABSENT;
        }
        return forward.isEmpty() ? node1 : node2;
    }

    /** Returns the unassigned points of {@code path}, from its start. */
    public int[] getPathPoints(int path) {
        IntArrayList points = new IntArrayList();
        for (int link = path; link != CONNECTED; link = pathLinks.getInt(link + 1)) {
            points.add(pathLinks.getInt(link));
        }
        return IntArrays.reverse(points.toIntArray());
    }

    /** Invalidates all path ids. */
    public void discardPaths() {
        pathLinks.clear();
    }

    private int extendPath(int path, int point) {
        pathLinks.add(point);
        pathLinks.add(path);
        return pathLinks.size() - 2;
    }

    private int joinResults(int forwardPath, int backwardPath) {
        int path = forwardPath;
        for (int link = backwardPath; link != CONNECTED; link = pathLinks.getInt(link + 1)) {
            path = extendPath(path, pathLinks.getInt(link));
        }
        return path;
    }

    private @Nullable Component peekComponent(ContractedGraph graph, Frontier frontier, int mark) {
        while (!frontier.isEmpty()) {
            Component component = graph.getComponent(frontier.peekNode());
            if (component.visitMark != mark && !isAvoided(graph, component)) {
                return component;
            }
            frontier.removeFirst();
        }
        return null;
    }

    private boolean isAvoided(ContractedGraph graph, Component component) {
        if (component.visitMark == avoidedMark || graph.hasFeature(component, avoidedFeatures)) {
            return true;
        }
        for (int index = 0; index < avoidedLiveComponents.size(); index++) {
            if (graph.completeSmaller(component, avoidedLiveComponents.get(index)) == null) {
                return true;
            }
        }
        return false;
    }

    /** Marks what the avoided nodes reach through active points. A live component is large, so it is only listed. */
    private void prepareAvoidance(ContractedGraph graph, Overlay overlay, Avoidance avoidance) {
        avoidedFeatures = avoidance.features();
        avoidedMark = createMark();
        avoidedLiveComponents.clear();
        for (int index = 0; index < avoidance.blockedNodes().size(); index++) {
            graph.getCompleteComponent(avoidance.blockedNodes().getInt(index)).visitMark = avoidedMark;
        }
        for (int index = 0; index < avoidance.nodes().size(); index++) {
            backward.reset(avoidance.nodes().getInt(index));
            while (!backward.isEmpty()) {
                int node = backward.peekNode();
                if (backward.removeFirst() != CONNECTED) {
                    break;
                }
                Component component = graph.getComponent(node);
                if (graph.hasFeature(component, Features.VOLTAGE)) {
                    avoidedLiveComponents.add(component);
                } else if (component.visitMark != avoidedMark) {
                    component = component.findRoot();
                    component.visitMark = avoidedMark;
                    addNeighbors(graph.getOuterBoundary(component), overlay, backward, CONNECTED, Features.NONE);
                }
            }
        }
    }

    /** Queues the far ends of {@code boundary}. A shunt point that has one of {@code features} is queued without a node. */
    private void addNeighbors(int[] boundary, Overlay overlay, Frontier frontier, int result, int features) {
        countSteps(boundary.length / 2);
        for (int index = 0; index < boundary.length; index += 2) {
            int point = boundary[index];
            int target = boundary[index + 1];
            if (target == IdIndex.ABSENT && (state.getShuntFeatures(point) & features) == 0) {
                continue;
            }
            PointState pointState = overlay.getState(point);
            if (pointState == PointState.ACTIVE) {
                frontier.addFirst(target, result);
            } else if (pointState == PointState.UNCERTAIN) {
                frontier.addLast(target, extendPath(result, point));
            }
        }
    }
}
