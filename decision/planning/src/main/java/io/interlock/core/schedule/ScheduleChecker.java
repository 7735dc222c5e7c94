package io.interlock.core.schedule;

import io.interlock.core.api.Outcome;
import io.interlock.core.api.RejectedException;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.Reason;
import io.interlock.core.state.InterlockState;
import io.interlock.core.study.Study;
import java.util.ArrayList;
import java.util.List;

/** Checks a schedule cumulatively. */
public final class ScheduleChecker {
    private ScheduleChecker() {}

    /** Checks each step after all earlier ones, up to the first refusal that cannot be overridden. {@code state} is not changed. */
    public static ScheduleReport checkSchedule(InterlockState state, Schedule schedule) {
        return checkSteps(state, schedule.steps(), 0, false);
    }

    /** Checks the steps from {@code firstIndex} on, except those whose devices are already in position when their turn comes. */
    static ScheduleReport checkRemainingSteps(InterlockState state, Schedule schedule, int firstIndex) {
        return checkSteps(state, schedule.steps(), firstIndex, true);
    }

    private static ScheduleReport checkSteps(
            InterlockState state, List<ScheduleStep> steps, int firstIndex, boolean skipsDoneSteps) {
        Study study = new Study(state);
        List<Command> commands = resolveSteps(study, steps);
        List<ScheduleReport.StepResult> results = new ArrayList<>();
        Integer firstUnsafeStep = null;
        for (int number = firstIndex + 1; number <= commands.size(); number++) {
            Command command = commands.get(number - 1);
            List<Reason> reasons = study.checkCommand(command);
            if (skipsDoneSteps
                    && reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.ALREADY_IN_POSITION)) {
                continue;
            }
            boolean isExecutable = reasons.stream().allMatch(Reason::allowsOverride);
            String station = state.getModel().getSwitch(command.device()).station();
            results.add(new ScheduleReport.StepResult(
                    number,
                    steps.get(number - 1),
                    station,
                    reasons.isEmpty() ? Outcome.PERMITTED : Outcome.REFUSED,
                    reasons,
                    isExecutable && !reasons.isEmpty()));
            if (firstUnsafeStep == null && !reasons.isEmpty()) {
                firstUnsafeStep = number;
            }
            if (!isExecutable) {
                return new ScheduleReport(state.getVersion(), false, false, firstUnsafeStep, List.copyOf(results));
            }
            study.applyCommand(command);
        }
        return new ScheduleReport(
                state.getVersion(), firstUnsafeStep == null, true, firstUnsafeStep, List.copyOf(results));
    }

    /** Returns the commands of {@code steps}, or throws {@link RejectedException} with the number of the invalid step. */
    public static List<Command> resolveSteps(Study study, List<ScheduleStep> steps) {
        if (steps.isEmpty() || steps.size() > Schedule.MAX_STEP_COUNT) {
            throw RejectedException.createInvalid(
                    "The schedule has " + steps.size() + " steps; expected 1 to " + Schedule.MAX_STEP_COUNT);
        }
        List<Command> commands = new ArrayList<>();
        for (ScheduleStep step : steps) {
            try {
                commands.add(study.resolveCommand(step.device(), step.action(), step.synchronize()));
            } catch (RejectedException e) {
                throw RejectedException.createInvalid("Step " + (commands.size() + 1) + ": " + e.getMessage());
            }
        }
        return commands;
    }
}
