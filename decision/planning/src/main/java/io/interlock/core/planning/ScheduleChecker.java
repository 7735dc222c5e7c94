package io.interlock.core.planning;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.planning.study.Study;
import io.interlock.core.state.InterlockState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a schedule cumulatively. */
public final class ScheduleChecker {
    private ScheduleChecker() {}

    /** Checks each step after all earlier ones, up to the first refusal that cannot be overridden. {@code state} is not changed. */
    public static ScheduleReport checkSchedule(InterlockState state, Schedule schedule) {
        Study study = new Study(state);
        return checkSteps(state, study, schedule.steps(), (number, command) -> study.checkCommand(command));
    }

    /**
     * Checks the pending steps of an order from {@code firstIndex} on, except those whose devices are already in position
     * when their turn comes. {@code ownPermits} are the order's outstanding permits.
     */
    public static ScheduleReport checkRemainingSteps(
            InterlockState state, List<OrderStep> steps, int firstIndex, List<Permit> ownPermits) {
        Study study = new Study(state);
        Set<Integer> permittedNumbers = new HashSet<>();
        for (Permit permit : ownPermits) {
            if (permit.state() != PermitState.IN_DOUBT) {
                study.assumeExecution(permit);
                permittedNumbers.add(Objects.requireNonNull(permit.orderStep()).number());
            }
        }
        return checkSteps(state, study, Schedule.of(steps).steps(), (number, command) -> {
            if (number <= firstIndex || steps.get(number - 1).completion() != null) {
                return null;
            }
            return permittedNumbers.contains(number) ? List.of() : checkOrderStep(study, command);
        });
    }

    private static @Nullable List<Reason> checkOrderStep(Study study, Command command) {
        List<Reason> reasons = study.checkCommand(command);
        if (reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.ALREADY_IN_POSITION)) {
            return null;
        }
        String obstacle = study.findCloseObstacle(command);
        // Released clients cannot decode a new reason code, and an unreleased trip bars a step as a tag does.
        return obstacle == null
                ? reasons
                : Stream.concat(Stream.of(Reason.of(ReasonCode.TAGGED, obstacle)), reasons.stream())
                        .toList();
    }

    private interface StepCheck {
        /** Returns the reasons that refuse the step, or null to skip it. */
        @Nullable
        List<Reason> checkStep(int number, Command command);
    }

    private static ScheduleReport checkSteps(
            InterlockState state, Study study, List<ScheduleStep> steps, StepCheck check) {
        List<Command> commands = resolveSteps(study, steps);
        List<ScheduleReport.StepResult> results = new ArrayList<>();
        Integer firstUnsafeStep = null;
        for (int number = 1; number <= commands.size(); number++) {
            Command command = commands.get(number - 1);
            List<Reason> reasons = check.checkStep(number, command);
            if (reasons == null) {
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
                return new ScheduleReport(
                        state.getVersion(), false, false, firstUnsafeStep, List.copyOf(results), List.of());
            }
            study.applyCommand(command);
        }
        return new ScheduleReport(
                state.getVersion(),
                firstUnsafeStep == null,
                true,
                firstUnsafeStep,
                List.copyOf(results),
                Risks.assessStudy(state, study));
    }

    /** Returns the commands of {@code steps}, or throws {@link RejectedException} with the number of the invalid step. */
    public static List<Command> resolveSteps(Study study, List<ScheduleStep> steps) {
        if (steps.isEmpty() || steps.size() > Schedule.MAX_STEP_COUNT) {
            throw RejectedException.createInvalid(
                    "The schedule has " + steps.size() + " steps; expected 1 to " + Schedule.MAX_STEP_COUNT);
        }
        List<Command> commands = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        for (ScheduleStep step : steps) {
            try {
                commands.add(study.resolveCommand(step.device(), step.action(), step.synchronize()));
            } catch (RejectedException e) {
                errors.add("Step " + (commands.size() + errors.size() + 1) + ": " + e.getMessage());
            }
            if (errors.size() > Schedule.MAX_ERROR_COUNT) {
                break;
            }
        }
        if (!errors.isEmpty()) {
            throw RejectedException.createInvalid(Schedule.joinErrors(errors));
        }
        return commands;
    }
}
