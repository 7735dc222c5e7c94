package io.interlock.core.loading;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Meshed grids of double-busbar stations, in which some bays have a breaker to each busbar. */
final class RandomGrids {
    private final TestNetworkBuilder builder = new TestNetworkBuilder();
    private final Random random;
    private int bayCount;

    private RandomGrids(Random random) {
        this.random = random;
    }

    static GridModel createModel(Random random, int stationCount) {
        RandomGrids grid = new RandomGrids(random);
        for (int station = 0; station < stationCount; station++) {
            grid.addStation(station);
        }
        for (int line = 0; line < 2 * stationCount; line++) {
            grid.builder.addRatedLine(
                    "L" + line,
                    grid.addBay(line % stationCount),
                    grid.addBay(random.nextInt(stationCount)),
                    Math.pow(10, random.nextDouble(-0.5, 2)),
                    random.nextInt(40, 200));
        }
        return grid.builder
                .addRatedTransformer(
                        "T",
                        IntStream.range(0, 3).mapToObj(grid::addBay).toList(),
                        List.of(new BranchEnd(20.0, 90.0), new BranchEnd(-0.11, 90.0), new BranchEnd(9.0, 50.0)))
                .buildModel();
    }

    /** Returns a state in which each switch reads its normal position. */
    static NetworkState createState(GridModel model) {
        NetworkState state = new NetworkState(model);
        for (int device = 0; device < model.getSwitchCount(); device++) {
            state.setReading(
                    device,
                    model.getSwitch(device).normalPosition() == Position.CLOSED ? Reading.CLOSED : Reading.OPEN);
        }
        return state;
    }

    private void addStation(int station) {
        builder.selectStation("S" + station).addBreaker("C" + station, station + "a", station + "b", drawPosition());
        if (station % 3 == 0) {
            builder.addRatedSource("G" + station, addBay(station), random.nextInt(50, 500));
        }
        builder.addRatedLoad("D" + station, addBay(station), random.nextInt(1, 80));
    }

    private String addBay(int station) {
        String node = "n" + bayCount++;
        boolean isFirst = random.nextBoolean();
        builder.selectStation("S" + station)
                .addBreaker("Q" + node, station + (isFirst ? "a" : "b"), node, drawPosition());
        if (random.nextInt(5) == 0) {
            builder.addBreaker("R" + node, station + (isFirst ? "b" : "a"), node, drawPosition());
        }
        return node;
    }

    private Position drawPosition() {
        return random.nextInt(6) == 0 ? Position.OPEN : Position.CLOSED;
    }
}
