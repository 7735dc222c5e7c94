package io.interlock.benchmarks.check;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.rules.CommandChecker;
import io.interlock.core.rules.ReadingAges;
import io.interlock.core.rules.Reason;
import io.interlock.core.topology.TopologyState;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Counts the openings of load-breaking devices that conflict with permits issued before stations fell silent. The rules
 * require a proven conflict, for which the check has found a world. Only an undecided one can be needless.
 */
@CommandLine.Command(name = "openings", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class OpeningBenchmark implements Runnable {
    private static final int OPENINGS_PER_STATE = 20;

    @Option(names = "--grid", description = "A station count for the generator, or a model file.")
    String grid = "420";

    @Option(names = "--silent-percent", split = ",")
    List<Integer> silentPercentages = List.of(10, 30, 50, 90, 100);

    @Option(names = "--permits", split = ",")
    List<Integer> permitCounts = List.of(1, 40, 1_000);

    @Option(names = "--states", description = "Random states for each row, each with 20 openings.")
    int stateCount = 30;

    @Option(names = "--seed")
    long seed = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new OpeningBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        GridModel model = Grids.loadModel(grid);
        for (int permitCount : permitCounts) {
            silentPercentages.forEach(silentPercentage -> measureRow(model, permitCount, silentPercentage));
        }
    }

    private void measureRow(GridModel model, int permitCount, int silentPercentage) {
        Random random = new Random(seed);
        Histogram latenciesNs = new Histogram(3);
        int provenCount = 0;
        int undecidedCount = 0;
        for (int stateIndex = 0; stateIndex < stateCount; stateIndex++) {
            TopologyState state =
                    new CommandTraffic(model, GridCondition.NORMAL, permitCount, random.nextLong()).getState();
            GridCondition.silenceStations(state, random, silentPercentage / 100.0);
            CommandChecker checker = new CommandChecker(state, RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE);
            for (int device : drawDevices(state, random)) {
                long startNs = System.nanoTime();
                List<Reason> reasons = checker.checkCommand(new Command(device, Action.OPEN, false))
                        .reasons();
                latenciesNs.recordValue(System.nanoTime() - startNs);
                if (reasons.stream().anyMatch(Reason::undecided)) {
                    undecidedCount++;
                } else if (reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.PERMIT_CONFLICT)) {
                    provenCount++;
                }
            }
        }
        System.out.printf(
                Locale.ROOT,
                "%5d permits, %3d%% silent: %d openings, conflicts %4d proven, %3d undecided  %s%n",
                permitCount,
                silentPercentage,
                latenciesNs.getTotalCount(),
                provenCount,
                undecidedCount,
                CheckLatencyBenchmark.formatLatencies(latenciesNs));
    }

    private static int[] drawDevices(TopologyState state, Random random) {
        return random.ints(0, state.getModel().getSwitchCount())
                .filter(device -> state.getModel().getSwitchKind(device).isLoadBreaking()
                        && state.getReading(device) != Reading.OPEN)
                .limit(OPENINGS_PER_STATE)
                .toArray();
    }
}
