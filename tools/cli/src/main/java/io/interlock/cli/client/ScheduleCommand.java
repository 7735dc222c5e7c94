package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.rules.Reason;
import io.interlock.core.schedule.Schedule;
import io.interlock.core.schedule.ScheduleReport;
import io.interlock.core.schedule.ScheduleStep;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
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
public final class ScheduleCommand extends ClientCommand {
    /** {@code permit} is the result from the field, or null if the step was refused. */
    private record ExecutedStep(
            int number, Decision decision, @Nullable Permit permit) {}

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
            @Option(
                            names = "--override-justification",
                            paramLabel = "TEXT",
                            description =
                                    "Request an override for each step that needs one, and wait for a second user's approval.")
                    @Nullable
                    String justification) {
        Schedule schedule = readSchedule(file);
        return runWithSession(session -> {
            ScheduleReport report = session.checkSchedule(schedule).join();
            if (!report.executable() || (!report.safe() && justification == null)) {
                return printReport(report);
            }
            for (ScheduleReport.StepResult result : report.steps()) {
                int exitCode = runStep(
                        session,
                        firstStep - 1 + result.number(),
                        result.step(),
                        result.needsOverride() ? justification : null);
                if (exitCode != ExitCode.OK) {
                    return exitCode;
                }
            }
            return ExitCode.OK;
        });
    }

    private static Decision submitStep(Session session, ScheduleStep step, @Nullable String overrideId) {
        return session.submitCommand(new Request.Command(
                        UUID.randomUUID().toString(),
                        step.device(),
                        step.action(),
                        step.synchronize(),
                        overrideId,
                        true))
                .join();
    }

    /** Returns the id of a new override of {@code refusal}, once it is approved or has ended. */
    private String obtainOverride(Session session, int number, Decision refusal, String justification) {
        String overrideId = session.requestOverride(refusal.decisionId(), justification)
                .join()
                .id();
        TextFormats.formatVerdict("Step " + number + " needs an override:", refusal.reasons(), List.of())
                .forEach(this::printDiagnostic);
        printDiagnostic("Waiting for a second user to run: interlock override approve " + overrideId);
        session.awaitOverrideReview(overrideId).join();
        return overrideId;
    }

    private int runStep(Session session, int number, ScheduleStep step, @Nullable String justification) {
        Decision firstDecision = submitStep(session, step, null);
        Decision decision = justification != null
                        && firstDecision.permit() == null
                        && firstDecision.reasons().stream().allMatch(Reason::allowsOverride)
                ? submitStep(session, step, obtainOverride(session, number, firstDecision, justification))
                : firstDecision;
        if (decision.permit() == null) {
            return printResult(
                    new ExecutedStep(number, decision, null),
                    result -> Stream.concat(
                            Stream.of("Stopped at step " + number + "."), TextFormats.formatDecision(decision)),
                    false);
        }
        Permit permit = session.awaitFieldResult(decision.permit().id()).join();
        String line = "%d. %s %s: %s".formatted(number, step.action(), step.device(), permit.state());
        return printResult(
                new ExecutedStep(number, decision, permit),
                result -> Stream.of(line),
                permit.state() == PermitState.COMPLETED);
    }

    private int printReport(ScheduleReport report) {
        Stream<String> stepLines = report.steps().stream()
                .flatMap(result -> TextFormats.formatVerdict(
                        "%d. %s %s: %s"
                                .formatted(
                                        firstStep - 1 + result.number(),
                                        result.step().action(),
                                        result.step().device(),
                                        result.needsOverride() ? "NEEDS OVERRIDE" : result.outcome()),
                        result.reasons(),
                        List.of()));
        String conclusion = report.executable() && !report.safe()
                ? "The schedule needs overrides at version %d. Run it with --override-justification."
                        .formatted(report.networkVersion())
                : "The schedule is %s at version %d."
                        .formatted(report.safe() ? "safe" : "UNSAFE", report.networkVersion());
        return printResult(report, ignored -> Stream.concat(stepLines, Stream.of(conclusion)), report.safe());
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
