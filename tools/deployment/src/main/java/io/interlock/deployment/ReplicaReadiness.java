package io.interlock.deployment;

import io.interlock.client.ApiException;
import io.interlock.client.ClientSettings;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.StationLink;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Polls the status of a replica of a simulated cluster. */
final class ReplicaReadiness {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private ReplicaReadiness() {}

    /** Waits until {@code replicaId} is warm and sees the simulated stations fresh, and the power of {@code powerStations}. {@code failureCheck} throws to end the wait. */
    static void waitUntilReady(
            ClusterFile clusterFile,
            String replicaId,
            Predicate<String> isSimulated,
            List<String> powerStations,
            Runnable failureCheck) {
        List<String> urls = clusterFile.replicas().stream()
                .filter(replica -> replica.id().equals(replicaId))
                .map(ClusterFile.Replica::url)
                .toList();
        try (InterlockClient client = InterlockClient.connect(
                ClientSettings.of(clusterFile).withUrls(urls).withTimeoutMs(1_000))) {
            // Administrators may have disabled any of the initial users.
            Deque<Session> sessions = clusterFile.users().values().stream()
                    .map(user -> client.openSession(user.token()))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            waitUntilResolved(replicaId, () -> findProblem(sessions, isSimulated), failureCheck);
            for (String station : sessions.isEmpty() ? List.<String>of() : powerStations) {
                waitUntilResolved(replicaId, () -> findPowerProblem(sessions.getLast(), station), failureCheck);
            }
        }
    }

    /** Until a station's first report of power, commands are not checked for loading. */
    private static String findPowerProblem(Session session, String station) {
        return session.getStationPower(station)
                .thenApply(power -> power.points().isEmpty() || power.ageMs() != null
                        ? ""
                        : "station " + station + " reports no power")
                .exceptionally(Throwable::toString)
                .join();
    }

    /** Only a replica with a quorum rejects a token, so nothing more can be learned once it has rejected all. */
    private static String findProblem(Deque<Session> sessions, Predicate<String> isSimulated) {
        Session session = sessions.peekLast();
        return session == null
                ? ""
                : session.getStatus()
                        .thenCombine(
                                session.listLinks(),
                                (status, links) -> describeProblem(
                                        status,
                                        links.stream()
                                                .filter(link -> isSimulated.test(link.station()))
                                                .toList()))
                        .exceptionally(error -> {
                            if (error.getCause() instanceof ApiException cause && cause.getStatus() == 401) {
                                sessions.removeLast();
                            }
                            return error.toString();
                        })
                        .join();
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
        for (ServiceStatus.Member member : status.members()) {
            if (member.isLogOnly() && !member.isReady()) {
                return "the log-only voter " + member.replicaId() + " is not ready";
            }
        }
        int freshCount = StationLink.countFresh(links);
        return status.ready() && status.detail().isEmpty() && freshCount == links.size()
                ? ""
                : "%d of %d stations are fresh. %s".formatted(freshCount, links.size(), status.detail());
    }
}
