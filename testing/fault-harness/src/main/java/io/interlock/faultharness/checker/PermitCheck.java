package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Checks that a permit is dispatched at most once, and not after its cancellation, its expiry or a section change. */
final class PermitCheck {
    private static final long PERMIT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(30);

    private final RunHistory run;
    private final Report report;
    private final List<RecordedObservation.ModelChange> modelChanges;

    PermitCheck(RunHistory run, Report report) {
        this.run = run;
        this.report = report;
        modelChanges = run.clients().listObservations(RecordedObservation.ModelChange.class);
    }

    void checkPermits() {
        run.permits()
                .forEach((id, permit) -> report.addCase(
                        Promise.SINGLE_USE,
                        permit.dispatches().size() <= (permit.isCancelled() ? 0 : 1),
                        () -> "permit %s has %d dispatches; cancelled: %b"
                                .formatted(id, permit.dispatches().size(), permit.isCancelled())));
        for (TimedDecision timed : run.clients().getTimedDecisions()) {
            PermitHistory permit = run.permits().get(timed.decision().permitId());
            if (permit != null && !permit.issue().equals(timed)) {
                checkDispatch(permit.issue().latestNs(), timed);
            }
        }
    }

    private void checkDispatch(long issuedNs, TimedDecision timed) {
        RecordedDecision decision = timed.decision();
        long ageNs = timed.earliestNs() - issuedNs;
        if (ageNs > PERMIT_LIFETIME_NS) {
            report.addCase(
                    Promise.EXPIRY,
                    !decision.isAccepted(),
                    () -> "%s used a permit that was %.3f s old".formatted(decision, ageNs / 1e9));
        }
        Set<Integer> nodes = run.grid().findTerminalSectionNodes(decision.device());
        findChangedPoint(decision, nodes, issuedNs, timed.earliestNs())
                .ifPresent(point -> report.addCase(
                        Promise.SECTION_CHANGE,
                        !decision.isAccepted(),
                        () -> decision + " followed a change of " + point.id()));
        for (RecordedObservation.ModelChange change : modelChanges) {
            if (issuedNs < change.startNs()
                    && change.endNs() < timed.earliestNs()
                    && nodes.contains(run.grid().getNodeIndex(change.node()))) {
                report.addCase(
                        Promise.MODEL_CHANGE,
                        !decision.isAccepted(),
                        () -> decision + " followed a model change at " + change.node());
            }
        }
    }

    /**
     * A station that was unknown throughout hides its changes. Only the device's own station was certainly known when
     * the permit was issued, and not even that one for the opening of a load-breaking device. There, a point hides its
     * changes only if the station's replies kept it unknown from the issue to the dispatch.
     */
    private Optional<Grid.Point> findChangedPoint(
            RecordedDecision decision, Set<Integer> nodes, long issuedNs, long dispatchNs) {
        if (decision.isLoadBreakingOpening()) {
            return Optional.empty();
        }
        return run.grid().findAttachedPoints(nodes).stream()
                .filter(point -> point.station().equals(decision.device().station())
                        && run.field().hasSentChange(point, issuedNs, dispatchNs - FieldHistory.MAX_READING_AGE_NS)
                        && !run.field().mayHaveStayedUnknown(point, issuedNs, dispatchNs))
                .findFirst();
    }
}
