package io.interlock.benchmarks.replication;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.interlock.client.ClusterFile;
import io.interlock.client.ServiceStatus;
import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads the status and the metrics of individual replicas, apart from the client under measurement. */
final class ReplicaMonitor implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final ObjectReader STATUS_READER =
            Json.getMapper().readerFor(ServiceStatus.class).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<String, String> urlByReplica = new TreeMap<>();
    private final String token;

    ReplicaMonitor(ClusterFile clusterFile) {
        clusterFile.replicas().forEach(replica -> urlByReplica.put(replica.id(), replica.url()));
        token = clusterFile.getToken("supervisor1");
    }

    /** Waits until every replica is ready and sees every station fresh and on two links. Returns the last status. */
    ServiceStatus waitUntilReady() throws InterruptedException {
        ServiceStatus status = null;
        for (String replicaId : urlByReplica.keySet()) {
            status = waitUntilReady(replicaId);
        }
        return Objects.requireNonNull(status);
    }

    private ServiceStatus waitUntilReady(String replicaId) throws InterruptedException {
        long startNs = System.nanoTime();
        String problem;
        do {
            try {
                ServiceStatus status = STATUS_READER.readValue(readText(replicaId, "/v1/status"));
                if (status.ready()
                        && status.freshStationCount() == status.stationCount()
                        && readMetric(replicaId, "interlock_stations_redundant") == status.stationCount()) {
                    return status;
                }
                problem = status.toString();
            } catch (IOException e) {
                problem = e.toString();
            }
            Thread.sleep(POLL_INTERVAL);
        } while (System.nanoTime() - startNs < READY_TIMEOUT.toNanos());
        throw new IllegalStateException(replicaId + " is not ready: " + problem);
    }

    Set<String> listReplicaIds() {
        return urlByReplica.keySet();
    }

    /** Returns whether a replica answers with a status that satisfies {@code condition}. */
    boolean hasAnyStatus(Predicate<ServiceStatus> condition) throws InterruptedException {
        for (String replicaId : urlByReplica.keySet()) {
            try {
                if (condition.test(STATUS_READER.readValue(readText(replicaId, "/v1/status")))) {
                    return true;
                }
            } catch (IOException expected) {
                // The replica has not opened its port or loaded its users yet.
            }
        }
        return false;
    }

    long readStationLossCount(String replicaId) throws IOException, InterruptedException {
        return readMetric(replicaId, "interlock_station_losses_total");
    }

    private long readMetric(String replicaId, String name) throws IOException, InterruptedException {
        String sample = readText(replicaId, "/metrics")
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(replicaId + " has no metric " + name));
        return (long) Double.parseDouble(sample.substring(name.length()));
    }

    private String readText(String replicaId, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(urlByReplica.get(replicaId) + path))
                .header("Authorization", "Bearer " + token)
                .timeout(READY_TIMEOUT)
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }

    @Override
    public void close() {
        client.close();
    }
}
