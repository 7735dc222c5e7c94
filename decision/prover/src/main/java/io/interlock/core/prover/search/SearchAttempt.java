package io.interlock.core.prover.search;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How much the state thread may search in one attempt to decide a request. See journal/two-tiers.md. */
public final class SearchAttempt {
    /** About 4 ms. A worker's search and the attempt with its hints together cost more than finishing such a request. */
    private static final long STEP_LIMIT = 40_000;

    /** For the searches whose hints are outdated, while a worker can still repeat them. */
    private static final long OUTDATED_HINT_STEP_LIMIT = 10_000;

    /** Limits all work, that of the kernel and the texts included. */
    public static final SearchAttempt FIRST = new SearchAttempt(null, false, Integer.MAX_VALUE);

    private final @Nullable SearchHints hints;
    private final boolean isLast;
    private final int totalStepLimit;

    private SearchAttempt(@Nullable SearchHints hints, boolean isLast, int totalStepLimit) {
        this.totalStepLimit = totalStepLimit;
        this.hints = hints;
        this.isLast = isLast;
    }

    /** Limits only the searches that {@code hints} do not answer. If {@code isLast}, those may stay undecided. */
    public static SearchAttempt withHints(SearchHints hints, boolean isLast) {
        return new SearchAttempt(hints, isLast, Integer.MAX_VALUE);
    }

    /** Returns a last attempt that leaves every claim undecided once all its work exceeds {@code totalStepLimit}. */
    public static SearchAttempt createLimitedLast(SearchHints hints, int totalStepLimit) {
        return new SearchAttempt(hints, true, totalStepLimit);
    }

    /** Returns the result of {@code check} on {@code workspace}, or null if it needs a worker. Never null in a last attempt. */
    public <T> @Nullable T runCheck(Workspace workspace, Supplier<T> check) {
        try {
            return hints == null
                    ? workspace.getWorkMeter().runWithin(STEP_LIMIT, check)
                    : workspace.runWith(
                            new HintedSolver(
                                    hints,
                                    isLast ? STEP_LIMIT : OUTDATED_HINT_STEP_LIMIT,
                                    isLast,
                                    workspace.getStepCount() + totalStepLimit),
                            Long.MAX_VALUE,
                            check);
        } catch (WorkMeter.LimitExceededException | HintedSolver.MissingHintException e) {
            return null;
        }
    }
}
