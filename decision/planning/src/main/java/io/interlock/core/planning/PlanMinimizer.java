package io.interlock.core.planning;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Removes the steps that a plan does not need. It leaves out one group of steps at a time, checks the rest again, and
 * keeps the result if it still reaches the goal at a lower {@link PlanCost}. See journal/plans.md.
 */
public final class PlanMinimizer {
    /** The work is quadratic, so a longer sequence is no candidate for a plan. */
    private static final int MAX_GROUP_COUNT = 200;

    private final PlanBuilder plan;
    private final int firstStep;
    private final IntPredicate isRequired;
    private final BooleanSupplier isGoalReached;

    private PlanMinimizer(PlanBuilder plan, int firstStep, IntPredicate isRequired, BooleanSupplier isGoalReached) {
        this.plan = plan;
        this.firstStep = firstStep;
        this.isRequired = isRequired;
        this.isGoalReached = isGoalReached;
    }

    /**
     * Runs {@code sequence} and minimizes its steps. Returns false, without a step, if it fails or misses the goal.
     *
     * @param isRequired the devices that must keep their final position
     */
    public static boolean tryMinimized(
            PlanBuilder plan, BooleanSupplier sequence, IntPredicate isRequired, BooleanSupplier isGoalReached) {
        PlanMinimizer minimizer = new PlanMinimizer(plan, plan.getStepCount(), isRequired, isGoalReached);
        return plan.trySequence(
                () -> sequence.getAsBoolean() && isGoalReached.getAsBoolean() && minimizer.minimizeSteps());
    }

    /** As the other overload, for a sequence whose final positions are the goal. */
    public static boolean tryMinimized(PlanBuilder plan, BooleanSupplier sequence, IntPredicate isRequired) {
        return tryMinimized(plan, sequence, isRequired, () -> true);
    }

    private boolean minimizeSteps() {
        if (listRemovableGroups().size() > MAX_GROUP_COUNT) {
            return plan.reportObstacle(
                    "The plan would move more than " + MAX_GROUP_COUNT + " switches of other circuits.");
        }
        int previousCount;
        do {
            previousCount = plan.getStepCount();
            List<IntSet> groups = listRemovableGroups();
            for (int index = 0; index < groups.size(); ) {
                if (tryWithout(groups.get(index))) {
                    groups = listRemovableGroups();
                } else {
                    index++;
                }
            }
        } while (plan.getStepCount() < previousCount);
        return true;
    }

    /** Returns sets of step indexes, later steps first: those of a device, a move and its return, a station's, and all. */
    private List<IntSet> listRemovableGroups() {
        List<PlannedStep> steps = plan.getStepsFrom(firstStep);
        Map<Integer, IntList> indexesByDevice = new LinkedHashMap<>();
        for (int index = steps.size() - 1; index >= 0; index--) {
            indexesByDevice
                    .computeIfAbsent(steps.get(index).getDevice(), device -> new IntArrayList())
                    .add(index);
        }
        Set<IntSet> groups = new LinkedHashSet<>();
        Map<Integer, IntSet> indexesByStation = new LinkedHashMap<>();
        IntSet allIndexes = new IntOpenHashSet();
        indexesByDevice.forEach((device, indexes) -> {
            if (indexes.size() % 2 == 0 || !isRequired.test(device)) {
                groups.add(new IntOpenHashSet(indexes));
                indexesByStation
                        .computeIfAbsent(plan.getModel().getPointStation(device), station -> new IntOpenHashSet())
                        .addAll(indexes);
                allIndexes.addAll(indexes);
            }
            for (int index = 1; index < indexes.size(); index++) {
                groups.add(new IntOpenHashSet(indexes.subList(index - 1, index + 1)));
            }
        });
        groups.addAll(indexesByStation.values());
        groups.add(allIndexes);
        return groups.stream().filter(group -> !group.isEmpty()).toList();
    }

    private boolean tryWithout(IntSet group) {
        List<PlannedStep> steps = plan.getStepsFrom(firstStep);
        PlanCost cost = PlanCost.computeCost(plan, firstStep);
        int firstRemoved = group.intStream().min().orElseThrow();
        plan.truncateSteps(firstStep + firstRemoved);
        boolean isRemoved = plan.trySequence(() -> IntStream.range(firstRemoved, steps.size())
                        .filter(index -> !group.contains(index))
                        .mapToObj(index -> steps.get(index).command())
                        .allMatch(command -> plan.moveDevice(command.device(), command.action()))
                && PlanCost.computeCost(plan, firstStep).isLowerThan(cost)
                && isGoalReached.getAsBoolean());
        if (!isRemoved) {
            plan.restoreSteps(steps.subList(firstRemoved, steps.size()));
        }
        return isRemoved;
    }
}
