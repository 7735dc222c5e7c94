package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one further trip would cause after a command, schedule or plan. It refuses nothing.
 *
 * @param trippedBranch the id of the line or transformer that trips; null if the risk stands for several
 * @param loads for SINGLE_FEED, the ids of the loads that would lose their supply
 * @param overloadedBranch for OVERLOAD_AFTER_TRIP, the id of the branch that would carry {@code loadingPercent} of its rating
 */
public record Risk(
        Kind kind,
        String message,
        @Nullable String trippedBranch,
        List<String> loads,
        @Nullable String overloadedBranch,
        @Nullable Double loadingPercent) {
    /** The consequence of the trip. */
    public enum Kind {
        SINGLE_FEED,
        OVERLOAD_AFTER_TRIP,
        /** Never sent: the client's substitute for a code that is newer than itself. */
        UNRECOGNIZED
    }
}
