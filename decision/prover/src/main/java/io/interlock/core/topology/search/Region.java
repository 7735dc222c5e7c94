package io.interlock.core.topology.search;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of the possible graph around some start nodes, up to one unexplored certain component, the <em>anchor</em>,
 * which is usually the rest of the grid. Every path from a start node to a node outside the region crosses the anchor.
 */
public final class Region {
    private final ContractedGraph graph;
    private final int mark;
    private final IntArrayList pendingNodes;
    private final IntArrayList points = new IntArrayList();
    private @Nullable Component anchor;
    private int pendingHead;
    private int features;
    private boolean hasUnknownDisconnector;

    private Region(ContractedGraph graph, IntList startNodes) {
        this.graph = graph;
        mark = graph.getWhatIf().getPathSearch().createMark();
        pendingNodes = new IntArrayList(startNodes);
    }

    /** Explores from {@code startNodes}, and continues through each anchor that {@code isAnchorValid} rejects. */
    public static Region explore(ContractedGraph graph, IntList startNodes, Predicate<Region> isAnchorValid) {
        Region region = new Region(graph, startNodes);
        region.exploreUpToAnchor();
        while (region.anchor != null) {
            Component anchor = region.anchor;
            if (isAnchorValid.test(region)) {
                break;
            }
            region.anchor = null;
            region.addComponent(graph.getCompleteComponent(anchor.startNode), IdIndex.ABSENT);
            region.exploreUpToAnchor();
        }
        return region;
    }

    /**
     * Lists the uncertain points that {@code start} possibly reaches without the commanded device, and without entering
     * a component that has all features of one of {@code barriers}.
     */
    public static IntList listPointsBefore(ContractedGraph graph, int start, int... barriers) {
        Region region = new Region(graph, IntList.of(start));
        for (int head = 0; head < region.pendingNodes.size(); head++) {
            int node = region.pendingNodes.getInt(head);
            boolean isNew = graph.getComponent(node).visitMark != region.mark;
            for (int index = 0; index < barriers.length && isNew; index++) {
                isNew = !graph.hasAllFeatures(graph.getComponent(node), barriers[index]);
            }
            if (isNew) {
                region.addComponent(
                        graph.getCompleteComponent(node), graph.getWhatIf().getDevice());
            }
        }
        return region.points;
    }

    /** Returns the uncertain points with a terminal in the region. A switch inside it is listed twice. */
    public IntList getPoints() {
        return points;
    }

    /** Returns the features that the region has in some world. */
    public int getFeatures() {
        return features;
    }

    /** Returns whether a disconnector of the region has an unknown reading. */
    public boolean hasUnknownDisconnector() {
        return hasUnknownDisconnector;
    }

    public boolean hasAnchorFeature(int anchorFeatures) {
        return anchor != null && graph.hasFeature(anchor, anchorFeatures);
    }

    private void exploreUpToAnchor() {
        while (pendingHead < pendingNodes.size()) {
            Component component = graph.getComponent(pendingNodes.getInt(pendingHead++));
            if (component.visitMark == mark) {
                continue;
            }
            if (anchor == null) {
                anchor = component;
                continue;
            }
            Component smaller = graph.completeSmaller(component, anchor);
            if (smaller != null) {
                anchor = smaller == anchor.findRoot() ? component : anchor;
                addComponent(smaller, IdIndex.ABSENT);
            }
        }
    }

    private void addComponent(Component component, int openDevice) {
        TopologyState state = graph.getWhatIf().getState();
        component.visitMark = mark;
        features |= component.features;
        int[] boundary = graph.getBoundary(component);
        graph.getWhatIf().getPathSearch().countSteps(boundary.length / 2);
        for (int index = 0; index < boundary.length; index += 2) {
            int point = boundary[index];
            int target = boundary[index + 1];
            points.add(point);
            if (target == IdIndex.ABSENT) {
                features |= state.getShuntFeatures(point);
            } else if (point != openDevice) {
                hasUnknownDisconnector |= state.isUnknownDisconnector(point);
                pendingNodes.add(target);
            }
        }
    }
}
