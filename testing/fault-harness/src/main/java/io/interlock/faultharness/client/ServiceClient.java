package io.interlock.faultharness.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Recorder;
import io.interlock.faultharness.recording.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls the replicas of {@code cluster.json}, and records every attempt with its reply. Thread-safe. */
public final class ServiceClient implements AutoCloseable {
    public static final String SUPERVISOR = "supervisor1";
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
    private static final long FIRST_RETRY_DELAY_MS = 100;
    private static final long MAX_RETRY_DELAY_MS = 3_000;

    private final JsonNode clusterFile;
    private final HttpTransport transport;
    private final Recorder recorder;
    private final ExecutorService attempts = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, String> replicaUrls = new ConcurrentHashMap<>();
    private final Map<String, String> activeGatewaysByStation = new ConcurrentHashMap<>();
    private final String requestIdPrefix = UUID.randomUUID().toString().substring(0, 8) + "-";
    private final AtomicLong requestCount = new AtomicLong();
    private final List<String> replicas = new CopyOnWriteArrayList<>();

    private volatile int silentStationCount;

    public ServiceClient(JsonNode clusterFile, HttpTransport transport, Recorder recorder) {
        this.clusterFile = clusterFile;
        this.transport = transport;
        this.recorder = recorder;
        clusterFile
                .path("replicas")
                .forEach(replica -> addReplica(
                        replica.path("id").asText(), replica.path("url").asText()));
    }

    public void addReplica(String replica, String url) {
        replicaUrls.put(replica, url);
        replicas.add(replica);
    }

    public void removeReplica(String replica) {
        replicas.remove(replica);
    }

    public List<String> listReplicas() {
        return List.copyOf(replicas);
    }

    /** Returns the ids of the replicas and of the log-only voter. */
    public List<String> listMembers() {
        return Stream.concat(
                        replicas.stream(),
                        Stream.ofNullable(getLogOnlyVoter().path("id").textValue()))
                .toList();
    }

    /** Returns whether the HTTP port of {@code member} is open. */
    public boolean isAnswering(String member) {
        return replicas.contains(member) ? getStatus(member).isObject() : passesVoterCheck("/health/live");
    }

    private boolean passesVoterCheck(String path) {
        return transport
                        .sendRequest(
                                "GET", getLogOnlyVoter().path("url").asText() + path, "none", NullNode.getInstance())
                        .status()
                == 200;
    }

    private JsonNode getLogOnlyVoter() {
        return clusterFile.path("logOnlyVoter");
    }

    public String createRequestId() {
        return requestIdPrefix + requestCount.incrementAndGet();
    }

    /** Returns a request body with a new idempotency key. */
    public ObjectNode createBody() {
        return JsonFiles.createObject().put("requestId", createRequestId());
    }

    public Optional<JsonNode> getResource(String path) {
        return sendRequest(SUPERVISOR, "GET", path, NullNode.getInstance());
    }

    /**
     * Sends the request to a random replica, and to the next ones for as long as none has settled it. Earlier attempts
     * stay open. Returns the body of a successful reply.
     */
    public Optional<JsonNode> sendRequest(String user, String method, String path, JsonNode body) {
        CompletableFuture<RecordedExchange> result = new CompletableFuture<>();
        long deadlineNs = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        int replicaIndex = ThreadLocalRandom.current().nextInt(replicas.size());
        for (long delayMs = FIRST_RETRY_DELAY_MS;
                System.nanoTime() < deadlineNs;
                delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
            List<String> candidates = listReplicas();
            String replica = candidates.get(replicaIndex++ % candidates.size());
            attempts.execute(() -> {
                RecordedExchange attempt = sendAttempt(replica, user, method, path, body);
                if (attempt.hasFinalReply()) {
                    result.complete(attempt);
                }
            });
            Optional<RecordedExchange> settled = result.thenApply(Optional::of)
                    .completeOnTimeout(Optional.empty(), delayMs, TimeUnit.MILLISECONDS)
                    .join();
            if (settled.isPresent()) {
                return settled.filter(RecordedExchange::hasSucceeded).map(RecordedExchange::reply);
            }
        }
        return Optional.empty();
    }

    /** Sends the request once. The record omits the body of a model upload. */
    public RecordedExchange sendAttempt(String replica, String user, String method, String path, JsonNode body) {
        long sendNs = System.nanoTime();
        HttpTransport.Reply reply =
                transport.sendRequest(method, replicaUrls.get(replica) + path, getToken(user), body);
        RecordedExchange exchange = new RecordedExchange(
                sendNs,
                System.nanoTime(),
                replica,
                user,
                method,
                path,
                path.startsWith("/v1/model") ? NullNode.getInstance() : body,
                reply.status(),
                reply.body());
        recorder.addObservation(exchange);
        return exchange;
    }

    /** Returns the status document of {@code replica}, or a node without its fields if there is no reply. */
    public JsonNode getStatus(String replica) {
        return requestStatus(replica).reply();
    }

    private RecordedExchange requestStatus(String replica) {
        return sendAttempt(replica, SUPERVISOR, "GET", "/v1/status", NullNode.getInstance());
    }

    /** Records that a storm begins, in which {@code count} stations need not be fresh in a healthy cluster. */
    public void expectSilentStations(int count) {
        silentStationCount = count;
        recorder.addObservation(new RecordedObservation.Storm(count));
    }

    /** Records which stations a random replica counts as fresh, if it responds. */
    public void recordLinkSample() {
        List<String> candidates = listReplicas();
        String url = replicaUrls.get(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())));
        long sendNs = System.nanoTime();
        HttpTransport.Reply reply =
                transport.sendRequest("GET", url + "/v1/links", getToken(SUPERVISOR), NullNode.getInstance());
        if (reply.status() == 200) {
            Predicate<JsonNode> isStale = link -> !link.path("status").asText().equals("FRESH");
            Predicate<JsonNode> isLate =
                    link -> link.path("ageMs").asLong() > RecordedObservation.LinkSample.MAX_AGE_MS;
            recorder.addObservation(new RecordedObservation.LinkSample(
                    sendNs,
                    System.nanoTime(),
                    selectStations(reply.body(), isStale.or(isLate)),
                    selectStations(reply.body(), isStale),
                    reply.body()
                            .valueStream()
                            .filter(isLate)
                            .collect(Collectors.toMap(
                                    link -> link.path("station").asText(),
                                    link -> link.path("ageMs").asLong()))));
            reply.body().forEach(link -> recordGatewayChange(link, sendNs));
        }
    }

    private void recordGatewayChange(JsonNode link, long sendNs) {
        String station = link.path("station").asText();
        String gateway = link.path("activeGateway").asText("");
        String previous = activeGatewaysByStation.put(station, gateway);
        if (previous != null && !previous.equals(gateway)) {
            recorder.addObservation(new RecordedObservation.GatewayChange(station, sendNs));
        }
    }

    private static Set<String> selectStations(JsonNode links, Predicate<JsonNode> filter) {
        return links.valueStream()
                .filter(filter)
                .map(link -> link.path("station").asText())
                .collect(Collectors.toSet());
    }

    /** Returns whether every replica is ready and sees the expected number of stations fresh. */
    public boolean isClusterHealthy() {
        return listReplicas().stream()
                        .map(this::requestStatus)
                        .allMatch(status -> status.reportsHealthyReplica(silentStationCount))
                && (getLogOnlyVoter().isMissingNode() || passesVoterCheck("/health/ready"));
    }

    /** Stores the reply of {@code replica} in {@code file}, or records a failure. */
    public void downloadFile(String replica, String path, Path file) throws IOException {
        if (!Timing.waitUntil(
                RETRY_TIMEOUT,
                () -> transport.downloadFile(replicaUrls.get(replica) + path, getToken(SUPERVISOR), file))) {
            Files.deleteIfExists(file);
            recorder.addObservation(new RecordedObservation.ProcessFailure(replica + " did not answer GET " + path));
        }
    }

    private String getToken(String user) {
        return clusterFile.path("users").path(user).path("token").asText();
    }

    /** Waits for the open attempts. */
    @Override
    public void close() {
        attempts.close();
    }
}
