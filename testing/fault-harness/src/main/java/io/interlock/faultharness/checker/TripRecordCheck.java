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
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares the recorded openings of breakers, and the causes of all movements, with the field. */
final class TripRecordCheck {
    /** The operating window of a breaker over IEC 104, with the age of the station's clock. */
    private static final long MAX_WINDOW_NS = TimeUnit.SECONDS.toNanos(25);

    /** A station that hides travel terminates a command negatively after 200 ms, and the opening then counts as a trip. */
    private static final long MAX_BREAKER_TIME_NS = TimeUnit.MILLISECONDS.toNanos(150);

    private final RunHistory run;
    private final Report report;
    private final NavigableMap<Long, TimedDecision> decisionsByVersion = new TreeMap<>();
    private final Map<Grid.Point, List<FieldHistory.Movement>> commandsByDevice;
    private long tripCount;
    private long recordedTripCount;

    TripRecordCheck(RunHistory run, Report report) {
        this.run = run;
        this.report = report;
        commandsByDevice =
                run.field().listMovements().stream().collect(Collectors.groupingBy(FieldHistory.Movement::device));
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
            boolean isTrip = run.field().hasTripped(breaker, timeNs, timeNs);
            tripCount += isTrip ? 1 : 0;
            long closeNs = index == 0 ? Long.MIN_VALUE : changeTimesNs.get(index - 1);
            long recloseNs = index + 1 == changeTimesNs.size() ? Long.MAX_VALUE : changeTimesNs.get(index + 1);
            Optional<LinkSample> proof = run.findProofOfReading(breaker, Set.of(Value.ON), closeNs, timeNs)
                    .flatMap(closed -> run.findProofOfReading(breaker, Set.of(Value.OFF), timeNs, recloseNs));
            if (proof.isPresent() && isTrip) {
                checkTrip(breaker, timeNs, proof.get().receiveNs());
            } else if (proof.isPresent()
                    && isAttributable(breaker, timeNs, proof.get().receiveNs())) {
                checkCommandedOpening(breaker, timeNs, proof.get().receiveNs());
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

    private void checkTrip(Grid.Point breaker, long tripNs, long knownNs) {
        report.addCase(
                Promise.TRIP_RECORDS,
                hasRecordedOpening(
                        breaker,
                        tripNs,
                        knownNs,
                        movement -> movement.isUncommanded() || mayHaveCausedOpening(movement, tripNs)),
                () -> "the trip of " + breaker.id() + " at " + tripNs + " ns is missing, or attributed to a permit");
    }

    private void checkCommandedOpening(Grid.Point breaker, long openingNs, long knownNs) {
        report.addCase(
                Promise.COMMAND_RECORDS,
                hasRecordedOpening(
                        breaker,
                        openingNs,
                        knownNs,
                        movement -> !movement.permitId().isEmpty()),
                () -> "the commanded opening of " + breaker.id() + " at " + openingNs
                        + " ns is missing, or recorded as a trip");
    }

    /** Returns whether the station accepted a command while {@code breaker} read closed, and the service saw all of it in order. */
    private boolean isAttributable(Grid.Point breaker, long openingNs, long knownNs) {
        FieldHistory.Movement command = commandsByDevice.getOrDefault(breaker, List.of()).stream()
                .filter(movement ->
                        !movement.isClose() && movement.startNs() <= openingNs && openingNs <= movement.endNs())
                .findFirst()
                .orElse(null);
        if (command == null || openingNs - command.acceptedNs() > MAX_BREAKER_TIME_NS) {
            return false;
        }
        long startNs = command.acceptedNs() - FieldHistory.MAX_READING_AGE_NS;
        return run.field()
                        .findSettledReport(breaker, command.acceptedNs(), command.acceptedNs())
                        .equals(Optional.of(Value.ON))
                && !run.field().hidesAcceptance(breaker.station())
                && !run.field().hasNewConnection(breaker.station(), startNs, knownNs)
                && run.service().isStreamUninterrupted(breaker.station(), startNs, knownNs);
    }

    /** Returns whether an opening with {@code hasCause} was, or may have been, recorded between the two times. */
    private boolean hasRecordedOpening(
            Grid.Point breaker, long openingNs, long knownNs, Predicate<RecordedMovement> hasCause) {
        return run.movements().listMovements(breaker).stream().anyMatch(movement -> {
            Map.Entry<Long, TimedDecision> before = decisionsByVersion.lowerEntry(movement.version());
            Map.Entry<Long, TimedDecision> after = decisionsByVersion.ceilingEntry(movement.version());
            if (after != null && after.getValue().latestNs() < openingNs) {
                return false;
            }
            return movement.omittedCount() > 0
                    || ((before == null || before.getValue().earliestNs() <= knownNs)
                            && !movement.isClose()
                            && hasCause.test(movement));
        });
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
