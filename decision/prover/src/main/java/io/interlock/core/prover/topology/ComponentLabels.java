package io.interlock.core.prover.topology;

import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelMemo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The connected components of the whole grid, numbered in the order of their first nodes. Immutable.
 *
 * <p>Each station has <em>parts</em>: the components of its own edges. A labeling takes them from the latest one of the same
 * model and graph, except where a switch differs, and joins them by the edges between stations. That saves time only; the
 * result does not depend on earlier labelings. See journal/local-reads.md.
 */
public final class ComponentLabels {
    private static final ModelMemo<Layout> LAYOUTS = new ModelMemo<>(Layout::new);

    private final Layout layout;
    private final Graph graph;
    private final long[] conductingSwitches;
    private final StationParts[] stations;
    /** The index in {@link #partLabels} of each station's first part. */
    private final int[] partOffsets;

    private final int[] partLabels;
    private int componentCount;

    private record Graph(EdgeFilter edges, boolean excludesReclosing) {
        boolean isConducting(int status) {
            return edges.includesUncertain()
                    ? status != 0 && !(excludesReclosing && status == Status.RECLOSING)
                    : status == Status.ACTIVE;
        }
    }

    /** The part of each node of one station. */
    private static final class StationParts {
        final int[] parts;
        int partCount;
        /** The part with the most nodes, and the nodes of all others. */
        int mainPart;

        int[] otherNodes = {};

        StationParts(int nodeCount) {
            parts = new int[nodeCount];
            Arrays.fill(parts, IdIndex.ABSENT);
        }

        void selectMainPart() {
            int[] sizes = new int[partCount];
            for (int part : parts) {
                mainPart = ++sizes[part] > sizes[mainPart] ? part : mainPart;
            }
            otherNodes = IntStream.range(0, parts.length)
                    .filter(node -> parts[node] != mainPart)
                    .toArray();
        }
    }

    private static final class Layout {
        final int[] nodeStations;
        final int[] firstNodes;
        /** A node and one of its edges, for each edge between two stations. */
        final IntArrayList outerEdges = new IntArrayList();

        final Map<Graph, ComponentLabels> latestByGraph = new ConcurrentHashMap<>();

        Layout(GridModel model) {
            nodeStations = IntStream.range(0, model.getNodes().size())
                    .map(model::getNodeStation)
                    .toArray();
            firstNodes = IntStream.rangeClosed(0, model.getStations().size())
                    .map(model::getFirstNode)
                    .toArray();
            Adjacency adjacency = model.getAdjacency();
            for (int node = 0; node < nodeStations.length; node++) {
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    if (nodeStations[adjacency.getTarget(edge)] > nodeStations[node]) {
                        outerEdges.add(node);
                        outerEdges.add(edge);
                    }
                }
            }
        }
    }

    /** Labels the graph of the edges that certainly conduct. */
    public static ComponentLabels labelCertain(NetworkState state) {
        return labelGraph(state, ColorFact.IS_ENERGIZED.edges);
    }

    /** Labels the graph of the edges that may conduct, without the breakers that are open until their auto-reclose. */
    public static ComponentLabels labelPossible(NetworkState state) {
        return labelGraph(state, new Graph(ColorFact.MAY_BE_ENERGIZED.edges, true));
    }

    static ComponentLabels labelGraph(NetworkState state, EdgeFilter edges) {
        return labelGraph(state, new Graph(edges, false));
    }

    private static ComponentLabels labelGraph(NetworkState state, Graph graph) {
        Layout layout = LAYOUTS.getValue(state.getModel());
        long[] conductingSwitches = markConductingSwitches(state, graph);
        ComponentLabels latest = layout.latestByGraph.get(graph);
        if (latest == null || !Arrays.equals(latest.conductingSwitches, conductingSwitches)) {
            latest = new ComponentLabels(state.getModel(), layout, graph, conductingSwitches, latest);
            layout.latestByGraph.put(graph, latest);
        }
        return latest;
    }

    private ComponentLabels(
            GridModel model, Layout layout, Graph graph, long[] conductingSwitches, @Nullable ComponentLabels base) {
        this.layout = layout;
        this.graph = graph;
        this.conductingSwitches = conductingSwitches;
        int stationCount = model.getStations().size();
        BitSet changedStations = base == null ? new BitSet() : markChangedStations(model, base);
        stations = new StationParts[stationCount];
        partOffsets = new int[stationCount + 1];
        for (int station = 0; station < stationCount; station++) {
            stations[station] = base == null || changedStations.get(station)
                    ? labelStation(model.getAdjacency(), station)
                    : base.stations[station];
            partOffsets[station + 1] = partOffsets[station] + stations[station].partCount;
        }
        partLabels = joinParts(model.getAdjacency());
        // Each part refers to a lower one, unless it is the first of its component.
        for (int part = 0; part < partLabels.length; part++) {
            partLabels[part] = partLabels[part] == part ? componentCount++ : partLabels[partLabels[part]];
        }
    }

    public int getComponentCount() {
        return componentCount;
    }

    public int getLabel(int node) {
        return partLabels[getPart(node)];
    }

    /** Returns the nodes of the components that contain one of {@code starts}. */
    public BitSet markReachableNodes(IntStream starts) {
        boolean[] isReached = new boolean[componentCount];
        starts.forEach(node -> isReached[getLabel(node)] = true);
        BitSet nodes = new BitSet(layout.nodeStations.length);
        for (int station = 0; station < stations.length; station++) {
            StationParts own = stations[station];
            int firstNode = layout.firstNodes[station];
            boolean isMainReached = own.partCount > 0 && isReached[partLabels[partOffsets[station] + own.mainPart]];
            if (isMainReached) {
                nodes.set(firstNode, firstNode + own.parts.length);
            }
            for (int node : own.otherNodes) {
                if (isReached[partLabels[partOffsets[station] + own.parts[node]]] != isMainReached) {
                    nodes.flip(firstNode + node);
                }
            }
        }
        return nodes;
    }

    private static long[] markConductingSwitches(NetworkState state, Graph graph) {
        long[] bitsByStatus = new long[1 << Byte.SIZE];
        Arrays.setAll(bitsByStatus, status -> graph.isConducting(status) ? 1 : 0);
        int switchCount = state.getModel().getSwitchCount();
        long[] words = new long[Math.ceilDiv(switchCount, Long.SIZE)];
        for (int index = 0; index < words.length; index++) {
            long word = 0;
            for (int device = index * Long.SIZE; device < Math.min(switchCount, (index + 1) * Long.SIZE); device++) {
                word |= bitsByStatus[state.getStatus(device) & 0xFF] << device;
            }
            words[index] = word;
        }
        return words;
    }

    private BitSet markChangedStations(GridModel model, ComponentLabels base) {
        BitSet changedSwitches = BitSet.valueOf(conductingSwitches);
        changedSwitches.xor(BitSet.valueOf(base.conductingSwitches));
        BitSet changedStations = new BitSet();
        changedSwitches.stream().forEach(device -> changedStations.set(layout.nodeStations[model.getNode1(device)]));
        return changedStations;
    }

    private StationParts labelStation(Adjacency adjacency, int station) {
        int firstNode = layout.firstNodes[station];
        StationParts result = new StationParts(layout.firstNodes[station + 1] - firstNode);
        int[] parts = result.parts;
        IntArrayList stack = new IntArrayList();
        for (int start = 0; start < parts.length; start++) {
            if (parts[start] == IdIndex.ABSENT) {
                parts[start] = result.partCount++;
                stack.push(firstNode + start);
            }
            while (!stack.isEmpty()) {
                int node = stack.popInt();
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    int target = adjacency.getTarget(edge) - firstNode;
                    if (target >= 0
                            && target < parts.length
                            && parts[target] == IdIndex.ABSENT
                            && hasEdge(adjacency, edge)) {
                        parts[target] = parts[start];
                        stack.push(firstNode + target);
                    }
                }
            }
        }
        result.selectMainPart();
        return result;
    }

    /** Returns the parent of each part in a union-find forest, in which no parent is greater than its child. */
    private int[] joinParts(Adjacency adjacency) {
        int[] parents = new int[partOffsets[stations.length]];
        Arrays.setAll(parents, part -> part);
        for (int index = 0; index < layout.outerEdges.size(); index += 2) {
            int edge = layout.outerEdges.getInt(index + 1);
            if (hasEdge(adjacency, edge)) {
                int root1 = findRoot(parents, getPart(layout.outerEdges.getInt(index)));
                int root2 = findRoot(parents, getPart(adjacency.getTarget(edge)));
                parents[Math.max(root1, root2)] = Math.min(root1, root2);
            }
        }
        return parents;
    }

    private static int findRoot(int[] parents, int part) {
        int root = part;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    private int getPart(int node) {
        int station = layout.nodeStations[node];
        return partOffsets[station] + stations[station].parts[node - layout.firstNodes[station]];
    }

    private boolean hasEdge(Adjacency adjacency, int edge) {
        int kindBit = 1 << adjacency.getKindOrdinal(edge);
        if ((graph.edges().switchedKinds() & kindBit) == 0) {
            return (graph.edges().conductingKinds() & kindBit) != 0;
        }
        int device = adjacency.getElement(edge);
        return (conductingSwitches[device >>> 6] & (1L << device)) != 0;
    }
}
