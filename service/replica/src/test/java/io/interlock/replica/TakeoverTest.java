package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The slowest answer to a client that sends each request to the leader, copies it to the other replicas after 5 ms, and
 * retries it every 50 ms. Three replicas have a site each, and five are spread 2 + 2 + 1. All times are virtual, and no
 * task takes any, so these are the costs of the protocol alone.
 */
class TakeoverTest {
    private static final ModelDefinition MODEL =
            new TestNetworkBuilder().addSource("G", "bus").buildDefinition();
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 4);

    enum Fault {
        NONE,
        KILL,
        PAUSE,
        /** The leader resumes at some time during the election. */
        SHORT_PAUSE,
        /** The leader runs for 3 ms in every 30. */
        SLOW,
        RECEIVES_NOTHING,
        SITE_CUT_OFF,
        /** The successor fails too, when it appends the first entry of its term or up to a round trip later. */
        SUCCESSOR_FAILS
    }

    @ParameterizedTest
    @CsvSource({
        "3, 0, KILL, 10",
        "3, 0, PAUSE, 16",
        "3, 0, SHORT_PAUSE, 16",
        "3, 0, SLOW, 16",
        "3, 0, RECEIVES_NOTHING, 30",
        "5, 0, SHORT_PAUSE, 20",
        "5, 0, SUCCESSOR_FAILS, 32",
        "3, 20, NONE, 24",
        "3, 20, PAUSE, 100",
        "3, 20, SHORT_PAUSE, 100",
        "5, 20, NONE, 24",
        "5, 20, KILL, 110",
        "5, 20, PAUSE, 110",
        "5, 20, SHORT_PAUSE, 140",
        "5, 20, SLOW, 140",
        "5, 20, RECEIVES_NOTHING, 125",
        "5, 20, SITE_CUT_OFF, 110",
        "5, 20, SUCCESSOR_FAILS, 200"
    })
    void answersInTimeWithoutAJumpOfLogTime(int replicaCount, int roundTripMs, Fault fault, int limitMs) {
        long[] slowestAnswersMs = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .map(seed -> new Trial(seed, replicaCount, roundTripMs).measureSlowestAnswerMs(fault))
                .sorted()
                .toArray();

        System.out.printf(
                "%d replicas, round trip %d ms, %s: median %d, p90 %d, maximum %d ms%n",
                replicaCount,
                roundTripMs,
                fault,
                slowestAnswersMs[SEED_COUNT / 2],
                slowestAnswersMs[SEED_COUNT * 9 / 10],
                slowestAnswersMs[SEED_COUNT - 1]);
        assertThat(slowestAnswersMs[SEED_COUNT - 1]).isLessThanOrEqualTo(limitMs);
    }

    private static final class Trial {
        private static final int REQUEST_COUNT = 150;
        private static final int REQUESTS_BEFORE_FAULT = 30;
        private static final long COPY_DELAY_NS = MILLISECONDS.toNanos(5);
        private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(50);

        private final long seed;
        private final long siteDelayNs;
        private final SimulatedWorld world;
        private final RandomGenerator random;
        private final SimulatedReplicaGroup group;
        private final List<SimulatedReplica> replicas;
        private final SimulatedReplica firstLeader;
        private SimulatedReplica clientNeighbor;
        private SimulatedReplica presumedLeader;
        private boolean isSiteCutOff;

        Trial(long seed, int replicaCount, int roundTripMs) {
            this.seed = seed;
            siteDelayNs = MILLISECONDS.toNanos(roundTripMs) / 2;
            world = new SimulatedWorld(seed);
            random = world.createRandom();
            group = new SimulatedReplicaGroup(world, replicaCount, MODEL, RuleModes.DEFAULTS);
            replicas = new ArrayList<>(group.getReplicas());
            Collections.shuffle(replicas, random);
            List<String> ids = replicas.stream().map(SimulatedReplica::getId).toList();
            world.setRouteDelay((from, to) -> getSite(ids.indexOf(from)) == getSite(ids.indexOf(to)) ? 0 : siteDelayNs);
            group.waitUntil("ready replicas", group::areAllReady);
            // New sessions have the longest timeout for 2 s.
            world.runFor(MILLISECONDS.toNanos(2_100));
            firstLeader = group.getLeader();
            presumedLeader = firstLeader;
            clientNeighbor = replicas.get(random.nextInt(replicaCount));
        }

        long measureSlowestAnswerMs(Fault fault) {
            while (fault == Fault.SITE_CUT_OFF && isSameSite(clientNeighbor, firstLeader)) {
                clientNeighbor = replicas.get(random.nextInt(replicas.size()));
            }
            long jumpCount = countJumps();
            List<CompletableFuture<Long>> latenciesNs = new ArrayList<>();
            for (int index = 0; index < REQUEST_COUNT; index++) {
                if (index == REQUESTS_BEFORE_FAULT) {
                    injectFault(fault);
                }
                long sentNs = world.getTimeNs();
                latenciesNs.add(sendRequest(new Submission("alice", new Request.NoOperation("request" + index)))
                        .thenApply(reply -> world.getTimeNs() - sentNs));
                world.runFor(random.nextLong(MILLISECONDS.toNanos(6)));
            }
            long slowestNs =
                    latenciesNs.stream().mapToLong(group::awaitResult).max().orElseThrow();
            assertThat(countJumps()).as("jumps of log time with seed %d", seed).isEqualTo(jumpCount);
            return NANOSECONDS.toMillis(slowestNs);
        }

        private void injectFault(Fault fault) {
            switch (fault) {
                case NONE -> {}
                case KILL -> firstLeader.getProcess().kill();
                case PAUSE -> firstLeader.getProcess().pause();
                case SHORT_PAUSE ->
                    pauseLeader(MILLISECONDS.toNanos(9) + random.nextLong(MILLISECONDS.toNanos(6) + 3 * siteDelayNs));
                case SLOW ->
                    LongStream.range(0, 20)
                            .forEach(cycle -> world.schedule(
                                    MILLISECONDS.toNanos(30 * cycle), () -> pauseLeader(MILLISECONDS.toNanos(27))));
                case RECEIVES_NOTHING -> replicas.forEach(other -> world.block(other.getId(), firstLeader.getId()));
                case SITE_CUT_OFF -> {
                    isSiteCutOff = true;
                    replicas.stream()
                            .filter(replica -> isSameSite(replica, firstLeader))
                            .forEach(group::isolateReplica);
                }
                case SUCCESSOR_FAILS -> {
                    firstLeader.getProcess().pause();
                    group.runOnAppend(
                            entry -> entry.content() instanceof EntryContent.NewTerm,
                            successor -> world.schedule(
                                    random.nextLong(MILLISECONDS.toNanos(2) + 2 * siteDelayNs),
                                    successor.getProcess()::pause));
                }
            }
        }

        private void pauseLeader(long durationNs) {
            firstLeader.getProcess().pause();
            world.schedule(durationNs, firstLeader.getProcess()::resume);
        }

        private CompletableFuture<Resource> sendRequest(Submission submission) {
            CompletableFuture<Resource> result = new CompletableFuture<>();
            SimulatedReplica target = presumedLeader;
            List<SimulatedReplica> others =
                    replicas.stream().filter(other -> !other.equals(target)).toList();
            sendAttempt(0, target, service -> service.submitRequest(submission), result);
            others.forEach(
                    other -> sendAttempt(COPY_DELAY_NS, other, service -> service.submitCopy(submission), result));
            for (int index = 0; index < others.size(); index++) {
                sendAttempt(
                        (index + 1) * RETRY_DELAY_NS,
                        others.get(index),
                        service -> service.submitRequest(submission),
                        result);
            }
            return result;
        }

        private void sendAttempt(
                long delayNs,
                SimulatedReplica replica,
                Function<ReplicaService, CompletableFuture<Resource>> attempt,
                CompletableFuture<Resource> result) {
            world.schedule(delayNs, () -> {
                if (!result.isDone()) {
                    transmitMessage(
                            replica,
                            () -> replica.getProcess().execute(() -> {
                                var unused = attempt.apply(replica.getService()).thenAccept(reply -> {
                                    boolean isLeader =
                                            replica.getService().getStatus().role() == ReplicationStatus.Role.LEADER;
                                    transmitMessage(replica, () -> {
                                        presumedLeader = isLeader ? replica : presumedLeader;
                                        result.complete(reply);
                                    });
                                });
                            }));
                }
            });
        }

        private void transmitMessage(SimulatedReplica replica, Runnable delivery) {
            if (!isSiteCutOff || !isSameSite(replica, firstLeader)) {
                world.schedule(isSameSite(replica, clientNeighbor) ? 0 : siteDelayNs, delivery);
            }
        }

        private boolean isSameSite(SimulatedReplica first, SimulatedReplica second) {
            return getSite(replicas.indexOf(first)) == getSite(replicas.indexOf(second));
        }

        private static int getSite(int replicaIndex) {
            return replicaIndex % 3;
        }

        private long countJumps() {
            return replicas.stream()
                    .mapToLong(replica -> replica.getCount("interlock.log.time.jumps"))
                    .sum();
        }
    }
}
