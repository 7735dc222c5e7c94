package io.interlock.cli.client;

import static java.util.Objects.requireNonNullElse;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.schedule.Plan;
import io.interlock.core.schedule.PlanRequest;
import io.interlock.core.schedule.ScheduleStep;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Requests switching plans. */
@AutoService(Subcommand.class)
@Command(name = "plan", description = "Find the steps that take equipment out of service or return it.")
public final class PlanCommand extends ClientCommand {
    private static final String EQUIPMENT = "line|transformer|busbar";

    @Command(name = "isolate", description = "Plan to isolate and earth equipment.")
    int planIsolation(
            @Parameters(paramLabel = EQUIPMENT) PlanRequest.Equipment equipment,
            @Parameters(paramLabel = "ID") String id) {
        return printPlan(new PlanRequest(PlanRequest.Goal.ISOLATE_AND_EARTH, equipment, id));
    }

    @Command(name = "restore", description = "Plan to return equipment to service.")
    int planRestoration(
            @Parameters(paramLabel = EQUIPMENT) PlanRequest.Equipment equipment,
            @Parameters(paramLabel = "ID") String id) {
        return printPlan(new PlanRequest(PlanRequest.Goal.RESTORE, equipment, id));
    }

    private int printPlan(PlanRequest request) {
        return runWithSession(session -> {
            Plan plan = session.createPlan(request).join();
            return printResult(plan, PlanCommand::formatPlan, plan.feasible());
        });
    }

    private static Stream<String> formatPlan(Plan plan) {
        String headline = plan.feasible()
                ? "Plan of %d steps, %s at version %d"
                        .formatted(
                                plan.steps().size(),
                                plan.overrides().isEmpty() ? "safe" : "possible only with overrides",
                                plan.networkVersion())
                : "No plan:" + (plan.reasons().isEmpty() ? " " + plan.obstacle() : "");
        Stream<String> steps = IntStream.range(0, plan.steps().size()).mapToObj(index -> {
            ScheduleStep step = plan.steps().get(index);
            return "%3d. %-5s %s%s  %s"
                    .formatted(
                            index + 1,
                            step.action(),
                            step.device(),
                            step.synchronize() ? " (synchronize)" : "",
                            requireNonNullElse(step.note(), ""));
        });
        Stream<String> overrides = plan.overrides().stream()
                .flatMap(override -> TextFormats.formatVerdict(
                        "Step " + override.step() + " needs an override:", override.reasons(), List.of()));
        return Stream.concat(
                TextFormats.formatVerdict(headline, plan.reasons(), plan.notes()), Stream.concat(steps, overrides));
    }
}
