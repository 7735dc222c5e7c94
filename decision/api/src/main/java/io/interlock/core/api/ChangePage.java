package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of the ended administrative changes, the latest first. */
public record ChangePage(
        List<EndedChange> changes, @Nullable String nextCursor) {
    /** A change that was applied, was rejected or lapsed at {@code wallTimeMs}. */
    public record EndedChange(long wallTimeMs, AdminChange change) {}
}
