package io.interlock.cli.client;

import io.interlock.core.api.Reason;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.model.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The text form of plans and remedies. */
final class PlanTexts {
    private static final int MAX_PRINTED_LOADS = 5;

    private PlanTexts() {}

    static Stream<String> formatPlan(Plan plan) {
        String headline = plan.feasible()
                ? "Plan of %d steps, %s at version %d"
                        .formatted(
                                plan.steps().size(),
                                plan.overrides().isEmpty() ? "safe" : "possible only with overrides",
                                plan.networkVersion())
                : "No plan:" + (plan.reasons().isEmpty() ? " " + plan.obstacle() : "");
        List<String> notes = plan.notes().stream()
                .filter(note -> plan.reasons().stream().map(Reason::message).noneMatch(note::equals))
                .toList();
        return Stream.concat(
                Stream.concat(
                        TextFormats.formatVerdict(headline, plan.reasons(), notes),
                        TextFormats.formatRisks(plan.risks())),
                formatSteps(plan.steps(), plan.overrides()));
    }

    static String formatRemedyHint(Action action, String device) {
        return "To see what would clear this, run: interlock plan clear "
                + action.name().toLowerCase(Locale.ROOT) + " " + device;
    }

    static Stream<String> formatRemedy(Remedy remedy) {
        List<String> lines = new ArrayList<>();
        remedy.advice().forEach(note -> lines.add(note.message()));
        if (remedy.plan() != null) {
            lines.add(
                    remedy.clearsRefusal()
                            ? "These steps clear the refusal and carry out the command."
                            : "These steps disconnect the device further out instead.");
            formatPlan(remedy.plan()).forEach(lines::add);
        }
        return lines.stream();
    }

    static Stream<String> formatSupplyPlan(SupplyPlan plan) {
        String headline = "Plan of %d orders at version %d: %d loads restored%s, %d without a certain supply"
                .formatted(
                        plan.orders().size(),
                        plan.networkVersion(),
                        plan.restoredLoadCount(),
                        formatPower(plan.restoredPowerMw()),
                        plan.unsupplied().stream()
                                .mapToInt(group -> group.loads().size())
                                .sum());
        List<String> lines = new ArrayList<>(
                TextFormats.formatVerdict(headline, List.of(), plan.notes()).toList());
        TextFormats.formatRisks(plan.risks()).forEach(lines::add);
        for (SupplyPlan.PlannedOrder order : plan.orders()) {
            lines.add("Order %d: %s (%d loads); %s"
                    .formatted(
                            order.number(),
                            order.title(),
                            order.restoredLoads().size(),
                            order.waitsFor().isEmpty()
                                    ? "can start now"
                                    : "waits for " + joinValues(order.waitsFor().stream())));
            formatSteps(order.steps(), order.overrides()).forEach(lines::add);
        }
        for (SupplyPlan.UnsuppliedLoads group : plan.unsupplied()) {
            int omittedCount = group.loads().size() - MAX_PRINTED_LOADS;
            lines.add("Not supplied [%s]: %s%s%s. %s"
                    .formatted(
                            group.cause(),
                            joinValues(group.loads().stream().limit(MAX_PRINTED_LOADS)),
                            omittedCount > 0 ? " and " + omittedCount + " more" : "",
                            formatPower(group.powerMw()),
                            group.message()));
        }
        if (!plan.releaseCandidates().isEmpty()) {
            lines.add("More loads get a route after 'interlock trips release' of: "
                    + String.join(" ", plan.releaseCandidates()));
        }
        return lines.stream();
    }

    private static Stream<String> formatSteps(List<ScheduleStep> steps, List<Plan.RequiredOverride> overrides) {
        Stream<String> stepLines = IntStream.range(0, steps.size()).mapToObj(index -> {
            ScheduleStep step = steps.get(index);
            return "%3d. %-5s %s%s  %s"
                    .formatted(
                            index + 1,
                            step.action(),
                            step.device(),
                            step.synchronize() ? " (synchronize)" : "",
                            Objects.requireNonNullElse(step.note(), ""));
        });
        return Stream.concat(
                stepLines,
                overrides.stream()
                        .flatMap(override -> TextFormats.formatVerdict(
                                "Step " + override.step() + " needs an override:", override.reasons(), List.of())));
    }

    private static String joinValues(Stream<?> values) {
        return values.map(String::valueOf).collect(Collectors.joining(", "));
    }

    /** A model without {@code activePowerMw} yields 0. */
    private static String formatPower(double powerMw) {
        return powerMw > 0 ? String.format(Locale.ROOT, " (%.1f MW)", powerMw) : "";
    }
}
