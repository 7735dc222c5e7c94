package io.interlock.core.topology.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.PointState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The part of a {@link ContractedGraph} around some nodes, with numbered vertices: their components, and each small
 * part of the possible graph that those components cut off. The rest is the <em>exterior</em>. A vertex that may have an
 * uncertain point in the exterior is a <em>port</em>.
 */
public final class Subgraph {
    private static final int STEPS_PER_POINT = 2;

    private final ContractedGraph graph;
    private final int maxPartSize;
    private final Object2IntOpenHashMap<Component> vertices = new Object2IntOpenHashMap<>();
    private final IntArrayList vertexNodes = new IntArrayList();
    private final List<Edge> edges = new ArrayList<>();
    private final IntSet points = new IntOpenHashSet();
    private final BitSet ports = new BitSet();
    private final int exteriorMark;

    /** An uncertain point. {@code vertex2} is {@link IdIndex#ABSENT} for an earthing switch or sensor. */
    public record Edge(int point, int vertex1, int vertex2) {}

    /**
     * @param nodes nodes whose components must be vertices
     * @param devices switches that must not be in the exterior
     * @param maxPartSize the number of uncertain terminals up to which a part is included
     */
    public Subgraph(ContractedGraph graph, IntCollection nodes, IntCollection devices, int maxPartSize) {
        this.graph = graph;
        this.maxPartSize = maxPartSize;
        exteriorMark = graph.getWhatIf().getPathSearch().createMark();
        vertices.defaultReturnValue(IdIndex.ABSENT);
        nodes.forEach(this::addVertex);
        devices.forEach(this::addDevice);
        for (int vertex = 0; vertex < vertexNodes.size(); vertex++) {
            addEdges(vertex);
        }
    }

    public ContractedGraph getGraph() {
        return graph;
    }

    public int getVertexCount() {
        return vertexNodes.size();
    }

    /** Returns the vertex of {@code node}, or {@link IdIndex#ABSENT} if it is in the exterior. */
    public int findVertex(int node) {
        return vertices.getInt(getComponent(node));
    }

    /** Returns one node of {@code vertex}. */
    public int getNode(int vertex) {
        return vertexNodes.getInt(vertex);
    }

    /** Returns the features that {@code vertex} has in every world. */
    public int getFeatures(int vertex) {
        return graph.getFeatures(getComponent(getNode(vertex)));
    }

    public List<Edge> getEdges() {
        return edges;
    }

    public int[] listPorts() {
        return ports.stream().toArray();
    }

    /** Returns true only if no path in the exterior uses {@code point}. */
    public boolean containsPoint(int point) {
        return points.contains(point);
    }

    /** Returns those of {@code nodes} that are certainly connected to one of {@code otherNodes}. */
    public IntList selectConnectedNodes(IntList nodes, IntList otherNodes) {
        int mark = graph.getWhatIf().getPathSearch().createMark();
        otherNodes.forEach(node -> getComponent(node).visitMark = mark);
        return IntArrayList.toList(nodes.intStream().filter(node -> getComponent(node).visitMark == mark));
    }

    private int addVertex(int node) {
        int vertex = vertices.putIfAbsent(getComponent(node), vertexNodes.size());
        if (vertex != IdIndex.ABSENT) {
            return vertex;
        }
        vertexNodes.add(node);
        return vertexNodes.size() - 1;
    }

    private void addDevice(int device) {
        WhatIf whatIf = graph.getWhatIf();
        GridModel model = whatIf.getModel();
        int node = model.getNode1(device);
        if (model.getNode2(device) == IdIndex.ABSENT && whatIf.isUncertain(device)) {
            addEdge(device, addVertex(node), IdIndex.ABSENT);
        }
        Adjacency adjacency = model.getAdjacency();
        int edge = adjacency.findSwitchEdge(node, device);
        if (edge != IdIndex.ABSENT && whatIf.getEdgeState(edge, graph.getView()) == PointState.UNCERTAIN) {
            addEdge(device, addVertex(node), adjacency.getTarget(edge));
        }
        points.add(device);
    }

    private void addEdges(int vertex) {
        Component component = getComponent(getNode(vertex));
        if (isHub(component)) {
            ports.set(vertex);
            return;
        }
        int[] boundary = readBoundary(component);
        for (int index = 0; index < boundary.length; index += 2) {
            int target = boundary[index + 1];
            if (target == IdIndex.ABSENT || findVertex(target) != IdIndex.ABSENT || addPartIfSmall(target)) {
                addEdge(boundary[index], vertex, target);
            } else {
                ports.set(vertex);
            }
        }
    }

    private void addEdge(int point, int vertex, int targetNode) {
        int target = targetNode == IdIndex.ABSENT ? IdIndex.ABSENT : addVertex(targetNode);
        if (points.add(point) && target != vertex) {
            edges.add(new Edge(point, vertex, target));
        }
    }

    /** Explores from {@code start} up to the vertices and hubs, and returns whether that part was added. */
    private boolean addPartIfSmall(int start) {
        int mark = graph.getWhatIf().getPathSearch().createMark();
        IntArrayList pendingNodes = IntArrayList.of(start);
        IntArrayList partNodes = new IntArrayList();
        for (int head = 0; head < pendingNodes.size(); head++) {
            int node = pendingNodes.getInt(head);
            Component component = node == IdIndex.ABSENT ? null : getComponent(node);
            if (component == null || component.visitMark == mark || vertices.containsKey(component)) {
                continue;
            }
            if ((component.visitMark == exteriorMark && !isHub(component)) || pendingNodes.size() > maxPartSize) {
                partNodes.forEach(member -> getComponent(member).visitMark = exteriorMark);
                return false;
            }
            component.visitMark = mark;
            partNodes.add(node);
            if (!isHub(component)) {
                int[] boundary = readBoundary(component);
                for (int index = 1; index < boundary.length; index += 2) {
                    pendingNodes.add(boundary[index]);
                }
            }
        }
        partNodes.forEach(this::addVertex);
        return true;
    }

    /** A hub, such as the known rest of the grid, may be a vertex, but nothing is explored from it. */
    private boolean isHub(Component component) {
        return graph.getBoundary(component).length / 2 > 2 * maxPartSize;
    }

    private int[] readBoundary(Component component) {
        int[] boundary = graph.getBoundary(component);
        graph.getWhatIf().getPathSearch().countSteps(STEPS_PER_POINT * boundary.length / 2);
        return boundary;
    }

    private Component getComponent(int node) {
        return graph.getCompleteComponent(node);
    }
}
