package io.interlock.core.topology.search;

import static io.interlock.core.topology.search.Component.END_OF_LIST;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.StationSummary;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One view of the network with the certain graph contracted: its vertices are {@link Component}s and its edges are the
 * uncertain switches. A component is explored only as far as a query needs, and all queries of a check share the work.
 *
 * <p>Exploration steps through the groups of {@link StationSummary}, except in the station of the commanded device,
 * whose summary assumes the device's present position.
 */
public final class ContractedGraph {
    private static final int INITIAL_CAPACITY = 20;
    static final int LARGE_BOUNDARY_LENGTH = 400;

    private final WhatIf whatIf;
    private final TopologyState state;
    private final GridModel model;
    private final Adjacency adjacency;
    private final View view;
    private final IntSet maskedNodes;
    private final int maskedFeatures;
    private final boolean usesSummaries;

    private final Int2IntOpenHashMap nodeVertices = new Int2IntOpenHashMap(INITIAL_CAPACITY);
    private int[] vertexNodes = new int[INITIAL_CAPACITY];
    private int[] nextVertices = new int[INITIAL_CAPACITY];
    private Component[] vertexComponents = new Component[INITIAL_CAPACITY];
    private int vertexCount;

    /** The graph ignores {@code maskedFeatures} at {@code maskedNodes}. */
    ContractedGraph(WhatIf whatIf, View view, IntSet maskedNodes, int maskedFeatures) {
        this.whatIf = whatIf;
        this.state = whatIf.getState();
        this.model = state.getModel();
        this.adjacency = model.getAdjacency();
        this.view = view;
        this.maskedNodes = maskedNodes;
        this.maskedFeatures = maskedFeatures;
        usesSummaries = view.isGridWide() && maskedFeatures == Features.NONE;
        nodeVertices.defaultReturnValue(IdIndex.ABSENT);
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
        return (features & maskedFeatures) != 0 && maskedNodes.contains(node) ? features & ~maskedFeatures : features;
    }

    /** Returns whether {@code node} reaches one of {@code features} through points that {@code overlay} makes active. */
    public boolean reachesFeature(Overlay overlay, int node, int features) {
        return whatIf.getPathSearch().findFeature(this, overlay, node, features, Avoidance.NONE)
                == PathSearch.CONNECTED;
    }

    Component getComponent(int node) {
        int vertex = nodeVertices.get(node);
        if (vertex != IdIndex.ABSENT) {
            return vertexComponents[vertex].findRoot();
        }
        Component component = visitNode(node, null);
        // Any vertex of the component serves as an alias, which spares later queries the station's summary.
        nodeVertices.putIfAbsent(node, component.isComplete() ? component.expandedHead : component.pendingHead);
        return component;
    }

    /** Explores {@code start} until it shows one of {@code features}, or is complete. */
    boolean hasFeature(Component start, int features) {
        if ((features & state.getAvailableFeatures()) == 0) {
            return false;
        }
        Component component = start.findRoot();
        while ((component.features & features) == 0 && !component.isComplete()) {
            component = expandVertex(component);
        }
        return (component.features & features) != 0;
    }

    /**
     * Explores the smaller of two components until they merge or one is complete, which costs at most twice the smaller
     * component (Even and Shiloach's interleaved search).
     *
     * @return the complete component, or null if the two are the same component
     */
    @Nullable
    Component completeSmaller(Component first, Component second) {
        while (true) {
            Component firstRoot = first.findRoot();
            Component secondRoot = second.findRoot();
            if (firstRoot == secondRoot) {
                return null;
            }
            Component smaller = firstRoot.vertexCount <= secondRoot.vertexCount ? firstRoot : secondRoot;
            if (smaller.isComplete()) {
                return smaller;
            }
            expandVertex(smaller);
        }
    }

    Component completeComponent(Component start) {
        Component component = start.findRoot();
        while (!component.isComplete()) {
            component = expandVertex(component);
        }
        return component;
    }

    /** Returns the {@link Component#boundary} of a complete component. */
    IntArrayList getBoundary(Component component) {
        IntArrayList boundary = component.boundary;
        if (boundary == null) {
            boundary = new IntArrayList(4);
            for (int vertex = component.expandedHead; vertex != END_OF_LIST; vertex = nextVertices[vertex]) {
                int node = vertexNodes[vertex];
                StationSummary summary = findSummary(node);
                if (summary == null) {
                    addUncertainPoints(node, boundary);
                } else {
                    int group = summary.getGroup(node);
                    for (int index = 0; index < summary.getBorderCount(group); index++) {
                        addUncertainPoints(summary.getBorderNode(group, index), boundary);
                    }
                }
            }
            component.boundary = boundary;
        }
        return boundary;
    }

    /** As {@link #getBoundary}, but a large boundary omits the switches that lead back into the component. */
    IntArrayList getOuterBoundary(Component component) {
        IntArrayList boundary = getBoundary(component);
        if (component.outerBoundary == null && boundary.size() > LARGE_BOUNDARY_LENGTH) {
            IntArrayList outer = new IntArrayList();
            for (int index = 0; index < boundary.size(); index += 2) {
                int target = boundary.getInt(index + 1);
                if (target == IdIndex.ABSENT || getComponent(target) != component) {
                    outer.add(boundary.getInt(index));
                    outer.add(target);
                }
            }
            component.outerBoundary = outer;
        }
        return component.outerBoundary == null ? boundary : component.outerBoundary;
    }

    private void addUncertainPoints(int node, IntArrayList boundary) {
        if ((whatIf.getNodeFeatures(node) & Features.UNCERTAIN_SHUNT) != 0) {
            IntList points = model.getShuntPoints(node);
            for (int index = 0; index < points.size(); index++) {
                if (whatIf.isUncertain(points.getInt(index))) {
                    boundary.add(points.getInt(index));
                    boundary.add(IdIndex.ABSENT);
                }
            }
        }
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (whatIf.getEdgeState(edge, view) == PointState.UNCERTAIN) {
                boundary.add(adjacency.getElement(edge));
                boundary.add(adjacency.getTarget(edge));
            }
        }
    }

    /** Visits the neighbors of the next pending vertex of {@code start}, and returns the root after any merge. */
    private Component expandVertex(Component start) {
        int vertex = start.pendingHead;
        start.pendingHead = nextVertices[vertex];
        nextVertices[vertex] = END_OF_LIST;
        appendExpanded(start, vertex, vertex);

        Component component = start;
        int node = vertexNodes[vertex];
        StationSummary summary = findSummary(node);
        if (summary != null) {
            int group = summary.getGroup(node);
            for (int index = 0; index < summary.getExitCount(group); index++) {
                component = visitNode(summary.getExit(group, index), component);
            }
            return component;
        }
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (whatIf.getEdgeState(edge, view) == PointState.ACTIVE) {
                component = visitNode(adjacency.getTarget(edge), component);
            }
        }
        return component;
    }

    /** Returns the root component of {@code node}, after joining it with the root {@code neighbor} if there is one. */
    private Component visitNode(int node, @Nullable Component neighbor) {
        StationSummary summary = findSummary(node);
        int representative = summary == null ? node : summary.getRepresentative(summary.getGroup(node));
        int vertex = nodeVertices.putIfAbsent(representative, vertexCount);
        if (vertex != IdIndex.ABSENT) {
            Component existing = vertexComponents[vertex].findRoot();
            return neighbor == null || neighbor == existing ? existing : mergeComponents(existing, neighbor);
        }
        Component component = neighbor == null ? new Component() : neighbor;
        component.features |= summary == null ? getNodeFeatures(node) : summary.getFeatures(summary.getGroup(node));
        addVertex(representative, component);
        return component;
    }

    private void addVertex(int node, Component component) {
        if (vertexCount == vertexNodes.length) {
            vertexNodes = Arrays.copyOf(vertexNodes, 4 * vertexCount);
            nextVertices = Arrays.copyOf(nextVertices, 4 * vertexCount);
            vertexComponents = Arrays.copyOf(vertexComponents, 4 * vertexCount);
        }
        int vertex = vertexCount++;
        vertexNodes[vertex] = node;
        vertexComponents[vertex] = component;
        nextVertices[vertex] = END_OF_LIST;
        component.vertexCount++;
        appendPending(component, vertex, vertex);
    }

    private Component mergeComponents(Component first, Component second) {
        Component root = first.vertexCount >= second.vertexCount ? first : second;
        Component child = root == first ? second : first;
        child.mergedInto = root;
        root.features |= child.features;
        root.vertexCount += child.vertexCount;
        if (child.pendingHead != END_OF_LIST) {
            appendPending(root, child.pendingHead, child.pendingTail);
        }
        if (child.expandedHead != END_OF_LIST) {
            appendExpanded(root, child.expandedHead, child.expandedTail);
        }
        return root;
    }

    private void appendPending(Component component, int head, int tail) {
        if (component.pendingHead == END_OF_LIST) {
            component.pendingHead = head;
        } else {
            nextVertices[component.pendingTail] = head;
        }
        component.pendingTail = tail;
    }

    private void appendExpanded(Component component, int head, int tail) {
        if (component.expandedHead == END_OF_LIST) {
            component.expandedHead = head;
        } else {
            nextVertices[component.expandedTail] = head;
        }
        component.expandedTail = tail;
    }

    private @Nullable StationSummary findSummary(int node) {
        if (!usesSummaries) {
            return null;
        }
        int station = model.getNodeStation(node);
        return whatIf.hasTerminalIn(station) ? null : state.getSummary(station, view);
    }
}
