package io.interlock.core.topology.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One view of the network with the certain graph contracted: its vertices are {@link Component}s and its edges are the
 * uncertain switches. It is built only as far as the queries of one check need.
 */
public final class ContractedGraph {
    static final int LARGE_BOUNDARY_LENGTH = 400;

    private final WhatIf whatIf;
    private final TopologyState state;
    private final GridModel model;
    private final View view;
    private final ComponentFinder finder;
    private final Mask mask;

    /** Hides {@code feature} at {@code nodes}, and in {@code component} if it has the feature nowhere else. */
    private record Mask(IntSet nodes, int feature, @Nullable Component component) {
        static final Mask NONE = new Mask(IntSet.of(), Features.NONE, null);
    }

    ContractedGraph(WhatIf whatIf, View view) {
        this(whatIf, view, new ComponentFinder(whatIf.getState(), view, whatIf.getDevice()), Mask.NONE);
    }

    private ContractedGraph(WhatIf whatIf, View view, ComponentFinder finder, Mask mask) {
        this.whatIf = whatIf;
        this.state = whatIf.getState();
        this.model = state.getModel();
        this.view = view;
        this.finder = finder;
        this.mask = mask;
    }

    /** Returns a graph that ignores the single {@code feature} at {@code nodes}, which must be certainly connected. */
    public ContractedGraph withoutFeature(int feature, IntSet nodes) {
        if (nodes.isEmpty()) {
            return this;
        }
        int start = nodes.iterator().nextInt();
        int otherNode = NodeSearch.inView(whatIf, view, Overlay.ALL_INACTIVE, IntList.of(start))
                .findNode(node -> (whatIf.getNodeFeatures(node) & feature) != 0 && !nodes.contains(node));
        Component component = otherNode == IdIndex.ABSENT ? getCompleteComponent(start) : null;
        return new ContractedGraph(whatIf, view, finder, new Mask(nodes, feature, component));
    }

    public View getView() {
        return view;
    }

    public WhatIf getWhatIf() {
        return whatIf;
    }

    /** Returns the features that {@code node} has in every world. */
    public int getNodeFeatures(int node) {
        int features = whatIf.getNodeFeatures(node);
        return (features & mask.feature()) != 0 && mask.nodes().contains(node) ? features & ~mask.feature() : features;
    }

    /** Returns whether {@code node} reaches one of {@code features} through points that {@code overlay} makes active. */
    public boolean reachesFeature(Overlay overlay, int node, int features) {
        return whatIf.getPathSearch().findFeature(this, overlay, node, features, Avoidance.NONE)
                == PathSearch.CONNECTED;
    }

    Component getComponent(int node) {
        return finder.getComponent(node);
    }

    Component getCompleteComponent(int node) {
        return finder.exploreUntil(getComponent(node), Features.NONE);
    }

    /** Returns the features of a complete component. */
    int getFeatures(Component component) {
        return component.features & getVisibleFeatures(component);
    }

    /** Explores {@code component} until it shows one of {@code features}, or is complete. */
    boolean hasFeature(Component component, int features) {
        int visible = features & state.getAvailableFeatures() & getVisibleFeatures(component);
        return visible != Features.NONE && (finder.exploreUntil(component, visible).features & visible) != 0;
    }

    boolean hasAllFeatures(Component component, int features) {
        return features == Features.NONE
                || (hasFeature(component, Integer.lowestOneBit(features))
                        && hasAllFeatures(component, features & (features - 1)));
    }

    /** See {@link ComponentFinder#completeSmaller}. */
    @Nullable
    Component completeSmaller(Component first, Component second) {
        return completeSmaller(first, second, 0);
    }

    @Nullable
    Component completeSmaller(Component first, Component second, int firstPenalty) {
        return finder.completeSmaller(first, second, firstPenalty);
    }

    /** Returns the {@link Component#boundary} of a complete component. */
    int[] getBoundary(Component component) {
        if (component.boundary == null) {
            LongArrayList pairs = new LongArrayList(4);
            if (component.nodeCount > state.estimateUncertainPointScan()) {
                whatIf.forEachUncertainPoint(point -> addPairsOfPoint(point, component, pairs));
            } else {
                finder.forEachNode(component, node -> addPairsOfNode(node, pairs));
            }
            Arrays.sort(pairs.elements(), 0, pairs.size());
            component.boundary = new int[2 * pairs.size()];
            for (int index = 0; index < pairs.size(); index++) {
                component.boundary[2 * index] = (int) (pairs.getLong(index) >> Integer.SIZE);
                component.boundary[2 * index + 1] = (int) pairs.getLong(index);
            }
        }
        return component.boundary;
    }

    /** As {@link #getBoundary}, but a large boundary omits the switches that lead back into the component. */
    int[] getOuterBoundary(Component component) {
        int[] boundary = getBoundary(component);
        if (component.outerBoundary == null && boundary.length > LARGE_BOUNDARY_LENGTH) {
            IntArrayList outer = new IntArrayList(boundary.length);
            for (int index = 0; index < boundary.length; index += 2) {
                int target = boundary[index + 1];
                if (target == IdIndex.ABSENT || !finder.containsNode(component, target)) {
                    outer.add(boundary[index]);
                    outer.add(target);
                }
            }
            component.outerBoundary = outer.toIntArray();
        }
        return component.outerBoundary == null ? boundary : component.outerBoundary;
    }

    private int getVisibleFeatures(Component component) {
        return component.findRoot() == mask.component() ? ~mask.feature() : Features.ALL;
    }

    private void addPairsOfNode(int node, LongArrayList pairs) {
        if ((whatIf.getNodeFeatures(node) & Features.UNCERTAIN_SHUNT) != 0) {
            IntList points = model.getShuntPoints(node);
            for (int index = 0; index < points.size(); index++) {
                if (whatIf.isUncertain(points.getInt(index))) {
                    pairs.add(packPair(points.getInt(index), IdIndex.ABSENT));
                }
            }
        }
        Adjacency adjacency = model.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (whatIf.getEdgeState(edge, view) == PointState.UNCERTAIN) {
                pairs.add(packPair(adjacency.getElement(edge), adjacency.getTarget(edge)));
            }
        }
    }

    private void addPairsOfPoint(int point, Component component, LongArrayList pairs) {
        int node1 = model.getNode1(point);
        int node2 = model.getNode2(point);
        boolean ignoresBreakers = view.getFixedState(EdgeKind.BREAKER) != PointState.UNCERTAIN;
        if (node1 == node2
                || (ignoresBreakers && node2 != IdIndex.ABSENT && model.getSwitchKind(point) == SwitchKind.BREAKER)) {
            return;
        }
        int lower = Math.min(node1, node2);
        int higher = Math.max(node1, node2);
        if (finder.containsNode(component, higher)) {
            pairs.add(packPair(point, lower));
        }
        if (lower != IdIndex.ABSENT && finder.containsNode(component, lower)) {
            pairs.add(packPair(point, higher));
        }
    }

    private static long packPair(int point, int target) {
        return ((long) point << Integer.SIZE) | Integer.toUnsignedLong(target);
    }
}
