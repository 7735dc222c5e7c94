package io.interlock.core.prover.search;

import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Facts about the model that shorten searches, whatever the readings are. Immutable. */
public final class SearchGuide {
    private static final int EARTHS = Feature.addSpecialCases(Feature.EARTH);
    private static final int SENSORS = Feature.addSpecialCases(Feature.LIVE_SENSOR);

    /** For each node, the features that it can have without a tag. Most searches read nothing else. */
    private final int[] possibleFeatures;

    /** For each node: its only earthing switch, and its only sensor. */
    private final int[] shuntPoints;

    private final IntList earthingSwitches;
    private final StationGraph stationGraph;

    public SearchGuide(GridModel model, FeatureIndex featureIndex) {
        earthingSwitches = IntImmutableList.toList(
                IntStream.range(0, model.getSwitchCount()).filter(device -> model.getNode2(device) == IdIndex.ABSENT));
        stationGraph = new StationGraph(model);
        possibleFeatures = new int[model.getNodes().size()];
        shuntPoints = new int[2 * possibleFeatures.length];
        for (int node = 0; node < model.getNodes().size(); node++) {
            int fixedFeatures = featureIndex.getFixedFeatures(node);
            possibleFeatures[node] = Feature.addSpecialCases(fixedFeatures) | featureIndex.getVariableFeatures(node);
            shuntPoints[2 * node] = findOnlyPoint(model.getShuntPoints(node), model::isSwitch);
            shuntPoints[2 * node + 1] = findOnlyPoint(model.getShuntPoints(node), point -> !model.isSwitch(point));
        }
    }

    StationGraph getStationGraph() {
        return stationGraph;
    }

    public IntList getEarthingSwitches() {
        return earthingSwitches;
    }

    /**
     * Returns false only if no point gives {@code node} one of {@code features}. A point with the status 0 gives none,
     * unless {@code overriddenPoints} has its bit.
     */
    boolean mayHaveFeature(int node, int features, NetworkState state, long overriddenPoints) {
        int candidates = possibleFeatures[node] & features;
        return candidates != 0
                && ((candidates & ~(EARTHS | SENSORS)) != 0
                        || ((candidates & EARTHS) != 0 && mayBeActive(shuntPoints[2 * node], state, overriddenPoints))
                        || ((candidates & SENSORS) != 0
                                && mayBeActive(shuntPoints[2 * node + 1], state, overriddenPoints)));
    }

    private static boolean mayBeActive(int point, NetworkState state, long overriddenPoints) {
        return point == IdIndex.ABSENT || state.getStatus(point) != 0 || (overriddenPoints & (1L << point)) != 0;
    }

    private static int findOnlyPoint(IntList points, IntPredicate isSelected) {
        int result = IdIndex.ABSENT;
        for (int index = 0; index < points.size(); index++) {
            if (isSelected.test(points.getInt(index))) {
                if (result != IdIndex.ABSENT) {
                    return IdIndex.ABSENT;
                }
                result = points.getInt(index);
            }
        }
        return result;
    }
}
