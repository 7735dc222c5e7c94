package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that the opening of a load-breaking device is refused or delayed only where the exception allows that. */
record OpeningCheck(RunHistory run, Report report) {
    private static final double BREAKER_OPERATING_SECONDS = 10;
    private static final double MOTOR_DRIVE_OPERATING_SECONDS = 30;
    private static final double SYNCHRONIZER_WAIT_SECONDS = 600;

    /** The default of {@code maxCommandDelayMs}, which replaces the deadline that IEC 104 lacks. */
    private static final double IEC_104_DELAY_SECONDS = 10;

    /** To be sure that a window has passed at the station, the service allows for a clock that is 2% fast. */
    private static final double CLOCK_RATE_FACTOR = 1.02;

    void checkOpenings() {
        Set<String> preemptedPermitIds = new HashSet<>();
        long lastOpeningVersion = -1;
        for (TimedDecision timed : run.clients().getTimedDecisions()) {
            RecordedDecision decision = timed.decision();
            checkPreemption(decision, lastOpeningVersion, preemptedPermitIds);
            if (decision.isLoadBreakingOpening()) {
                checkUnknownReadings(timed);
                decision.blockingPermitIds().forEach(permitId -> checkOperatingWindow(timed, permitId));
                lastOpeningVersion = decision.isAccepted() ? decision.version() : lastOpeningVersion;
            }
        }
    }

    /** Unknown readings may refuse an opening only through a conflict with a permit that was already dispatched. */
    private void checkUnknownReadings(TimedDecision timed) {
        RecordedDecision decision = timed.decision();
        if (!decision.uncertainReasonCodes().isEmpty()
                || run.proofs().isStale(decision.device().station(), timed)) {
            boolean hasDispatchedConflict = decision.blockingPermitIds().stream()
                    .anyMatch(
                            permitId -> findEarlierDispatch(permitId, decision).isPresent());
            report.addCase(
                    Promise.OPENING_EXCEPTION,
                    !decision.reasonCodes().contains("POSITION_UNKNOWN")
                            && decision.uncertainReasonCodes().stream()
                                    .allMatch(code -> code.equals("PERMIT_CONFLICT") && hasDispatchedConflict),
                    () -> decision + " was refused because of an unknown reading: " + decision.reasonCodes());
        }
    }

    private void checkOperatingWindow(TimedDecision opening, String permitId) {
        findEarlierDispatch(permitId, opening.decision()).ifPresent(dispatch -> {
            double ageSeconds = run.service().computeLeaderTimeNs(dispatch.latestNs(), opening.earliestNs()) / 1e9;
            boolean isSameDevice =
                    dispatch.decision().device().equals(opening.decision().device());
            report.addCase(
                    Promise.OPERATING_WINDOW,
                    !isSameDevice && ageSeconds <= computeWindowSeconds(dispatch.decision()),
                    () -> "%s was blocked by %s at least %.1f s after that dispatch"
                            .formatted(opening.decision(), dispatch.decision(), ageSeconds));
        });
    }

    /** Only an opening that was accepted after a permit can preempt it, and the permit then stays void. */
    private void checkPreemption(RecordedDecision decision, long lastOpeningVersion, Set<String> preemptedPermitIds) {
        PermitHistory permit = run.permits().get(decision.permitId());
        if (preemptedPermitIds.contains(decision.permitId())) {
            report.addCase(Promise.PREEMPTION, !decision.isAccepted(), () -> decision + " used a preempted permit");
        } else if (permit != null && decision.reasonCodes().contains("PERMIT_PREEMPTED")) {
            preemptedPermitIds.add(decision.permitId());
            report.addCase(
                    Promise.PREEMPTION,
                    lastOpeningVersion > permit.issue().decision().version(),
                    () -> decision + " was preempted, but no opening followed its permit");
        }
    }

    private Optional<TimedDecision> findEarlierDispatch(String permitId, RecordedDecision opening) {
        return Stream.ofNullable(run.permits().get(permitId))
                .flatMap(permit -> permit.dispatches().stream())
                .filter(dispatch -> dispatch.decision().version() < opening.version())
                .findFirst();
    }

    /** Only the station link carries a permit id, so a command that the field knows by none may have used IEC 104. */
    double computeWindowSeconds(RecordedDecision dispatch) {
        double deliverySeconds = ExecutionCheck.MAX_DELIVERY_NS / 1e9
                + (run.field().hasAccepted(dispatch.permitId()) ? 0 : IEC_104_DELAY_SECONDS);
        double operatingSeconds = dispatch.device().kind() == Grid.Kind.BREAKER
                ? BREAKER_OPERATING_SECONDS
                : MOTOR_DRIVE_OPERATING_SECONDS;
        return CLOCK_RATE_FACTOR
                * (deliverySeconds + operatingSeconds + (dispatch.isSynchronized() ? SYNCHRONIZER_WAIT_SECONDS : 0));
    }
}
