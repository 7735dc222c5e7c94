package io.interlock.archive;

import io.interlock.core.InvalidInputException;
import io.interlock.core.Ranges;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Selects a page of the movements or observations of one switch, one station or, with neither, the grid. */
public record SwitchEventQuery(
        @Nullable String station,
        @Nullable String device,
        int limit,
        @Nullable String cursor) {
    private static final Pattern CURSOR_PATTERN = Pattern.compile("\\d{1,18}-\\d{1,9}");

    public SwitchEventQuery {
        Ranges.checkRange("limit", limit, 1, DecisionQuery.MAX_LIMIT);
        if (cursor != null && !CURSOR_PATTERN.matcher(cursor).matches()) {
            throw new InvalidInputException("cursor is '" + cursor + "', expected the nextCursor of a page");
        }
    }
}
