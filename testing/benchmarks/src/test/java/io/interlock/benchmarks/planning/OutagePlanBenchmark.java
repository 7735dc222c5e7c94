package io.interlock.benchmarks.planning;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.testing.OutageTrial;
import io.interlock.core.planning.testing.SimulatedGrid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Plans the isolation of random lines, transformers and busbars, and checks every claim of each plan with an
 * {@link OutageTrial}. Arguments: a station count or model file, the target count of each type, and a seed.
 */
public final class OutagePlanBenchmark {
    private final ModelDefinition model;
    private SimulatedGrid grid;

    private OutagePlanBenchmark(ModelDefinition model) {
        this.model = model;
        grid = new SimulatedGrid(model);
    }

    public static void main(String[] args) {
        OutagePlanBenchmark benchmark =
                new OutagePlanBenchmark(Grids.loadModel(args[0]).getDefinition());
        for (PlanRequest.Equipment type : PlanRequest.Equipment.values()) {
            System.out.println(type + ": "
                    + benchmark.checkTargets(OutageTrial.sampleTargets(
                            benchmark.model, type, Integer.parseInt(args[1]), Long.parseLong(args[2]))));
        }
    }

    private Map<String, Integer> checkTargets(List<OutageTrial.Target> targets) {
        Map<String, Integer> totals = new TreeMap<>();
        List<Integer> durationsMs = new ArrayList<>();
        for (OutageTrial.Target target : targets) {
            long startNs = System.nanoTime();
            Plan plan = new OutageTrial(grid, target).planIsolation();
            durationsMs.add((int) ((System.nanoTime() - startNs) / 1_000_000));
            if (Boolean.getBoolean("verbose")) {
                System.out.printf(
                        "  %s: %d steps, %d overrides, %s%n",
                        target.id(),
                        plan.steps().size(),
                        plan.overrides().size(),
                        plan.feasible() ? plan.notes() : plan.obstacle());
            }
            if (plan.feasible()) {
                totals.merge("feasible", 1, Integer::sum);
                totals.merge("steps", plan.steps().size(), Integer::sum);
                totals.merge("overrides", plan.overrides().size(), Integer::sum);
                totals.merge("returned by reversal", runRoundTrip(target, plan, true) ? 1 : 0, Integer::sum);
                totals.merge("returned by RESTORE", runRoundTrip(target, plan, false) ? 1 : 0, Integer::sum);
            }
        }
        Collections.sort(durationsMs);
        totals.put("time: median ms", durationsMs.get(durationsMs.size() / 2));
        totals.put("time: max ms", durationsMs.getLast());
        return totals;
    }

    private boolean runRoundTrip(OutageTrial.Target target, Plan plan, boolean usesReversal) {
        boolean hasReturned = new OutageTrial(grid, target).runRoundTrip(plan, usesReversal);
        if (!hasReturned) {
            grid = new SimulatedGrid(model);
        }
        return hasReturned;
    }
}
