package io.interlock.replica.reads;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.archive.Archive;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.Backup;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ServiceException;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.monitoring.StatusTracker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Admits reads from any thread, and runs each on the thread that suits its cost. */
public final class QueryRunner {
    private static final int MAX_PENDING_STATE_QUERIES = 4_096;
    private static final int MAX_PENDING_COPY_QUERIES = 512;
    private static final int MAX_PENDING_ARCHIVE_QUERIES = 1_024;

    private final ReplicaContext context;
    private final StatusTracker statusTracker;
    private final StateCopyPool copies;
    private final Semaphore stateQueryLimit = new Semaphore(MAX_PENDING_STATE_QUERIES);
    private final Semaphore copyQueryLimit = new Semaphore(MAX_PENDING_COPY_QUERIES);
    private final Semaphore archiveQueryLimit = new Semaphore(MAX_PENDING_ARCHIVE_QUERIES);
    private final Semaphore backupLimit = new Semaphore(1);

    public QueryRunner(ReplicaContext context, StatusTracker statusTracker) {
        this.context = context;
        this.statusTracker = statusTracker;
        copies = new StateCopyPool(
                context.getLoop(), context.environment().queryExecutor(), context.committed()::getState);
    }

    public <T> CompletableFuture<T> queryState(Consistency consistency, Function<InterlockState, T> query) {
        return admitRead(
                stateQueryLimit,
                consistency,
                result -> completeFuture(
                        result, () -> query.apply(context.committed().getState())));
    }

    public <T> CompletableFuture<T> queryStateCopy(Consistency consistency, Function<InterlockState, T> query) {
        Function<InterlockState, T> timedQuery = addDeadline(query);
        return admitRead(
                copyQueryLimit,
                consistency,
                result -> copies.submitQuery(copy -> completeFuture(result, () -> timedQuery.apply(copy))));
    }

    public <T> CompletableFuture<T> queryArchive(Function<Archive, T> query) {
        Function<Archive, T> timedQuery = addDeadline(query);
        ReplicaEnvironment environment = context.environment();
        return admitRead(
                archiveQueryLimit,
                Consistency.LINEARIZABLE,
                result -> environment.queryExecutor().execute(() -> {
                    context.committed().getArchiveWriter().writeBacklog();
                    completeFuture(result, () -> timedQuery.apply(environment.archive()));
                }));
    }

    public CompletableFuture<Backup> createBackup() {
        return admitRead(backupLimit, Consistency.LINEARIZABLE, result -> {
            long version = context.committed().getState().getVersion();
            CompletableFuture<byte[]> snapshot = context.committed().takeSnapshot();
            var unused = snapshot.whenComplete((bytes, error) -> completeFuture(
                    result,
                    () -> new Backup(
                            version, snapshot.join(), context.environment().archive())));
        });
    }

    /** Starts {@code read} on the state thread, once the state satisfies {@code consistency}. */
    private <T> CompletableFuture<T> admitRead(
            Semaphore limit, Consistency consistency, Consumer<CompletableFuture<T>> read) {
        if (!statusTracker.hasRecentState()) {
            return CompletableFuture.failedFuture(ServiceException.createNoQuorum());
        }
        if (!limit.tryAcquire()) {
            context.metrics().shedRequests().increment();
            return CompletableFuture.failedFuture(ServiceException.createOverloaded("Too many queries are pending"));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = result.whenComplete((value, error) -> limit.release());
        context.getLoop().execute(() -> {
            switch (consistency) {
                case LINEARIZABLE -> context.readBarrier().runAfterBarrier(result, () -> read.accept(result));
                case RECENT -> read.accept(result);
            }
        });
        return result;
    }

    private <S, T> Function<S, T> addDeadline(Function<S, T> query) {
        int timeoutMs = context.settings().requestTimeoutMs();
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
