package io.interlock.benchmarks.planning;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.testing.RestorationTrial;
import java.util.Arrays;

/**
 * Times the whole-grid supply plan after each seed's storm, runs it, and compares the result with an independent search.
 * Arguments: a station count or model file, the first seed and the seed count. Any refusal or accident ends the run. {@code -Dblackout=true} omits the damaged lines, tags, unknown readings and silent stations.
 */
public final class SupplyPlanBenchmark {
    private static final double MIN_RESTORED_PERCENT = 99;

    private SupplyPlanBenchmark() {}

    public static void main(String[] args) {
        ModelDefinition model = Grids.loadModel(args[0]).getDefinition();
        long firstSeed = Long.parseLong(args[1]);
        int restorableCount = 0;
        int missedCount = 0;
        double worstPercent = 100;
        System.out.println(
                "seed  plan ms  orders  steps  overrides  longest chain  restorable  missed 1st  missed  lost  restored %");
        for (long seed = firstSeed; seed < firstSeed + Long.parseLong(args[2]); seed++) {
            RestorationTrial trial = new RestorationTrial(model, seed, !Boolean.getBoolean("blackout"));
            long startNs = System.nanoTime();
            SupplyPlan plan = trial.createPlan();
            double durationMs = (System.nanoTime() - startNs) / 1e6;
            RestorationTrial.Result result = trial.executePlans(plan);
            double percent = computeRestoredPercent(result.missedCount(), result.restorableCount());
            worstPercent = Math.min(worstPercent, percent);
            restorableCount += result.restorableCount();
            missedCount += result.missedCount();
            System.out.printf(
                    "%4d %8.0f %7d %6d %10d %14d %11d %11d %7d %5d %11.2f%n",
                    seed,
                    durationMs,
                    plan.orders().size(),
                    plan.orders().stream()
                            .mapToInt(order -> order.steps().size())
                            .sum(),
                    plan.orders().stream()
                            .mapToInt(order -> order.overrides().size())
                            .sum(),
                    countStepsOfLongestChain(plan),
                    result.restorableCount(),
                    result.missedByFirstPlanCount(),
                    result.missedCount(),
                    result.lostCount(),
                    percent);
            if (Boolean.getBoolean("verbose")) {
                result.explanations().forEach(group -> System.out.println("  missed " + group));
            }
        }
        System.out.printf(
                "Restored %.2f%% of %d restorable loads, and %.2f%% on the worst seed%n",
                computeRestoredPercent(missedCount, restorableCount), restorableCount, worstPercent);
        System.exit(worstPercent >= MIN_RESTORED_PERCENT ? 0 : 1);
    }

    private static double computeRestoredPercent(int missedCount, int restorableCount) {
        return 100 - 100.0 * missedCount / Math.max(1, restorableCount);
    }

    private static int countStepsOfLongestChain(SupplyPlan plan) {
        int[] stepCounts = new int[plan.orders().size() + 1];
        for (SupplyPlan.PlannedOrder order : plan.orders()) {
            stepCounts[order.number()] = order.steps().size()
                    + order.waitsFor().stream()
                            .mapToInt(number -> stepCounts[number])
                            .max()
                            .orElse(0);
        }
        return Arrays.stream(stepCounts).max().orElseThrow();
    }
}
