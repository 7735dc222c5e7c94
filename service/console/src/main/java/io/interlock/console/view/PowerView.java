package io.interlock.console.view;

import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.StationPower;
import java.util.stream.IntStream;

/** Describes the power points of one station. */
public final class PowerView {
    private PowerView() {}

    public static StationPower describeStation(InterlockState state, String stationId) {
        int station = state.requireStation(stationId);
        PowerPoints points = state.getModel().getPowerPoints();
        PowerReadings readings = state.getPowerReadings();
        long measuredMs = readings.getMeasuredLogTimeMs(station);
        return new StationPower(
                stationId,
                state.getVersion(),
                measuredMs == Long.MIN_VALUE ? null : state.getLogTimeMs() - measuredMs,
                IntStream.range(points.getFirstPoint(station), points.getFirstPoint(station + 1))
                        .mapToObj(point -> new StationPower.Point(
                                points.getIds().getId(point),
                                readings.getQuality(point),
                                Double.isNaN(readings.getPowerMw(point)) ? null : readings.getPowerMw(point),
                                points.getDeadbandMw(point)))
                        .toList());
    }
}
