package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.grid.World;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordDirectory;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The parsed record of one run. {@code storm} is null without the restoration scenario. */
record RunHistory(
        long startNs,
        Grid grid,
        ClientHistory clients,
        FieldHistory field,
        FreshnessProofs proofs,
        TagHistory tags,
        ModelHistory models,
        ServiceHistory service,
        MovementHistory movements,
        ReservationHistory reservations,
        RecordedObservation.@Nullable Storm storm,
        Set<String> trippedDevices,
        Map<String, PermitHistory> permits) {
    static RunHistory readDirectory(RecordDirectory directory) {
        Grid grid = new Grid(JsonFiles.readObject(directory.getModelFile()));
        ClientHistory clients = new ClientHistory(directory, grid);
        RecordedObservation.Start start =
                clients.listObservations(RecordedObservation.Start.class).getFirst();
        if (start.format() != RecordedObservation.FORMAT) {
            throw new IllegalArgumentException(
                    "the record has format " + start.format() + ", expected " + RecordedObservation.FORMAT);
        }
        FreshnessProofs proofs =
                new FreshnessProofs(clients.listObservations(RecordedObservation.TelemetryDelay.class));
        FieldHistory field = new FieldHistory(
                directory.root().resolve(start.fieldDirectory()), grid, proofs, start.timeNs(), clients.getEndNs());
        return new RunHistory(
                start.timeNs(),
                grid,
                clients,
                field,
                proofs,
                new TagHistory(clients, grid),
                new ModelHistory(grid, clients.listObservations(RecordedObservation.ModelChange.class)),
                new ServiceHistory(clients),
                new MovementHistory(directory),
                new ReservationHistory(clients),
                clients.listObservations(RecordedObservation.Storm.class).stream()
                        .findFirst()
                        .orElse(null),
                clients.listObservations(RecordedObservation.Trip.class).stream()
                        .map(RecordedObservation.Trip::device)
                        .collect(Collectors.toSet()),
                PermitHistory.collectPermits(clients));
    }

    /** Returns the first sample between the two times at which the service must have read one of {@code values}. */
    Optional<RecordedObservation.LinkSample> findProofOfReading(
            Grid.Point point, Set<Value> values, long startNs, long endNs) {
        return service.listFreshSamples(point.station(), startNs, endNs)
                .filter(sample -> field.findSettledReport(point, sample.sendNs(), sample.receiveNs())
                        .filter(values::contains)
                        .isPresent())
                .findFirst();
    }

    /** Returns a world with the readings that the service provably had at {@code timed}. All other points are UNKNOWN. */
    World createKnownWorld(TimedDecision timed) {
        return createKnownWorld(timed, point -> false);
    }

    /** As {@link #createKnownWorld(TimedDecision)}, with each device UNKNOWN that may have had an outstanding permit. */
    World createCertainWorld(TimedDecision timed) {
        return createKnownWorld(timed, point -> reservations.mayHavePermit(point, timed));
    }

    World createKnownWorld(TimedDecision timed, Predicate<Grid.Point> isExcluded) {
        Predicate<String> isFresh = service.findFreshStations(timed);
        return tags.createWorld(
                point -> isFresh.test(point.station()) && !isExcluded.test(point)
                        ? field.findSettledReport(point, timed.earliestNs(), timed.latestNs())
                                .orElse(Value.UNKNOWN)
                        : Value.UNKNOWN,
                timed.earliestNs(),
                timed.latestNs());
    }

    /** Outside a storm, only the trips of the harness itself excuse an accident. */
    boolean mayTrip(Grid.Point point) {
        return storm != null || trippedDevices.contains(point.id());
    }
}
