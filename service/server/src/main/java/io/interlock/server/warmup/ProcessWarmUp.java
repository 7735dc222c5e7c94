package io.interlock.server.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.archive.ArchiveEntry;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.CodecPreloader;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.http.Problem;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replica.node.Replica;
import io.interlock.replica.peer.PeerMessage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The warm-up of a replica process, which may become the leader at the worst moment. It starts after the recovery,
 * because the compilations that it queues would delay those that the recovery needs. See journal/cold-start.md.
 */
public final class ProcessWarmUp {
    /** The system property with the time limit. At 0, the warm-up only loads the classes. */
    public static final String DURATION_PROPERTY = "interlock.warmUpMs";

    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessWarmUp.class);
    private static final long DEFAULT_DURATION_MS = 3_000;
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FRESHNESS_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** After this many, real requests warm a leader up, and synthetic ones would only delay them. */
    private static final long LOADED_DECISION_COUNT = 10;

    /** With fewer cores, the synthetic decisions and their compilation would delay real ones. */
    private static final int MIN_CORES_FOR_DECISIONS = 4;

    private static final int MAX_COMMAND_COUNT = 8_000;

    private ProcessWarmUp() {}

    /** Returns the started thread, which an interrupt ends early. {@code replica} is warming up until the end or a failure, which only leaves it slower. */
    public static Thread startAfterRecovery(Replica replica, ModelCache models) {
        return Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            preloadCodecs();
            waitUntilFresh(replica.getService(), QUORUM_TIMEOUT, FRESHNESS_TIMEOUT);
            if (replica.countOwnDecisions() >= LOADED_DECISION_COUNT) {
                LOGGER.info("Skipping the warm-up, because this replica already leads under load");
                replica.setWarmingUp(false);
                return;
            }
            exerciseCommandPath();
            replica.setWarmingUp(false);
            if (getDuration().isPositive() && Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_DECISIONS) {
                exerciseDecisions(replica, models);
            }
        });
    }

    private static Duration getDuration() {
        return Duration.ofMillis(Long.getLong(DURATION_PROPERTY, DEFAULT_DURATION_MS));
    }

    /** Runs beside the service on at most half a core, until enough synthetic or real commands are decided. */
    private static void exerciseDecisions(Replica replica, ModelCache models) {
        EncodedModel model = retryUntilAvailable(() -> replica.getService()
                .queryState(ReplicaService.SYSTEM_USER, Consistency.RECENT, InterlockState::getEncodedModel));
        if (model == null) {
            return;
        }
        long startNs = System.nanoTime();
        try {
            DecisionWarmUp warmUp = new DecisionWarmUp(model, models);
            int commandCount = Math.min(MAX_COMMAND_COUNT, warmUp.getDeviceCount());
            for (int count = 0;
                    count < commandCount
                            && count + replica.countOwnDecisions() + replica.countVerifiedDecisions()
                                    < MAX_COMMAND_COUNT
                            && !Thread.interrupted();
                    count++) {
                long commandStartNs = System.nanoTime();
                warmUp.runCommand();
                LockSupport.parkNanos(System.nanoTime() - commandStartNs);
            }
            LOGGER.info(
                    "Warmed up the evaluator in {} ms with the decisions {}",
                    NANOSECONDS.toMillis(System.nanoTime() - startNs),
                    warmUp.getCountByOutcome());
        } catch (RuntimeException e) {
            LOGGER.warn("The warm-up of the evaluator ended early: {}", e.toString());
        }
    }

    /** Loading a large state or catching up can take longer than {@link #QUORUM_TIMEOUT}. Returns null after an interrupt. */
    static <T> @Nullable T retryUntilAvailable(Supplier<CompletableFuture<T>> query) {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                return query.get().join();
            } catch (CompletionException e) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
        return null;
    }

    private static void exerciseCommandPath() {
        long startNs = System.nanoTime();
        try {
            Map<Outcome, Integer> countByOutcome = new CommandPathWarmUp().exerciseCommandPath(getDuration());
            LOGGER.info(
                    "Warmed up in {} ms with the decisions {}",
                    NANOSECONDS.toMillis(System.nanoTime() - startNs),
                    countByOutcome);
        } catch (RuntimeException e) {
            LOGGER.warn("The warm-up ended early: {}", e.toString());
        }
    }

    private static void preloadCodecs() {
        CodecPreloader.preloadBinaryTypes(
                LogEntry.class, ArchiveEntry.class, PeerMessage.class, GatewayToReplica.class, ReplicaToGateway.class);
        CodecPreloader.preloadJsonTypes(Request.class, Resource.class, Problem.class);
    }

    /** In a storm some stations are never fresh, so this waits for the whole {@code freshnessTimeout}. */
    static void waitUntilFresh(ReplicaService service, Duration quorumTimeout, Duration freshnessTimeout) {
        waitUntil(service, ReplicaStatus::hasQuorum, quorumTimeout);
        waitUntil(
                service, status -> status.freshStationCount() >= Math.max(1, status.stationCount()), freshnessTimeout);
    }

    private static void waitUntil(ReplicaService service, Predicate<ReplicaStatus> condition, Duration timeout) {
        long startNs = System.nanoTime();
        while (!condition.test(service.getStatus()) && System.nanoTime() - startNs < timeout.toNanos()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
