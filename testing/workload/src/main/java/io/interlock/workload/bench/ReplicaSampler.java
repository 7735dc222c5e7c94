package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
import io.interlock.client.ServiceStatus;
import io.interlock.client.Session;
import io.interlock.workload.ClusterHttpClient;
import io.interlock.workload.bench.BenchReport.ReplicaLoad;
import io.vertx.core.http.RequestOptions;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

    private static final Pattern ELECTION_COUNT =
            Pattern.compile("^interlock_elections_total\\{.*cause=\"(\\w+)\".*} (\\S+)$", Pattern.MULTILINE);

    private final ClusterFile cluster;
    private final Session session;
    private final ClusterHttpClient httpClient;
    private final IntSummaryStatistics permitCounts = new IntSummaryStatistics();
    private final IntSummaryStatistics staleStationCounts = new IntSummaryStatistics();
    private final LongSummaryStatistics terms = new LongSummaryStatistics();
    private final Map<List<String>, Long> lastElectionCountByUrlAndCause = new HashMap<>();
    private final Map<String, Long> electionCountsByCause = new TreeMap<>();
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

    /** Forgets the elections so far. */
    synchronized void resetElectionCauses() {
        electionCountsByCause.clear();
    }

    CompletableFuture<?> readMetrics() {
        return ignoreFailures(cluster.getReplicaUrls().stream()
                .map(url -> httpClient
                        .sendRequest(new RequestOptions().setTimeout(TIMEOUT_MS), url + "/metrics", new byte[0])
                        .thenAccept(body -> recordMetrics(url, new String(body, StandardCharsets.UTF_8)))));
    }

    synchronized ReplicaLoad summarizeSamples() {
        return new ReplicaLoad(
                permitCounts.getAverage(),
                Math.max(0, permitCounts.getMax()),
                staleStationCounts.getAverage(),
                longestRequestMs,
                terms.getCount() == 0 ? 0 : terms.getMax() - terms.getMin(),
                new TreeMap<>(electionCountsByCause));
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

    private synchronized void recordMetrics(String url, String metrics) {
        ELECTION_COUNT.matcher(metrics).results().forEach(match -> {
            long count = (long) Double.parseDouble(match.group(2));
            Long lastCount = lastElectionCountByUrlAndCause.put(List.of(url, match.group(1)), count);
            if (lastCount != null && count > lastCount) {
                electionCountsByCause.merge(match.group(1), count - lastCount, Long::sum);
            }
        });
        Matcher matcher = LONGEST_DECISION.matcher(metrics);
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
