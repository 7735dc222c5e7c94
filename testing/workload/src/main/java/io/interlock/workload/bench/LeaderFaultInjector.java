package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Sends signals to the leader of a cluster that {@code interlock up} runs on this host. */
final class LeaderFaultInjector {
    private static final int MAX_ATTEMPT_COUNT = 200;
    private static final long RETRY_DELAY_MS = 50;

    /** Java cannot send SIGSTOP. The arguments are the process id, the number of cycles, and the seconds stopped and running. */
    private static final String STOP_SCRIPT = """
            trap 'kill -CONT "$1"' EXIT
            for ((cycle = 0; cycle < $2; cycle++)); do
              kill -STOP "$1"; sleep "$3"; kill -CONT "$1"; sleep "$4"
            done
            """;

    private LeaderFaultInjector() {}

    static void requireLocalCluster(ClusterFile cluster) {
        if (!ProcessMonitor.isOnThisHost(cluster) || cluster.replicas().size() < 3) {
            throw new InvalidInputException(
                    "a leader fault needs at least 3 replicas with loopback URLs, found " + cluster.getReplicaUrls());
        }
    }

    static ClusterFile.Replica findLeader(ClusterFile cluster, Session session) throws InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            String leaderId = session.getStatus().join().leaderId();
            for (ClusterFile.Replica replica : cluster.replicas()) {
                if (replica.id().equals(leaderId)
                        && ProcessHandle.of(replica.pid()).isPresent()) {
                    return replica;
                }
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
        throw new InvalidInputException("the leader is none of the processes " + cluster.replicas());
    }

    /** The result completes when the fault has ended. */
    static CompletableFuture<?> injectFault(LeaderFault.Kind kind, ClusterFile.Replica leader) {
        return switch (kind) {
            case KILL -> {
                ProcessHandle.of(leader.pid()).ifPresent(ProcessHandle::destroyForcibly);
                yield CompletableFuture.allOf();
            }
            case PAUSE -> stopProcess(leader.pid(), 1, "3", "0");
            case SLOW -> stopProcess(leader.pid(), 150, "0.027", "0.003");
        };
    }

    private static CompletableFuture<?> stopProcess(
            long processId, int cycleCount, String stoppedSeconds, String runningSeconds) {
        ProcessBuilder builder = new ProcessBuilder(
                "bash",
                "-c",
                STOP_SCRIPT,
                "leader-fault",
                Long.toString(processId),
                Integer.toString(cycleCount),
                stoppedSeconds,
                runningSeconds);
        try {
            return builder.redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start()
                    .onExit();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start bash to stop process " + processId, e);
        }
    }
}
