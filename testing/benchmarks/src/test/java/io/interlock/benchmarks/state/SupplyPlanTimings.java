package io.interlock.benchmarks.state;

import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.testing.RestorationTrial;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.GridLoading;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Times whole-grid supply plans after a storm, with two further threads as in a replica, or none with {@code -Dserial=true}. {@code -Dloading=true} adds ratings. Arguments: the station count, and the storms' seeds. */
public final class SupplyPlanTimings {
    private static final int REPETITION_COUNT = Integer.getInteger("repetitions", 5);

    private SupplyPlanTimings() {}

    public static void main(String[] arguments) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Executor executor =
                Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().factory());
        ModelDefinition plain = GridGenerator.generate(Integer.parseInt(arguments[0]), 1);
        ModelDefinition model = Boolean.getBoolean("loading") ? GridLoading.addToModel(plain) : plain;
        for (String seed : List.of(arguments).subList(1, arguments.length)) {
            RestorationTrial trial = new RestorationTrial(model, Long.parseLong(seed));
            for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
                long startNs = System.nanoTime();
                long startCpuNs = threads.getCurrentThreadCpuTime();
                SupplyPlan plan = Boolean.getBoolean("serial") ? trial.createPlan() : trial.createPlan(executor);
                System.out.printf(
                        "storm %s: %d ms, %d of them on the CPU of its own thread; %d orders, %d steps, checksum %08x%n",
                        seed,
                        (System.nanoTime() - startNs) / 1_000_000,
                        (threads.getCurrentThreadCpuTime() - startCpuNs) / 1_000_000,
                        plan.orders().size(),
                        plan.orders().stream()
                                .mapToInt(order -> order.steps().size())
                                .sum(),
                        plan.toString().hashCode());
            }
        }
    }
}
