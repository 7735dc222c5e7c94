package io.interlock.workload.operator;

import static java.util.Objects.requireNonNull;

import io.interlock.client.ApiException;
import io.interlock.client.Session;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.workload.operator.Procedure.Step;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The one thread of a workload. It sends each request at its scheduled time, whether or not earlier ones were answered.
 * The client bounds the number of pending requests.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every task reports its failure through the field termination.
final class RequestScheduler {
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("workload").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final String requestIdPrefix = UUID.randomUUID() + "-";
    private final Function<String, Session> sessions;
    private final @Nullable ScadaChannel scada;
    private final Consumer<TimedExchange> exchangeListener;
    private long requestCount;
    private int pendingCount;
    private boolean isStopping;

    RequestScheduler(
            Function<String, Session> sessions,
            @Nullable ScadaChannel scada,
            Consumer<TimedExchange> exchangeListener) {
        this.scada = scada;
        this.sessions = sessions;
        this.exchangeListener = exchangeListener;
    }

    Session getSession(String user) {
        return sessions.apply(user);
    }

    String createRequestId() {
        return requestIdPrefix + requestCount++;
    }

    Request.Command createCommand(Step step, boolean synchronize) {
        return new Request.Command(createRequestId(), step.device().id(), step.action(), synchronize, null, false);
    }

    /** Runs {@code task} at {@code timeNs}, unless the workload is stopping by then. */
    void scheduleAt(long timeNs, Runnable task) {
        Runnable guardedTask = () -> {
            if (!isStopping) {
                runTask(task);
            }
        };
        executor.schedule(guardedTask, timeNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    void scheduleAfter(long delayMs, Runnable task) {
        scheduleAt(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    /** Calls {@code action} with each time of a Poisson process. A late scheduler skips none of them. */
    void scheduleArrivals(long firstTimeNs, double ratePerSecond, RandomGenerator random, LongConsumer action) {
        scheduleAt(firstTimeNs, () -> {
            long nowNs = System.nanoTime();
            long timeNs = firstTimeNs;
            for (; timeNs - nowNs <= 0; timeNs += (long) (random.nextExponential() / ratePerSecond * 1e9)) {
                action.accept(timeNs);
            }
            scheduleArrivals(timeNs, ratePerSecond, random, action);
        });
    }

    /** {@code request} must have an idempotency key, by which its trace is found. */
    void sendRequest(
            Purpose purpose, String user, Request request, long scheduledTimeNs, Consumer<TimedExchange> callback) {
        pendingCount++;
        long sendTimeNs = System.nanoTime();
        boolean usesScada = purpose == Purpose.COMMAND || !(request instanceof Request.Command);
        CompletableFuture<ScadaChannel.Confirmation> confirmation =
                scada != null && usesScada ? scada.trySendRequest(request) : null;
        if (confirmation == null) {
            callApi(sessions.apply(user).withRequestIds(() -> requireNonNull(request.requestId())), request)
                    .whenComplete((reply, error) -> {
                        long answerTimeNs = System.nanoTime();
                        executeTask(() -> finishExchange(
                                new TimedExchange(
                                        purpose,
                                        user,
                                        request,
                                        scheduledTimeNs,
                                        sendTimeNs,
                                        answerTimeNs,
                                        getHttpStatus(error),
                                        reply),
                                callback));
                    });
        } else {
            runAfter(confirmation, result -> {
                int httpStatus = result.reply() == null ? ApiException.UNAVAILABLE : 200;
                finishExchange(
                        new TimedExchange(
                                purpose,
                                user,
                                request,
                                scheduledTimeNs,
                                sendTimeNs,
                                result.timeNs(),
                                httpStatus,
                                result.reply()),
                        callback);
            });
        }
    }

    private void finishExchange(TimedExchange exchange, Consumer<TimedExchange> callback) {
        exchangeListener.accept(exchange);
        callback.accept(exchange);
        pendingCount--;
        terminateIfIdle();
    }

    void cancelPermit(String user, String permitId, long scheduledTimeNs, Runnable callback) {
        sendRequest(
                Purpose.CANCELLATION,
                user,
                new Request.CancelPermit(createRequestId(), permitId),
                scheduledTimeNs,
                unused -> callback.run());
    }

    /** Cancels the permit that {@code exchange} issued, {@code delayMs} after its answer. Returns false if it issued none. */
    boolean cancelIssuedPermit(Purpose purpose, TimedExchange exchange, long delayMs, Runnable callback) {
        String permitId = exchange.findIssuedPermitId();
        if (permitId != null) {
            long timeNs = exchange.answerTimeNs() + TimeUnit.MILLISECONDS.toNanos(delayMs);
            Request cancellation = new Request.CancelPermit(createRequestId(), permitId);
            scheduleAt(
                    timeNs,
                    () -> sendRequest(purpose, exchange.user(), cancellation, timeNs, unused -> callback.run()));
        }
        return permitId != null;
    }

    /** Passes the result of {@code call} to {@code callback} on this thread. If it fails, so does the workload. */
    <T> void runAfter(CompletableFuture<T> call, Consumer<T> callback) {
        call.whenComplete((result, error) -> executeTask(() -> callback.accept(call.join())));
    }

    /** Sends an unmeasured read. {@code callback} receives null if it fails. */
    <T> void sendRead(String user, Function<Session, CompletableFuture<T>> read, Consumer<@Nullable T> callback) {
        read.apply(sessions.apply(user)).whenComplete((reply, error) -> executeTask(() -> callback.accept(reply)));
    }

    /** Stops sending, waits for the pending answers, and throws the first exception of any task. */
    void stop() {
        executeTask(() -> {
            isStopping = true;
            terminateIfIdle();
        });
        try {
            termination.join();
        } finally {
            executor.shutdownNow();
        }
    }

    private void terminateIfIdle() {
        if (isStopping && pendingCount == 0) {
            termination.complete(true);
        }
    }

    private void executeTask(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error error) {
            termination.completeExceptionally(error);
        }
    }

    static CompletableFuture<? extends Resource> callApi(Session session, Request request) {
        return switch (request) {
            case Request.Command command -> session.submitCommand(command);
            case Request.Dispatch dispatch -> session.dispatchPermit(dispatch);
            case Request.CancelPermit cancellation -> session.cancelPermit(cancellation.permitId());
            case Request.NoOperation unused -> session.commitNoOperation();
            case Request.RequestOverride override ->
                session.requestOverride(override.decisionId(), override.justification());
            case Request.ApproveOverride approval -> session.approveOverride(approval.overrideId());
            case Request.AddTag addition -> session.addTag(addition);
            case Request.RemoveTag removal -> session.removeTag(removal.tagId());
            default -> throw new IllegalArgumentException("the workload does not send " + request);
        };
    }

    static int getHttpStatus(@Nullable Throwable error) {
        return switch (error) {
            case null -> 200;
            case ApiException apiError -> apiError.getStatus();
            case CompletionException wrapper when wrapper.getCause() != null -> getHttpStatus(wrapper.getCause());
            default -> throw new IllegalStateException("the client failed without an HTTP status", error);
        };
    }
}
