package io.interlock.benchmarks.check;

import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws switches so that a few stations are far busier than the rest: 1% of the stations get 22% of the draws. */
public final class SkewedDevices {
    private final GridModel model;
    private final Random random;
    private final int[] stationsByRank;

    public SkewedDevices(GridModel model, Random random) {
        this.model = model;
        this.random = random;
        stationsByRank = IntArrays.shuffle(
                IntStream.range(0, model.getSwitchCount())
                        .map(model::getPointStation)
                        .distinct()
                        .toArray(),
                random);
    }

    public int drawDevice() {
        IntList points = model.getStationPoints(
                stationsByRank[(int) (Math.pow(random.nextDouble(), 3) * stationsByRank.length)]);
        while (true) {
            int point = points.getInt(random.nextInt(points.size()));
            if (model.isSwitch(point)) {
                return point;
            }
        }
    }
}
