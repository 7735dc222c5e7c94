package io.interlock.replica.reads;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.RuleModes;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A single simulated replica, whose clock each replay advances by its duration. */
class ReplayThrottleTest {
    private static final long CLIENT_DELAY_MS = 25;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(
            world,
            1,
            new TestNetworkBuilder()
                    .addBreaker("Q0", "bus", "bay", Position.OPEN)
                    .buildDefinition(),
            RuleModes.DEFAULTS);
    private SimulatedReplica replica;

    @BeforeEach
    void waitUntilReady() {
        group.waitUntil("a ready replica", group::areAllReady);
        replica = group.getLeader();
    }

    @Test
    void limitsContinuousReplaysToAQuarterOfTheTime() {
        measureReplaysMs(20, 200);

        assertThat(measureReplaysMs(50, 200)).isBetween(39_000L, 41_000L);
    }

    @Test
    void delaysNoReplayOfABurstAfterAnIdlePeriod() {
        measureReplaysMs(50, 200);
        world.runFor(SECONDS.toNanos(10));

        assertThat(measureReplaysMs(10, 200)).isLessThan(10 * (200 + CLIENT_DELAY_MS) + 100);
    }

    @Test
    void answersAFullQueueOfSlowReplays() {
        measureReplaysMs(20, 200);

        List<CompletableFuture<Long>> results =
                Stream.generate(() -> submitReplay(900)).limit(8).toList();

        results.forEach(result -> assertThat(group.<Long>awaitResult(result)).isEqualTo(900));
    }

    private long measureReplaysMs(int replayCount, long durationMs) {
        long startNs = replica.getProcess().getMonotonicTimeNs();
        for (int count = 0; count < replayCount; count++) {
            group.awaitResult(submitReplay(durationMs));
            // The replica rejects reads until it has renewed its status at the advanced clock.
            world.runFor(MILLISECONDS.toNanos(CLIENT_DELAY_MS));
        }
        return NANOSECONDS.toMillis(replica.getProcess().getMonotonicTimeNs() - startNs);
    }

    private CompletableFuture<Long> submitReplay(long durationMs) {
        return replica.getService().queryHistory("alice", replayer -> {
            replica.getProcess().advanceClock(MILLISECONDS.toNanos(durationMs));
            return durationMs;
        });
    }
}
