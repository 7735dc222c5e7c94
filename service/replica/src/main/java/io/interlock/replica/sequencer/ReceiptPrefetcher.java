package io.interlock.replica.sequencer;

import io.interlock.core.api.Receipt;
import io.interlock.core.api.Submission;
import io.interlock.replica.archiving.ReceiptKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the idempotency keys of queued requests on another thread. The state thread never waits for a result: if
 * there is none yet, it does the lookup itself, so a request on an idle leader needs no thread hand-off.
 *
 * <p>A result changes only when this leader decides a request with that key. Every decision follows a call of
 * {@link #takeReceipt}, which discards the prefetched result, so a duplicate never sees an outdated one.
 */
final class ReceiptPrefetcher {
    /** The state thread reaches the end of a shorter queue before another thread has woken up. */
    private static final int MIN_QUEUE_LENGTH = 4;

    private final Function<ReceiptKey, @Nullable Receipt> receiptLookup;
    private final Executor executor;
    private final Map<ReceiptKey, Prefetch> prefetchByKey = new HashMap<>();

    private List<Prefetch> unstartedPrefetches = new ArrayList<>();
    private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

    private static final class Prefetch {
        final ReceiptKey key;
        volatile @Nullable Receipt receipt;
        volatile boolean isDone;
        volatile boolean isDiscarded;

        Prefetch(ReceiptKey key) {
            this.key = key;
        }
    }

    /** {@code receiptLookup} must be thread-safe, and must cover every decided request. */
    ReceiptPrefetcher(Function<ReceiptKey, @Nullable Receipt> receiptLookup, Executor executor) {
        this.receiptLookup = receiptLookup;
        this.executor = executor;
    }

    /** Registers a queued request. Call {@link #takeReceipt} or {@link #discardRequest} when it leaves the queue. */
    void addRequest(Submission submission) {
        ReceiptKey key = ReceiptKey.of(submission);
        if (key != null) {
            Prefetch prefetch = new Prefetch(key);
            if (prefetchByKey.putIfAbsent(key, prefetch) == null) {
                unstartedPrefetches.add(prefetch);
            }
        }
    }

    /** Starts one task for the requests that were added since the last one, unless that is still running. */
    void startLookups() {
        unstartedPrefetches.removeIf(prefetch -> prefetch.isDiscarded);
        if (prefetchByKey.size() >= MIN_QUEUE_LENGTH && !unstartedPrefetches.isEmpty() && lastTask.isDone()) {
            List<Prefetch> prefetches = unstartedPrefetches;
            unstartedPrefetches = new ArrayList<>();
            // If a lookup fails, takeReceipt repeats it and throws on the state thread.
            lastTask = CompletableFuture.runAsync(() -> prefetches.forEach(this::runLookup), executor);
        }
    }

    /** Returns the first request with the idempotency key of {@code submission}, and its reply. */
    @Nullable
    Receipt takeReceipt(Submission submission) {
        ReceiptKey key = ReceiptKey.of(submission);
        Prefetch prefetch = removePrefetch(key);
        if (prefetch != null && prefetch.isDone) {
            return prefetch.receipt;
        }
        return key == null ? null : receiptLookup.apply(key);
    }

    void discardRequest(Submission submission) {
        removePrefetch(ReceiptKey.of(submission));
    }

    private @Nullable Prefetch removePrefetch(@Nullable ReceiptKey key) {
        Prefetch prefetch = prefetchByKey.remove(key);
        if (prefetch != null) {
            prefetch.isDiscarded = true;
        }
        return prefetch;
    }

    private void runLookup(Prefetch prefetch) {
        if (!prefetch.isDiscarded) {
            prefetch.receipt = receiptLookup.apply(prefetch.key);
            prefetch.isDone = true;
        }
    }
}
