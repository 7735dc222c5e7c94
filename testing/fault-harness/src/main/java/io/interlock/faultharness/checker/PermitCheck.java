package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.AffectedNodes;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Checks that a permit is dispatched at most once, and not after its cancellation, its expiry or a section change. */
final class PermitCheck {
    private static final long PERMIT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(30);
    private static final Set<Value> KNOWN_VALUES = Set.of(Value.ON, Value.OFF);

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
                checkDispatch(permit.issue(), timed);
            }
        }
    }

    private void checkDispatch(TimedDecision issue, TimedDecision timed) {
        long issuedNs = issue.latestNs();
        RecordedDecision decision = timed.decision();
        long ageNs = timed.earliestNs() - issuedNs;
        if (ageNs > PERMIT_LIFETIME_NS) {
            report.addCase(
                    Promise.EXPIRY,
                    !decision.isAccepted(),
                    () -> "%s used a permit that was %.3f s old".formatted(decision, ageNs / 1e9));
        }
        Set<Integer> nodes = run.grid().findTerminalSectionNodes(decision.device());
        findChangedPoint(nodes, issue, timed)
                .ifPresent(point -> report.addCase(
                        Promise.SECTION_CHANGE,
                        !decision.isAccepted(),
                        () -> decision + " followed a change of " + point.id()));
        Set<Integer> remoteNodes = new HashSet<>(findAffectedNodes(issue));
        remoteNodes.addAll(findAffectedNodes(timed));
        remoteNodes.removeAll(nodes);
        findChangedPoint(remoteNodes, issue, timed)
                .ifPresent(point -> report.addCase(
                        Promise.REMOTE_SECTION_CHANGE,
                        !decision.isAccepted(),
                        () -> decision + " followed a change of " + point.id() + " in a section beyond its terminals"));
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

    private Set<Integer> findAffectedNodes(TimedDecision timed) {
        RecordedDecision decision = timed.decision();
        return new AffectedNodes(
                        run.createKnownWorld(timed),
                        run.createCertainWorld(timed),
                        decision.device(),
                        decision.isClose())
                .findNodes();
    }

    /** A point that was unknown from {@code issue} to {@code dispatch} changes no section, whatever its contact does. */
    private Optional<Grid.Point> findChangedPoint(Set<Integer> nodes, TimedDecision issue, TimedDecision dispatch) {
        long lastChangeNs = dispatch.earliestNs() - FieldHistory.MAX_READING_AGE_NS;
        return run.grid().findAttachedPoints(nodes).stream()
                .filter(point -> run.field().hasSentChange(point, issue.latestNs(), lastChangeNs)
                        && wasKnown(point, issue, dispatch))
                .findFirst();
    }

    /** Returns whether the record proves that the service knew {@code point} at some time from {@code issue} to {@code dispatch}. */
    private boolean wasKnown(Grid.Point point, TimedDecision issue, TimedDecision dispatch) {
        // A permit proves that its own station was fresh, except that of an opening.
        boolean isPermitStation = !issue.decision().isLoadBreakingOpening()
                && point.station().equals(issue.decision().device().station());
        if (isPermitStation && !run.field().mayHaveStayedUnknown(point, issue.latestNs(), dispatch.earliestNs())) {
            return true;
        }
        boolean wasFreshAtIssue =
                isPermitStation || run.service().findFreshStations(issue).test(point.station());
        return (wasFreshAtIssue
                        && run.field()
                                .findSettledReport(point, issue.earliestNs(), issue.latestNs())
                                .filter(KNOWN_VALUES::contains)
                                .isPresent())
                || run.findProofOfReading(point, KNOWN_VALUES, issue.latestNs(), dispatch.earliestNs())
                        .filter(sample -> sample.receiveNs() <= dispatch.earliestNs())
                        .isPresent();
    }
}
