package io.interlock.benchmarks.replication;

import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.protocol.codec.Json;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.Workload;
import io.interlock.workload.operator.WorkloadSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Runs the storm's operators on a running cluster, and prints a line each second, to be matched with faults that are
 * injected from outside: the Unix time, the number of answers, the slowest in milliseconds, and the failed requests.
 *
 * <p>Arguments: {@code CLUSTER_JSON SECONDS}.
 */
public final class TimelineBenchmark {
    private TimelineBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        ClusterFile cluster = Json.read(Path.of(arguments[0]), ClusterFile.class);
        Queue<TimedExchange> exchanges = new ConcurrentLinkedQueue<>();
        try (InterlockClient client = InterlockClient.connect(cluster);
                SimulatorClient simulator = new SimulatorClient(cluster);
                Workload workload = new Workload(WorkloadSettings.STORM, cluster, client, simulator, exchanges::add)) {
            workload.start();
            for (int second = 0; second < Integer.parseInt(arguments[1]); second++) {
                Thread.sleep(Duration.ofSeconds(1));
                long answerCount = 0;
                long slowestNs = 0;
                long failureCount = 0;
                for (TimedExchange exchange; (exchange = exchanges.poll()) != null; answerCount++) {
                    slowestNs = Math.max(slowestNs, exchange.answerTimeNs() - exchange.scheduledTimeNs());
                    failureCount += exchange.httpStatus() == 429 || exchange.httpStatus() >= 500 ? 1 : 0;
                }
                System.out.printf(
                        "%d %d %d %d%n",
                        Instant.now().getEpochSecond(),
                        answerCount,
                        TimeUnit.NANOSECONDS.toMillis(slowestNs),
                        failureCount);
            }
        }
    }
}
