package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Submission;
import io.interlock.core.prover.search.SearchAttempt;
import io.interlock.core.prover.search.SearchHints;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.workers.StateWorkers;
import io.interlock.transport.Cancellable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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

    /** Also for a request that has waited long for its first attempt. */
    private static final long MIN_SEARCH_TIME_MS = 30;

    /** A search is repeated if the state has changed under its results. */
    private static final int MAX_SEARCH_COUNT = 4;

    private final ReplicaContext context;
    private final StateWorkers workers;
    private final AppendPipeline pipeline;
    private final BiPredicate<QueuedRequest, SearchAttempt> decider;
    private final Consumer<QueuedRequest> repetitionHandler;
    private final Map<Submission, Search> searchBySubmission = new HashMap<>();

    /** The timeout bounds it, because each request first takes the state thread's whole work limit. */
    private final List<Search> waitingSearches = new ArrayList<>();

    private final List<Search> runningSearches = new ArrayList<>();

    private static final class Search {
        final QueuedRequest request;
        final List<QueuedRequest> repetitions = new ArrayList<>();
        final SearchHints hints = new SearchHints();
        Cancellable timeout = () -> {};
        int searchCount;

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
            AppendPipeline pipeline,
            BiPredicate<QueuedRequest, SearchAttempt> decider,
            Consumer<QueuedRequest> repetitionHandler) {
        this.context = context;
        this.workers = workers;
        this.pipeline = pipeline;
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
        long remainingMs = Math.max(MIN_SEARCH_TIME_MS, request.arrivalLogTimeMs() + MAX_SEARCH_TIME_MS - logTimeMs);
        search.timeout = context.getLoop().schedule(MILLISECONDS.toNanos(remainingMs), () -> makeAttempt(search, true));
        queueSearch(search);
    }

    /** Drops all requests without an answer, as the end of a term does. */
    void close() {
        searchBySubmission.values().forEach(this::endSearch);
        searchBySubmission.clear();
    }

    private void queueSearch(Search search) {
        if (!search.hints.isClosed()) {
            waitingSearches.add(search);
            startSearches();
        }
    }

    /** Urgent requests come first, then those of the users with the fewest running searches, then the oldest. */
    private void startSearches() {
        while (!waitingSearches.isEmpty() && runningSearches.size() < workers.getWorkerCount()) {
            Search search = Collections.min(
                    waitingSearches,
                    Comparator.<Search, RequestPriority>comparing(waiting -> waiting.request.priority())
                            .reversed()
                            .thenComparingLong(waiting -> countRunningSearches(
                                    waiting.request.submission().user())));
            waitingSearches.remove(search);
            runningSearches.add(search);
            search.searchCount++;
            // The workers get their entries from that thread, so they then have every entry that is committed now.
            context.committed().execute(() -> {
                if (!workers.submitTask(state -> runSearch(search, state))) {
                    context.getLoop().execute(() -> finishSearch(search));
                }
            });
        }
    }

    private long countRunningSearches(String user) {
        return runningSearches.stream()
                .filter(search -> search.request.submission().user().equals(user))
                .count();
    }

    private void runSearch(Search search, InterlockState state) {
        try {
            state.searchHints(search.request.submission(), context.committed().getRecords(), search.hints);
        } catch (RuntimeException e) {
            context.metrics().sequencerErrors().increment();
            LOGGER.error("A worker's search ended with an unexpected exception", e);
        }
        context.getLoop().execute(() -> finishSearch(search));
    }

    private void finishSearch(Search search) {
        runningSearches.remove(search);
        startSearches();
        makeAttempt(search, search.searchCount == MAX_SEARCH_COUNT);
    }

    private void makeAttempt(Search search, boolean isLast) {
        if (search.hints.isClosed()) {
            return;
        }
        if (decider.test(search.request, SearchAttempt.withHints(search.hints, isLast))) {
            endSearch(search);
            searchBySubmission.remove(search.request.submission());
            search.repetitions.forEach(repetitionHandler);
        } else {
            context.metrics().repeatedSearches().increment();
            // Until then, the workers lack the entry that has outdated the hints.
            pipeline.runAfterCommit(() -> queueSearch(search));
        }
    }

    private void endSearch(Search search) {
        search.hints.close();
        search.timeout.cancel();
        waitingSearches.remove(search);
    }
}
