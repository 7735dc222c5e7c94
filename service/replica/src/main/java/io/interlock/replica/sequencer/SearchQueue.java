package io.interlock.replica.sequencer;

import io.interlock.replica.admission.RequestPriority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The searches that wait for a worker or run on one. Thread-safe, so that a worker takes its next search by itself. */
final class SearchQueue<T> {
    private final int workerCount;
    private final Function<T, QueuedRequest> requestGetter;
    private final List<T> waitingSearches = new ArrayList<>();
    private final List<T> runningSearches = new ArrayList<>();

    SearchQueue(int workerCount, Function<T, QueuedRequest> requestGetter) {
        this.workerCount = workerCount;
        this.requestGetter = requestGetter;
    }

    synchronized int getWaitingCount() {
        return waitingSearches.size();
    }

    synchronized boolean hasFreeWorker() {
        return waitingSearches.size() + runningSearches.size() < workerCount;
    }

    synchronized void addSearch(T search) {
        waitingSearches.add(search);
    }

    synchronized void removeWaitingSearch(T search) {
        waitingSearches.remove(search);
    }

    synchronized void removeRunningSearch(T search) {
        runningSearches.remove(search);
    }

    /**
     * Returns the search to start, or null if none waits or no worker is free. Urgent requests come first, then those of
     * the users with the fewest running searches, then the oldest.
     */
    synchronized @Nullable T takeNextSearch() {
        if (waitingSearches.isEmpty() || runningSearches.size() == workerCount) {
            return null;
        }
        Comparator<QueuedRequest> order = Comparator.<QueuedRequest, RequestPriority>comparing(QueuedRequest::priority)
                .reversed()
                .thenComparingLong(
                        request -> countRunningSearches(request.submission().user()));
        T search = Collections.min(waitingSearches, Comparator.comparing(requestGetter, order));
        waitingSearches.remove(search);
        runningSearches.add(search);
        return search;
    }

    private long countRunningSearches(String user) {
        return runningSearches.stream()
                .filter(search ->
                        requestGetter.apply(search).submission().user().equals(user))
                .count();
    }
}
