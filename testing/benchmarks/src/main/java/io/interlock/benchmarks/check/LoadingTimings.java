package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.LoadingVerdict;
import io.interlock.core.loading.OverloadCheck;
import io.interlock.core.loading.SharedFactorization;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerReadings;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.GridLoading;
import io.interlock.generator.physics.LoadFlow;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Prints the thread CPU time of BRANCH_OVERLOAD alone. Arguments: the number of stations, of outstanding permits, and of silent
 * stations. Every command moves a load-breaking device, and the clock advances as if there were one a second for each 7 stations.
 */
public final class LoadingTimings {
    private static final int COMMAND_COUNT = 5_000;
    private static final int REFRESH_INTERVAL_MS = 100;
    private static final int MEASUREMENT_INTERVAL_MS = 500;

    private final Random random = new Random(1);
    private final GridModel model;
    private final NetworkState state;
    private final LoadFlow field;
    private final int[] breakers;
    private final double[] movementTimesMs;
    private final Queue<Command> permits = new ArrayDeque<>();
    private final Queue<Integer> movedDevices = new ArrayDeque<>();
    private final int silentCount;
    private double nowMs;

    private LoadingTimings(int stationCount, int silentCount) {
        this.silentCount = silentCount;
        model = GridModel.compile(GridLoading.addToModel(GridGenerator.generate(stationCount, 1)));
        state = new NetworkState(model);
        field = new LoadFlow(model);
        IntStream.range(0, model.getSwitchCount())
                .forEach(device -> state.setReading(
                        device,
                        isSilent(model.getPointStation(device))
                                ? Reading.STALE
                                : isNormallyClosed(device) ? Reading.CLOSED : Reading.OPEN));
        breakers = IntStream.range(0, model.getSwitchCount())
                .filter(device -> model.getSwitchKind(device).isLoadBreaking()
                        && !state.getReading(device).isUnknown())
                .toArray();
        movementTimesMs = new double[model.getSwitchCount()];
        Arrays.fill(movementTimesMs, Double.NEGATIVE_INFINITY);
    }

    public static void main(String[] args) {
        LoadingTimings timings = new LoadingTimings(Integer.parseInt(args[0]), Integer.parseInt(args[2]));
        for (int pass = 0; pass < 3; pass++) {
            timings.measureCommands(Integer.parseInt(args[1]));
        }
    }

    private boolean isSilent(int station) {
        return silentCount > 0 && station % (model.getStations().size() / silentCount) == 0;
    }

    private boolean isNormallyClosed(int device) {
        return model.getSwitch(device).normalPosition() == Position.CLOSED;
    }

    private PowerReadings measurePowers() {
        double[] powersMw =
                field.computePowersMw(device -> state.getReading(device).isUnknown()
                        ? isNormallyClosed(device)
                        : state.getReading(device).isActive());
        Arrays.setAll(
                powersMw, point -> isSilent(model.getPowerPoints().getStation(point)) ? Double.NaN : powersMw[point]);
        return PowerReadings.of(powersMw);
    }

    private void measureCommands(int permitCount) {
        Histogram checkTimesUs = new Histogram(3);
        Histogram refreshTimesUs = new Histogram(3);
        PowerReadings readings = measurePowers();
        double intervalMs = 7_000.0 / model.getStations().size();
        int refusalCount = 0;
        for (int index = 0; index < COMMAND_COUNT; index++) {
            nowMs += intervalMs;
            readings = nowMs % MEASUREMENT_INTERVAL_MS < intervalMs ? measurePowers() : readings;
            if (nowMs % REFRESH_INTERVAL_MS < intervalMs) {
                long startNs = getCpuTimeNs();
                SharedFactorization.refreshFactorization(state);
                refreshTimesUs.recordValue((getCpuTimeNs() - startNs) / 1000);
            }
            Command command = drawCommand();
            PowerReadings present = readings;
            OverloadCheck.Options options = new OverloadCheck.Options(
                    device -> nowMs - movementTimesMs[device] < 3_000, IntSets.emptySet(), permitCount <= 8, false);
            long startNs = getCpuTimeNs();
            LoadingVerdict verdict =
                    OverloadCheck.checkCommand(state, () -> DcLoadFlow.of(state, present), command, options);
            checkTimesUs.recordValue((getCpuTimeNs() - startNs) / 1000);
            if (verdict.overloads().isEmpty()) {
                addPermit(command, permitCount);
            } else {
                refusalCount++;
            }
        }
        System.out.printf(
                "check: mean %.0f, p50 %d, p99 %d, max %d us; refresh: mean %.0f, max %d us; %d of %d with an overload%n",
                checkTimesUs.getMean(),
                checkTimesUs.getValueAtPercentile(50),
                checkTimesUs.getValueAtPercentile(99),
                checkTimesUs.getMaxValue(),
                refreshTimesUs.getMean(),
                refreshTimesUs.getMaxValue(),
                refusalCount,
                COMMAND_COUNT);
    }

    /** About 1% of the breakers are out of their normal position. */
    private Command drawCommand() {
        int device;
        do {
            device = movedDevices.size() > breakers.length / 100
                    ? movedDevices.remove()
                    : breakers[random.nextInt(breakers.length)];
        } while (!state.getOutstanding(device).isEmpty());
        return new Command(device, state.getReading(device).isActive() ? Action.OPEN : Action.CLOSE, false);
    }

    private void addPermit(Command command, int permitCount) {
        state.putOutstanding(
                new OutstandingCommand("permit", "user", command, OutstandingCommand.Phase.DISPATCHED, 0, 0));
        permits.add(command);
        if (permits.size() > permitCount) {
            Command executed = permits.remove();
            state.removeOutstanding(executed.device(), "permit");
            state.setReading(executed.device(), executed.isClose() ? Reading.CLOSED : Reading.OPEN);
            movementTimesMs[executed.device()] = nowMs;
            if (executed.isClose() != isNormallyClosed(executed.device())) {
                movedDevices.add(executed.device());
            }
        }
    }

    private static long getCpuTimeNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
