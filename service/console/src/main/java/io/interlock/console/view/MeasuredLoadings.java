package io.interlock.console.view;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerPoints.Kind;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.GridOverview;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.StationColoring.Loading;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The measured loading of the lines and transformers, for display. */
final class MeasuredLoadings {
    /** Finer steps would send most lines in each round of an overview stream. */
    private static final int OVERVIEW_STEP_PERCENT = 5;

    private final GridModel model;
    private final PowerPoints points;
    private final PowerReadings readings;

    MeasuredLoadings(InterlockState state) {
        model = state.getModel();
        points = model.getPowerPoints();
        readings = state.getPowerReadings();
    }

    /** Returns the loading of each line, as in {@link GridOverview#lineLoadings}. */
    int[] computeLinePercents() {
        int[] percents = new int[model.getDefinition().lines().size()];
        Arrays.setAll(percents, line -> {
            Loading loading = readings.isConfigured() ? findLoading(true, line) : null;
            return loading == null || loading.powerMw() == null
                    ? GridOverview.UNKNOWN_LOADING
                    : OVERVIEW_STEP_PERCENT
                            * (int) Math.ceil(100 * loading.powerMw() / loading.ratingMw() / OVERVIEW_STEP_PERCENT);
        });
        return percents;
    }

    /** Returns nothing unless a station of the grid measures power. */
    List<Loading> listStationLoadings(int station) {
        if (!readings.isConfigured()) {
            return List.of();
        }
        return IntStream.range(points.getFirstPoint(station), points.getFirstPoint(station + 1))
                .filter(point -> points.getKind(point) == Kind.LINE || points.getKind(point) == Kind.TRANSFORMER)
                .boxed()
                .flatMap(point ->
                        Stream.ofNullable(findLoading(points.getKind(point) == Kind.LINE, points.getElement(point))))
                .distinct()
                .toList();
    }

    /** Returns null if the branch has no rating. */
    private @Nullable Loading findLoading(boolean isLine, int index) {
        Branch branch =
                (isLine ? model.getDefinition().lines() : model.getDefinition().transformers()).get(index);
        double powerMw = Double.NaN;
        double ratingMw = Double.NaN;
        for (int end = 0; end < branch.nodes().size(); end++) {
            Double endRatingMw = branch.ends() == null
                    ? branch.ratingMw()
                    : branch.ends().get(end).ratingMw();
            double endMw = Math.abs(readings.getPowerMw(
                    isLine ? points.getLinePoint(index, end) : points.getTransformerPoint(index, end)));
            if (endRatingMw != null && (Double.isNaN(powerMw) || endMw / endRatingMw > powerMw / ratingMw)) {
                powerMw = endMw;
                ratingMw = endRatingMw;
            }
        }
        return Double.isNaN(ratingMw)
                ? null
                : new Loading(
                        isLine ? SearchHit.Kind.LINE : SearchHit.Kind.TRANSFORMER,
                        branch.id(),
                        IdIndex.getDisplayName(branch.id(), branch.name()),
                        Double.isNaN(powerMw) ? null : Math.round(10 * powerMw) / 10.0,
                        ratingMw);
    }
}
