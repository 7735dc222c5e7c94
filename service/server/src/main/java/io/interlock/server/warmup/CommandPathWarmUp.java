package io.interlock.server.warmup;

import static io.interlock.replica.ReplicaService.SYSTEM_USER;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tokens;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replica.warmup.InMemoryCluster;
import io.interlock.server.http.ApiServer;
import io.interlock.server.http.HttpSettings;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * Sends random requests through a temporary {@link ApiServer} to an {@link InMemoryCluster} whose leader keeps changing.
 * Nothing is shared with the real replica but its code.
 */
final class CommandPathWarmUp {

    private static final int COMMANDS_PER_ROUND = 20;
    private static final int ROUNDS_PER_TERM = 2;
    private static final int ROUNDS_PER_HTTP1_ROUND = 5;
    private static final int COMMANDS_PER_RETRY = 5;
    private static final int COMMANDS_PER_IMMEDIATE_DISPATCH = 4;
    private static final int PERMITS_PER_CANCELLATION = 4;
    private static final int MIN_ROUND_COUNT = 2;
    private static final int MAX_ROUND_COUNT = 100;
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    private final ModelDefinition model = WarmUpGrid.createModel();
    private final RandomGenerator random = new SplittableRandom(1);
    private final Map<Outcome, Integer> countByOutcome = new ConcurrentHashMap<>();

    /** Blocks for about {@code maxDuration}, and returns the number of decisions by outcome. */
    Map<Outcome, Integer> exerciseCommandPath(Duration maxDuration) {
        String token = Tokens.generateSecret(new SecureRandom());
        try (InMemoryCluster cluster = new InMemoryCluster(model, token);
                ApiServer server = ApiServer.start(
                        HttpSettings.createPlain(WarmUpClient.HOST + ":0", List.of()),
                        cluster.getServices().getFirst(),
                        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT))) {
            ReplicaService service = cluster.getServices().getFirst();
            ProcessWarmUp.waitUntilFresh(service, STEP_TIMEOUT, STEP_TIMEOUT);
            runRounds(cluster, server.getPort(), token, maxDuration);
        }
        return countByOutcome;
    }

    private void runRounds(InMemoryCluster cluster, int port, String token, Duration maxDuration) {
        ReplicaService service = cluster.getServices().getFirst();
        Vertx vertx = ApiServer.createVertx(1);
        try {
            WarmUpClient http1Client = new WarmUpClient(vertx, HttpVersion.HTTP_1_1, port, token);
            WarmUpClient http2Client = new WarmUpClient(vertx, HttpVersion.HTTP_2, port, token);
            long endNs = System.nanoTime() + maxDuration.toNanos();
            for (int round = 0;
                    round < MIN_ROUND_COUNT || (round < MAX_ROUND_COUNT && System.nanoTime() - endNs < 0);
                    round++) {
                WarmUpClient client = round % ROUNDS_PER_HTTP1_ROUND == 0 ? http1Client : http2Client;
                List<CompletableFuture<?>> requests = new ArrayList<>();
                for (int index = 0; index < COMMANDS_PER_ROUND; index++) {
                    requests.add(runCommand(client));
                }
                requests.add(client.sendRequest(HttpMethod.POST, "/v1/no-operation", Map.of()));
                if (round % ROUNDS_PER_TERM == 1) {
                    requests.add(readUntilDone(service, changeLeader(cluster, service)));
                }
                // A failed request on a busy machine only makes the warm-up less thorough.
                CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
                        .orTimeout(STEP_TIMEOUT.toSeconds(), SECONDS)
                        .exceptionally(error -> null)
                        .join();
            }
        } finally {
            vertx.close().await();
        }
    }

    /** The replica behind the HTTP server alternately hands over, and takes over from a lost leader. */
    private static CompletableFuture<?> changeLeader(InMemoryCluster cluster, ReplicaService service) {
        ReplicaStatus status = service.getStatus();
        if (status.leaderId() == null || status.leaderId().equals(status.id())) {
            return service.transferLeadership(null);
        }
        cluster.disconnectReplica(status.leaderId());
        return service.queryState(SYSTEM_USER, Consistency.LINEARIZABLE, InterlockState::getVersion);
    }

    /** Keeps a read in flight through each phase of {@code transfer}. */
    private static CompletableFuture<?> readUntilDone(ReplicaService service, CompletableFuture<?> transfer) {
        return transfer.isDone()
                ? transfer
                : service.queryState(SYSTEM_USER, Consistency.LINEARIZABLE, InterlockState::getVersion)
                        .thenCompose(version -> readUntilDone(service, transfer));
    }

    private CompletableFuture<?> runCommand(WarmUpClient client) {
        String device =
                model.switches().get(random.nextInt(model.switches().size())).id();
        Request.Command command = new Request.Command(
                Long.toHexString(random.nextLong()),
                device,
                random.nextBoolean() ? Action.OPEN : Action.CLOSE,
                false,
                null,
                random.nextInt(COMMANDS_PER_IMMEDIATE_DISPATCH) == 0);
        boolean isCancelled = random.nextInt(PERMITS_PER_CANCELLATION) == 0;
        CompletableFuture<Decision> decision = client.submitCommand(command).thenApply(this::countDecision);
        if (random.nextInt(COMMANDS_PER_RETRY) == 0) {
            var unused = client.submitCopy(command);
            decision = decision.thenCompose(first -> client.submitCommand(command));
        }
        return decision.thenCompose(result -> result.permit() == null
                ? CompletableFuture.completedFuture(Buffer.buffer())
                : usePermit(client, result.permit().id(), isCancelled));
    }

    private CompletableFuture<Buffer> usePermit(WarmUpClient client, String permitId, boolean isCancelled) {
        String path = "/v1/permits/" + permitId;
        CompletableFuture<?> reply = isCancelled
                ? client.sendRequest(HttpMethod.DELETE, path + "?requestId=" + permitId, Map.of())
                : client.dispatchPermit(permitId)
                        .thenApply(this::countDecision)
                        .thenCompose(first -> client.dispatchPermit(permitId));
        return reply.thenCompose(ignored -> client.sendRequest(HttpMethod.GET, path, Map.of()));
    }

    private Decision countDecision(Decision decision) {
        countByOutcome.merge(decision.outcome(), 1, Integer::sum);
        return decision;
    }
}
