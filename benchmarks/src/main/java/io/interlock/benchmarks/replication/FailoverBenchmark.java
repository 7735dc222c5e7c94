package io.interlock.benchmarks.replication;

import io.interlock.cli.deployment.LocalClusterMixin;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.generator.GridGenerator;
import io.interlock.deployment.ChildProcess;
import io.interlock.deployment.LocalCluster;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.bench.BenchSettings;
import io.interlock.workload.bench.GapDetector;
import io.interlock.workload.operator.Exchange;
import io.interlock.workload.operator.Workload;
import io.interlock.workload.operator.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Repeatedly fails the leader of a local cluster under storm load, and reports what the operators observe. */
@Command(name = "FailoverBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FailoverBenchmark implements Callable<Integer> {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(2);

    /** What happens to the leader's process: SIGKILL, SIGSTOP or SIGTERM. */
    enum Fault {
        KILL,
        PAUSE,
        TERMINATE
    }

    private record Observation(double gapMs, double slowestAnswerMs, long failureCount) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "gap %4.0f ms, slowest answer %4.0f ms, %d failed",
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

    @Mixin
    LocalClusterMixin localCluster = new LocalClusterMixin();

    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private long observationStartNs = System.nanoTime();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FailoverBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path modelFile = Files.createDirectory(directory).resolve("model.json");
        ModelFiles.write(modelFile, GridGenerator.generate(stationCount, WorkloadSettings.STORM.seed()));
        try (LocalCluster cluster = LocalCluster.start(localCluster
                .createOptions(modelFile, directory.resolve("cluster"))
                .withUpdateRate(BenchSettings.STORM_UPDATE_RATE))) {
            ClusterFile clusterFile = cluster.getClusterFile();
            try (InterlockClient client = InterlockClient.connect(clusterFile);
                    SimulatorClient simulator = new SimulatorClient(clusterFile);
                    Workload workload =
                            new Workload(WorkloadSettings.STORM, clusterFile, client, simulator, exchanges::add)) {
                workload.start();
                System.out.println("warm-up: " + observeExchanges(Duration.ofSeconds(restSeconds)));
                for (Fault fault : faults) {
                    runTrials(cluster, client.openSession(clusterFile.getToken("supervisor1")), fault);
                }
            }
        }
        return 0;
    }

    private void runTrials(LocalCluster cluster, Session session, Fault fault)
            throws IOException, InterruptedException {
        List<Observation> failovers = new ArrayList<>();
        do {
            var status = session.getStatus().join();
            String leaderId = Objects.requireNonNull(status.leaderId(), "the cluster has no leader");
            ChildProcess leader = cluster.getProcess(leaderId);
            sendSignal(
                    leader,
                    switch (fault) {
                        case KILL -> "KILL";
                        case PAUSE -> "STOP";
                        case TERMINATE -> "TERM";
                    });
            failovers.add(observeExchanges(FAULT_DURATION));
            if (fault == Fault.PAUSE) {
                sendSignal(leader, "CONT");
            } else {
                leader.restart();
            }
            cluster.waitUntilReady(leaderId);
            System.out.println(fault + " " + leaderId + " in term " + status.term() + ": " + failovers.getLast()
                    + "; on its return: " + observeExchanges(Duration.ofSeconds(restSeconds)));
        } while (failovers.size() < trialCount);
        double[] gapsMs =
                failovers.stream().mapToDouble(Observation::gapMs).sorted().toArray();
        System.out.println(fault + " in total: median "
                + new Observation(
                        gapsMs[gapsMs.length / 2],
                        failovers.stream()
                                .mapToDouble(Observation::slowestAnswerMs)
                                .max()
                                .orElseThrow(),
                        failovers.stream().mapToLong(Observation::failureCount).sum()));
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
        for (Exchange exchange; (exchange = exchanges.poll()) != null; ) {
            gaps.recordExchange(exchange);
            slowestAnswerNs = Math.max(slowestAnswerNs, exchange.answerTimeNs() - exchange.scheduledTimeNs());
            failureCount += exchange.httpStatus() == 429 || exchange.httpStatus() >= 500 ? 1 : 0;
            observationStartNs = exchange.answerTimeNs();
        }
        return new Observation(gaps.getLongestGapMs(), slowestAnswerNs / 1e6, failureCount);
    }

    private static void sendSignal(ChildProcess process, String signal) throws IOException, InterruptedException {
        String command = "kill -" + signal + " " + process.getPid();
        if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
            throw new IOException(command + " failed");
        }
    }
}
