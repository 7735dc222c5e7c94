package io.interlock.archive;

import static io.interlock.core.Ranges.checkRange;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A search for decisions, newest first: by wall time with a time filter, and otherwise in log order. A null filter
 * matches everything.
 *
 * @param fromTimeMs the inclusive start, in Unix milliseconds
 * @param toTimeMs the exclusive end
 * @param cursor the {@code nextCursor} of the previous page
 */
public record DecisionQuery(
        @Nullable Long fromTimeMs,
        @Nullable Long toTimeMs,
        @Nullable String user,
        @Nullable String station,
        @Nullable String device,
        @Nullable Outcome outcome,
        int limit,
        @Nullable String cursor) {
    public static final int MAX_LIMIT = 1_000;
    public static final DecisionQuery ALL = new DecisionQuery(null, null, null, null, null, null, MAX_LIMIT, null);

    public DecisionQuery {
        checkRange("limit", limit, 1, MAX_LIMIT);
        if (cursor != null && !cursor.matches("[0-9a-f]{32}")) {
            throw new InvalidInputException("cursor is not the nextCursor of an earlier page");
        }
    }

    public DecisionQuery withCursor(String newCursor) {
        return new DecisionQuery(fromTimeMs, toTimeMs, user, station, device, outcome, limit, newCursor);
    }

    boolean matchesFilters(Decision decision) {
        return (user == null || user.equals(decision.user()))
                && (station == null || station.equals(decision.station()))
                && (device == null || device.equals(decision.device()))
                && (outcome == null || outcome == decision.outcome());
    }
}
