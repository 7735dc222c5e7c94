package io.interlock.benchmarks.state;

import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.testing.RestorationTrial;
import io.interlock.generator.GridGenerator;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/** Times whole-grid supply plans after a storm, as thread CPU time. Arguments: the station count, and the storms' seeds. */
public final class SupplyPlanTimings {
    private static final int REPETITION_COUNT = 3;

    private SupplyPlanTimings() {}

    public static void main(String[] arguments) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        ModelDefinition model = GridGenerator.generate(Integer.parseInt(arguments[0]), 1);
        for (String seed : List.of(arguments).subList(1, arguments.length)) {
            RestorationTrial trial = new RestorationTrial(model, Long.parseLong(seed));
            for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
                long startNs = threads.getCurrentThreadCpuTime();
                SupplyPlan plan = trial.createPlan();
                System.out.printf(
                        "storm %s: %d ms; %d orders, %d steps, checksum %08x%n",
                        seed,
                        (threads.getCurrentThreadCpuTime() - startNs) / 1_000_000,
                        plan.orders().size(),
                        plan.orders().stream()
                                .mapToInt(order -> order.steps().size())
                                .sum(),
                        plan.toString().hashCode());
            }
        }
    }
}
