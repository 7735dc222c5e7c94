package io.interlock.replica.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.archive.Archive;
import io.interlock.archive.History;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.generator.GridGenerator;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.rules.RuleModes;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.Replica;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replication.LogListener;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.NettyEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Sends random commands through an in-memory leader and follower on a small generated grid. Each replica does this at
 * start, because it may become the leader at the worst moment. Nothing is shared with the real replica but its code.
 */
public final class ReplicaWarmUp {
    /** The system property with the time limit. At 0, the warm-up only loads the classes. */
    public static final String DURATION_PROPERTY = "interlock.warmUpMs";

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaWarmUp.class);
    private static final String NAME = "warm-up";
    private static final int STATION_COUNT = 6;
    private static final int COMMANDS_PER_ROUND = 20;
    private static final int QUERY_ROUND_COUNT = 4;
    private static final int ROUNDS_PER_TERM = 3;
    private static final int MIN_ROUND_COUNT = 2;
    private static final int MAX_ROUND_COUNT = 150;
    private static final long MAX_DURATION_NS = MILLISECONDS.toNanos(Long.getLong(DURATION_PROPERTY, 3_000));

    private ReplicaWarmUp() {}

    /** Blocks for a few seconds, and returns the number of decisions by outcome. {@code query} warms up read paths. */
    public static Map<Outcome, Integer> exerciseCommandPath(Consumer<InterlockState> query) {
        ModelDefinition model = GridGenerator.generate(STATION_COUNT, 1);
        Map<Outcome, Integer> countByOutcome = new ConcurrentHashMap<>();
        try (NettyEventLoop loop = new NettyEventLoop(NAME)) {

            // The logging configuration drops the messages of this phase.
            loop.execute(() -> MDC.put("phase", NAME));
            List<Replica> replicas = startReplicas(loop, model);
            List<ReplicaService> services =
                    replicas.stream().map(Replica::getService).toList();
            long startNs = loop.getMonotonicTimeNs();

            RandomGenerator random = new SplittableRandom(1);
            for (int round = 0;
                    round < MIN_ROUND_COUNT
                            || (round < MAX_ROUND_COUNT && loop.getMonotonicTimeNs() - startNs < MAX_DURATION_NS);
                    round++) {
                ReplicaService service = services.get(round % services.size());
                CompletableFuture<?>[] commands = Stream.generate(
                                () -> runCommand(service, model, random, countByOutcome))
                        .limit(COMMANDS_PER_ROUND)
                        .toArray(CompletableFuture<?>[]::new);
                if (round % ROUNDS_PER_TERM == 1) {
                    startTerm(loop, replicas, LoopbackLog.TERM + round);
                }
                // A timeout on a busy machine only makes the warm-up less thorough.
                CompletableFuture.allOf(commands)
                        .handleAsync((result, error) -> null, loop)
                        .join();
            }
            if (MAX_DURATION_NS > 0) {
                repeatQuery(services.getFirst(), query);
            }
            LOGGER.info(
                    "Warmed up in {} ms with the decisions {}",
                    NANOSECONDS.toMillis(loop.getMonotonicTimeNs() - startNs),
                    countByOutcome);
        }
        return countByOutcome;
    }

    private static void repeatQuery(ReplicaService service, Consumer<InterlockState> query) {
        Optional<InterlockState> copy = service.queryState(Consistency.LINEARIZABLE, InterlockState::copy)
                .handle((state, error) -> Optional.ofNullable(state))
                .join();
        for (int round = 0; round < QUERY_ROUND_COUNT; round++) {
            copy.ifPresent(query);
        }
    }

    private static CompletableFuture<?> runCommand(
            ReplicaService service,
            ModelDefinition model,
            RandomGenerator random,
            Map<Outcome, Integer> countByOutcome) {
        Function<Request, CompletableFuture<Decision>> submitter =
                request -> service.submitRequest(new Submission(NAME, request)).thenApply(reply -> {
                    countByOutcome.merge(((Decision) reply).outcome(), 1, Integer::sum);
                    return (Decision) reply;
                });
        String requestId = Long.toHexString(random.nextLong());
        String device =
                model.switches().get(random.nextInt(model.switches().size())).id();
        return submitter
                .apply(new Request.Command(
                        requestId, device, random.nextBoolean() ? Action.OPEN : Action.CLOSE, false, null, false))
                .thenCompose(decision -> decision.permit() == null
                        ? CompletableFuture.completedFuture(decision)
                        : submitter.apply(new Request.Dispatch(
                                requestId + "-dispatch", decision.permit().id())));
    }

    private static void startTerm(EventLoop loop, List<Replica> replicas, long term) {
        loop.execute(() -> {
            replicas.forEach(replica -> replica.onLeaderChange(term, LoopbackLog.LEADER_ID));
            // The commits of the previous term are still in the queue of the loop.
            loop.execute(() -> replicas.getFirst().onLeaderReady(term));
        });
    }

    private static List<Replica> startReplicas(EventLoop loop, ModelDefinition model) {
        EntryContent.Account account =
                new EntryContent.Account(new User(NAME, List.of(Role.OPERATOR), true, List.of(), false), List.of());
        byte[] snapshot = ReplicaSnapshot.encodeInitialSnapshot(
                new EntryContent.Bootstrap(
                        LoopbackLog.INCARNATION, ModelCodec.encodeModel(model), RuleModes.DEFAULTS, List.of(account)),
                0);
        Map<String, LogListener> listenerByReplica = new LinkedHashMap<>();
        List<Replica> replicas = new ArrayList<>();
        for (String id : List.of(LoopbackLog.LEADER_ID, "follower")) {
            Replica replica = Replica.start(
                    ReplicaSettings.of(id, NAME),
                    new ReplicaEnvironment(
                            loop,
                            Runnable::run,
                            loop,
                            loop,
                            new LoopbackGateway(loop, model),
                            new LoopbackLog(id, loop, listenerByReplica),
                            new Archive(new MemoryStore()),
                            new History(new MemoryStore(), Duration.ZERO),
                            InstantSource.system(),
                            new SplittableRandom(1),
                            new SimpleMeterRegistry(),
                            (message, cause) -> {
                                throw new IllegalStateException(message, cause);
                            }));
            CompletableFuture.completedFuture(snapshot)
                    .thenComposeAsync(bytes -> replica.installSnapshot(0, bytes), loop)
                    .join();
            replicas.add(replica);
        }
        CompletableFuture<Void> readiness = new CompletableFuture<>();
        startTerm(loop, replicas, LoopbackLog.TERM);
        Cancellable poll = loop.schedulePeriodically(MILLISECONDS.toNanos(5), () -> {
            if (replicas.getLast().getService().getStatus().freshStationCount() == STATION_COUNT) {
                readiness.complete(null);
            }
        });
        readiness.completeOnTimeout(null, 30, SECONDS).join();
        poll.cancel();
        return replicas;
    }
}
