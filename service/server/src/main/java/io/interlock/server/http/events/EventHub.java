package io.interlock.server.http.events;

import io.interlock.archive.Archive;
import io.interlock.console.view.GridView;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replica.ServiceException;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ProblemException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Publishes events from its own thread. Each round takes one linearizable view of the grid, and reads logged events
 * from the archive at each subscriber's cursor. Nothing is queued for a subscriber: while its last write is pending it
 * is skipped, and it later gets the complete state and continues from its cursor.
 */
public final class EventHub implements AutoCloseable {
    public static final String MEDIA_TYPE = "text/event-stream";
    private static final int MAX_SUBSCRIBERS = 256;
    private static final long PUBLISH_INTERVAL_MS = 200;

    /** A new subscriber starts a round early, but not earlier than this after the last one. */
    private static final long MIN_PUBLISH_INTERVAL_MS = 25;

    /**
     * Ends each round.
     *
     * @param elapsedMs the published state was current this long after the request was received
     */
    private record Heartbeat(
            long networkVersion,
            long logTimeMs,
            long elapsedMs,
            long pendingOverrideCount,
            long inDoubtCount,
            ReplicaStatus replica) {}

    private final ReplicaService service;
    private final BlockingQueue<Subscriber> subscribers = new ArrayBlockingQueue<>(MAX_SUBSCRIBERS);
    private final Semaphore wakeUps = new Semaphore(0);
    private final Thread thread = Thread.ofPlatform().name("event-hub").daemon().unstarted(this::runRounds);
    private @Nullable GridView previousView;
    private long round;

    private EventHub(ReplicaService service) {
        this.service = service;
    }

    public static EventHub start(ReplicaService service) {
        EventHub hub = new EventHub(service);
        hub.thread.start();
        return hub;
    }

    /** Subscribes the client of {@code exchange}. The future completes once the response's header is sent. */
    public CompletableFuture<?> openStream(Exchange exchange) {
        String lastEventId = exchange.request().getHeader("last-event-id");
        if (lastEventId != null) {
            exchange.parameters().put("after", lastEventId);
        }
        EventId after = exchange.parseParameter("after", "an event id", EventId::parseText);
        Subscriber subscriber = new Subscriber(exchange);
        return service.queryState(Consistency.LINEARIZABLE, state -> validateSubscription(state, subscriber, after))
                .thenCompose(incarnation -> service.queryArchive(Archive::getLastVersion)
                        .thenAccept(lastVersion ->
                                addSubscriber(subscriber, incarnation, after == null ? lastVersion : after.version())));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** Returns the incarnation to which the subscription belongs. */
    private static long validateSubscription(InterlockState state, Subscriber subscriber, @Nullable EventId after) {
        if (subscriber.types.contains(EventType.STATION)) {
            GridView.requireStation(state.getModel(), subscriber.station);
        }
        if (after != null) {
            after.validateAgainst(state);
        }
        return state.getIncarnation();
    }

    private void addSubscriber(Subscriber subscriber, long incarnation, long cursor) {
        subscriber.incarnation = incarnation;
        subscriber.cursor = cursor;
        subscriber.isWritePending = true;
        if (!subscribers.offer(subscriber)) {
            throw new ProblemException(429, "This replica already has " + MAX_SUBSCRIBERS + " event streams");
        }
        subscriber.response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, MEDIA_TYPE);
        subscriber
                .writeEvents(Buffer.buffer(EventId.formatField(incarnation, cursor) + "\n"))
                .onSuccess(ignored -> wakeUps.release());
    }

    private void runRounds() {
        try {
            while (true) {
                Thread.sleep(MIN_PUBLISH_INTERVAL_MS);
                if (wakeUps.tryAcquire(PUBLISH_INTERVAL_MS - MIN_PUBLISH_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    wakeUps.drainPermits();
                }
                subscribers.removeIf(subscriber -> subscriber.response.closed() || subscriber.response.ended());
                if (!subscribers.isEmpty()) {
                    tryPublishRound();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void tryPublishRound() throws InterruptedException {
        try {
            publishRound();
        } catch (ExecutionException | RuntimeException e) {
            // Without a quorum there is no heartbeat, which is how subscribers detect that their state is stale.
            if (!(e.getCause() instanceof ServiceException)) {
                LoggerFactory.getLogger(EventHub.class).error("Cannot publish events", e);
            }
        }
    }

    private void publishRound() throws InterruptedException, ExecutionException {
        long startNs = System.nanoTime();
        GridView view =
                service.queryStateCopy(Consistency.LINEARIZABLE, GridView::new).get();
        EventFrame frame = new EventFrame(view, previousView);
        previousView = view;
        round++;
        Map<Long, ArchiveBatch> batches = new HashMap<>();
        // Current subscribers come first. Those that replay history share the remaining time of the round.
        List<Subscriber> ready = subscribers.stream()
                .filter(subscriber -> !subscriber.isWritePending)
                .sorted(Comparator.comparingLong(subscriber -> -subscriber.cursor))
                .toList();
        for (Subscriber subscriber : ready) {
            long cursor = subscriber.cursor;
            ArchiveBatch batch = batches.get(cursor);
            if (batch == null) {
                if (batches.size() > 1
                        && System.nanoTime() - startNs > TimeUnit.MILLISECONDS.toNanos(PUBLISH_INTERVAL_MS)) {
                    return;
                }
                batch = service.queryArchive(archive -> ArchiveBatch.readAfter(archive, cursor))
                        .get();
                batches.put(cursor, batch);
            }
            if (subscriber.types.contains(EventType.STATION) && !view.hasStation(subscriber.station)) {
                subscriber.response.end();
            } else if (subscriber.checkAuthorization()) {
                publishTo(subscriber, batch, frame, createHeartbeat(view, startNs - subscriber.startNs));
            }
        }
    }

    private Heartbeat createHeartbeat(GridView view, long elapsedNs) {
        return new Heartbeat(
                view.getVersion(),
                view.getLogTimeMs(),
                TimeUnit.NANOSECONDS.toMillis(elapsedNs),
                view.getPendingOverrideCount(),
                view.getInDoubtCount(),
                service.getStatus());
    }

    private void publishTo(Subscriber subscriber, ArchiveBatch batch, EventFrame frame, Heartbeat heartbeat) {
        Buffer logged = Buffer.buffer();
        batch.events().stream()
                .filter(event -> subscriber.types.contains(event.type()))
                .forEach(event -> logged.appendBuffer(event.bytes()));
        for (EventType type : subscriber.types) {
            Buffer shared = frame.getEvents(type, subscriber.lastRound != round - 1, subscriber.station);
            if (shared.length() > 0) {
                subscriber.response.write(shared);
            }
        }
        subscriber.cursor = batch.lastVersion();
        subscriber.lastRound = round;
        subscriber.writeEvents(logged.appendString(EventId.formatField(subscriber.incarnation, subscriber.cursor))
                .appendBuffer(EventType.HEARTBEAT.encodeEvent(heartbeat)));
    }
}
