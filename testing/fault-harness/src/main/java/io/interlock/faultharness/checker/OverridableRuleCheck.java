package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.SwitchingRules;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.grid.World;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/** Checks that a command which violates an overridable rule is refused, unless its permit consumed an override. */
record OverridableRuleCheck(RunHistory run, Report report) {
    void checkDecisions() {
        run.clients().getTimedDecisions().parallelStream().forEach(timed -> {
            RecordedDecision decision = timed.decision();
            (decision.isLoadBreakingOpening() ? findOpeningViolation(timed) : findViolation(timed))
                    .ifPresent(rule -> report.addCase(
                            Promise.OVERRIDABLE_RULES,
                            !decision.isAccepted() || !decision.overrideId().isEmpty(),
                            () -> decision + " violates " + rule + " without an override"));
        });
    }

    /** An opening rule counts only if it is violated for every value of the unknown readings. */
    private Optional<String> findOpeningViolation(TimedDecision opening) {
        World world = run.createKnownWorld(opening);
        return world.values().apply(opening.decision().device()) == Value.ON
                ? new SwitchingRules(world, opening.decision().device(), false).findOverridableViolation()
                : Optional.empty();
    }

    private Optional<String> findViolation(TimedDecision timed) {
        DecisionView view = new DecisionView(run, timed, Map.of());
        return Arrays.stream(DecisionView.Assumption.values())
                .flatMap(assumption -> view.createRules(assumption).findOverridableViolation().stream())
                .findFirst();
    }
}
