package io.interlock.core.kernel.contraction;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest summaries of the stations of one model, for all its contexts and versions. One is used only where all its inputs are
 * equal, so no version that produced it matters. Thread-safe: a lost update only costs a new contraction.
 */
final class ContractedStationCache {
    /** The contexts lag each other by about one change of a station. */
    private static final int SUMMARIES_PER_STATION = 3;

    /** No value refers to its model. */
    private static final Map<GridModel, ContractedStationCache> BY_MODEL =
            Collections.synchronizedMap(new WeakHashMap<>());

    /** A node with a branch to another station is a <em>port</em>. Ports are numbered by station. */
    final int[] nodeByPort;

    final int[] firstPortByStation;

    private final int[][] pointsByStation;

    /** For each station, the newest comes first. */
    private final AtomicReferenceArray<@Nullable ContractedStation> summaries;

    private ContractedStationCache(GridModel model, FeatureIndex featureIndex) {
        pointsByStation = new int[model.getStations().size()][];
        firstPortByStation = new int[pointsByStation.length + 1];
        summaries = new AtomicReferenceArray<>(SUMMARIES_PER_STATION * pointsByStation.length);
        IntArrayList ports = new IntArrayList();
        for (int station = 0; station < pointsByStation.length; station++) {
            IntArrayList points = new IntArrayList();
            for (int node = model.getFirstNode(station); node < model.getFirstNode(station + 1); node++) {
                for (int index = 0; index < featureIndex.getPointCount(node); index++) {
                    points.add(featureIndex.getPoint(node, index));
                }
                if (isPort(model, node)) {
                    ports.add(node);
                }
            }
            pointsByStation[station] = points.intStream().sorted().distinct().toArray();
            firstPortByStation[station + 1] = ports.size();
        }
        nodeByPort = ports.toIntArray();
    }

    static ContractedStationCache getInstance(NetworkState state) {
        return BY_MODEL.computeIfAbsent(
                state.getModel(), model -> new ContractedStationCache(model, new Facts(state).getFeatureIndex()));
    }

    /** The station of {@code pinnedPoint} is never coarse. */
    ContractedStation getSummary(NetworkState state, int station, int pinnedPoint) {
        byte[] inputs = StationContractor.readInputs(state, station, pointsByStation[station], pinnedPoint);
        int firstSlot = SUMMARIES_PER_STATION * station;
        for (int slot = firstSlot; slot < firstSlot + SUMMARIES_PER_STATION; slot++) {
            ContractedStation summary = summaries.get(slot);
            if (summary != null && Arrays.equals(summary.inputs(), inputs)) {
                return summary;
            }
        }
        ContractedStation summary = new StationContractor(
                        state.getModel(), new Facts(state).getFeatureIndex(), station, pointsByStation[station], inputs)
                .contractStation(nodeByPort, firstPortByStation[station], firstPortByStation[station + 1]);
        ContractedStation displaced = summary;
        for (int slot = firstSlot; slot < firstSlot + SUMMARIES_PER_STATION; slot++) {
            displaced = summaries.getAndSet(slot, displaced);
        }
        return summary;
    }

    private static boolean isPort(GridModel model, int node) {
        Adjacency adjacency = model.getAdjacency();
        return IntStream.range(adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1))
                .anyMatch(edge -> StationContractor.isBranch(model, model.getNodeStation(node), edge));
    }
}
