package io.interlock.core.decider.concurrent;

import io.interlock.core.api.Submission;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import org.jspecify.annotations.Nullable;

/** The result of {@link ConcurrentChecker#checkRequest}. */
public sealed interface CheckResult permits CheckResult.Completed, CheckResult.Blocked, CheckResult.Unloggable {
    /** A request that was decided on one version, and can be decided again on a later one without any search. */
    sealed interface Completed extends CheckResult permits CheckedRequest, CheckedTag {
        Submission getSubmission();

        /**
         * Returns the answer to log after {@code state}, or null if the request must be checked again. It throws {@link
         * io.interlock.core.api.RejectedException} if {@code state} rejects the request.
         *
         * @param recentEntries must end with the last entry of {@code state}
         */
        EntryContent.@Nullable Answer validateAnswer(
                InterlockState state, RecentEntries recentEntries, long logTimeMs, long wallTimeMs);
    }

    /** The verdict depends on a pending command with a number below {@code sequence}, so the check must be repeated after those. */
    record Blocked(long sequence) implements CheckResult {}

    /**
     * The format level has no entry for a check of an earlier version, so the request must be checked again on the latest one.
     * That check finds this one's proofs in the cache, and the indexes of its context almost current.
     */
    record Unloggable() implements CheckResult {}
}
