package io.interlock.benchmarks.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.client.ServiceStatus;
import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.faultharness.cluster.ServiceProcess;
import io.interlock.workload.operator.TimedExchange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.function.Predicate;

/** Kills all replicas under load, and measures the recovery from the launch of the new processes. */
record RestartTrials(ProxiedCluster cluster, ReplicaMonitor monitor, Queue<TimedExchange> exchanges) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final long TIMEOUT_SECONDS = 120;

    void runTrials(int trialCount, Duration outage, Duration rest) throws InterruptedException {
        List<ServiceProcess> replicas =
                monitor.listReplicaIds().stream().map(cluster::getProcess).toList();
        for (int trial = 0; trial < trialCount; trial++) {
            replicas.forEach(ServiceProcess::kill);
            Thread.sleep(outage);
            exchanges.clear();
            Instant launchTime = Instant.now();
            long launchNs = System.nanoTime();
            replicas.forEach(ServiceProcess::start);
            double freshSeconds = measureSeconds(
                    launchNs,
                    status -> status.stationCount() > 0 && status.freshStationCount() == status.stationCount());
            double readySeconds = measureSeconds(launchNs, ServiceStatus::ready);
            long term = monitor.waitUntilReady().term();
            double allReadySeconds = (System.nanoTime() - launchNs) / 1e9;
            Thread.sleep(rest);
            System.out.printf(
                    Locale.ROOT,
                    "%s launch of all replicas: first decision %.1f s, all stations fresh %.1f s, one replica ready %.1f s, all ready %.1f s, term %d%n",
                    launchTime,
                    findFirstDecisionSeconds(launchNs),
                    freshSeconds,
                    readySeconds,
                    allReadySeconds,
                    term);
        }
        exchanges.clear();
    }

    private double measureSeconds(long launchNs, Predicate<ServiceStatus> condition) throws InterruptedException {
        while (!monitor.hasAnyStatus(condition)) {
            if (System.nanoTime() - launchNs > SECONDS.toNanos(TIMEOUT_SECONDS)) {
                throw new IllegalStateException("the cluster has not recovered after " + TIMEOUT_SECONDS + " s");
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return (System.nanoTime() - launchNs) / 1e9;
    }

    private double findFirstDecisionSeconds(long launchNs) {
        return exchanges.stream()
                .filter(exchange -> exchange.reply() != null)
                .mapToDouble(exchange -> (exchange.answerTimeNs() - launchNs) / 1e9)
                .min()
                .orElse(Double.NaN);
    }
}
