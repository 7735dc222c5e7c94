package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five simulated replicas at three sites, with a round trip of 20 ms between sites. All times are virtual. */
class SiteFailoverTest {
    private static final ModelDefinition MODEL =
            new TestNetworkBuilder().addSource("G", "bus").buildDefinition();
    private static final int DEFAULT_SEED_COUNT = 20;
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", DEFAULT_SEED_COUNT);
    private static final long SITE_DELAY_MS = 10;
    private static final int REQUEST_COUNT = 200;
    private static final int REQUESTS_BEFORE_FAULT = 60;

    enum Fault {
        LEADER_CUT_OFF,
        LEADER_RECEIVES_NOTHING,
        SITE_CUT_OFF
    }

    private record Trial(long slowestAnswerMs, long electionCount) {}

    /** Each link fails up to {@code maxLinkDelayMs} late, which leaves the survivors with different logs; such links also have jitter. */
    @ParameterizedTest
    @CsvSource({
        "LEADER_CUT_OFF, 0, 0, 145",
        "SITE_CUT_OFF, 0, 0, 145",
        "LEADER_CUT_OFF, 40, 0, 190",
        "LEADER_RECEIVES_NOTHING, 0, 0, 145",
        "SITE_CUT_OFF, 0, 0.02, 230"
    })
    void answersEachRequestInTimeAfterACutOff(Fault fault, int maxLinkDelayMs, double lossRate, int limitMs) {
        List<Trial> trials = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> runTrial(seed, fault, maxLinkDelayMs, lossRate))
                .toList();
        long[] slowestAnswersMs =
                trials.stream().mapToLong(Trial::slowestAnswerMs).sorted().toArray();
        System.out.printf(
                "Slowest answer: median %d, p90 %d, maximum %d ms; %d trials over 250 ms, %d with extra elections%n",
                slowestAnswersMs[SEED_COUNT / 2],
                slowestAnswersMs[SEED_COUNT * 9 / 10],
                slowestAnswersMs[SEED_COUNT - 1],
                trials.stream().filter(trial -> trial.slowestAnswerMs() > 250).count(),
                trials.stream().filter(trial -> trial.electionCount() > 1).count());
        // 145 ms are the full leader timeout of new sessions and under five round trips. A client at another site adds
        // one.
        assertThat(slowestAnswersMs[SEED_COUNT - 1]).isLessThanOrEqualTo(limitMs);
        assertThat(trials).extracting(Trial::electionCount).containsOnly(1L);
    }

    /** The leader's links fail one by one and lose segments. */
    @Test
    void answersAClientAtAnotherSiteInTimeAfterAGradualCutOff() {
        long slowestAnswerMs = LongStream.rangeClosed(1, DEFAULT_SEED_COUNT)
                .map(seed -> runTrial(seed, Fault.LEADER_CUT_OFF, 40, 0.02).slowestAnswerMs())
                .max()
                .orElseThrow();

        assertThat(slowestAnswerMs + 2 * SITE_DELAY_MS).isLessThanOrEqualTo(250);
    }

    private static Trial runTrial(long seed, Fault fault, int maxLinkDelayMs, double lossRate) {
        SimulatedWorld world = new SimulatedWorld(seed);
        if (maxLinkDelayMs > 0) {
            world.setLatency(50_000, 3_000_000);
        }
        RandomGenerator random = world.createRandom();
        SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 5, MODEL, RuleModes.DEFAULTS);
        BiPredicate<String, String> isSameSite = assignSites(group, random);
        world.setRouteDelay((from, to) -> isSameSite.test(from, to) ? 0 : drawDelayNs(random, lossRate));
        group.waitUntil("ready replicas", group::areAllReady);
        long firstTerm = group.getLeader().getService().getStatus().term();
        String leaderId = group.getLeader().getId();
        Map<Boolean, List<SimulatedReplica>> replicasByCutOff = group.getReplicas().stream()
                .collect(Collectors.partitioningBy(replica -> fault == Fault.SITE_CUT_OFF
                        ? isSameSite.test(leaderId, replica.getId())
                        : leaderId.equals(replica.getId())));
        List<SimulatedReplica> survivors = replicasByCutOff.get(false);

        List<CompletableFuture<Long>> latenciesNs = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (index == REQUESTS_BEFORE_FAULT) {
                replicasByCutOff
                        .get(true)
                        .forEach(cutOff -> survivors.forEach(survivor ->
                                partitionAfter(world, fault, random.nextInt(maxLinkDelayMs + 1), cutOff, survivor)));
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
        return new Trial(
                NANOSECONDS.toMillis(slowestNs),
                survivors.getFirst().getService().getStatus().term() - firstTerm);
    }

    /** TCP repeats a lost segment once the next heartbeat is acknowledged and a quarter of a round trip has passed (RFC 8985). */
    private static long drawDelayNs(RandomGenerator random, double lossRate) {
        long delayMs = SITE_DELAY_MS;
        while (lossRate > 0 && random.nextDouble() < lossRate) {
            delayMs += 25 + random.nextInt(11);
        }
        return MILLISECONDS.toNanos(delayMs);
    }

    private static void partitionAfter(
            SimulatedWorld world, Fault fault, int delayMs, SimulatedReplica cutOff, SimulatedReplica survivor) {
        world.schedule(MILLISECONDS.toNanos(delayMs), () -> {
            world.block(survivor.getId(), cutOff.getId());
            if (fault != Fault.LEADER_RECEIVES_NOTHING) {
                world.block(cutOff.getId(), survivor.getId());
            }
        });
    }

    private static BiPredicate<String, String> assignSites(SimulatedReplicaGroup group, RandomGenerator random) {
        List<String> ids = new ArrayList<>(
                group.getReplicas().stream().map(SimulatedReplica::getId).toList());
        Collections.shuffle(ids, random);
        return (first, second) -> ids.indexOf(first) / 2 == ids.indexOf(second) / 2;
    }
}
