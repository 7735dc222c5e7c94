package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five simulated replicas at three sites, with a round trip of 20 ms between sites. All times are virtual. */
class SiteFailoverTest {
    private static final ModelDefinition MODEL =
            new TestNetworkBuilder().addSource("G", "bus").buildDefinition();
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 20);
    private static final int REQUEST_COUNT = 200;
    private static final int REQUESTS_BEFORE_FAULT = 60;

    /** Each link fails up to {@code maxLinkDelayMs} late, which leaves the survivors with different logs; such links also have jitter. */
    @ParameterizedTest
    @CsvSource({"false, 0, 190", "true, 0, 190", "false, 40, 250"})
    void answersEachRequestInTimeAfterACutOff(boolean isWholeSiteCutOff, int maxLinkDelayMs, int limitMs) {
        long[] slowestAnswersMs = LongStream.rangeClosed(1, SEED_COUNT)
                .map(seed -> measureSlowestAnswerMs(seed, isWholeSiteCutOff, maxLinkDelayMs))
                .sorted()
                .toArray();

        System.out.printf(
                "Slowest answer: median %d, p90 %d, maximum %d ms%n",
                slowestAnswersMs[SEED_COUNT / 2],
                slowestAnswersMs[SEED_COUNT * 9 / 10],
                slowestAnswersMs[SEED_COUNT - 1]);
        // 190 ms are the leader timeout and seven round trips. A client at another site adds one more.
        assertThat(slowestAnswersMs[SEED_COUNT - 1]).isLessThanOrEqualTo(limitMs);
    }

    private static long measureSlowestAnswerMs(long seed, boolean isWholeSiteCutOff, int maxLinkDelayMs) {
        SimulatedWorld world = new SimulatedWorld(seed);
        if (maxLinkDelayMs > 0) {
            world.setLatency(50_000, 3_000_000);
        }
        RandomGenerator random = world.createRandom();
        SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 5, MODEL, RuleModes.DEFAULTS);
        BiPredicate<String, String> isSameSite = assignSites(group, random);
        world.setRouteDelay((from, to) -> isSameSite.test(from, to) ? 0 : MILLISECONDS.toNanos(10));
        group.waitUntil("ready replicas", group::areAllReady);
        String leaderId = group.getLeader().getId();
        Map<Boolean, List<SimulatedReplica>> replicasByCutOff = group.getReplicas().stream()
                .collect(Collectors.partitioningBy(replica -> isWholeSiteCutOff
                        ? isSameSite.test(leaderId, replica.getId())
                        : leaderId.equals(replica.getId())));
        List<SimulatedReplica> survivors = replicasByCutOff.get(false);

        List<CompletableFuture<Long>> latenciesNs = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (index == REQUESTS_BEFORE_FAULT) {
                replicasByCutOff
                        .get(true)
                        .forEach(cutOff -> survivors.forEach(survivor ->
                                partitionAfter(world, random.nextInt(maxLinkDelayMs + 1), cutOff, survivor)));
            }
            long sentNs = world.getTimeNs();
            latenciesNs.add(survivors
                    .get(random.nextInt(survivors.size()))
                    .getService()
                    .submitRequest(new Submission("alice", new Request.NoOperation("request" + index)))
                    .thenApply(reply -> world.getTimeNs() - sentNs));
            world.runFor(random.nextLong(MILLISECONDS.toNanos(8)));
        }
        long slowestNs =
                latenciesNs.stream().mapToLong(group::awaitResult).max().orElseThrow();
        return NANOSECONDS.toMillis(slowestNs);
    }

    private static void partitionAfter(
            SimulatedWorld world, int delayMs, SimulatedReplica first, SimulatedReplica second) {
        world.schedule(MILLISECONDS.toNanos(delayMs), () -> world.partition(first.getId(), second.getId()));
    }

    private static BiPredicate<String, String> assignSites(SimulatedReplicaGroup group, RandomGenerator random) {
        List<String> ids = new ArrayList<>(
                group.getReplicas().stream().map(SimulatedReplica::getId).toList());
        Collections.shuffle(ids, random);
        return (first, second) -> ids.indexOf(first) / 2 == ids.indexOf(second) / 2;
    }
}
