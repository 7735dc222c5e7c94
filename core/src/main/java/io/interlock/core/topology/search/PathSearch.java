package io.interlock.core.topology.search;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Three-valued reachability in a {@link ContractedGraph}, under an overlay that assigns some uncertain points.
 *
 * <p>A search returns {@link #CONNECTED} if a path of active points exists, {@link #DISCONNECTED} if no path exists
 * even with all unassigned points active, and otherwise the first unassigned point on a path that needs the fewest.
 */
public final class PathSearch {
    public static final int CONNECTED = -2;
    public static final int DISCONNECTED = -3;

    private final TopologyState state;
    private final Frontier forward = new Frontier();
    private final Frontier backward = new Frontier();
    private int lastMark;
    private long stepCount;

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

    public int findFeature(ContractedGraph graph, Overlay overlay, int start, int features) {
        return findFeature(graph, overlay, start, features, Features.NONE, IdIndex.ABSENT);
    }

    /**
     * Searches from node {@code start} for one of {@code features}. The path enters no component that has one of
     * {@code avoidedFeatures}, and skips components that are found to be connected to {@code avoidedNode}.
     */
    public int findFeature(
            ContractedGraph graph, Overlay overlay, int start, int features, int avoidedFeatures, int avoidedNode) {
        stepCount++;
        if ((features & state.getAvailableFeatures()) == 0) {
            return DISCONNECTED;
        }
        int mark = createMark();
        Component avoidedSource =
                avoidedNode == IdIndex.ABSENT ? null : markUpToSource(graph, overlay, avoidedNode, mark);
        forward.reset(start);
        while (!forward.isEmpty()) {
            int node = forward.peekNode();
            int result = forward.removeFirst();
            if (node == IdIndex.ABSENT) {
                return result;
            }
            Component component = graph.getComponent(node);
            if (component.visitMark == mark
                    || graph.hasFeature(component, avoidedFeatures)
                    || (avoidedSource != null && graph.completeSmaller(component, avoidedSource) == null)) {
                continue;
            }
            if (graph.hasFeature(component, features)) {
                return result;
            }
            component = component.findRoot();
            component.visitMark = mark;
            addNeighbors(graph.getBoundary(component), overlay, forward, result, features);
        }
        return DISCONNECTED;
    }

    /** Searches from both nodes for a path that enters no component with one of {@code avoidedFeatures}. */
    public int findConnection(ContractedGraph graph, Overlay overlay, int node1, int node2, int avoidedFeatures) {
        stepCount++;
        int forwardMark = createMark();
        int backwardMark = createMark();
        forward.reset(node1);
        backward.reset(node2);
        while (true) {
            Component first = peekComponent(graph, forward, forwardMark, avoidedFeatures);
            Component second = first == null ? null : peekComponent(graph, backward, backwardMark, avoidedFeatures);
            if (first == null || second == null) {
                return DISCONNECTED;
            }
            if (first.visitMark == backwardMark) {
                return joinResults(forward.removeFirst(), first.visitResult);
            }
            if (second.visitMark == forwardMark) {
                return joinResults(second.visitResult, backward.removeFirst());
            }
            Component complete = graph.completeSmaller(first, second);
            if (complete == null) {
                return joinResults(forward.removeFirst(), backward.removeFirst());
            }
            boolean isForward = complete == first.findRoot();
            Frontier frontier = isForward ? forward : backward;
            complete.visitMark = isForward ? forwardMark : backwardMark;
            complete.visitResult = frontier.removeFirst();
            addNeighbors(graph.getBoundary(complete), overlay, frontier, complete.visitResult, Features.NONE);
        }
    }

    /** Returns whichever node's side is cheaper to explore completely, or {@link IdIndex#ABSENT} if a path joins them. */
    public int findSmallerSide(ContractedGraph graph, Overlay overlay, int node1, int node2) {
        if (findConnection(graph, overlay, node1, node2, Features.NONE) != DISCONNECTED) {
            return IdIndex.ABSENT;
        }
        return forward.isEmpty() ? node1 : node2;
    }

    private static int joinResults(int first, int second) {
        return first == CONNECTED ? second : first;
    }

    private static @Nullable Component peekComponent(
            ContractedGraph graph, Frontier frontier, int mark, int avoidedFeatures) {
        while (!frontier.isEmpty()) {
            Component component = graph.getComponent(frontier.peekNode());
            if (component.visitMark != mark && !graph.hasFeature(component, avoidedFeatures)) {
                return component;
            }
            frontier.removeFirst();
        }
        return null;
    }

    /** Marks what {@code node} reaches through active points, and returns, unexplored, a component with a source. */
    private @Nullable Component markUpToSource(ContractedGraph graph, Overlay overlay, int node, int mark) {
        Component source = null;
        backward.reset(node);
        while (!backward.isEmpty()) {
            int next = backward.peekNode();
            if (backward.removeFirst() != CONNECTED) {
                break;
            }
            Component component = graph.getComponent(next);
            if (graph.hasFeature(component, Features.VOLTAGE)) {
                source = component;
            } else if (component.visitMark != mark) {
                component = component.findRoot();
                component.visitMark = mark;
                addNeighbors(graph.getBoundary(component), overlay, backward, CONNECTED, Features.NONE);
            }
        }
        return source;
    }

    /** Queues the far ends of {@code boundary}. A shunt point that has one of {@code features} is queued without a node. */
    private void addNeighbors(IntArrayList boundary, Overlay overlay, Frontier frontier, int result, int features) {
        stepCount += boundary.size() / 2;
        for (int index = 0; index < boundary.size(); index += 2) {
            int point = boundary.getInt(index);
            int target = boundary.getInt(index + 1);
            if (target == IdIndex.ABSENT && (state.getShuntFeatures(point) & features) == 0) {
                continue;
            }
            PointState pointState = overlay.getState(point);
            if (pointState == PointState.ACTIVE) {
                frontier.addFirst(target, result);
            } else if (pointState == PointState.UNCERTAIN) {
                frontier.addLast(target, joinResults(result, point));
            }
        }
    }
}
