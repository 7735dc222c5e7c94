package io.interlock.benchmarks.check;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.search.WorkMeter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures the time of each check in a {@link StormTraffic}, and bounds the needless refusals and preemptions: one for
 * which the search found a violating world is required, so only an undecided one can be needless.
 */
@CommandLine.Command(name = "storm", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StormBenchmark implements Runnable {
    @Option(names = "--grid", description = "A station count for the generator, or a model file.")
    String grid = "420";

    @Option(names = "--silent-percent", split = ",")
    List<Integer> silentPercentages = List.of(0, 10, 50, 90);

    @Option(names = "--permits", split = ",")
    List<Integer> permitCounts = List.of(80, 1_000);

    @Option(names = "--holds", split = ",")
    List<Integer> holdCounts = List.of(200);

    @Option(names = "--requests", description = "Measured requests for each seed.")
    int requestCount = 5_000;

    @Option(names = "--trips", description = "Line breakers trip and reclose: ${COMPLETION-CANDIDATES}.")
    StormTrips.Mode tripMode = StormTrips.Mode.NONE;

    @Option(names = "--seeds", split = ",")
    List<Long> seeds = List.of(1L);

    @Option(
            names = "--cpu-time",
            description = "Measure the CPU time of the thread, which other processes do not extend.")
    boolean measuresCpuTime;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StormBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        new Measurement(Grids.loadModel("420")).runStorm(30, 300, 200, 0);
        GridModel model = Grids.loadModel(grid);
        for (int holdCount : holdCounts) {
            for (int permitCount : permitCounts) {
                for (int silentPercent : silentPercentages) {
                    Measurement measurement = new Measurement(model);
                    seeds.forEach(seed -> measurement.runStorm(silentPercent, permitCount, holdCount, seed));
                    System.out.printf(
                            Locale.ROOT,
                            "%4d holds %4d permits %2d%% silent: %s%n",
                            holdCount,
                            permitCount,
                            silentPercent,
                            measurement.formatResult());
                }
            }
        }
    }

    private long readClockNs() {
        return measuresCpuTime ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : System.nanoTime();
    }

    private final class Measurement {
        private final GridModel model;
        private final Histogram latenciesNs = new Histogram(3);
        private final Histogram stepCounts = new Histogram(3);
        private int permittedCount;
        private int unprovenCount;
        private int openingCount;
        private int blockedOpeningCount;
        private int dispatchCount;
        private int needlesslyVoidedCount;
        private int slowCount;

        Measurement(GridModel model) {
            this.model = model;
        }

        void runStorm(int silentPercent, int permitCount, int holdCount, long seed) {
            StormTraffic traffic = new StormTraffic(model, silentPercent, permitCount, holdCount, seed);
            CommandEvaluator checker =
                    new CommandEvaluator(traffic.getState(), RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE);
            StormTraffic.Check check = (command, permitId) -> Grids.decideCommand(checker, model, command, permitId);
            while (traffic.getPermitCount() < permitCount) {
                traffic.runRequest(check);
            }
            for (int request = 0; request < permitCount; request++) {
                traffic.runRequest(check);
            }
            StormTrips trips = new StormTrips(traffic, tripMode, seed);
            WorkMeter meter = traffic.getState().getWorkMeter();
            for (int request = 0; request < requestCount; request++) {
                traffic.silenceStation();
                trips.applyDueChanges();
                long firstStep = meter.getStepCount();
                traffic.runRequest((command, permitId) -> measureCheck(check, command, permitId));
                stepCounts.recordValue(meter.getStepCount() - firstStep);
            }
        }

        private Verdict measureCheck(StormTraffic.Check check, Command command, @Nullable String permitId) {
            long startNs = readClockNs();
            Verdict verdict = check.decideRequest(command, permitId);
            long latencyNs = readClockNs() - startNs;
            latenciesNs.recordValue(latencyNs);
            slowCount += latencyNs > 5_000_000 ? 1 : 0;
            List<Reason> reasons = verdict.reasons();
            if (reasons.isEmpty()) {
                permittedCount++;
                dispatchCount += verdict.preemptions().size();
                needlesslyVoidedCount += (int) verdict.preemptions().stream()
                        .filter(Verdict.Preemption::undecided)
                        .count();
            } else if (reasons.stream().allMatch(Reason::undecided)) {
                unprovenCount++;
                needlesslyVoidedCount += permitId == null ? 0 : 1;
            }
            if (permitId != null) {
                dispatchCount++;
            } else if (SwitchMovement.of(model, command).isOpening()) {
                openingCount++;
                blockedOpeningCount +=
                        reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.PERMIT_CONFLICT) ? 1 : 0;
            }
            return verdict;
        }

        String formatResult() {
            return String.format(
                    Locale.ROOT,
                    "%s, steps mean %.0f p99 %d, over 5 ms %d, unproven %d/%d, blocked openings %d/%d, voided without proof %d/%d",
                    CheckLatencyBenchmark.formatLatencies(latenciesNs),
                    stepCounts.getMean(),
                    stepCounts.getValueAtPercentile(99),
                    slowCount,
                    unprovenCount,
                    permittedCount + unprovenCount,
                    blockedOpeningCount,
                    openingCount,
                    needlesslyVoidedCount,
                    dispatchCount);
        }
    }
}
