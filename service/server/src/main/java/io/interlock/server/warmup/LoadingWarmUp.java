package io.interlock.server.warmup;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.LoadingVerdict;
import io.interlock.core.loading.OverloadCheck;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Checks loading on a small grid of its own. On the active model, it would displace the factorization that real checks share. */
final class LoadingWarmUp {
    private static final int STATION_COUNT = 40;
    private static final int MAX_PERMIT_COUNT = 5;
    private static final int COMMANDS_PER_MEASUREMENT = 8;

    private final RandomGenerator random = new SplittableRandom(1);
    private final GridModel model = createModel();
    private final NetworkState state = new NetworkState(model);
    private final Queue<Command> permits = new ArrayDeque<>();
    private PowerReadings readings = PowerReadings.of(new double[0]);
    private int commandCount;

    LoadingWarmUp() {
        IntStream.range(0, model.getSwitchCount()).forEach(device -> state.setReading(device, Reading.CLOSED));
    }

    /** Checks a random command, and executes the oldest permit. */
    LoadingVerdict runCommand() {
        if (commandCount++ % COMMANDS_PER_MEASUREMENT == 0) {
            int pointCount = model.getPowerPoints().size();
            DcLoadFlow estimate = DcLoadFlow.of(
                    state,
                    PowerReadings.of(IntStream.range(0, pointCount)
                            .mapToDouble(point -> Double.NaN)
                            .toArray()));
            readings = PowerReadings.of(IntStream.range(0, pointCount)
                    .mapToDouble(estimate::getPowerMw)
                    .toArray());
        }
        // Few switches move, so most of the grid keeps its supply.
        int device = random.nextInt(model.getSwitchCount() / 4);
        Command command = new Command(device, state.getReading(device).isActive() ? Action.OPEN : Action.CLOSE, false);
        LoadingVerdict verdict = OverloadCheck.checkCommand(
                state,
                () -> DcLoadFlow.of(state, readings),
                command,
                new OverloadCheck.Options(other -> other % 3 == 0, IntSets.emptySet(), random.nextBoolean(), false));
        state.putOutstanding(
                new OutstandingCommand("permit", "warm-up", command, OutstandingCommand.Phase.DISPATCHED, 0, 0));
        permits.add(command);
        if (permits.size() > MAX_PERMIT_COUNT) {
            Command executed = permits.remove();
            state.removeOutstanding(executed.device(), "permit");
            state.setReading(executed.device(), executed.isClose() ? Reading.CLOSED : Reading.OPEN);
        }
        return verdict;
    }

    /** Each station has a load, and lines to its next and its seventh neighbor in a ring. */
    private static GridModel createModel() {
        ModelBuilder builder = new ModelBuilder();
        for (int index = 0; index < STATION_COUNT; index++) {
            String station = "S" + index;
            builder.addStation(new ModelDefinition.Station(station, null));
            builder.addNode(new ModelDefinition.Node(station, null, station, 132));
            builder.addLoad(new ModelDefinition.Load(station, null, addBay(builder, station, 0), false, 20.0, null));
            for (int distance : List.of(1, 7)) {
                String bay = addBay(builder, station, distance);
                builder.addLine(new ModelDefinition.Branch(
                        bay, null, List.of(bay, "S" + (index + distance) % STATION_COUNT), 10.0, 80.0, null));
            }
            if (index % 8 == 0) {
                builder.addSource(new ModelDefinition.Source(station, null, station, null, false, 300.0));
            }
        }
        return GridModel.compile(builder.build());
    }

    /** Returns the node behind the new breaker. */
    private static String addBay(ModelBuilder builder, String station, int number) {
        String bay = station + "." + number;
        builder.addNode(new ModelDefinition.Node(bay, null, station, 132));
        builder.addSwitch(new ModelDefinition.Switch(
                bay, null, station, SwitchKind.BREAKER, station, bay, Position.CLOSED, false));
        return bay;
    }
}
