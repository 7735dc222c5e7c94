package io.interlock.benchmarks.replication;

import io.interlock.deployment.CertificateIssuer;
import io.interlock.replication.storage.FileStorage;
import io.interlock.replication.storage.WritableFile;
import io.interlock.transport.PortAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Measures the disk's sync, and then the open-loop commit latency of three replicas in one JVM on loopback. The only
 * argument is a directory to create on the disk under test.
 */
public final class ReplicatedLogBenchmark {
    private static final int SYNC_COUNT = 2_000;
    private static final int SYNC_BYTES = 1_000;

    private record Scenario(
            String name, int entriesPerSecond, int entryBytes, int snapshotBytes, int durationSeconds) {}

    private static final List<Scenario> SCENARIOS = List.of(
            new Scenario("warm-up", 10_000, 200, 0, 8),
            new Scenario("200/s of 1 KB", 200, 1_000, 0, 8),
            new Scenario("20,000/s of 1 KB", 20_000, 1_000, 0, 8),
            new Scenario("200,000/s of 200 B", 200_000, 200, 0, 4),
            new Scenario("20,000/s, 50 MB snapshots", 20_000, 200, 50 << 20, 8),
            new Scenario("1/s of 30 MB", 1, 30 << 20, 0, 5));

    private ReplicatedLogBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 1) {
            throw new IllegalArgumentException("expected one argument: the directory to create");
        }
        Path directory = Files.createDirectory(Path.of(arguments[0]));
        measureSync(directory, "sync, growing file", 0);
        measureSync(directory, "sync, preallocated file", SYNC_COUNT * SYNC_BYTES);
        List<BenchmarkReplica> replicas = startReplicas(directory);
        for (Scenario scenario : SCENARIOS) {
            measureCommits(awaitLeader(replicas), replicas, scenario);
        }
        replicas.forEach(replica -> replica.log.stop().join());
    }

    private static void measureSync(Path directory, String name, int preallocatedBytes) throws IOException {
        Histogram latenciesNs = new Histogram(3);
        try (WritableFile file = new FileStorage(directory).openFile("sync-" + preallocatedBytes)) {
            file.writeInSyncedChunks(new byte[preallocatedBytes]);
            for (long i = 0; i < SYNC_COUNT; i++) {
                long startNs = System.nanoTime();
                file.write(i * SYNC_BYTES, ByteBuffer.allocate(SYNC_BYTES));
                file.sync();
                latenciesNs.recordValue(System.nanoTime() - startNs);
            }
        }
        printResult(name, latenciesNs, SYNC_COUNT);
    }

    private static List<BenchmarkReplica> startReplicas(Path directory) throws IOException {
        Map<String, String> addresses = new TreeMap<>();
        try (PortAllocator ports = new PortAllocator()) {
            List.of("r1", "r2", "r3").forEach(id -> addresses.put(id, "127.0.0.1:" + ports.allocatePorts(1)));
        }
        CertificateIssuer issuer = CertificateIssuer.create(directory);
        List<BenchmarkReplica> replicas = new ArrayList<>();
        for (String id : addresses.keySet()) {
            replicas.add(new BenchmarkReplica(id, addresses, directory, issuer));
        }
        replicas.forEach(replica -> replica.log.start(replica));
        return replicas;
    }

    private static BenchmarkReplica awaitLeader(List<BenchmarkReplica> replicas) throws InterruptedException {
        for (int attempt = 0; attempt < 300; attempt++) {
            for (BenchmarkReplica replica : replicas) {
                if (replica.leaderTerm > 0) {
                    return replica;
                }
            }
            Thread.sleep(100);
        }
        throw new IllegalStateException("no leader after 30 s");
    }

    private static void measureCommits(BenchmarkReplica leader, List<BenchmarkReplica> replicas, Scenario scenario)
            throws InterruptedException {
        replicas.forEach(replica -> replica.snapshotBytes = scenario.snapshotBytes());
        leader.latenciesNs.reset();
        long term = leader.leaderTerm;
        int entryCount = scenario.entriesPerSecond() * scenario.durationSeconds();
        long startNs = System.nanoTime();
        for (int i = 0; i < entryCount; i++) {
            long scheduledNs = startNs + TimeUnit.SECONDS.toNanos(i) / scenario.entriesPerSecond();
            while (scheduledNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(scheduledNs - System.nanoTime());
            }
            leader.appendEntry(scheduledNs, scenario.entryBytes());
        }
        Thread.sleep(1_000);
        String name = scenario.name() + (leader.leaderTerm == term ? "" : " (leader changed)");
        printResult(name, leader.latenciesNs.getIntervalHistogram(), entryCount);
    }

    private static void printResult(String name, Histogram latenciesNs, int expectedCount) {
        System.out.printf(
                Locale.ROOT,
                "%-28s p50 %7.2f  p99 %7.2f  max %7.2f ms  %d of %d%n",
                name,
                latenciesNs.getValueAtPercentile(50) / 1e6,
                latenciesNs.getValueAtPercentile(99) / 1e6,
                latenciesNs.getMaxValue() / 1e6,
                latenciesNs.getTotalCount(),
                expectedCount);
    }
}
