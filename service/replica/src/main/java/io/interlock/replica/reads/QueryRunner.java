package io.interlock.replica.reads;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.archive.Archive;
import io.interlock.archive.audit.StateReplayer;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.replica.Backup;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ServiceException;
import io.interlock.replica.admission.AdmissionLimiter;
import io.interlock.replica.commit.ContextPool;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.monitoring.StatusTracker;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Admits reads from any thread, and runs each on the thread that suits its cost. */
public final class QueryRunner {
    private static final int MAX_PENDING_STATE_QUERIES_PER_USER = 2_048;
    private static final long CONTEXT_REFRESH_INTERVAL_MS = 200;

    private final ReplicaContext context;
    private final StatusTracker statusTracker;
    private final ContextPool contexts;
    private final StateReplayer replayer;
    private final ReplayThrottle replayThrottle = new ReplayThrottle();
    private final AdmissionLimiter stateQueryLimiter = new AdmissionLimiter(MAX_PENDING_STATE_QUERIES_PER_USER);
    private final AdmissionLimiter backupLimiter = new AdmissionLimiter(1);
    private final Map<QueryClass, WorkerGroup> workerGroups = new ConcurrentHashMap<>();

    private long lastRefreshLogTimeMs;

    private record WorkerGroup(AdmissionLimiter limiter, QueryScheduler scheduler) {}

    public QueryRunner(ReplicaContext context, StatusTracker statusTracker) {
        this.context = context;
        this.statusTracker = statusTracker;
        contexts = new ContextPool(context.environment().models());
        context.committed().addEntryListener((applied, entryBytes) -> maintainContexts(applied));
        replayer = new StateReplayer(
                context.environment().history(), context.environment().models());
    }

    /** Keeps the permit indexes current for previews, once queries have created contexts. Runs on the thread of the committed state. */
    private void maintainContexts(AppliedEntry applied) {
        if (applied.effects().modelChanged()) {
            // They would otherwise take the spare contexts of the workers.
            contexts.clear();
        }
        long logTimeMs = applied.entry().logTimeMs();
        if (Math.abs(logTimeMs - lastRefreshLogTimeMs) >= CONTEXT_REFRESH_INTERVAL_MS
                && statusTracker.hasRecentState()) {
            lastRefreshLogTimeMs = logTimeMs;
            contexts.refreshOldest(
                    0,
                    context.committed()::getAppliedVersion,
                    context.environment().backgroundExecutor());
        }
    }

    public <T> CompletableFuture<T> queryState(
            String user, Consistency consistency, Function<InterlockState, T> query) {
        return admitRead(
                stateQueryLimiter,
                user,
                consistency,
                result -> completeFuture(
                        result, () -> query.apply(context.committed().getState())));
    }

    public <T> CompletableFuture<T> queryVersion(
            String user, QueryClass queryClass, Function<InterlockState, T> query) {
        return scheduleQuery(user, queryClass, version -> contexts.runOn(version, query));
    }

    public <T> CompletableFuture<T> queryLastKnownVersion(String user, Function<InterlockState, T> query) {
        return scheduleQuery(
                user, QueryClass.INTERACTIVE, Consistency.LAST_KNOWN, version -> contexts.runOn(version, query));
    }

    public <T> CompletableFuture<T> queryArchive(String user, Function<Archive, T> query) {
        return queryStore(user, QueryClass.ARCHIVE, context.environment().archive(), query);
    }

    public <T> CompletableFuture<T> queryHistory(String user, Function<StateReplayer, T> query) {
        return queryStore(user, QueryClass.REPLAY, replayer, query);
    }

    private <S, T> CompletableFuture<T> queryStore(String user, QueryClass queryClass, S store, Function<S, T> query) {
        return scheduleQuery(user, queryClass, version -> {
            context.committed().getArchiveWriter().writeBacklog();
            return query.apply(store);
        });
    }

    public CompletableFuture<Backup> createBackup() {
        return admitRead(backupLimiter, ReplicaService.SYSTEM_USER, Consistency.LINEARIZABLE, result -> {
            long version = context.committed().getState().getVersion();
            CompletableFuture<byte[]> snapshot = context.committed().captureSnapshot();
            var unused = snapshot.whenComplete((bytes, error) -> completeFuture(
                    result,
                    () -> new Backup(
                            version, snapshot.join(), context.environment().archive())));
        });
    }

    /** {@code query} runs on a worker, and gets a version with every entry that was committed before this call. */
    private <T> CompletableFuture<T> scheduleQuery(
            String user, QueryClass queryClass, Function<StateVersion, T> query) {
        return scheduleQuery(user, queryClass, Consistency.LINEARIZABLE, query);
    }

    private <T> CompletableFuture<T> scheduleQuery(
            String user, QueryClass queryClass, Consistency consistency, Function<StateVersion, T> query) {
        WorkerGroup group = workerGroups.computeIfAbsent(
                queryClass,
                key -> new WorkerGroup(new AdmissionLimiter(key.getMaxPendingPerUser()), new QueryScheduler(key)));
        Function<StateVersion, T> timedQuery = addDeadline(query, queryClass.getQueueTimeoutMs());
        return admitRead(group.limiter(), user, consistency, result -> {
            group.scheduler()
                    .submitQuery(
                            user,
                            onFinish -> context.environment().queryExecutor().execute(() -> {
                                long startNs = context.getLoop().getMonotonicTimeNs();
                                completeFuture(
                                        result,
                                        () -> timedQuery.apply(
                                                context.committed().getAppliedVersion()));
                                releaseWorker(queryClass, startNs, onFinish);
                            }));
        });
    }

    private void releaseWorker(QueryClass queryClass, long startNs, Runnable onFinish) {
        long delayNs = queryClass == QueryClass.REPLAY
                ? replayThrottle.chargeReplay(startNs, context.getLoop().getMonotonicTimeNs())
                : 0;
        if (delayNs == 0) {
            context.committed().execute(onFinish);
        } else {
            context.getLoop().schedule(delayNs, () -> context.committed().execute(onFinish));
        }
    }

    /** Starts {@code read} on the thread of the committed state, once that state satisfies {@code consistency}. */
    private <T> CompletableFuture<T> admitRead(
            AdmissionLimiter limiter, String user, Consistency consistency, Consumer<CompletableFuture<T>> read) {
        if (consistency != Consistency.LAST_KNOWN && !statusTracker.hasRecentState()) {
            return CompletableFuture.failedFuture(ServiceException.createNoQuorum());
        }
        if (!limiter.tryAcquire(user, false)) {
            context.metrics().shedRequests().increment();
            return CompletableFuture.failedFuture(
                    ServiceException.createOverloaded("Too many queries of this user are pending"));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = result.whenComplete((value, error) -> limiter.release(user));
        Runnable start = () -> context.committed().execute(() -> read.accept(result));
        switch (consistency) {
            case LINEARIZABLE ->
                context.getLoop().execute(() -> context.readBarrier().runAfterBarrier(result, start));
            case RECENT, LAST_KNOWN -> start.run();
        }
        return result;
    }

    private <S, T> Function<S, T> addDeadline(Function<S, T> query, int timeoutMs) {
        long deadlineNs = context.getLoop().getMonotonicTimeNs() + MILLISECONDS.toNanos(timeoutMs);
        return source -> {
            if (context.getLoop().getMonotonicTimeNs() - deadlineNs > 0) {
                context.metrics().shedRequests().increment();
                throw ServiceException.createOverloaded("The query could not start within " + timeoutMs + " ms");
            }
            return query.apply(source);
        };
    }

    private static <T> void completeFuture(CompletableFuture<T> result, Supplier<T> query) {
        try {
            result.complete(query.get());
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }
}
