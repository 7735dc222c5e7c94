package io.interlock.deployment;

import io.interlock.core.InvalidInputException;
import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.Entry;
import io.interlock.replication.peer.LogProbe;
import io.interlock.replication.peer.LogProbe.LogEnd;
import io.interlock.replication.storage.StoredState;
import io.interlock.server.process.ReplicaConfiguration;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.TlsFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The logs of the other replicas, as far as they run and can be reached.
 *
 * @param failures why each of the remaining replicas did not answer
 */
public record SurvivorSurvey(
        String replicaId, LogEnd ownLog, Map<String, LogEnd> otherLogs, Map<String, String> failures) {
    private static final long TIMEOUT_SECONDS = 10;

    /** Asks the replicas at their configured and registered addresses, with the certificate of the stopped {@code replica}. */
    public static SurvivorSurvey surveyReplicas(ReplicaConfiguration replica, StoredState log) {
        ClusterState cluster = log.getSnapshot().cluster();
        for (Entry entry : log.getEntries()) {
            cluster = cluster.applyOperation(entry.operation());
        }
        Network network = NettyNetwork.createWithTls(
                TlsFiles.locate(replica.tlsDirectory(), new Identity(Identity.Role.REPLICA, replica.id())));
        Map<String, LogEnd> otherLogs = new TreeMap<>();
        Map<String, String> failures = new TreeMap<>();
        try (NettyEventLoop loop = new NettyEventLoop("survey")) {
            List<Map.Entry<String, CompletableFuture<LogEnd>>> probes = Stream.of(replica.peers(), cluster.addresses())
                    .flatMap(addresses -> addresses.entrySet().stream())
                    .filter(peer -> !peer.getKey().equals(replica.id()))
                    .distinct()
                    .map(peer -> Map.entry(
                            peer.getKey(),
                            LogProbe.probeReplica(network, loop, peer.getKey(), peer.getValue())
                                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)))
                    .toList();
            for (Map.Entry<String, CompletableFuture<LogEnd>> probe : probes) {
                try {
                    otherLogs.merge(
                            probe.getKey(),
                            probe.getValue().join(),
                            (first, second) -> second.isAfter(first) ? second : first);
                } catch (CompletionException e) {
                    failures.put(
                            probe.getKey(),
                            e.getCause() instanceof IOException cause
                                    ? String.valueOf(cause.getMessage())
                                    : "no answer within " + TIMEOUT_SECONDS + " s");
                }
            }
        }
        failures.keySet().removeAll(otherLogs.keySet());
        return new SurvivorSurvey(
                replica.id(),
                new LogEnd(log.getHardState().incarnation(), log.getLastPosition(), false, false),
                otherLogs,
                failures);
    }

    /** Returns a line for each replica. */
    public Stream<String> describeLogs() {
        return Stream.concat(
                Stream.concat(Stream.of(Map.entry(replicaId, ownLog)), otherLogs.entrySet().stream())
                        .map(entry -> "The log of " + entry.getKey() + " ends at "
                                + entry.getValue().describePosition() + "."),
                failures.entrySet().stream()
                        .map(entry -> "The log of " + entry.getKey() + " was not compared: " + entry.getValue() + "."));
    }

    /** Throws if a forced recovery would lose entries that a reachable replica holds, or can still commit. */
    void requireLatestLog() {
        otherLogs.forEach((otherId, other) -> {
            if (other.isActive() && other.incarnation() >= ownLog.incarnation()) {
                throw new InvalidInputException(
                        "%s has a leader, or runs release 4.0.0. If the cluster serves, just start %s; otherwise stop %s"
                                .formatted(otherId, replicaId, otherId));
            }
        });
        otherLogs.entrySet().stream()
                .filter(entry -> entry.getValue().isAfter(ownLog))
                .reduce((first, second) -> isPreferred(second.getValue(), first.getValue()) ? second : first)
                .ifPresent(latest -> {
                    if (latest.getValue().isLogOnly()) {
                        throw new InvalidInputException(
                                "the log-only voter %s has a later log than %s; stop it, copy its data directory to this host, and pass that as --voter-data"
                                        .formatted(latest.getKey(), replicaId));
                    }
                    throw new InvalidInputException("%s has a later log than %s; stop %s, and recover it instead"
                            .formatted(latest.getKey(), replicaId, latest.getKey()));
                });
    }

    /** The entries of a log-only voter continue only a log that is recent enough, so the best full replica comes first. */
    private static boolean isPreferred(LogEnd log, LogEnd other) {
        return log.isLogOnly() == other.isLogOnly() ? log.isAfter(other) : other.isLogOnly();
    }
}
