package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Submission;
import io.interlock.core.prover.SearchAttempt;
import io.interlock.core.prover.SearchHints;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.workers.StateWorkers;
import io.interlock.transport.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second tier: the requests that exceeded the work limit of the state thread. A worker searches on its own state,
 * and the state thread then decides on the current one with those results as hints. Used on the state thread.
 */
final class HardRequests {
    private static final Logger LOGGER = LoggerFactory.getLogger(HardRequests.class);

    /** From the arrival of a request to its last attempt. It leaves time for a commit within the 250 ms. */
    static final long MAX_SEARCH_TIME_MS = 180;

    /** A search is repeated if the state has changed under its results. */
    private static final int MAX_SEARCH_COUNT = 4;

    private final ReplicaContext context;
    private final StateWorkers workers;
    private final BiPredicate<QueuedRequest, SearchAttempt> decider;
    private final Consumer<QueuedRequest> repetitionHandler;
    private final Map<Submission, Search> searchBySubmission = new HashMap<>();

    private static final class Search {
        final QueuedRequest request;
        final List<QueuedRequest> repetitions = new ArrayList<>();
        SearchHints hints = SearchHints.NONE;
        Cancellable timeout = () -> {};
        int searchCount;
        volatile boolean isDone;

        Search(QueuedRequest request) {
            this.request = request;
        }
    }

    /**
     * Creates the tier for one term.
     *
     * @param decider makes an attempt, and returns whether the request is answered
     * @param repetitionHandler receives the retries of a request once that is answered
     */
    HardRequests(
            ReplicaContext context,
            StateWorkers workers,
            BiPredicate<QueuedRequest, SearchAttempt> decider,
            Consumer<QueuedRequest> repetitionHandler) {
        this.context = context;
        this.workers = workers;
        this.decider = decider;
        this.repetitionHandler = repetitionHandler;
    }

    /** Returns true, and keeps {@code request} for later, if it repeats one whose search is running. */
    boolean deferRepetition(QueuedRequest request) {
        Search search = searchBySubmission.isEmpty() ? null : searchBySubmission.get(request.submission());
        return search != null && search.repetitions.add(request);
    }

    /** Starts the search for {@code request}, whose first attempt has failed at {@code logTimeMs}. */
    void addRequest(QueuedRequest request, long logTimeMs) {
        context.metrics().hardRequests().increment();
        Search search = new Search(request);
        searchBySubmission.put(request.submission(), search);
        long remainingMs = Math.max(0, request.arrivalLogTimeMs() + MAX_SEARCH_TIME_MS - logTimeMs);
        search.timeout = context.getLoop().schedule(MILLISECONDS.toNanos(remainingMs), () -> makeAttempt(search, true));
        startSearch(search);
    }

    /** Drops all requests without an answer, as the end of a term does. */
    void close() {
        searchBySubmission.values().forEach(HardRequests::endSearch);
        searchBySubmission.clear();
    }

    private void startSearch(Search search) {
        search.searchCount++;
        // The workers get their entries from that thread, so they then have every entry that is committed now.
        context.committed().execute(() -> {
            if (!workers.submitTask(state -> runSearch(search, state))) {
                context.getLoop().execute(() -> makeAttempt(search, true));
            }
        });
    }

    private void runSearch(Search search, InterlockState state) {
        if (!search.isDone) {
            SearchHints hints = findHints(search.request.submission(), state);
            context.getLoop().execute(() -> {
                search.hints = hints;
                makeAttempt(search, search.searchCount == MAX_SEARCH_COUNT);
            });
        }
    }

    private SearchHints findHints(Submission submission, InterlockState state) {
        try {
            return state.searchHints(submission, context.committed().getRecords());
        } catch (RuntimeException e) {
            context.metrics().sequencerErrors().increment();
            LOGGER.error("A worker's search ended with an unexpected exception", e);
            return SearchHints.NONE;
        }
    }

    private void makeAttempt(Search search, boolean isLast) {
        if (search.isDone) {
            return;
        }
        if (decider.test(search.request, SearchAttempt.withHints(search.hints, isLast))) {
            endSearch(search);
            searchBySubmission.remove(search.request.submission());
            search.repetitions.forEach(repetitionHandler);
        } else {
            context.metrics().repeatedSearches().increment();
            startSearch(search);
        }
    }

    private static void endSearch(Search search) {
        search.isDone = true;
        search.timeout.cancel();
    }
}
