package io.interlock.benchmarks.replication;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import io.interlock.faultharness.cluster.ClusterSettings;
import io.interlock.faultharness.cluster.ProxiedCluster;
import io.interlock.protocol.codec.Json;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchSettings;
import io.interlock.workload.bench.GapDetector;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.Workload;
import io.interlock.workload.operator.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Repeatedly fails the leader or a gateway under storm load, and reports what the operators observe. Links between
 * processes pass through TCP proxies in this JVM, so run it with a low-pause collector.
 */
@Command(name = "FailoverBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FailoverBenchmark implements Callable<Integer> {
    /** Exceeds the maximum age of a reading. */
    private static final Duration FAULT_DURATION = Duration.ofMillis(2_500);

    /** Each fault but the last two hits the leader. Clients still reach a leader that is cut off. */
    enum Fault {
        KILL,
        PAUSE,
        CUT_OFF,
        TERMINATE,
        KILL_GATEWAY,
        KILL_ALL_REPLICAS
    }

    private record Observation(double gapMs, double slowestAnswerMs, long failureCount) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "gap %3.0f ms, slowest answer %3.0f ms, %d failed",
                    gapMs,
                    slowestAnswerMs,
                    failureCount);
        }
    }

    @Option(names = "--directory", required = true, description = "A directory to create for data and logs.")
    Path directory;

    @Option(names = "--fault", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Fault> faults = List.of(Fault.values());

    @Option(names = "--trials", description = "For each fault.")
    int trialCount = 30;

    @Option(names = "--rest-seconds", description = "The time from full recovery to the next fault.")
    int restSeconds = 5;

    @Option(names = "--stations")
    int stationCount = 420;

    @Option(names = "--replicas")
    int replicaCount = 3;

    @Option(names = "--leader-timeout-ms", description = "Default: that of the service.")
    @Nullable
    Integer leaderTimeoutMs;

    @Option(
            names = "--site-round-trip-ms",
            description = "As for up, but the client reaches every replica without a delay.")
    int siteRoundTripMs;

    private final Queue<TimedExchange> exchanges = new ConcurrentLinkedQueue<>();
    private long observationStartNs = System.nanoTime();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FailoverBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings settings = new ClusterSettings(
                WorkloadSettings.STORM.seed(),
                stationCount,
                replicaCount,
                false,
                0,
                0,
                0,
                List.of(),
                List.of(),
                BenchSettings.STORM_UPDATE_RATE,
                leaderTimeoutMs,
                siteRoundTripMs,
                false,
                false,
                null,
                null);
        try (ProxiedCluster cluster = new ProxiedCluster(Files.createDirectory(directory), settings)) {
            ClusterFile clusterFile = Json.read(cluster.startProcesses(), ClusterFile.class);
            try (ReplicaMonitor monitor = new ReplicaMonitor(clusterFile)) {
                monitor.waitUntilReady();
                runWorkload(cluster, clusterFile, monitor);
            }
        }
        return 0;
    }

    private void runWorkload(ProxiedCluster cluster, ClusterFile clusterFile, ReplicaMonitor monitor)
            throws IOException, InterruptedException {
        try (InterlockClient client = InterlockClient.connect(clusterFile);
                SimulatorClient simulator = new SimulatorClient(clusterFile);
                Workload workload =
                        new Workload(WorkloadSettings.STORM, clusterFile, client, simulator, exchanges::add)) {
            workload.start();
            System.out.println("warm-up: " + observeExchanges(Duration.ofSeconds(restSeconds)));
            for (Fault fault : faults) {
                if (fault == Fault.KILL_ALL_REPLICAS) {
                    new RestartTrials(cluster, monitor, exchanges)
                            .runTrials(trialCount, FAULT_DURATION, Duration.ofSeconds(restSeconds));
                } else {
                    runTrials(cluster, monitor, fault);
                }
            }
        }
    }

    private void runTrials(ProxiedCluster cluster, ReplicaMonitor monitor, Fault fault)
            throws IOException, InterruptedException {
        List<Observation> failovers = new ArrayList<>();
        List<Observation> returns = new ArrayList<>();
        long firstTerm = monitor.waitUntilReady().term();
        long stationLossCount = 0;
        do {
            ServiceStatus status = monitor.waitUntilReady();
            String target = fault == Fault.KILL_GATEWAY
                    ? ProxiedCluster.GATEWAYS.get(failovers.size() % ProxiedCluster.GATEWAYS.size())
                    : Objects.requireNonNull(status.leaderId());
            String survivor = target.equals("r1") ? "r2" : "r1";
            long earlierLossCount = monitor.readStationLossCount(survivor);
            Instant faultTime = Instant.now();
            injectFault(cluster, fault, target);
            failovers.add(observeExchanges(FAULT_DURATION));
            repairFault(cluster, fault, target);
            monitor.waitUntilReady();
            returns.add(observeExchanges(Duration.ofSeconds(restSeconds)));
            stationLossCount += monitor.readStationLossCount(survivor) - earlierLossCount;
            System.out.printf(
                    "%s %s %s in term %d: %s; on its return: %s%n",
                    faultTime, fault, target, status.term(), failovers.getLast(), returns.getLast());
        } while (failovers.size() < trialCount);
        System.out.printf(
                "%s in total: median %s; on return: median %s; %d terms, %d stations turned unknown%n",
                fault,
                summarizeObservations(failovers),
                summarizeObservations(returns),
                monitor.waitUntilReady().term() - firstTerm,
                stationLossCount);
    }

    private static void injectFault(ProxiedCluster cluster, Fault fault, String target) {
        switch (fault) {
            case KILL, KILL_GATEWAY, KILL_ALL_REPLICAS ->
                cluster.getProcess(target).kill();
            case PAUSE -> cluster.getProcess(target).pause();
            case TERMINATE -> cluster.getProcess(target).terminate();
            case CUT_OFF -> {
                for (List<String> others : List.of(cluster.listReplicas(), ProxiedCluster.GATEWAYS)) {
                    cluster.setDelay(List.of(target), others, ProxiedCluster.BLOCKED_MS);
                    cluster.setDelay(others, List.of(target), ProxiedCluster.BLOCKED_MS);
                }
            }
        }
    }

    private static void repairFault(ProxiedCluster cluster, Fault fault, String target) {
        switch (fault) {
            case KILL, KILL_GATEWAY, KILL_ALL_REPLICAS, TERMINATE ->
                cluster.getProcess(target).start();
            case PAUSE -> cluster.getProcess(target).resume();
            case CUT_OFF -> cluster.healLinks(false);
        }
    }

    private static Observation summarizeObservations(List<Observation> observations) {
        double[] gapsMs =
                observations.stream().mapToDouble(Observation::gapMs).sorted().toArray();
        return new Observation(
                gapsMs[gapsMs.length / 2],
                observations.stream()
                        .mapToDouble(Observation::slowestAnswerMs)
                        .max()
                        .orElseThrow(),
                observations.stream().mapToLong(Observation::failureCount).sum());
    }

    /** Waits for {@code duration}, and summarizes the answers since the previous call. */
    private Observation observeExchanges(Duration duration) throws InterruptedException {
        Thread.sleep(duration);
        GapDetector gaps = new GapDetector(observationStartNs);
        long slowestAnswerNs = 0;
        long failureCount = 0;
        if (exchanges.isEmpty()) {
            throw new IllegalStateException("no request was answered for " + duration.toSeconds() + " s");
        }
        for (TimedExchange exchange; (exchange = exchanges.poll()) != null; ) {
            gaps.recordExchange(exchange);
            slowestAnswerNs = Math.max(slowestAnswerNs, exchange.answerTimeNs() - exchange.scheduledTimeNs());
            failureCount += exchange.httpStatus() == 429 || exchange.httpStatus() >= 500 ? 1 : 0;
            observationStartNs = exchange.answerTimeNs();
        }
        return new Observation(gaps.getLongestGapMs(), slowestAnswerNs / 1e6, failureCount);
    }
}
