package io.interlock.server.http.events;

import io.interlock.archive.Archive;
import io.interlock.console.view.GridView;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replica.ServiceException;
import io.interlock.replica.admission.FairQueue;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.server.http.routing.ResponseQuota;
import io.interlock.server.http.routing.SharedQuota;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Publishes events from its own thread. Each round takes one linearizable view of the grid, and reads logged events
 * from the archive at each subscriber's cursor. Nothing is queued for a subscriber: while its last write is pending it
 * is skipped, and it later gets the complete state and continues from its cursor. Replays of history get at most half
 * of the time between rounds, round-robin by user.
 */
public final class EventHub implements AutoCloseable {
    public static final String MEDIA_TYPE = "text/event-stream";
    /** One account gets half, which covers the 300 consoles of the large size even if they share it. */
    private static final int MAX_SUBSCRIBERS = 1_024;

    private static final int MAX_CACHED_BATCHES = 64;
    private static final int MAX_JOINED_BYTES = 16 << 10;
    private static final long PUBLISH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A new subscriber starts a round early, but not earlier than this after the last one. */
    private static final long MIN_PUBLISH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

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
            long unacknowledgedAlarmCount,
            ReplicaStatus replica) {}

    private final ReplicaService service;
    private final Queue<Subscriber> subscribers = new ConcurrentLinkedQueue<>();
    private final SharedQuota subscriberQuota = new SharedQuota(MAX_SUBSCRIBERS);
    private final ResponseQuota responseQuota = new ResponseQuota();
    private final FairQueue<Subscriber> replayQueue = new FairQueue<>(MAX_SUBSCRIBERS);
    private final LinkedHashMap<Long, ArchiveBatch> batchByCursor = new LinkedHashMap<>();
    private final Thread thread = Thread.ofPlatform().name("event-hub").daemon().unstarted(this::runRounds);
    private @Nullable GridView previousView;
    /** The view before {@link #previousView}, whose context the next round reuses. */
    private @Nullable GridView olderView;

    private @Nullable Publication publication;
    private long round;
    private long roundStartNs = System.nanoTime();

    /** How long the state of the last round took. The next round leaves as much time again for logged events. */
    private long roundWorkNs;

    private long nextReplayNs = roundStartNs;
    private volatile boolean hasNewSubscriber;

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
        if (after == null) {
            subscriber.markCaughtUp();
        }
        return service.queryState(
                        subscriber.user,
                        Consistency.LINEARIZABLE,
                        state -> validateSubscription(state, subscriber, after))
                .thenCompose(incarnation -> service.queryArchive(subscriber.user, Archive::getLastVersion)
                        .thenCompose(lastVersion ->
                                addSubscriber(subscriber, incarnation, after == null ? lastVersion : after.version())));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** Returns the incarnation to which the subscription belongs. */
    private static long validateSubscription(InterlockState state, Subscriber subscriber, @Nullable EventId after) {
        if (subscriber.types.contains(EventType.STATION)) {
            state.requireStation(subscriber.station);
        }
        if (after != null) {
            after.validateAgainst(state);
        }
        return state.getIncarnation();
    }

    private CompletionStage<Void> addSubscriber(Subscriber subscriber, long incarnation, long cursor) {
        subscriber.incarnation = incarnation;
        subscriber.cursor = cursor;
        subscriber
                .response
                .setChunked(true)
                .putHeader(HttpHeaders.CONTENT_TYPE, MEDIA_TYPE)
                // By default, nginx holds events back until its buffer is full.
                .putHeader("x-accel-buffering", "no");
        if (!subscriberQuota.tryAcquire(subscriber.user, 1)) {
            throw new ProblemException(
                    429, "This user has too many of the replica's " + MAX_SUBSCRIBERS + " event streams");
        }
        subscriber.isWritePending = true;
        subscribers.add(subscriber);
        return subscriber
                .writeEvents(List.of(Buffer.buffer(EventId.formatField(incarnation, cursor) + "\n")))
                .onSuccess(ignored -> {
                    hasNewSubscriber = true;
                    LockSupport.unpark(thread);
                })
                .otherwiseEmpty()
                .toCompletionStage();
    }

    private void runRounds() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                boolean isNewRound = computeRoundDelayNs() <= 0;
                if (isNewRound) {
                    startRound();
                }
                if (publication != null) {
                    long startNs = System.nanoTime();
                    serveSubscribers(publication);
                    roundWorkNs = isNewRound ? Math.min(System.nanoTime() - startNs, PUBLISH_INTERVAL_NS) : roundWorkNs;
                }
            } catch (InterruptedException e) {
                return;
            } catch (ExecutionException | RuntimeException e) {
                // Without a quorum there is no heartbeat, which is how subscribers detect that their state is stale.
                publication = null;
                if (!(e.getCause() instanceof ServiceException)) {
                    LoggerFactory.getLogger(EventHub.class).error("Cannot publish events", e);
                }
            }
            long replayDelayNs =
                    publication == null || replayQueue.isEmpty() ? Long.MAX_VALUE : nextReplayNs - System.nanoTime();
            LockSupport.parkNanos(Math.min(computeRoundDelayNs(), replayDelayNs));
        }
    }

    private long computeRoundDelayNs() {
        long intervalNs = hasNewSubscriber ? MIN_PUBLISH_INTERVAL_NS : PUBLISH_INTERVAL_NS;
        return roundStartNs + Math.max(intervalNs, 2 * roundWorkNs) - System.nanoTime();
    }

    private void startRound() throws InterruptedException, ExecutionException {
        hasNewSubscriber = false;
        roundStartNs = System.nanoTime();
        publication = null;
        for (Subscriber subscriber : List.copyOf(subscribers)) {
            if (subscriber.isClosed() && !subscriber.isQueuedForReplay) {
                subscribers.remove(subscriber);
                subscriberQuota.release(subscriber.user, 1);
            }
        }
        if (subscribers.isEmpty()) {
            batchByCursor.clear();
            return;
        }
        GridView discarded = olderView;
        olderView = null;
        GridView view = service.queryVersion(
                        ReplicaService.SYSTEM_USER, QueryClass.INTERACTIVE, state -> new GridView(state, discarded))
                .get();
        Archive archive = service.queryArchive(ReplicaService.SYSTEM_USER, Function.identity())
                .get();
        publication = new Publication(
                ++round, roundStartNs, view, new EventFrame(view, previousView), archive, archive.getLastVersion());
        olderView = previousView;
        previousView = view;
    }

    /** Serves every live subscriber that can receive, and at most one that replays. */
    private void serveSubscribers(Publication current) {
        for (Subscriber subscriber : subscribers) {
            if (subscriber.isQueuedForReplay || !subscriber.canReceive(current)) {
                continue;
            }
            if (subscriber.isLive()) {
                publishTo(subscriber, current);
            } else if (responseQuota.hasCapacity(subscriber.user)) {
                subscriber.isQueuedForReplay = true;
                replayQueue.add(subscriber.user, RequestPriority.NORMAL, subscriber);
            }
        }
        long startNs = System.nanoTime();
        Subscriber next = startNs - nextReplayNs >= 0 ? replayQueue.poll() : null;
        if (next != null) {
            next.isQueuedForReplay = false;
            if (next.canReceive(current)) {
                publishTo(next, current);
            }
            nextReplayNs = startNs + 2 * (System.nanoTime() - startNs);
        }
    }

    private ArchiveBatch loadBatch(long cursor, Publication current) {
        if (cursor >= current.lastVersion()) {
            return new ArchiveBatch(List.of(), cursor);
        }
        if (batchByCursor.size() > MAX_CACHED_BATCHES) {
            batchByCursor.pollFirstEntry();
        }
        return batchByCursor.computeIfAbsent(
                cursor, key -> ArchiveBatch.readAfter(current.archive(), cursor, current.lastVersion()));
    }

    /**
     * Adds the next logged events to {@code parts}, and returns the last batch that it read. A live subscriber that selects
     * few of them gets several batches at once, or it would fall behind a busy log, and be served as a replay.
     */
    private ArchiveBatch addLoggedEvents(Subscriber subscriber, Publication current, List<Buffer> parts) {
        long cursor = subscriber.cursor;
        int byteCount = 0;
        while (true) {
            ArchiveBatch batch = loadBatch(cursor, current);
            parts.add(batch.joinEvents(subscriber.types));
            byteCount += parts.getLast().length();
            if (batch.lastVersion() == cursor
                    || batch.lastVersion() >= current.lastVersion()
                    || byteCount >= MAX_JOINED_BYTES
                    || !subscriber.isLive()) {
                return batch;
            }
            cursor = batch.lastVersion();
        }
    }

    private Heartbeat createHeartbeat(GridView view, long elapsedNs) {
        return new Heartbeat(
                view.getVersion(),
                view.getLogTimeMs(),
                TimeUnit.NANOSECONDS.toMillis(elapsedNs),
                view.getPendingOverrideCount(),
                view.getInDoubtCount(),
                view.getUnacknowledgedAlarmCount(),
                service.getStatus());
    }

    /** Writes the next batch of logged events, with the state and the heartbeat once in each round. */
    private void publishTo(Subscriber subscriber, Publication current) {
        if (subscriber.types.contains(EventType.STATION) && !current.view().hasStation(subscriber.station)) {
            subscriber.endStream();
            return;
        }
        if (!subscriber.checkAuthorization()) {
            return;
        }
        boolean isNewRound = subscriber.lastRound != current.round();
        List<Buffer> parts = new ArrayList<>();
        if (isNewRound) {
            boolean isComplete = subscriber.lastRound != current.round() - 1;
            subscriber.types.forEach(
                    type -> parts.add(current.frame().getEvents(type, isComplete, subscriber.station)));
        }
        ArchiveBatch batch = addLoggedEvents(subscriber, current, parts);
        Buffer trailer = Buffer.buffer(EventId.formatField(subscriber.incarnation, batch.lastVersion()));
        parts.add(
                isNewRound
                        ? trailer.appendBuffer(EventType.HEARTBEAT.encodeEvent(
                                createHeartbeat(current.view(), current.startNs() - subscriber.startNs)))
                        : trailer.appendString("\n"));
        boolean isCaughtUp = batch.lastVersion() >= current.lastVersion();
        int byteCount = parts.stream().mapToInt(Buffer::length).sum();
        if (responseQuota.tryWrite(
                subscriber.user,
                subscriber.request,
                byteCount,
                () -> subscriber.writeEvents(parts).onSuccess(ignored -> {
                    if (!isCaughtUp) {
                        LockSupport.unpark(thread);
                    }
                }))) {
            subscriber.cursor = batch.lastVersion();
            subscriber.lastRound = current.round();
            if (isCaughtUp) {
                subscriber.markCaughtUp();
            }
        }
    }
}
