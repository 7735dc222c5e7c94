package io.interlock.deployment;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.core.InvalidInputException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Polls the status of a replica of a simulated cluster. */
final class ReplicaReadiness {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private ReplicaReadiness() {}

    /** Waits until {@code replicaId} is warm and sees all stations fresh. {@code failureCheck} throws to end the wait. */
    static void waitUntilReady(ClusterFile clusterFile, String replicaId, Runnable failureCheck) {
        List<String> urls = clusterFile.replicas().stream()
                .filter(replica -> replica.id().equals(replicaId))
                .map(ClusterFile.Replica::url)
                .toList();
        long startNs = System.nanoTime();
        try (InterlockClient client = InterlockClient.connect(
                ClientSettings.of(urls, ClientSettings.of(clusterFile).caCertificate())
                        .withTimeoutMs(1_000))) {
            while (true) {
                String problem = client.openSession(clusterFile.getToken("supervisor1"))
                        .getStatus()
                        .thenApply(status -> status.ready()
                                        && status.detail().isEmpty()
                                        && status.freshStationCount() == status.stationCount()
                                ? ""
                                : "%d of %d stations are fresh. %s"
                                        .formatted(status.freshStationCount(), status.stationCount(), status.detail()))
                        .exceptionally(Throwable::toString)
                        .join();
                if (problem.isEmpty()) {
                    return;
                }
                failureCheck.run();
                if (System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
                    throw new InvalidInputException(
                            "%s is not ready after %d s: %s".formatted(replicaId, START_TIMEOUT.toSeconds(), problem));
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }
}
