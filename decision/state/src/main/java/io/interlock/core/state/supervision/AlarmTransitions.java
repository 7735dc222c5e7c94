package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.table.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the next value of an alarm from an {@link AlarmChange}, and bounds its size. */
record AlarmTransitions(GridModel model, Transaction transaction, Supplier<String> idSupplier) {
    private static final int MAX_IDS_PER_LIST = 1_000;
    private static final int MAX_RETURNED_IDS = 100;
    private static final int MAX_MESSAGE_CODE_POINTS = 1_000;
    private static final int MAX_CIRCUIT_CODE_POINTS = 200;

    /** {@code previous} is the listed alarm with the code and station of {@code change}. Returns null if nothing changes. */
    @Nullable
    Alarm applyChange(@Nullable Alarm previous, AlarmChange change) {
        Alarm active = previous != null && previous.state() == Alarm.State.ACTIVE ? previous : null;
        if (change.message() == null) {
            return active == null ? null : reduceAlarm(active, change);
        }
        String message = hasLifeCycle() ? truncateText(change.message(), MAX_MESSAGE_CODE_POINTS) : change.message();
        boolean isRepetition = active != null
                && !(hasLifeCycle() && change.code().isOccurrence())
                && active.message().equals(message)
                && active.points().containsAll(change.points())
                && active.elements().containsAll(change.elements());
        if (isRepetition) {
            return null;
        }
        String id = previous == null ? idSupplier.get() : previous.id();
        List<String> points = mergeIds(active == null ? List.of() : active.points(), change.points());
        List<String> elements = mergeIds(active == null ? List.of() : active.elements(), change.elements());
        long firstRaisedAtMs = previous == null
                ? transaction.getWallTimeMs()
                : requireNonNullElse(previous.firstRaisedAtWallTimeMs(), previous.raisedAtWallTimeMs());
        Alarm raised = new Alarm(
                id,
                change.code(),
                Alarm.State.ACTIVE,
                change.station(),
                points,
                elements,
                message,
                hasLifeCycle() ? transaction.getWallTimeMs() : firstRaisedAtMs,
                transaction.getVersion(),
                null,
                List.of(),
                hasLifeCycle() ? change.code().getPriority() : null,
                hasLifeCycle() ? firstRaisedAtMs : null,
                null,
                null,
                List.of(),
                Map.of());
        if (!hasLifeCycle()) {
            return raised;
        }
        // The subjects of an alarm that had returned to normal stay visible, because nobody has acknowledged them.
        Alarm base = requireNonNullElse(previous, raised);
        Alarm remaining = previous == null || active != null ? base : removeSubjects(base, List.of(), List.of());
        return raised.withSubjects(
                points,
                elements,
                removeIds(removeIds(remaining.returnedIds(), change.points()), change.elements()),
                addCircuits(remaining.circuits(), change, points));
    }

    private @Nullable Alarm reduceAlarm(Alarm active, AlarmChange change) {
        List<String> points = removeIds(active.points(), change.points());
        List<String> elements = removeIds(active.elements(), change.elements());
        // The elements of a gateway's alarm are the gateways that report its points.
        boolean endsWithElements = !active.elements().isEmpty()
                && (!hasLifeCycle() || active.code().isReportedByGateway());
        if (elements.isEmpty() && (points.isEmpty() || endsWithElements)) {
            return active.withState(
                    Alarm.State.WITHDRAWN, active.attestations(), hasLifeCycle() ? transaction.getWallTimeMs() : null);
        }
        return points.equals(active.points()) && elements.equals(active.elements())
                ? null
                : removeSubjects(active, points, elements);
    }

    /** Returns {@code alarm} with only {@code points} and {@code elements}. Its other subjects have returned to normal. */
    private Alarm removeSubjects(Alarm alarm, List<String> points, List<String> elements) {
        if (!hasLifeCycle()) {
            return alarm.withSubjects(points, elements, List.of(), Map.of());
        }
        List<String> allReturned = Stream.of(
                        alarm.returnedIds(), removeIds(alarm.points(), points), removeIds(alarm.elements(), elements))
                .flatMap(List::stream)
                .toList();
        int excessCount = Math.max(0, allReturned.size() - MAX_RETURNED_IDS);
        Map<String, String> circuits = alarm.circuits();
        if (excessCount > 0) {
            circuits = new TreeMap<>(circuits);
            allReturned.subList(0, excessCount).forEach(circuits::remove);
        }
        return alarm.withSubjects(
                points, elements, List.copyOf(allReturned.subList(excessCount, allReturned.size())), circuits);
    }

    /** Runs for each trip on the state thread, so it copies {@code circuits} only for a new breaker. */
    private Map<String, String> addCircuits(
            Map<String, String> circuits, AlarmChange change, List<String> listedPoints) {
        Map<String, String> extended = circuits;
        if (change.code() == AlarmCode.TRIP || change.code() == AlarmCode.REPEATED_TRIP) {
            for (String id : change.points()) {
                String circuit = circuits.containsKey(id) || !listedPoints.contains(id) ? "" : describeCircuit(id);
                if (!circuit.isEmpty()) {
                    extended = new TreeMap<>(extended);
                    extended.put(id, circuit);
                }
            }
        }
        return extended;
    }

    private String describeCircuit(String breakerId) {
        int breaker = model.getPoints().findIndex(breakerId);
        return breaker == IdIndex.ABSENT || !model.isSwitch(breaker)
                ? ""
                : truncateText(Circuits.describeCircuit(model, breaker), MAX_CIRCUIT_CODE_POINTS);
    }

    private boolean hasLifeCycle() {
        return transaction.getFormatLevel() >= Alarm.LIFE_CYCLE_LEVEL;
    }

    private static String truncateText(String text, int maxCodePoints) {
        return text.codePointCount(0, text.length()) <= maxCodePoints
                ? text
                : text.substring(0, text.offsetByCodePoints(0, maxCodePoints - 1)) + "…";
    }

    private static List<String> mergeIds(List<String> ids, List<String> added) {
        if (added.isEmpty() || (added.size() == 1 && ids.contains(added.getFirst()))) {
            return ids;
        }
        return Stream.concat(ids.stream(), added.stream())
                .distinct()
                .limit(MAX_IDS_PER_LIST)
                .toList();
    }

    private static List<String> removeIds(List<String> ids, List<String> removed) {
        if (ids.isEmpty() || removed.isEmpty()) {
            return ids;
        }
        Set<String> removedSet = new HashSet<>(removed);
        return ids.stream().filter(id -> !removedSet.contains(id)).toList();
    }
}
