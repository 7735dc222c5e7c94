package io.interlock.benchmarks.check;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.Coloring;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures the latency of a full check (all rules, conflicts, reasons and affected sections), and bounds the needless
 * refusals: a refusal is needed if its search found a violating world, so only an incomplete search can be needless.
 */
@CommandLine.Command(name = "check-latency", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class CheckLatencyBenchmark implements Runnable {
    @Option(names = "--grid", description = "A station count for the generator, or a model file.")
    String grid = "420";

    @Option(names = "--conditions", split = ",")
    List<GridCondition> conditions = List.of(GridCondition.values());

    @Option(names = "--permits", description = "Permits that stay outstanding.")
    int permitCount = 1_000;

    @Option(names = "--commands", description = "Measured commands, after as many for warm-up.")
    int commandCount = 50_000;

    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--by-kind", description = "Also print a row for each kind of command and outcome.")
    boolean printsKinds;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CheckLatencyBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        GridModel model = Grids.loadModel(grid);
        for (GridCondition condition : conditions) {
            new Measurement(model, condition, ~seed).runCommands();
            Measurement measurement = new Measurement(model, condition, seed);
            measurement.runCommands();
            measurement.printResult(condition.name());
        }
    }

    private final class Measurement {
        private final GridModel model;
        private final CommandTraffic traffic;
        private final CommandEvaluator checker;
        private final Histogram latenciesNs = new Histogram(3);
        private final Map<String, Histogram> latenciesNsByKind = new TreeMap<>();
        private int permittedCount;
        private int unprovenRefusalCount;

        Measurement(GridModel model, GridCondition condition, long trafficSeed) {
            this.model = model;
            traffic = new CommandTraffic(model, condition, permitCount, trafficSeed);
            checker = new CommandEvaluator(traffic.getState(), RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE);
        }

        void runCommands() {
            while (latenciesNs.getTotalCount() < commandCount) {
                traffic.runCommand(this::measureCheck);
            }
        }

        private Verdict measureCheck(Command command) {
            long startNs = System.nanoTime();
            Verdict verdict = Grids.decideCommand(checker, model, command, null);
            long latencyNs = System.nanoTime() - startNs;
            List<Reason> reasons = verdict.reasons();
            // A refusal for the device's own position or reservation runs no rule, and would lower the percentiles.
            if (reasons.stream()
                    .allMatch(reason -> reason.code().isRule() || reason.code() == ReasonCode.PERMIT_CONFLICT)) {
                latenciesNs.recordValue(latencyNs);
                String kind = command.action() + " " + model.getSwitchKind(command.device()) + " "
                        + (reasons.isEmpty() ? "permitted" : reasons.getFirst().code());
                latenciesNsByKind.computeIfAbsent(kind, key -> new Histogram(2)).recordValue(latencyNs);
                if (reasons.isEmpty()) {
                    permittedCount++;
                } else if (reasons.stream().allMatch(Reason::undecided)) {
                    unprovenRefusalCount++;
                }
            }
            return verdict;
        }

        void printResult(String label) {
            Coloring coloring = Coloring.colorGrid(traffic.getState());
            long liveNodeCount = IntStream.range(0, model.getNodes().size())
                    .filter(coloring::isEnergized)
                    .count();
            System.out.printf(
                    Locale.ROOT,
                    "%-9s %s  permitted %d, unproven refusals %d, live nodes %d%%%n",
                    label,
                    formatLatencies(latenciesNs),
                    permittedCount,
                    unprovenRefusalCount,
                    100 * liveNodeCount / model.getNodes().size());
            if (printsKinds) {
                latenciesNsByKind.forEach((kind, histogram) -> System.out.printf(
                        Locale.ROOT, "%9d %s  %s%n", histogram.getTotalCount(), formatLatencies(histogram), kind));
            }
        }
    }

    static String formatLatencies(Histogram latenciesNs) {
        return String.format(
                Locale.ROOT,
                "mean %6.1f  p50 %6.1f  p99 %7.1f  p99.9 %8.1f  max %8.1f us",
                latenciesNs.getMean() / 1e3,
                latenciesNs.getValueAtPercentile(50) / 1e3,
                latenciesNs.getValueAtPercentile(99) / 1e3,
                latenciesNs.getValueAtPercentile(99.9) / 1e3,
                latenciesNs.getMaxValue() / 1e3);
    }
}
