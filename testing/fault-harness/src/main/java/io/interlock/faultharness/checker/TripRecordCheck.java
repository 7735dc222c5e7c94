package io.interlock.faultharness.checker;

import io.interlock.faultharness.checker.MovementHistory.RecordedMovement;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.RecordedObservation.LinkSample;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Compares the recorded openings of breakers, and the causes of all movements, with the field. */
final class TripRecordCheck {
    /** The operating window of a breaker over IEC 104, with the age of the station's clock. */
    private static final long MAX_WINDOW_NS = TimeUnit.SECONDS.toNanos(25);

    private final RunHistory run;
    private final Report report;
    private final NavigableMap<Long, TimedDecision> decisionsByVersion = new TreeMap<>();
    private long tripCount;
    private long recordedTripCount;

    TripRecordCheck(RunHistory run, Report report) {
        this.run = run;
        this.report = report;
        run.clients()
                .getTimedDecisions()
                .forEach(timed -> decisionsByVersion.put(timed.decision().version(), timed));
    }

    void checkTrips() {
        if (!run.movements().isRecorded()) {
            return;
        }
        for (Grid.Point device : run.grid().listPoints()) {
            checkPermits(device);
            if (device.kind() == Grid.Kind.BREAKER) {
                checkBreaker(device);
            }
        }
        report.addNote("Trips in the field: " + tripCount + "; openings recorded as trips: " + recordedTripCount);
    }

    private void checkPermits(Grid.Point device) {
        Set<String> usedPermitIds = new HashSet<>();
        for (RecordedMovement movement : run.movements().listMovements(device)) {
            if (!movement.permitId().isEmpty()) {
                boolean hasDispatch = findDispatch(movement)
                        .map(TimedDecision::decision)
                        .filter(decision -> decision.device().equals(device)
                                && decision.isClose() == movement.isClose()
                                && decision.version() < movement.version())
                        .isPresent();
                report.addCase(
                        Promise.TRIP_RECORDS,
                        usedPermitIds.add(movement.permitId()) && hasDispatch,
                        () -> movement + " of " + device.id() + " has no dispatch of its own");
            }
        }
    }

    private void checkBreaker(Grid.Point breaker) {
        List<Long> changeTimesNs = run.field().listContactChangeTimesNs(breaker);
        int openingCount = 0;
        for (int index = 0; index < changeTimesNs.size(); index++) {
            long timeNs = changeTimesNs.get(index);
            if (run.field().getTrueValue(breaker, timeNs) == Value.ON) {
                continue;
            }
            openingCount++;
            if (run.field().hasTripped(breaker, timeNs, timeNs)) {
                tripCount++;
                long closeNs = index == 0 ? Long.MIN_VALUE : changeTimesNs.get(index - 1);
                long recloseNs = index + 1 == changeTimesNs.size() ? Long.MAX_VALUE : changeTimesNs.get(index + 1);
                if (findProofOfReading(breaker, Value.ON, closeNs, timeNs).isPresent()) {
                    findProofOfReading(breaker, Value.OFF, timeNs, recloseNs)
                            .ifPresent(sample -> checkTrip(breaker, timeNs, sample.receiveNs()));
                }
            }
        }
        List<RecordedMovement> openings = run.movements().listMovements(breaker).stream()
                .filter(movement -> !movement.isClose())
                .toList();
        recordedTripCount +=
                openings.stream().filter(RecordedMovement::isUncommanded).count();
        int excessCount = openings.size() - openingCount;
        if (!openings.isEmpty()) {
            report.addCase(
                    Promise.TRIP_RECORDS,
                    excessCount <= 0,
                    () -> breaker.id() + " has " + excessCount + " more recorded openings than the field");
        }
    }

    /** Returns the first sample between the two times at which the service must have read {@code value}. */
    private Optional<LinkSample> findProofOfReading(Grid.Point breaker, Value value, long startNs, long endNs) {
        return run.service()
                .listFreshSamples(breaker.station(), startNs, endNs)
                .filter(sample -> {
                    long oldestNs = sample.sendNs() - run.field().getMaxReportDelayNs(breaker.station());
                    return run.field()
                            .findConstantReport(breaker, oldestNs, sample.receiveNs())
                            .equals(Optional.of(value));
                })
                .findFirst();
    }

    private void checkTrip(Grid.Point breaker, long tripNs, long knownNs) {
        boolean isRecorded = run.movements().listMovements(breaker).stream().anyMatch(movement -> {
            Map.Entry<Long, TimedDecision> before = decisionsByVersion.lowerEntry(movement.version());
            Map.Entry<Long, TimedDecision> after = decisionsByVersion.ceilingEntry(movement.version());
            if (after != null && after.getValue().latestNs() < tripNs) {
                return false;
            }
            return movement.omittedCount() > 0
                    || ((before == null || before.getValue().earliestNs() <= knownNs)
                            && !movement.isClose()
                            && (movement.isUncommanded() || mayHaveCausedOpening(movement, tripNs)));
        });
        report.addCase(
                Promise.TRIP_RECORDS,
                isRecorded,
                () -> "the trip of " + breaker.id() + " at " + tripNs + " ns is missing, or attributed to a permit");
    }

    /** Nothing tells a trip from a command that can act. IEC 104 has no permit id, and its events can be overtaken. */
    private boolean mayHaveCausedOpening(RecordedMovement movement, long tripNs) {
        return findDispatch(movement)
                .filter(dispatch -> tripNs
                                >= run.field()
                                        .findAcceptTimeNs(movement.permitId())
                                        .orElse(dispatch.earliestNs() - FieldHistory.MAX_READING_AGE_NS)
                        && run.service().computeLeaderTimeNs(dispatch.latestNs(), tripNs) <= MAX_WINDOW_NS)
                .isPresent();
    }

    private Optional<TimedDecision> findDispatch(RecordedMovement movement) {
        return Optional.ofNullable(run.permits().get(movement.permitId()))
                .flatMap(permit -> permit.dispatches().stream().findFirst());
    }
}
