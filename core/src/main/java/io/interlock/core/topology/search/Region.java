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
    /** Discovering a component costs about three times as much as a later search through it. */
    private static final int STEPS_PER_POINT = 3;

    private final ContractedGraph graph;
    private final int mark;
    private final IntArrayList pendingNodes;
    private final IntArrayList points = new IntArrayList();
    private @Nullable Component anchor;
    private int pendingHead;
    private int features;
    private boolean hasUnknownSwitch;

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
            region.addComponent(graph.completeComponent(anchor));
            region.exploreUpToAnchor();
        }
        return region;
    }

    /** Returns the uncertain points with a terminal in the region. A switch inside it is listed twice. */
    public IntList getPoints() {
        return points;
    }

    /** Returns the features that the region has in some world. */
    public int getFeatures() {
        return features;
    }

    /** Returns whether a two-terminal switch of the region has an unknown reading. */
    public boolean hasUnknownSwitch() {
        return hasUnknownSwitch;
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
                addComponent(smaller);
            }
        }
    }

    private void addComponent(Component component) {
        TopologyState state = graph.getWhatIf().getState();
        component.visitMark = mark;
        features |= component.features;
        IntArrayList boundary = graph.getBoundary(component);
        graph.getWhatIf().getPathSearch().countSteps(STEPS_PER_POINT * boundary.size() / 2);
        for (int index = 0; index < boundary.size(); index += 2) {
            int point = boundary.getInt(index);
            int target = boundary.getInt(index + 1);
            points.add(point);
            if (target == IdIndex.ABSENT) {
                features |= state.getShuntFeatures(point);
            } else {
                hasUnknownSwitch |= state.getReading(point).isUnknown();
                pendingNodes.add(target);
            }
        }
    }
}
