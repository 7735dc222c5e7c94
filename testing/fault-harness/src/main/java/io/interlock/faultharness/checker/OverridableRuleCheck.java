package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.grid.World;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that a command which violates an overridable rule is refused, unless its permit consumed an override. */
record OverridableRuleCheck(RunHistory run, Report report) {
    void checkDecisions() {
        Map<Grid.Point, List<TimedDecision>> dispatchesByDevice = run.clients().getTimedDecisions().stream()
                .filter(timed -> timed.decision().isDispatched())
                .collect(Collectors.groupingBy(timed -> timed.decision().device()));
        run.clients().getTimedDecisions().parallelStream().forEach(timed -> {
            RecordedDecision decision = timed.decision();
            (decision.isLoadBreakingOpening() ? findOpeningViolation(timed, dispatchesByDevice) : findViolation(timed))
                    .ifPresent(rule -> report.addCase(
                            Promise.OVERRIDABLE_RULES,
                            !decision.isAccepted() || !decision.overrideId().isEmpty(),
                            () -> decision + " violates " + rule + " without an override"));
        });
    }

    /** An opening rule counts only if it is violated for every value of the unknown readings. */
    private Optional<String> findOpeningViolation(
            TimedDecision opening, Map<Grid.Point, List<TimedDecision>> dispatchesByDevice) {
        World world = run.createKnownWorld(
                opening,
                point -> run.field().hasTripped(point, run.startNs(), opening.latestNs())
                        && dispatchesByDevice.getOrDefault(point, List.of()).stream()
                                .anyMatch(dispatch -> mayBePendingAfterATrip(dispatch, opening)));
        return world.values().apply(opening.decision().device()) == Value.ON
                ? new SwitchingRules(world, opening.decision().device(), false).findOverridableViolation()
                : Optional.empty();
    }

    /** Without a termination, a command can still move a switch that has since tripped. That switch reads COMMAND_PENDING. */
    private boolean mayBePendingAfterATrip(TimedDecision dispatch, TimedDecision opening) {
        Grid.Point device = dispatch.decision().device();
        return dispatch.decision().version() < opening.decision().version()
                && run.field().omitsTermination(device.station())
                && run.service().computeLeaderTimeNs(dispatch.latestNs(), opening.earliestNs()) / 1e9
                        <= new OpeningCheck(run, report).computeWindowSeconds(dispatch.decision())
                && run.field()
                        .hasTrippedTo(
                                device, !dispatch.decision().isClose(), dispatch.earliestNs(), opening.latestNs());
    }

    private Optional<String> findViolation(TimedDecision timed) {
        DecisionView view = new DecisionView(run, timed, Map.of());
        return Arrays.stream(DecisionView.Assumption.values())
                .flatMap(assumption -> view.createRules(assumption).findOverridableViolation().stream())
                .findFirst();
    }
}
