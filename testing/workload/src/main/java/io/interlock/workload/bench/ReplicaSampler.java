package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
import io.interlock.client.ServiceStatus;
import io.interlock.client.Session;
import io.interlock.workload.ClusterHttpClient;
import io.interlock.workload.bench.BenchReport.ReplicaLoad;
import io.vertx.core.http.RequestOptions;
import java.nio.charset.StandardCharsets;
import java.util.IntSummaryStatistics;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the status of a cluster and the metrics of each replica, so that a killed leader still counts. */
final class ReplicaSampler implements AutoCloseable {
    private static final long TIMEOUT_MS = 2000;
    private static final Pattern LONGEST_DECISION =
            Pattern.compile("^interlock_sequencer_decision_seconds_max\\S* (\\S+)$", Pattern.MULTILINE);

    private final ClusterFile cluster;
    private final Session session;
    private final ClusterHttpClient httpClient;
    private final IntSummaryStatistics permitCounts = new IntSummaryStatistics();
    private final IntSummaryStatistics staleStationCounts = new IntSummaryStatistics();
    private final LongSummaryStatistics terms = new LongSummaryStatistics();
    private @Nullable Double longestRequestMs;

    ReplicaSampler(ClusterFile cluster, Session session) {
        this.cluster = cluster;
        this.session = session;
        httpClient = new ClusterHttpClient(cluster);
    }

    /** Starts a sample. The result completes normally even if some replicas do not respond. */
    CompletableFuture<?> takeSample() {
        return ignoreFailures(Stream.of(session.getStatus().thenAccept(this::recordStatus), readMetrics()));
    }

    CompletableFuture<?> readMetrics() {
        return ignoreFailures(cluster.getReplicaUrls().stream()
                .map(url -> httpClient
                        .sendRequest(new RequestOptions().setTimeout(TIMEOUT_MS), url + "/metrics", new byte[0])
                        .thenAccept(this::recordMetrics)));
    }

    synchronized ReplicaLoad summarizeSamples() {
        return new ReplicaLoad(
                permitCounts.getAverage(),
                Math.max(0, permitCounts.getMax()),
                staleStationCounts.getAverage(),
                longestRequestMs,
                terms.getCount() == 0 ? 0 : terms.getMax() - terms.getMin());
    }

    @Override
    public void close() {
        httpClient.close();
    }

    private synchronized void recordStatus(ServiceStatus status) {
        terms.accept(status.term());
        permitCounts.accept(status.outstandingPermitCount());
        staleStationCounts.accept(status.stationCount() - status.freshStationCount());
    }

    private synchronized void recordMetrics(byte[] metrics) {
        Matcher matcher = LONGEST_DECISION.matcher(new String(metrics, StandardCharsets.UTF_8));
        if (matcher.find()) {
            longestRequestMs = Math.max(
                    Objects.requireNonNullElse(longestRequestMs, 0.0), 1000 * Double.parseDouble(matcher.group(1)));
        }
    }

    private static CompletableFuture<?> ignoreFailures(Stream<CompletableFuture<?>> calls) {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handle((unused, error) -> true);
    }
}
