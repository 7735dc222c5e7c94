package io.interlock.workload.profile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.client.ClusterFile;
import io.interlock.client.Session;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.workload.ClusterHttpClient;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.profile.TimeBreakdown.Limit;
import io.interlock.workload.profile.TimeBreakdown.ReplicaUsage;
import io.vertx.core.http.RequestOptions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Polls {@code GET /v1/profile} of every replica, on any host, and creates the {@link TimeBreakdown}. Thread-safe. */
public final class ClusterProfiler implements AutoCloseable {
    private static final long TIMEOUT_MS = 5000;
    private static final int LIMIT_SAMPLE_COUNT = 200;
    private static final long LIMIT_SAMPLE_INTERVAL_MS = 2;
    private static final long MAX_LIMIT_DURATION_NS = 3_000_000_000L;

    private final ClusterFile cluster;
    private final ClusterHttpClient httpClient;
    private final TraceJoiner joiner = new TraceJoiner();
    private final Map<ClusterFile.Replica, ReplicaTimeline> timelines = new LinkedHashMap<>();
    private final Map<ClusterFile.Replica, CompletableFuture<?>> lastPolls = new HashMap<>();
    private final @Nullable TimelineFile timelineFile;
    private List<ReplicaUsage> usages = List.of();

    public ClusterProfiler(ClusterFile cluster, @Nullable TimelineFile timelineFile) {
        this.cluster = cluster;
        this.timelineFile = timelineFile;
        httpClient = new ClusterHttpClient(cluster);
        cluster.replicas().forEach(replica -> timelines.put(replica, new ReplicaTimeline(replica.id())));
    }

    /** Never blocks. */
    public void recordExchange(TimedExchange exchange) {
        joiner.addExchange(exchange);
        if (timelineFile != null) {
            timelineFile.addExchange(exchange);
        }
    }

    /** Call it every second. The result completes normally even if some replicas do not respond. */
    public synchronized CompletableFuture<?> pollReplicas() {
        joiner.joinExchanges(System.nanoTime());
        if (timelineFile != null) {
            timelineFile.writePendingRows();
        }
        timelines.forEach((replica, timeline) -> lastPolls.compute(
                replica, (unused, poll) -> poll == null || poll.isDone() ? pollReplica(replica, timeline) : poll));
        return CompletableFuture.allOf(lastPolls.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Starts the measurement at the last poll. */
    public synchronized void startMeasurement(long timeNs) {
        joiner.startMeasurement(timeNs);
        if (timelineFile != null) {
            timelineFile.addMeasurementStart(timeNs);
        }
        timelines.values().forEach(ReplicaTimeline::resetUsage);
    }

    /** Ends the measurement of the replicas' use at the last poll. Requests that were scheduled earlier still count. */
    public synchronized void endMeasurement() {
        usages = timelines.values().stream()
                .flatMap(timeline -> Stream.ofNullable(timeline.summarizeUsage()))
                .toList();
    }

    /** Measures the limit, so the load must have ended. Returns null if no replica has a profile, as before 5.0.0. */
    public @Nullable TimeBreakdown createBreakdown(Session session) throws InterruptedException {
        pollReplicas().join();
        synchronized (this) {
            if (usages.isEmpty()) {
                return null;
            }
            joiner.joinExchanges(System.nanoTime() + TraceJoiner.JOIN_DELAY_NS);
            timelines.values().forEach(ReplicaTimeline::resetUsage);
        }
        Histogram roundTripsUs = timeCalls(session::getStatus);
        Histogram emptyEntriesUs = timeCalls(session::commitNoOperation);
        pollReplicas().join();
        synchronized (this) {
            return new TimeBreakdown(
                    computeLimit(roundTripsUs, emptyEntriesUs),
                    joiner.operators.summarizeRequests(),
                    joiner.bursts.summarizeRequests(),
                    usages);
        }
    }

    @Override
    public void close() {
        httpClient.close();
    }

    private CompletableFuture<?> pollReplica(ClusterFile.Replica replica, ReplicaTimeline timeline) {
        RequestOptions options = new RequestOptions()
                .setTimeout(TIMEOUT_MS)
                .putHeader("Authorization", "Bearer " + cluster.getToken("admin1"));
        long polledNs = System.nanoTime();
        return httpClient
                .sendRequest(options, replica.url() + "/v1/profile?after=" + timeline.getCursor(), new byte[0])
                .exceptionally(noResponse -> new byte[0])
                .thenAccept(body -> {
                    if (body.length > 0) {
                        long receivedNs = System.nanoTime();
                        ReplicaProfile profile = Json.read(body, ReplicaProfile.class);
                        addProfile(timeline, profile);
                        if (timelineFile != null) {
                            timelineFile.addProfile(replica.id(), polledNs, receivedNs, profile);
                        }
                    }
                });
    }

    private synchronized void addProfile(ReplicaTimeline timeline, ReplicaProfile profile) {
        timeline.addProfile(profile);
        long nowNs = System.nanoTime();
        profile.traces().forEach(trace -> joiner.addTrace(timeline, trace, nowNs));
    }

    private Limit computeLimit(Histogram roundTripsUs, Histogram emptyEntriesUs) {
        Histogram writesUs = Distributions.createHistogram();
        timelines.values().forEach(timeline -> writesUs.add(timeline.getDurationsUs(SpanKind.LOG_WRITE)));
        long peerRoundTripUs = timelines.values().stream()
                .map(timeline -> timeline.getDurationsUs(SpanKind.PEER_ROUND_TRIP))
                .filter(durationsUs -> durationsUs.getTotalCount() > 0)
                .mapToLong(Histogram::getMinValue)
                .sorted()
                .limit(timelines.size() / 2)
                .max()
                .orElse(0);
        return new Limit(
                roundTripsUs.getValueAtPercentile(50) / 1000.0,
                peerRoundTripUs / 1000.0,
                writesUs.getValueAtPercentile(50) / 1000.0,
                Distributions.summarizeHistogram(emptyEntriesUs));
    }

    /** Times successive calls, apart from those that fail. */
    private static Histogram timeCalls(Supplier<CompletableFuture<?>> call) throws InterruptedException {
        Histogram durationsUs = Distributions.createHistogram();
        long deadlineNs = System.nanoTime() + MAX_LIMIT_DURATION_NS;
        for (int count = 0; count < LIMIT_SAMPLE_COUNT && System.nanoTime() - deadlineNs < 0; count++) {
            long startNs = System.nanoTime();
            call.get()
                    .thenRun(() -> durationsUs.recordValue(NANOSECONDS.toMicros(System.nanoTime() - startNs)))
                    .handle((unused, error) -> true)
                    .join();
            Thread.sleep(LIMIT_SAMPLE_INTERVAL_MS);
        }
        return durationsUs;
    }
}
