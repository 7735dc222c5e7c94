package io.interlock.faultharness.checker;

import static java.util.Objects.requireNonNull;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Decides each accepted command again, from the simulator's record and the permits that were outstanding. */
record SafetyCheck(RunHistory run, Report report) {
    void checkDecisions() {
        List<PermitHistory> outstanding = new ArrayList<>();
        List<Runnable> checks = new ArrayList<>();
        Map<String, List<Grid.Point>> disconnectorsByStation = run.grid().listPoints().stream()
                .filter(point -> point.kind() == Grid.Kind.DISCONNECTOR)
                .collect(Collectors.groupingBy(Grid.Point::station));
        for (TimedDecision timed : run.clients().getTimedDecisions()) {
            checkDevice(timed);
            checkTravel(
                    timed,
                    disconnectorsByStation.getOrDefault(
                            timed.decision().device().station(), List.of()));
            if (timed.decision().isAccepted()) {
                PermitHistory own =
                        requireNonNull(run.permits().get(timed.decision().permitId()));
                outstanding.removeIf(
                        permit -> permit.issue().equals(own.issue()) || !permit.isOutstandingAt(timed, run.field()));
                List<RecordedDecision> others = outstanding.stream()
                        .map(permit -> permit.issue().decision())
                        .toList();
                checks.add(() -> checkRules(timed, others));
                outstanding.add(own);
            }
        }
        checks.parallelStream().forEach(Runnable::run);
    }

    /** Each command on an unknown or tagged device is a case, and must have been refused. */
    private void checkDevice(TimedDecision timed) {
        RecordedDecision decision = timed.decision();
        DecisionView view = new DecisionView(run, timed, Map.of());
        if (!decision.isLoadBreakingOpening()
                && view.findReading(decision.device()).equals(Optional.of(Value.UNKNOWN))) {
            report.addCase(
                    Promise.FRESH_READINGS,
                    !decision.isAccepted(),
                    () -> decision + " had no definite reading of its device from the last 2 s");
        }
        if (run.tags().isDeviceTagged(decision.device(), timed.earliestNs(), timed.latestNs())) {
            report.addCase(Promise.TAGS, !decision.isAccepted(), () -> decision + " ignored a do-not-operate tag");
        }
    }

    /** An accepted close proves that its own station was fresh, and so that the travel of {@code disconnectors} was read. */
    private void checkTravel(TimedDecision timed, List<Grid.Point> disconnectors) {
        RecordedDecision decision = timed.decision();
        if (!decision.isClose() || decision.device().kind() == Grid.Kind.EARTHING_SWITCH) {
            return;
        }
        DecisionView view = new DecisionView(run, timed, Map.of());
        disconnectors.stream()
                .filter(disconnector -> !disconnector.equals(decision.device())
                        && run.field().hasSettledTravel(disconnector, timed.earliestNs(), timed.latestNs())
                        && view.createRules(DecisionView.Assumption.TRUE_VALUES).newlyLoads(disconnector))
                .findFirst()
                .ifPresent(disconnector -> report.addCase(
                        Promise.DISCONNECTOR_IN_TRAVEL,
                        !decision.isAccepted(),
                        () -> decision + " puts " + disconnector.id() + " under load, which reads in travel"));
    }

    private void checkRules(TimedDecision timed, List<RecordedDecision> outstanding) {
        RecordedDecision decision = timed.decision();
        Map<String, Value> targets = new HashMap<>();
        outstanding.forEach(other -> targets.put(other.device().id(), Value.fromBoolean(other.isClose())));
        DecisionView view = new DecisionView(run, timed, targets);
        List<String> violations = new ArrayList<>();
        List<String> tagViolations = new ArrayList<>();
        for (DecisionView.Assumption assumption : DecisionView.Assumption.values()) {
            SwitchingRules rules = view.createRules(assumption);
            rules.findLockedViolation(decision.isSynchronized())
                    .ifPresent(rule -> violations.add(rule + " with " + assumption));
            // Unknown readings cannot refuse an opening, so OpeningHazardCheck judges its holds.
            if (!decision.isLoadBreakingOpening()) {
                rules.findTagViolation().ifPresent(violation -> tagViolations.add(violation + " with " + assumption));
            }
        }
        report.addCase(Promise.SAFE_PERMITS, violations.isEmpty(), () -> decision + " violates " + violations);
        if (!decision.isLoadBreakingOpening()) {
            report.addCase(Promise.TAGS, tagViolations.isEmpty(), () -> decision + " " + tagViolations);
        }
    }
}
