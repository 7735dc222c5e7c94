package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Permit;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Checks and runs switching schedules. */
@AutoService(Subcommand.class)
@Command(
        name = "schedule",
        description = "Check or run a switching schedule: CSV, JSON, or the output of 'plan --json'.")
public final class ScheduleCommand extends SteppingCommand {

    @Option(
            names = "--from-step",
            paramLabel = "N",
            scope = ScopeType.INHERIT,
            description = "Skip the steps before this one, to continue after a stop.")
    private int firstStep = 1;

    @Command(name = "check", description = "Check the steps cumulatively, and report the first unsafe one.")
    int checkSchedule(@Mixin ScheduleFile file) {
        Schedule schedule = readSchedule(file);
        return runWithSession(
                session -> printReport(session.checkSchedule(schedule).join()));
    }

    @Command(
            name = "run",
            description = "Check the schedule, then dispatch each step after the previous one has completed.")
    int runSchedule(
            @Mixin ScheduleFile file,
            @Option(names = "--override-justification", paramLabel = "TEXT", description = OVERRIDE_HELP) @Nullable
                    String justification) {
        Schedule schedule = readSchedule(file);
        return runWithSession(session -> {
            waitForDrivesBeforeRun(
                    session, () -> session.checkSchedule(schedule).join());
            ScheduleReport report = session.checkSchedule(schedule).join();
            if (!isRunnable(report, justification)) {
                return printReport(report);
            }
            for (ScheduleReport.StepResult result : report.steps()) {
                waitForDrives(session, result.step());
                int exitCode = runStep(
                        session,
                        firstStep - 1 + result.number(),
                        result.step(),
                        result.needsOverride() ? justification : null,
                        null,
                        report.networkVersion());
                if (exitCode != ExitCode.OK) {
                    return exitCode;
                }
            }
            return ExitCode.OK;
        });
    }

    /** A close that waited for another close of its device would be sent only if that one failed or tripped. Unlike an order, a schedule does not stop at a trip. */
    @Override
    boolean mayWaitForPermit(ScheduleStep step, Permit permit) {
        return !(step.action() == Action.CLOSE
                && permit.action() == Action.CLOSE
                && permit.device().equals(step.device()));
    }

    private int printReport(ScheduleReport report) {
        return printResult(report, ignored -> formatReport(report, firstStep - 1), report.safe());
    }

    private Schedule readSchedule(ScheduleFile file) {
        List<ScheduleStep> steps = file.readSchedule().steps();
        if (firstStep < 1 || firstStep > steps.size()) {
            throw new InvalidInputException(
                    "%s has %d steps, so it has no step %d".formatted(file.path, steps.size(), firstStep));
        }
        return new Schedule(steps.subList(firstStep - 1, steps.size()));
    }
}
