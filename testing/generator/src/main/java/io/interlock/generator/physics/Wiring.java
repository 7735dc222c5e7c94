package io.interlock.generator.physics;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The fixed connections of a grid, as adjacency arrays over its nodes. Nodes and devices are indexes into the lists of
 * the model. An edge is labeled with a device index, {@link #BRANCH} or {@link #EXTERNAL_NETWORK}; an earthing switch
 * is an edge from its node to itself.
 */
final class Wiring {
    static final int BRANCH = -1;
    static final int EXTERNAL_NETWORK = -2;

    final int nodeCount;
    final SwitchKind[] deviceKinds;
    final int[] firstTerminals;
    final int[] secondTerminals;
    /** The nodes of grid-forming sources. */
    final BitSet sourceNodes = new BitSet();

    final BitSet followingNodes = new BitSet();
    final BitSet loadNodes = new BitSet();
    /** The edges of node {@code n} are {@code [edgeOffsets[n], edgeOffsets[n + 1])}. */
    final int[] edgeOffsets;

    final int[] edgeTargets;
    final int[] edgeLabels;

    private final Map<String, Integer> nodeIndexes = new HashMap<>();

    private record Edge(int firstNode, int secondNode, int label) {}

    Wiring(ModelDefinition model) {
        nodeCount = model.nodes().size();
        for (int node = 0; node < nodeCount; node++) {
            nodeIndexes.put(model.nodes().get(node).id(), node);
        }
        int deviceCount = model.switches().size();
        deviceKinds = new SwitchKind[deviceCount];
        firstTerminals = new int[deviceCount];
        secondTerminals = new int[deviceCount];
        List<Edge> edges = new ArrayList<>();
        for (int device = 0; device < deviceCount; device++) {
            ModelDefinition.Switch definition = model.switches().get(device);
            deviceKinds[device] = definition.kind();
            firstTerminals[device] = getNodeIndex(definition.node1());
            secondTerminals[device] =
                    definition.node2() == null ? firstTerminals[device] : getNodeIndex(definition.node2());
            edges.add(new Edge(firstTerminals[device], secondTerminals[device], device));
        }
        addBranches(model.lines(), edges);
        addBranches(model.transformers(), edges);
        addSources(model.sources(), edges);
        model.loads().forEach(load -> loadNodes.set(getNodeIndex(load.node())));

        edgeOffsets = new int[nodeCount + 1];
        edgeTargets = new int[2 * edges.size()];
        edgeLabels = new int[2 * edges.size()];
        fillAdjacencyArrays(edges);
    }

    int getNodeIndex(String nodeId) {
        Integer node = nodeIndexes.get(nodeId);
        if (node == null) {
            throw new InvalidInputException("node '" + nodeId + "' is not in the model");
        }
        return node;
    }

    private void addBranches(List<ModelDefinition.Branch> branches, List<Edge> edges) {
        for (ModelDefinition.Branch branch : branches) {
            List<String> ends = branch.nodes();
            for (int end = 1; end < ends.size(); end++) {
                edges.add(new Edge(getNodeIndex(ends.getFirst()), getNodeIndex(ends.get(end)), BRANCH));
            }
        }
    }

    private void addSources(List<ModelDefinition.Source> sources, List<Edge> edges) {
        Map<String, Integer> firstInfeeds = new HashMap<>();
        for (ModelDefinition.Source source : sources) {
            int node = getNodeIndex(source.node());
            (source.gridFollowing() ? followingNodes : sourceNodes).set(node);
            if (source.externalNetwork() != null) {
                int firstInfeed = firstInfeeds.computeIfAbsent(source.externalNetwork(), network -> node);
                edges.add(new Edge(firstInfeed, node, EXTERNAL_NETWORK));
            }
        }
    }

    private void fillAdjacencyArrays(List<Edge> edges) {
        for (Edge edge : edges) {
            edgeOffsets[edge.firstNode() + 1]++;
            edgeOffsets[edge.secondNode() + 1]++;
        }
        for (int node = 0; node < nodeCount; node++) {
            edgeOffsets[node + 1] += edgeOffsets[node];
        }
        int[] nextOffsets = Arrays.copyOf(edgeOffsets, nodeCount);
        for (Edge edge : edges) {
            int forward = nextOffsets[edge.firstNode()]++;
            edgeTargets[forward] = edge.secondNode();
            edgeLabels[forward] = edge.label();
            int backward = nextOffsets[edge.secondNode()]++;
            edgeTargets[backward] = edge.firstNode();
            edgeLabels[backward] = edge.label();
        }
    }
}
