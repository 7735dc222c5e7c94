package io.interlock.benchmarks.api;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ReplayRange;
import io.interlock.protocol.http.StationColoring;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Opens random past moments on the leader without pause, while {@code interlock bench} loads the cluster. Each replayed
 * station must equal what the API showed at that version, and each replayed command must have its logged outcome.
 *
 * <p>Arguments: {@code CLUSTER_JSON DURATION_SECONDS}. Exits with 1 after a mismatch.
 */
public final class HistoryBenchmark {
    private final Session session;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Histogram> latenciesMs = new TreeMap<>();
    private final List<StationColoring> liveViews = new ArrayList<>();
    private final List<Decision> decisions = new ArrayList<>();
    private int mismatchCount;

    private HistoryBenchmark(Session session) {
        this.session = session;
    }

    public static void main(String[] arguments) {
        ClusterFile cluster = Json.read(Path.of(arguments[0]), ClusterFile.class);
        for (String url : cluster.getReplicaUrls()) {
            try (InterlockClient client =
                    InterlockClient.connect(ClientSettings.of(cluster).withUrls(List.of(url)))) {
                Session session = client.openSession(cluster.getToken("operator1"));
                var status = session.getStatus().join();
                if (status.id().equals(status.leaderId())) {
                    System.exit(new HistoryBenchmark(session).runQueries(Long.parseLong(arguments[1])) ? 0 : 1);
                }
            }
        }
        throw new IllegalStateException("no replica in " + arguments[0] + " is the leader");
    }

    private boolean runQueries(long durationSeconds) {
        long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
        while (System.nanoTime() - endNs < 0) {
            sampleLatestCommand();
            openRandomTime();
            if (!decisions.isEmpty()) {
                compareStation(liveViews.get(random.nextInt(liveViews.size())));
                compareOutcome(decisions.get(random.nextInt(decisions.size())));
            }
        }
        latenciesMs.forEach((name, histogram) -> System.out.printf(
                "%s: count %d, p50 %d ms, p99 %d ms, max %d ms%n",
                name,
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50),
                histogram.getValueAtPercentile(99),
                histogram.getMaxValue()));
        System.out.println("mismatches: " + mismatchCount);
        return mismatchCount == 0;
    }

    /** A preview cannot stand for the dispatch of an earlier permit. */
    private void sampleLatestCommand() {
        session.searchDecisions(Map.of("limit", "10")).join().decisions().stream()
                .filter(decision -> decision.permitId() == null || decision.outcome() == Outcome.PERMITTED)
                .findFirst()
                .ifPresent(decision -> {
                    decisions.add(decision);
                    liveViews.add(session.getStationColoring(decision.station()).join());
                });
    }

    private void openRandomTime() {
        ReplayRange range = session.getRecords().getReplayRange().join();
        String time = Instant.ofEpochMilli(
                        random.nextLong(range.first().wallTimeMs(), range.last().wallTimeMs() + 1))
                .toString();
        measureQuery("state at a time", () -> session.getRecords().replayState(time, null));
        measureQuery("journal page", () -> session.getRecords().searchJournal(Map.of("to", time)));
    }

    private void compareStation(StationColoring expected) {
        String version = Long.toString(expected.networkVersion());
        StationColoring actual = measureQuery(
                        "station at a version", () -> session.getRecords().replayState(version, expected.station()))
                .station();
        if (!expected.equals(actual)) {
            reportMismatch(actual + ", expected " + expected);
        }
    }

    private void compareOutcome(Decision expected) {
        String overrideId = expected.permit() == null ? null : expected.permit().overrideId();
        WhatIfRequest request =
                new WhatIfRequest(expected.device(), expected.action(), expected.synchronize(), overrideId, false);
        WhatIfResult actual = measureQuery(
                "preview",
                () -> session.getRecords().previewCommand(Long.toString(expected.networkVersion()), request));
        // Whether a search reaches its work limit depends on the caches.
        if ((actual.outcome() == Outcome.REFUSED) != (expected.outcome() == Outcome.REFUSED)
                && Stream.concat(actual.reasons().stream(), expected.reasons().stream())
                        .noneMatch(Reason::undecided)) {
            reportMismatch(actual + ", expected " + expected);
        }
    }

    private void reportMismatch(String description) {
        mismatchCount++;
        System.out.println("mismatch: " + description);
    }

    private <T> T measureQuery(String name, Supplier<CompletableFuture<T>> query) {
        long startNs = System.nanoTime();
        T reply = query.get().join();
        latenciesMs
                .computeIfAbsent(name, unused -> new Histogram(3))
                .recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
        return reply;
    }
}
