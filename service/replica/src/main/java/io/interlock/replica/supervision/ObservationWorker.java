package io.interlock.replica.supervision;

import io.interlock.core.analysis.ShadowObserver;
import io.interlock.core.state.AppliedEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds one {@link ShadowObserver} in the background. Under a flood of movements it skips checks instead of falling behind. */
final class ObservationWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObservationWorker.class);
    private static final int MAX_UNLOGGED_RESULTS = 20_000;
    private static final long MAX_CHECKED_BACKLOG_BYTES = 4 << 20;
    private static final long MAX_BACKLOG_BYTES = 32 << 20;

    /** What the versions of a small entry retain at least. */
    private static final int VERSION_BYTES = 1 << 10;

    private final ShadowObserver observer;
    private final Executor executor;
    private final Queue<PendingEntry> backlog = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final BlockingQueue<ShadowObserver.Result> results = new LinkedBlockingQueue<>(MAX_UNLOGGED_RESULTS);
    private volatile boolean hasFailed;

    private record PendingEntry(AppliedEntry applied, int bytes) {}

    ObservationWorker(ShadowObserver observer, Executor executor) {
        this.observer = observer;
        this.executor = executor;
    }

    /** Returns false if this worker can no longer follow the log. */
    boolean offerEntry(AppliedEntry applied, int entryBytes) {
        if (hasFailed || backlogBytes.get() > MAX_BACKLOG_BYTES) {
            return false;
        }
        if (!ShadowObserver.mayReportMovement(applied)) {
            return true;
        }
        PendingEntry pending = new PendingEntry(applied, entryBytes + VERSION_BYTES);
        backlog.add(pending);
        if (backlogBytes.getAndAdd(pending.bytes()) == 0) {
            executor.execute(this::drainBacklog);
        }
        return true;
    }

    /** Discards the results up to {@code loggedSequence}, then removes and returns at most {@code maxCount}. */
    synchronized List<ShadowObserver.Result> takeResults(long loggedSequence, int maxCount) {
        while (!results.isEmpty() && results.element().sequence() <= loggedSequence) {
            results.remove();
        }
        List<ShadowObserver.Result> taken = new ArrayList<>();
        results.drainTo(taken, maxCount);
        return taken;
    }

    private void drainBacklog() {
        try {
            PendingEntry next;
            do {
                next = backlog.remove();
                int maxCheckCount = backlogBytes.get() > MAX_CHECKED_BACKLOG_BYTES ? 0 : results.remainingCapacity();
                observer.observeEntry(next.applied(), maxCheckCount).forEach(results::offer);
            } while (backlogBytes.addAndGet(-next.bytes()) > 0);
        } catch (RuntimeException e) {
            LOGGER.error("Cannot observe the movements in shadow mode", e);
            hasFailed = true;
        }
    }
}
