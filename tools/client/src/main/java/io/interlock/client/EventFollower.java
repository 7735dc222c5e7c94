package io.interlock.client;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the event stream across reconnections. Events are delivered when the id that follows them has arrived, so a
 * stream that breaks in between neither loses nor repeats a logged event.
 */
final class EventFollower {
    private static final Executor RECONNECT_EXECUTOR = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);
    private static final int MAX_CONSECUTIVE_FAILURES = 25;

    /** A replica sends five heartbeats a second, unless it has lost its quorum. */
    private static final long IDLE_TIMEOUT_MS = 3_000;

    private final Caller caller;
    private final Map<String, String> query;
    private final Predicate<ServerEvent> listener;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final AtomicInteger failureCount = new AtomicInteger();
    private volatile @Nullable String lastEventId;

    private EventFollower(Caller caller, Map<String, String> query, Predicate<ServerEvent> listener) {
        this.caller = caller;
        this.query = query;
        this.listener = listener;
    }

    static CompletableFuture<Void> followEvents(
            Caller caller, Map<String, String> query, Predicate<ServerEvent> listener) {
        EventFollower follower = new EventFollower(caller, query, listener);
        follower.openStream();
        return follower.done;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every failure either reconnects or fails the future "done".
    private void openStream() {
        String after = lastEventId;
        Map<String, String> parameters = new TreeMap<>(query);
        if (after != null) {
            parameters.put("after", after);
        }
        caller.downloadTo(
                        "/v1/events" + Caller.encodeQuery(parameters),
                        new EventParser(this::deliverEvents),
                        IDLE_TIMEOUT_MS)
                .whenComplete((ignored, error) -> {
                    if (done.isDone()) {
                        return;
                    }
                    boolean isRetryable =
                            error == null || (error.getCause() instanceof ApiException cause && cause.isRetryable());
                    if (error != null && (!isRetryable || failureCount.incrementAndGet() > MAX_CONSECUTIVE_FAILURES)) {
                        done.completeExceptionally(error);
                    } else {
                        RECONNECT_EXECUTOR.execute(this::openStream);
                    }
                });
    }

    private void deliverEvents(List<ServerEvent> events, String id) throws IOException {
        failureCount.set(0);
        lastEventId = id;
        try {
            if (!events.stream().allMatch(listener)) {
                done.complete(null);
            }
        } catch (RuntimeException e) {
            done.completeExceptionally(e);
        }
        if (done.isDone()) {
            throw new IOException("the listener ended the event stream");
        }
    }
}
