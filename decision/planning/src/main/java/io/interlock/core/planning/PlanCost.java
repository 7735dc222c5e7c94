package io.interlock.core.planning;

import java.util.Comparator;
import java.util.List;

/** What ranks two plans for one goal. An earlier component outweighs all later ones. */
record PlanCost(long interruptedLoadCount, int undoneCount, long overrideCount, int stepCount) {
    private static final Comparator<PlanCost> ORDER = Comparator.comparingLong(PlanCost::interruptedLoadCount)
            .thenComparingInt(PlanCost::undoneCount)
            .thenComparingLong(PlanCost::overrideCount)
            .thenComparingInt(PlanCost::stepCount);

    static PlanCost computeCost(PlanBuilder plan, int firstStep) {
        List<PlannedStep> steps = plan.getStepsFrom(firstStep);
        return new PlanCost(
                PlannedStep.findInterruptedNodes(steps)
                        .flatMap(plan.getGraph()::getCustomerLoads)
                        .count(),
                plan.getUndone().size(),
                steps.stream().filter(step -> !step.overrides().isEmpty()).count(),
                steps.size());
    }

    boolean isLowerThan(PlanCost other) {
        return ORDER.compare(this, other) < 0;
    }
}
