package io.interlock.cli.probe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.dnp3.ConfiguredDnp3Station;
import io.interlock.gateway.dnp3.Dnp3Outstation;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.driver.DialedStation;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the {@link StationProfile} of one station with two connections. It sends no command, so somebody else must move a switch. It takes
 * the outstation's events and may evict its master, so no gateway may serve the station meanwhile.
 */
public final class ProfileProbe {
    /** The number of changes whose lag is sampled. */
    static final int CHANGE_COUNT = 4;

    private static final long POLL_PAUSE_NS = MILLISECONDS.toNanos(20);

    /** After this long, an event has reached each connection that will get it. */
    private static final long EVENT_DELAY_NS = SECONDS.toNanos(2);

    /** The longest observed lag is only a lower bound. */
    private static final int CACHE_AGE_FACTOR = 2;

    private static final long CACHE_AGE_STEP_MS = 500;

    private final EventLoop loop;
    private final Network network;
    private final DialedOutstation outstation;
    private final DialedStation station;
    private final List<Integer> pollGroups;
    private final long timeoutNs;
    private final Consumer<String> promptListener;
    private final List<ProbeConnection> connections = new ArrayList<>();
    private final List<String> findings = new ArrayList<>();
    private @Nullable EventQueue eventQueue;
    private @Nullable Long maxCacheAgeMs;
    private long deadlineNs;
    private int pollCount;

    /** It waits for movements until {@code timeout} has passed, and asks for them through {@code promptListener}. */
    public ProfileProbe(
            EventLoop loop,
            Network network,
            DialedOutstation outstation,
            String stationId,
            Duration timeout,
            Consumer<String> promptListener) {
        this.loop = loop;
        this.network = network.withDialOptions(outstation.createDialOptions());
        this.outstation = outstation;
        this.promptListener = promptListener;
        timeoutNs = timeout.toNanos();
        station = outstation.stations().get(outstation.listStationIds().indexOf(stationId));
        pollGroups = station.createLayout().points().stream()
                .filter(point -> !point.isSensor())
                .map(PointLayout.Point::pollGroup)
                .distinct()
                .toList();
        if (pollGroups.isEmpty()) {
            throw new InvalidInputException("station '" + stationId + "' has no switch in the point list");
        }
    }

    /** Fails with {@link InvalidInputException} if the station cannot be polled. Thread-safe. */
    public CompletableFuture<ProbeReport> measureProfile() {
        return CompletableFuture.supplyAsync(this::openConnection, loop)
                .thenCompose(first -> {
                    deadlineNs = loop.getMonotonicTimeNs() + timeoutNs;
                    return startAndPoll(first).thenCompose(isAnswered -> {
                        if (!isAnswered) {
                            throw new InvalidInputException("cannot poll station '%s' at %s: %s"
                                    .formatted(
                                            station.getId(),
                                            station.settings().address(),
                                            first.getCloseReason() == null
                                                    ? "it rejects the interrogation"
                                                    : first.getCloseReason()));
                        }
                        return compareConnections(first, openConnection());
                    });
                })
                .thenApply(ignored -> new ProbeReport(
                        station.getId(),
                        eventQueue,
                        maxCacheAgeMs,
                        connections.stream()
                                .map(ProbeConnection::mirrorsOriginator)
                                .filter(Objects::nonNull)
                                .reduce(Boolean::logicalAnd)
                                .orElse(null),
                        List.copyOf(findings)))
                .whenComplete((report, failure) ->
                        connections.forEach(connection -> connection.close("the probe has ended")));
    }

    private CompletableFuture<Void> compareConnections(ProbeConnection first, ProbeConnection second) {
        return startAndPoll(second)
                .thenCompose(isSecondAnswered -> pollStation(first).thenCompose(isFirstAnswered -> {
                    if (isFirstAnswered && isSecondAnswered) {
                        findings.add("Two started connections are both answered.");
                        return compareEvents(first, second);
                    }
                    if (!isFirstAnswered && !isSecondAnswered) {
                        throw new InvalidInputException("station '" + station.getId()
                                + "' answers neither of two connections; another master may be active");
                    }
                    findings.add(
                            isFirstAnswered
                                    ? "A second connection is not served."
                                    : "The start of a second connection ends the first.");
                    ProbeConnection active = isFirstAnswered ? first : second;
                    (isFirstAnswered ? second : first).close("the other connection is active");
                    return measureCache(List.of(active), List.of(collectEvents(active)))
                            .thenCompose(ignored -> testRepetition(active));
                }));
    }

    /**
     * Both connections poll, because a shared queue may give all events to either. They never read at once, because it may also offer an
     * event to each until one has confirmed it.
     */
    private CompletableFuture<Void> compareEvents(ProbeConnection first, ProbeConnection second) {
        first.setReadsOnlyInPolls();
        second.setReadsOnlyInPolls();
        List<EventSamples> samples = List.of(collectEvents(first), collectEvents(second));
        return measureCache(List.of(first, second), samples).thenCompose(ignored -> {
            List<EventSamples.SwitchEvent> events = samples.stream()
                    .flatMap(connectionSamples -> connectionSamples.listEvents().stream())
                    .toList();
            CompletableFuture<Void> end = new CompletableFuture<>();
            deadlineNs = loop.getMonotonicTimeNs() + EVENT_DELAY_NS;
            pollUntil(List.of(first, second), () -> false, end);
            return end.thenRun(() -> {
                long copiedCount = events.stream()
                        .filter(event -> samples.stream().allMatch(other -> other.hasCopy(event, EVENT_DELAY_NS)))
                        .count();
                findings.add("%d of the %d events that they received had a copy on the other one."
                        .formatted(copiedCount, events.size()));
                if (copiedCount < events.size()) {
                    eventQueue = EventQueue.SHARED;
                } else if (samples.stream().allMatch(other -> other.listEvents().size() >= CHANGE_COUNT)) {
                    eventQueue = EventQueue.PER_CONNECTION;
                }
            });
        });
    }

    /** {@code samples} are those of {@code polled}. */
    private CompletableFuture<Void> measureCache(List<ProbeConnection> polled, List<EventSamples> samples) {
        promptListener.accept(
                "Move a listed switch of station %s, with 20 s of rest after each time, until the probe continues. It needs at least %d movements."
                        .formatted(station.getId(), CHANGE_COUNT));
        IntSupplier changeCount = () -> samples.stream()
                .mapToInt(EventSamples::countConfirmedChanges)
                .max()
                .orElseThrow();
        BooleanSupplier hasOpenChange = () -> samples.stream().anyMatch(EventSamples::hasOpenChange);
        CompletableFuture<Void> end = new CompletableFuture<>();
        pollUntil(polled, () -> changeCount.getAsInt() >= CHANGE_COUNT && !hasOpenChange.getAsBoolean(), end);
        return end.thenRun(() -> {
            long lagMs =
                    samples.stream().mapToLong(EventSamples::getMaxLagMs).max().orElseThrow();
            findings.add("Polls confirmed %d changes, and lagged by at most %d ms."
                    .formatted(changeCount.getAsInt(), lagMs));
            if (hasOpenChange.getAsBoolean() || samples.stream().anyMatch(EventSamples::hasSkippedChange)) {
                findings.add(
                        "No poll has shown one of the changes, so the cache may be frozen, or older than the rest between two movements.");
            } else if (changeCount.getAsInt() >= CHANGE_COUNT) {
                maxCacheAgeMs = Math.ceilDiv(CACHE_AGE_FACTOR * lagMs, CACHE_AGE_STEP_MS) * CACHE_AGE_STEP_MS;
            }
        });
    }

    /** A handover relies on the repetition, so without it no queue type is recommended. */
    private CompletableFuture<Void> testRepetition(ProbeConnection active) {
        promptListener.accept("Move it once more.");
        EventSamples samples = collectEvents(active);
        active.withholdAcknowledgements();
        return waitUntil(() -> !samples.listEvents().isEmpty() || active.getCloseReason() != null)
                .thenCompose(ignored -> {
                    active.close("the event stays unacknowledged");
                    if (samples.listEvents().isEmpty()) {
                        findings.add("No event arrived for the test of repetition.");
                        return CompletableFuture.completedFuture(null);
                    }
                    return waitFor(EVENT_DELAY_NS).thenCompose(waited -> {
                        EventSamples repeated = collectEvents(openConnection());
                        return waitFor(2 * EVENT_DELAY_NS).thenRun(() -> {
                            boolean isRepeated =
                                    repeated.hasCopy(samples.listEvents().getFirst(), Long.MAX_VALUE);
                            findings.add(
                                    isRepeated
                                            ? "The next connection gets an unacknowledged event again."
                                            : "The next connection does not get an unacknowledged event. Set singleActiveConnection, and no eventQueue.");
                            eventQueue = isRepeated ? EventQueue.EXCLUSIVE : null;
                        });
                    });
                });
    }

    private ProbeConnection openConnection() {
        ProbeConnection connection = outstation instanceof Dnp3Outstation dnp3
                ? new Dnp3ProbeConnection(loop, dnp3, (ConfiguredDnp3Station) station)
                : new Iec104ProbeConnection(loop, (Outstation) outstation, (ConfiguredStation) station);
        connections.add(connection);
        network.connect(
                loop,
                station.settings().address(),
                new Identity(Identity.Role.STATION, station.getId()),
                connection.getFraming(),
                connection);
        return connection;
    }

    private EventSamples collectEvents(ProbeConnection connection) {
        EventSamples samples = new EventSamples(CHANGE_COUNT);
        connection.setValueListener(
                value -> samples.recordValue(value, connection.getLastPollSendNs(), loop.getMonotonicTimeNs()));
        return samples;
    }

    /** The wait lets a backlog of old events pass. */
    private CompletableFuture<Boolean> startAndPoll(ProbeConnection connection) {
        return connection
                .getStartResult()
                .thenCompose(isStarted -> waitFor(isStarted ? EVENT_DELAY_NS : 0))
                .thenCompose(ignored -> pollStation(connection));
    }

    private CompletableFuture<Boolean> pollStation(ProbeConnection connection) {
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
        for (int pollGroup : pollGroups) {
            int pollNumber = pollCount++;
            result = result.thenCompose(isAnswered ->
                    isAnswered ? connection.sendPoll(pollGroup, pollNumber) : CompletableFuture.completedFuture(false));
        }
        return result;
    }

    /** The connections take turns, because a station may serve one interrogation at a time. */
    private void pollUntil(List<ProbeConnection> polled, BooleanSupplier condition, CompletableFuture<Void> end) {
        if (condition.getAsBoolean() || isTimedOut() || polled.getFirst().getCloseReason() != null) {
            end.complete(null);
        } else {
            var unused = pollStation(polled.getFirst())
                    .thenRun(() -> loop.schedule(POLL_PAUSE_NS, () -> pollUntil(polled.reversed(), condition, end)));
        }
    }

    private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        var timer = loop.schedulePeriodically(POLL_PAUSE_NS, () -> {
            if (condition.getAsBoolean() || isTimedOut()) {
                end.complete(null);
            }
        });
        return end.thenRun(timer::cancel);
    }

    private CompletableFuture<Void> waitFor(long durationNs) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        loop.schedule(durationNs, () -> end.complete(null));
        return end;
    }

    private boolean isTimedOut() {
        return loop.getMonotonicTimeNs() - deadlineNs >= 0;
    }
}
