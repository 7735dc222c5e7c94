package io.interlock.workload.operator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** What the parts of one {@link Workload} share. */
record OperatorContext(
        WorkloadSettings settings, RequestScheduler scheduler, WorkPlanner planner, SplittableRandom random) {
    static String getOperatorName(int index) {
        return "operator" + (index + 1);
    }

    String drawOperator() {
        return getOperatorName(random.nextInt(settings.operatorCount()));
    }

    /** Calls {@code action} with each time of a Poisson process that starts now. */
    void scheduleArrivals(double ratePerSecond, LongConsumer action) {
        scheduler.scheduleArrivals(System.nanoTime(), ratePerSecond, random.split(), action);
    }

    /** As {@link #scheduleArrivals}, but thinned during the ramp-up. */
    void scheduleRampedArrivals(double ratePerSecond, LongConsumer action) {
        long startTimeNs = System.nanoTime();
        long rampUpNs = TimeUnit.SECONDS.toNanos(settings.rampUpSeconds());
        SplittableRandom thinningRandom = random.split();
        scheduleArrivals(ratePerSecond, timeNs -> {
            if (rampUpNs == 0 || thinningRandom.nextLong(rampUpNs) < timeNs - startTimeNs) {
                action.accept(timeNs);
            }
        });
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
