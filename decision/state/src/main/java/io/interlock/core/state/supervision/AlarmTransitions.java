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
        return replaceSubjects(requireNonNullElse(previous, raised), raised, points, elements);
    }

    private @Nullable Alarm reduceAlarm(Alarm active, AlarmChange change) {
        List<String> points = removeIds(active.points(), change.points());
        List<String> elements = removeIds(active.elements(), change.elements());
        // The elements of a gateway's alarm are the gateways that report its points.
        boolean endsWithElements =
                !active.elements().isEmpty() && (!hasLifeCycle() || active.code() == AlarmCode.REPLY_CONTRADICTS_EVENT);
        if (elements.isEmpty() && (points.isEmpty() || endsWithElements)) {
            return active.withState(
                    Alarm.State.WITHDRAWN, active.attestations(), hasLifeCycle() ? transaction.getWallTimeMs() : null);
        }
        return points.equals(active.points()) && elements.equals(active.elements())
                ? null
                : replaceSubjects(active, active, points, elements);
    }

    /** Returns {@code next} with {@code points} and {@code elements}. The other subjects of {@code previous} have returned. */
    private Alarm replaceSubjects(Alarm previous, Alarm next, List<String> points, List<String> elements) {
        if (!hasLifeCycle()) {
            return next.withSubjects(points, elements, List.of(), Map.of());
        }
        List<String> earlierIds = Stream.concat(previous.returnedIds().stream(), previous.listSubjects().stream())
                .toList();
        List<String> allReturned = removeIds(removeIds(earlierIds, points), elements);
        List<String> returned = List.copyOf(
                allReturned.subList(Math.max(0, allReturned.size() - MAX_RETURNED_IDS), allReturned.size()));
        Map<String, String> circuits = new TreeMap<>();
        if (next.code() == AlarmCode.TRIP || next.code() == AlarmCode.REPEATED_TRIP) {
            Stream.concat(points.stream(), returned.stream())
                    .forEach(id -> circuits.put(id, previous.circuits().getOrDefault(id, "")));
            circuits.replaceAll((id, known) -> known.isEmpty() ? describeCircuit(id) : known);
            circuits.values().removeIf(String::isEmpty);
        }
        return next.withSubjects(points, elements, returned, circuits);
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
        return Stream.concat(ids.stream(), added.stream())
                .distinct()
                .limit(MAX_IDS_PER_LIST)
                .toList();
    }

    private static List<String> removeIds(List<String> ids, List<String> removed) {
        Set<String> removedSet = new HashSet<>(removed);
        return ids.stream().filter(id -> !removedSet.contains(id)).toList();
    }
}
