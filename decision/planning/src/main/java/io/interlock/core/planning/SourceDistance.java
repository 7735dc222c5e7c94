package io.interlock.core.planning;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;

/**
 * Sorts breakers by an estimate of the impedance between them and the nearest source. Closing in this order, and opening
 * in the opposite one, keeps a busbar on its strongest infeed instead of a feeder. The model has no impedances, so each
 * element has a typical weight, divided by the square of its voltage as a per-unit impedance is.
 */
final class SourceDistance {
    private static final int SWITCH_WEIGHT = 10;
    private static final int TRANSFORMER_WEIGHT = 25;
    /** Also that of passing a load, which stands for a feeder that the model leaves out. */
    private static final int LINE_WEIGHT = 100;

    private static final double BASE_KV = 400;

    private SourceDistance() {}

    /** Sorts {@code breakers}, nearest first, in the network in which all of them are closed. */
    static IntStream sortOutward(NodeGraph graph, IntStream breakers) {
        return sortBreakers(graph, breakers.toArray(), 1);
    }

    /** As {@link #sortOutward}, farthest first. */
    static IntStream sortInward(NodeGraph graph, IntStream breakers) {
        return sortBreakers(graph, breakers.toArray(), -1);
    }

    private static IntStream sortBreakers(NodeGraph graph, int[] devices, int sign) {
        IntSet assumedClosed = new IntOpenHashSet(devices);
        return devices.length < 2
                ? IntStream.of(devices)
                : Sequences.sortDevices(
                        IntStream.of(devices), breaker -> sign * computeDistance(graph, breaker, assumedClosed));
    }

    private static int computeDistance(NodeGraph graph, int breaker, IntSet assumedClosed) {
        RouteSearch.EdgeCost costs = (device, fromNode, toNode) ->
                device == IdIndex.ABSENT || graph.mayConduct(device) || assumedClosed.contains(device)
                        ? estimateImpedance(graph, device, fromNode, toNode)
                        : RouteSearch.IMPASSABLE;
        RouteSearch search = new RouteSearch(graph.getModel(), graph.getTerminals(breaker), costs, graph::hasSource);
        return (int) Math.min(Integer.MAX_VALUE, search.getTargetCost());
    }

    private static long estimateImpedance(NodeGraph graph, int device, int fromNode, int toNode) {
        GridModel model = graph.getModel();
        double fromKv = model.getNode(fromNode).nominalKv();
        double toKv = model.getNode(toNode).nominalKv();
        int branchWeight = fromKv == toKv ? LINE_WEIGHT : TRANSFORMER_WEIGHT;
        int weight = (device == IdIndex.ABSENT ? branchWeight : SWITCH_WEIGHT)
                + (model.getNodeCustomers(fromNode).isEmpty() ? 0 : LINE_WEIGHT);
        double ratio = BASE_KV / Math.max(1, Math.min(fromKv, toKv));
        return (long) Math.ceil(weight * ratio * ratio);
    }
}
