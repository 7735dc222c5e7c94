package io.interlock.workload.bench;

import io.interlock.client.ClusterFile;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;

/** Sends SIGKILL to the leader of a cluster that {@code interlock up} runs on this host. */
final class LeaderKiller {
    private static final int MAX_ATTEMPT_COUNT = 200;
    private static final long RETRY_DELAY_MS = 50;

    private LeaderKiller() {}

    static void requireLocalCluster(ClusterFile cluster) {
        if (!ProcessMonitor.isOnThisHost(cluster) || cluster.replicas().size() < 3) {
            throw new InvalidInputException(
                    "a leader kill needs at least 3 replicas with loopback URLs, found " + cluster.getReplicaUrls());
        }
    }

    /** Returns the replica that was killed. */
    static ClusterFile.Replica killLeader(ClusterFile cluster, Session session) throws InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            String leaderId = session.getStatus().join().leaderId();
            for (ClusterFile.Replica replica : cluster.replicas()) {
                if (replica.id().equals(leaderId)
                        && ProcessHandle.of(replica.pid())
                                .map(ProcessHandle::destroyForcibly)
                                .orElse(false)) {
                    return replica;
                }
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
        throw new InvalidInputException("the leader is none of the processes " + cluster.replicas());
    }
}
