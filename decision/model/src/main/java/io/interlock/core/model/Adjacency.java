package io.interlock.core.model;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The node graph in compressed sparse row form. An element with more than two ends is a star on its first end. */
public final class Adjacency {
    private static final EdgeKind[] KINDS = EdgeKind.values();
    private static final int KIND_BITS = 3;
    private static final int SOURCEWARD_FLAG = 1 << KIND_BITS;
    private static final int ELEMENT_SHIFT = KIND_BITS + 1;

    private final int[] offsets;
    /** Two words for each directed edge, on one cache line: the target node, then the element index, a flag and the kind. */
    private final int[] edgeWords;

    private record Edge(int from, int to, EdgeKind kind, int element) {}

    Adjacency(ModelDefinition definition, IdIndex nodes) {
        List<Edge> edges = listEdges(definition, nodes);
        offsets = new int[nodes.size() + 1];
        for (Edge edge : edges) {
            offsets[edge.from() + 1]++;
        }
        for (int node = 0; node < nodes.size(); node++) {
            offsets[node + 1] += offsets[node];
        }
        edgeWords = new int[2 * edges.size()];
        int[] nextSlots = offsets.clone();
        for (Edge edge : edges) {
            int slot = nextSlots[edge.from()]++;
            edgeWords[2 * slot] = edge.to();
            edgeWords[2 * slot + 1] =
                    (edge.element() << ELEMENT_SHIFT) | edge.kind().ordinal();
        }
        int[] sourceDistances = computeSourceDistances(definition, nodes);
        for (int node = 0; node < nodes.size(); node++) {
            for (int edge = getFirstEdge(node); edge < getFirstEdge(node + 1); edge++) {
                edgeWords[2 * edge + 1] |=
                        sourceDistances[getTarget(edge)] < sourceDistances[node] ? SOURCEWARD_FLAG : 0;
            }
        }
    }

    /** Returns the number of edges from each node to a grid-forming source, with all switches in their normal positions. */
    private int[] computeSourceDistances(ModelDefinition definition, IdIndex nodes) {
        int[] sourceDistances = new int[nodes.size()];
        Arrays.fill(sourceDistances, Integer.MAX_VALUE);
        IntArrayList queue = IntArrayList.toList(definition.sources().stream()
                .filter(source -> !source.gridFollowing())
                .mapToInt(source -> nodes.findIndex(source.node())));
        queue.forEach(node -> sourceDistances[node] = 0);
        for (int head = 0; head < queue.size(); head++) {
            int node = queue.getInt(head);
            for (int edge = getFirstEdge(node); edge < getFirstEdge(node + 1); edge++) {
                int target = getTarget(edge);
                if (sourceDistances[target] == Integer.MAX_VALUE
                        && (!getKind(edge).isSwitch()
                                || definition.switches().get(getElement(edge)).normalPosition() == Position.CLOSED)) {
                    sourceDistances[target] = sourceDistances[node] + 1;
                    queue.add(target);
                }
            }
        }
        return sourceDistances;
    }

    private static List<Edge> listEdges(ModelDefinition definition, IdIndex nodes) {
        List<Edge> edges = new ArrayList<>();
        for (int index = 0; index < definition.switches().size(); index++) {
            Switch device = definition.switches().get(index);
            if (device.node2() != null) {
                EdgeKind kind = device.kind() == SwitchKind.BREAKER ? EdgeKind.BREAKER : EdgeKind.ISOLATOR;
                addStar(edges, nodes, List.of(device.node1(), device.node2()), kind, index);
            }
        }
        for (EdgeKind kind : List.of(EdgeKind.LINE, EdgeKind.TRANSFORMER)) {
            List<Branch> branches = kind == EdgeKind.LINE ? definition.lines() : definition.transformers();
            for (int index = 0; index < branches.size(); index++) {
                addStar(edges, nodes, branches.get(index).nodes(), kind, index);
            }
        }
        Map<String, List<String>> externalNetworks = new LinkedHashMap<>();
        for (Source source : definition.sources()) {
            if (source.externalNetwork() != null) {
                externalNetworks
                        .computeIfAbsent(source.externalNetwork(), name -> new ArrayList<>())
                        .add(source.node());
            }
        }
        externalNetworks.values().forEach(ends -> addStar(edges, nodes, ends, EdgeKind.EXTERNAL, 0));
        return edges;
    }

    private static void addStar(List<Edge> edges, IdIndex nodes, List<String> ends, EdgeKind kind, int element) {
        int center = nodes.findIndex(ends.getFirst());
        for (String end : ends) {
            int node = nodes.findIndex(end);
            if (node != center) {
                edges.add(new Edge(center, node, kind, element));
                edges.add(new Edge(node, center, kind, element));
            }
        }
    }

    /** Returns the first edge of {@code node}. Its edges end before {@code getFirstEdge(node + 1)}. */
    public int getFirstEdge(int node) {
        return offsets[node];
    }

    /** Returns 1 if {@code edge} leads closer to a source in the normal positions, and else 0. It only orders searches. */
    public int getSourcewardBit(int edge) {
        return (edgeWords[2 * edge + 1] & SOURCEWARD_FLAG) >>> KIND_BITS;
    }

    public int getTarget(int edge) {
        return edgeWords[2 * edge];
    }

    public EdgeKind getKind(int edge) {
        return KINDS[getKindOrdinal(edge)];
    }

    /** Spares the inner loop of a search the two dependent loads of {@code getKind(edge).ordinal()}. */
    public int getKindOrdinal(int edge) {
        return edgeWords[2 * edge + 1] & ((1 << KIND_BITS) - 1);
    }

    /** Returns the edge of the switch {@code device} that leaves {@code node}, or {@link IdIndex#ABSENT}. */
    public int findSwitchEdge(int node, int device) {
        for (int edge = getFirstEdge(node); edge < getFirstEdge(node + 1); edge++) {
            if (getElement(edge) == device && getKind(edge).isSwitch()) {
                return edge;
            }
        }
        return IdIndex.ABSENT;
    }

    /** Returns the index of the edge's switch, line or transformer in its list of the model definition. */
    public int getElement(int edge) {
        return edgeWords[2 * edge + 1] >>> ELEMENT_SHIFT;
    }
}
