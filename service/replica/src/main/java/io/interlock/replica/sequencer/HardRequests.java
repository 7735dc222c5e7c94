package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.prover.search.SearchAttempt;
import io.interlock.core.prover.search.SearchHints;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.workers.StateWorkers;
import io.interlock.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second tier: the requests that exceeded the work limit of the state thread, or that it is too busy for. A worker searches on the latest version,
 * and the state thread then decides on the current one with those results as hints. Used on the state thread.
 */
final class HardRequests {
    private static final Logger LOGGER = LoggerFactory.getLogger(HardRequests.class);

    /** From the admission of a request to its last attempt. It leaves time for that attempt and two round trips between sites. */
    static final long MAX_SEARCH_TIME_MS = 150;

    /** Also for a request that has waited long for its first attempt. */
    private static final long MIN_SEARCH_TIME_MS = 30;

    /** Busy workers start no search, and most offloaded requests need none. */
    private static final long MAX_OFFLOAD_WAIT_MS = 20;
    /** About 40 ms. Checking all proofs of an unfinished search can take ten times that, and rarely decides the request. */
    private static final int UNFINISHED_SEARCH_STEP_LIMIT = 160_000;

    /** A search is repeated if the state has changed under its results. */
    private static final int MAX_SEARCH_COUNT = 4;

    /** Beyond this backlog a search would reach its timeout, and its last attempt would only slow the state thread. */
    private static final int MAX_WAITING_SEARCHES = 16;

    private final ReplicaContext context;
    private final StateWorkers workers;
    private final SpeculativeState speculative;
    private final BiPredicate<QueuedRequest, SearchAttempt> decider;
    private final Consumer<QueuedRequest> repetitionHandler;
    private final Runnable passScheduler;
    private final Map<Submission, Search> searchBySubmission = new HashMap<>();
    private final SearchQueue<Search> queue;

    /** The workers add to it, so that a pass of the state thread finds their results at once. */
    private final Queue<Search> endedSearches = new ConcurrentLinkedQueue<>();

    private final Queue<Runnable> dueAttempts = new ArrayDeque<>();

    private static final class Search {
        final QueuedRequest request;
        final List<QueuedRequest> repetitions = new ArrayList<>();
        final SearchHints hints = new SearchHints();
        Cancellable timeout = () -> {};
        Cancellable startTimeout = () -> {};
        int searchCount;
        volatile boolean hasStarted;
        volatile boolean hasEnded;

        Search(QueuedRequest request) {
            this.request = request;
        }
    }

    /**
     * Creates the tier for one term.
     *
     * @param decider makes an attempt, and returns whether the request is answered
     * @param repetitionHandler receives the retries of a request once that is answered
     * @param passScheduler arranges a call of {@link #makeNextAttempt}
     */
    HardRequests(
            ReplicaContext context,
            StateWorkers workers,
            SpeculativeState speculative,
            BiPredicate<QueuedRequest, SearchAttempt> decider,
            Consumer<QueuedRequest> repetitionHandler,
            Runnable passScheduler) {
        this.context = context;
        this.workers = workers;
        this.speculative = speculative;
        this.decider = decider;
        this.repetitionHandler = repetitionHandler;
        this.passScheduler = passScheduler;
        queue = new SearchQueue<>(workers.getWorkerCount(), search -> search.request);
    }

    /** Returns true, and keeps {@code request} for later, if it repeats one whose search is running. */
    boolean deferRepetition(QueuedRequest request) {
        Search search = searchBySubmission.isEmpty() ? null : searchBySubmission.get(request.submission());
        return search != null && search.repetitions.add(request);
    }

    boolean hasRequestWithKeyOf(QueuedRequest request) {
        ReceiptKey key = ReceiptKey.of(request.submission());
        return searchBySubmission.keySet().stream().anyMatch(other -> Objects.equals(ReceiptKey.of(other), key));
    }

    /** Returns whether a search would start soon, or an urgent one at once. A single worker is left to hard requests. */
    boolean hasSpareCapacity(RequestPriority priority) {
        return queue.getWaitingCount() < workers.getWorkerCount() - 1
                && (priority != RequestPriority.IMMEDIATE || queue.hasFreeWorker());
    }

    boolean isFull() {
        return queue.getWaitingCount() >= MAX_WAITING_SEARCHES;
    }

    /** Starts the search for {@code request}, which has left the queue at {@code logTimeMs}. */
    void addRequest(QueuedRequest request, long logTimeMs) {
        Search search = new Search(request);
        context.getTracer().enterPhase(request.submission(), RequestPhase.WORKER_QUEUED);
        searchBySubmission.put(request.submission(), search);
        long remainingMs =
                Math.max(MIN_SEARCH_TIME_MS, computeAdmissionTimeMs(request) + MAX_SEARCH_TIME_MS - logTimeMs);
        search.timeout = scheduleAttempt(remainingMs, () -> makeAttempt(search, true));
        queueSearch(search);
    }

    /** A forwarded request may have waited for an election, or searched at an earlier leader. Its deadline shows since when. */
    private long computeAdmissionTimeMs(QueuedRequest request) {
        return request.submission().request() instanceof Request.ProxyCommand
                ? request.arrivalLogTimeMs()
                : Math.min(
                        request.arrivalLogTimeMs(),
                        request.deadlineLogTimeMs() - context.settings().requestTimeoutMs());
    }

    /** As {@link #addRequest}, without a first attempt. The state thread makes one if no worker starts soon. */
    void offloadRequest(QueuedRequest request, long logTimeMs) {
        addRequest(request, logTimeMs);
        Search search = Objects.requireNonNull(searchBySubmission.get(request.submission()));
        search.startTimeout = scheduleAttempt(MAX_OFFLOAD_WAIT_MS, () -> {
            if (!search.hasStarted && !search.hints.isClosed()) {
                tryAnswering(search, false);
            }
        });
    }

    private Cancellable scheduleAttempt(long delayMs, Runnable attempt) {
        return context.getLoop().schedule(MILLISECONDS.toNanos(delayMs), () -> {
            dueAttempts.add(attempt);
            passScheduler.run();
        });
    }

    boolean hasPendingAttempt() {
        return !endedSearches.isEmpty() || !dueAttempts.isEmpty();
    }

    /** Makes the attempt for one search that has ended or reached its timeout. Requires {@link #hasPendingAttempt}. */
    void makeNextAttempt() {
        Search ended = endedSearches.poll();
        if (ended == null) {
            dueAttempts.remove().run();
        } else {
            makeAttempt(ended, ended.searchCount == MAX_SEARCH_COUNT);
        }
    }

    /** Drops all requests without an answer, as the end of a term does. */
    void close() {
        searchBySubmission.values().forEach(this::endSearch);
        searchBySubmission.clear();
    }

    private void queueSearch(Search search) {
        search.searchCount++;
        queue.addSearch(search);
        startSearch();
    }

    /** Thread-safe. */
    private void startSearch() {
        Search search = queue.takeNextSearch();
        if (search != null) {
            workers.submitUrgentTask(() -> runSearch(search), () -> {
                search.hasEnded = true;
                context.getTracer()
                        .changePhase(search.request.submission(), RequestPhase.SEARCHING, RequestPhase.QUEUED);
                queue.removeRunningSearch(search);
                endedSearches.add(search);
                context.getLoop().execute(passScheduler);
                startSearch();
            });
        }
    }

    private void runSearch(Search search) {
        search.hasStarted = true;
        context.getTracer()
                .changePhase(search.request.submission(), RequestPhase.WORKER_QUEUED, RequestPhase.SEARCHING);
        try {
            var unused = workers.getContexts().runOn(speculative.getVersion(), state -> {
                StateQueries.searchHints(state, search.request.submission(), speculative.getRecords(), search.hints);
                return search;
            });
        } catch (RuntimeException e) {
            context.metrics().sequencerErrors().increment();
            LOGGER.error("A worker's search ended with an unexpected exception", e);
        }
    }

    private void makeAttempt(Search search, boolean isLast) {
        if (!search.hints.isClosed() && !tryAnswering(search, isLast)) {
            context.metrics().repeatedSearches().increment();
            queueSearch(search);
        }
    }

    private boolean tryAnswering(Search search, boolean isLast) {
        SearchAttempt attempt =
                isLast && !search.hasEnded && !search.request.priority().isUrgent()
                        ? SearchAttempt.createLimitedLast(search.hints, UNFINISHED_SEARCH_STEP_LIMIT)
                        : SearchAttempt.withHints(search.hints, isLast);
        boolean isAnswered = decider.test(search.request, attempt);
        if (isAnswered) {
            endSearch(search);
            searchBySubmission.remove(search.request.submission());
            search.repetitions.forEach(repetitionHandler);
        } else {
            context.getTracer().enterPhase(search.request.submission(), RequestPhase.WORKER_QUEUED);
        }
        return isAnswered;
    }

    private void endSearch(Search search) {
        search.hints.close();
        search.timeout.cancel();
        search.startTimeout.cancel();
        queue.removeWaitingSearch(search);
    }
}
