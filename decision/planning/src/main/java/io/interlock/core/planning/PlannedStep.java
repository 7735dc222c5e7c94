package io.interlock.core.planning;

import io.interlock.core.api.Reason;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A checked step of a plan.
 *
 * @param overrides the refusal that two users must override; empty if the step is permitted
 * @param changedNodes the nodes that the step energizes or de-energizes
 */
public record PlannedStep(Command command, List<Reason> overrides, IntList changedNodes) {
    public int getDevice() {
        return command.device();
    }

    /** Returns the devices that an odd number of {@code steps} move. */
    public static IntSet findChangedDevices(List<PlannedStep> steps) {
        IntSet devices = new IntLinkedOpenHashSet();
        for (PlannedStep step : steps) {
            if (!devices.remove(step.getDevice())) {
                devices.add(step.getDevice());
            }
        }
        return devices;
    }

    /** Returns the nodes that one of {@code steps} de-energizes, also if a later one energizes them again. */
    public static IntStream findInterruptedNodes(List<PlannedStep> steps) {
        return steps.stream()
                .filter(step -> !step.command().isClose())
                .flatMapToInt(step -> step.changedNodes().intStream())
                .distinct();
    }

    public static List<ScheduleStep> toScheduleSteps(GridModel model, List<PlannedStep> steps) {
        return steps.stream().map(step -> step.toScheduleStep(model)).toList();
    }

    public static List<Plan.RequiredOverride> listOverrides(List<PlannedStep> steps) {
        return IntStream.range(0, steps.size())
                .mapToObj(index ->
                        new Plan.RequiredOverride(index + 1, steps.get(index).overrides()))
                .filter(override -> !override.reasons().isEmpty())
                .toList();
    }

    private ScheduleStep toScheduleStep(GridModel model) {
        String verb = command.synchronize() ? "Synchronize and close " : "Close ";
        String note = (command.isClose() ? verb : "Open ") + model.describePoint(command.device());
        return new ScheduleStep(
                model.getPoints().getId(command.device()), command.action(), command.synchronize(), note);
    }
}
