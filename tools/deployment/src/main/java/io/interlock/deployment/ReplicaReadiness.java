package io.interlock.deployment;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Polls the status of a replica of a simulated cluster. */
final class ReplicaReadiness {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private ReplicaReadiness() {}

    /** Waits until {@code replicaId} is warm and sees all but {@code externalStations} fresh. {@code failureCheck} throws to end the wait. */
    static void waitUntilReady(
            ClusterFile clusterFile, String replicaId, Set<String> externalStations, Runnable failureCheck) {
        List<String> urls = clusterFile.replicas().stream()
                .filter(replica -> replica.id().equals(replicaId))
                .map(ClusterFile.Replica::url)
                .toList();
        try (InterlockClient client = InterlockClient.connect(
                ClientSettings.of(clusterFile).withUrls(urls).withTimeoutMs(1_000))) {
            Session session = client.openSession(clusterFile.getToken("supervisor1"));
            waitUntilResolved(
                    replicaId,
                    () -> session.getStatus()
                            .thenCombine(
                                    session.listLinks(),
                                    (status, links) -> describeProblem(
                                            status,
                                            links.stream()
                                                    .filter(link -> !externalStations.contains(link.station()))
                                                    .toList()))
                            .exceptionally(Throwable::toString)
                            .join(),
                    failureCheck);
        }
    }

    /** Polls {@code problemLookup} until it returns an empty text. */
    static void waitUntilResolved(String processName, Supplier<String> problemLookup, Runnable failureCheck) {
        long startNs = System.nanoTime();
        for (String problem = problemLookup.get(); !problem.isEmpty(); problem = problemLookup.get()) {
            failureCheck.run();
            if (System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
                throw new InvalidInputException(
                        "%s is not ready after %d s: %s".formatted(processName, START_TIMEOUT.toSeconds(), problem));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private static String describeProblem(ServiceStatus status, List<StationLink> links) {
        int freshCount = StationLink.countFresh(links);
        return status.ready() && status.detail().isEmpty() && freshCount == links.size()
                ? ""
                : "%d of %d stations are fresh. %s".formatted(freshCount, links.size(), status.detail());
    }
}
