package io.interlock.archive;

import static io.interlock.core.Ranges.checkRange;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.http.JournalRecord;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A search of the journal, in log order. A null filter matches everything.
 *
 * @param kinds empty for all
 * @param fromTimeMs the inclusive start, in Unix milliseconds
 * @param toTimeMs the exclusive end
 * @param fromVersion inclusive
 * @param toVersion inclusive
 * @param devices empty for all; otherwise a record must name one of them
 * @param cursor the {@code nextCursor} of the previous page
 */
public record JournalQuery(
        Set<JournalRecord.Kind> kinds,
        @Nullable String event,
        @Nullable Long fromTimeMs,
        @Nullable Long toTimeMs,
        @Nullable Long fromVersion,
        @Nullable Long toVersion,
        @Nullable String station,
        Set<String> devices,
        @Nullable String user,
        boolean isOldestFirst,
        int limit,
        @Nullable String cursor) {
    public static final JournalQuery ALL = new JournalQuery(
            Set.of(), null, null, null, null, null, null, Set.of(), null, true, DecisionQuery.MAX_LIMIT, null);

    public JournalQuery {
        event = event == null ? null : JournalEvent.parseName(event);
        kinds = kinds.isEmpty() && JournalEvent.TRIPPED.name().equals(event)
                ? Set.of(JournalRecord.Kind.MOVEMENT)
                : kinds;
        checkRange("limit", limit, 1, DecisionQuery.MAX_LIMIT);
        if (cursor != null && !cursor.matches("\\d{1,18}-\\d{1,9}")) {
            throw new InvalidInputException("cursor is not the nextCursor of an earlier page");
        }
    }

    public JournalQuery withCursor(String newCursor) {
        return new JournalQuery(
                kinds,
                event,
                fromTimeMs,
                toTimeMs,
                fromVersion,
                toVersion,
                station,
                devices,
                user,
                isOldestFirst,
                limit,
                newCursor);
    }

    boolean includesKind(JournalRecord.Kind kind) {
        return kinds.isEmpty() || kinds.contains(kind);
    }

    boolean selectsTrips() {
        return JournalEvent.TRIPPED.name().equals(event);
    }

    /** If this query {@link #selectsTrips}, the caller omits the other movements. */
    boolean matchesRecord(JournalRecord record) {
        return includesKind(record.kind())
                && (event == null
                        || event.equals(record.event())
                        || (selectsTrips() && record.kind() == JournalRecord.Kind.MOVEMENT))
                && (fromTimeMs == null || record.wallTimeMs() >= fromTimeMs)
                && (toTimeMs == null || record.wallTimeMs() < toTimeMs)
                && (station == null || record.stations().contains(station))
                && (devices.isEmpty() || record.devices().stream().anyMatch(devices::contains))
                && (user == null || user.equals(record.user()));
    }
}
