package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.grid.World;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks that the opening of a load-breaking device is refused where it harms a moving disconnector or a crew. */
final class OpeningHazardCheck {
    /** No command on a disconnector has a shorter operating window. */
    private static final long MIN_WINDOW_NS = TimeUnit.SECONDS.toNanos(30);

    private final RunHistory run;
    private final Report report;
    private final Map<String, List<Grid.Point>> disconnectorsByStation;
    private final Map<String, List<TimedDecision>> disconnectorDispatchesByStation;

    OpeningHazardCheck(RunHistory run, Report report) {
        this.run = run;
        this.report = report;
        disconnectorsByStation = run.grid().listPoints().stream()
                .filter(point -> point.kind() == Grid.Kind.DISCONNECTOR)
                .collect(Collectors.groupingBy(Grid.Point::station));
        disconnectorDispatchesByStation = run.clients().getTimedDecisions().stream()
                .filter(timed -> timed.decision().isDispatched()
                        && timed.decision().device().kind() == Grid.Kind.DISCONNECTOR)
                .collect(
                        Collectors.groupingBy(timed -> timed.decision().device().station()));
    }

    void checkOpenings() {
        run.clients().getTimedDecisions().parallelStream()
                .filter(timed -> timed.decision().isLoadBreakingOpening())
                .forEach(opening -> {
                    checkKnownReadings(opening);
                    disconnectorDispatchesByStation
                            .getOrDefault(opening.decision().device().station(), List.of())
                            .stream()
                            .filter(dispatch -> isUnderWay(dispatch, opening))
                            .forEach(dispatch -> checkRetainedReadings(opening, dispatch));
                });
    }

    /** These rules refuse an opening only on known readings, so only stations that were evidently fresh count. */
    private void checkKnownReadings(TimedDecision opening) {
        RecordedDecision decision = opening.decision();
        Predicate<String> isFresh = run.service().findFreshStations(opening);
        long startNs = opening.earliestNs() - FieldHistory.MAX_READING_AGE_NS;
        World world = run.tags()
                .createWorld(
                        point -> isFresh.test(point.station())
                                ? findConstantValue(point, startNs, opening)
                                : Value.UNKNOWN,
                        opening.earliestNs(),
                        opening.latestNs());
        if (world.values().apply(decision.device()) != Value.ON) {
            return;
        }
        SwitchingRules rules = new SwitchingRules(world, decision.device(), false);
        rules.findTagViolation()
                .ifPresent(violation ->
                        report.addCase(Promise.TAGS, !decision.isAccepted(), () -> decision + " " + violation));
        disconnectorsByStation.getOrDefault(decision.device().station(), List.of()).stream()
                .filter(disconnector -> run.field().isInTravel(disconnector, startNs, opening.latestNs()))
                .filter(rules::removesBypassOf)
                .findFirst()
                .ifPresent(disconnector -> report.addCase(
                        Promise.BYPASS_REMOVAL,
                        !decision.isAccepted() || !decision.overrideId().isEmpty(),
                        () -> decision + " removes the bypass of " + disconnector.id() + ", which reads in travel"));
    }

    private boolean isUnderWay(TimedDecision dispatch, TimedDecision opening) {
        return dispatch.decision().version() < opening.decision().version()
                && opening.latestNs() - dispatch.earliestNs() < MIN_WINDOW_NS
                && run.field()
                        .findEndTimeNs(dispatch.decision().permitId())
                        .filter(endNs -> endNs > opening.latestNs())
                        .isPresent();
    }

    /** A value that has not changed since the dispatch is current, retained or unknown, and so part of some world. */
    private void checkRetainedReadings(TimedDecision opening, TimedDecision dispatch) {
        RecordedDecision decision = opening.decision();
        long startNs = dispatch.earliestNs() - FieldHistory.MAX_READING_AGE_NS;
        World world = run.tags()
                .createWorld(point -> findConstantValue(point, startNs, opening), startNs, opening.latestNs());
        if (world.values().apply(decision.device()) == Value.ON
                && new SwitchingRules(world, decision.device(), false)
                        .removesBypassOf(dispatch.decision().device())) {
            report.addCase(
                    Promise.RETAINED_READINGS,
                    !decision.isAccepted(),
                    () -> decision + " endangers " + dispatch.decision() + ", which was under way");
        }
    }

    private Value findConstantValue(Grid.Point point, long startNs, TimedDecision opening) {
        return run.field()
                .findConstantReport(point, startNs, opening.latestNs())
                .orElse(Value.UNKNOWN);
    }
}
