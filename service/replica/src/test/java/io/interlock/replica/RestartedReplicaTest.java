package io.interlock.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a process knows before it has heard from a leader. */
class RestartedReplicaTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void continuesLogTimeFromTheBoundOfTheOnlyReplicaThatKeptRunning(long seed) {
        SimulatedReplicaGroup group = startGroup(seed);
        long jumpCount = countJumps(group);

        group.getReplicas()
                .subList(0, 2)
                .forEach(replica -> replica.getProcess().kill());
        group.getReplicas().forEach(SimulatedReplica::start);
        group.waitUntil("readiness", group::areAllReady);

        assertThat(countJumps(group)).isEqualTo(jumpCount);
    }

    @Test
    void namesTheEmptyDiskWhenItCannotAuthenticate() {
        SimulatedReplicaGroup group = startGroup(1);
        SimulatedReplica replica = group.addMachine("r4");
        replica.start();
        group.waitUntil(
                "an open log", () -> replica.getService().getStatus().detail().contains("empty"));

        CompletableFuture<?> user = replica.getService().authenticateToken("alice");
        group.waitUntil("a result", user::isDone);

        assertThat(user.exceptionNow()).hasMessageContaining("the disk is empty; waiting for a leader");
    }

    @Test
    void servesAgainAfterARestartOnceTwoOfFiveReplicasHaveBeenAwayForAMinute() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedReplicaGroup group = startGroup(world, 5);
        List<SimulatedReplica> survivors = group.getReplicas().subList(2, 5);
        group.getReplicas().subList(0, 2).forEach(SimulatedReplica::cutPower);
        world.runFor(TimeUnit.SECONDS.toNanos(62));

        survivors.getFirst().cutPower();
        survivors.getFirst().start();

        group.waitUntil("ready survivors", () -> survivors.stream().allMatch(SimulatedReplica::isReady));
        assertThat(group.awaitResult(survivors
                        .getFirst()
                        .getService()
                        .submitRequest(new Submission("alice", new Request.NoOperation("key")))))
                .isInstanceOf(Acknowledgement.class);
    }

    private static SimulatedReplicaGroup startGroup(long seed) {
        return startGroup(new SimulatedWorld(seed), 3);
    }

    private static SimulatedReplicaGroup startGroup(SimulatedWorld world, int replicaCount) {
        SimulatedReplicaGroup group = new SimulatedReplicaGroup(
                world,
                replicaCount,
                new TestNetworkBuilder()
                        .addBreaker("A.Q0", "A.1", "A.2", Position.OPEN)
                        .buildDefinition(),
                RuleModes.DEFAULTS);
        group.waitUntil("readiness", group::areAllReady);
        world.runFor(1_000_000_000);
        return group;
    }

    private static long countJumps(SimulatedReplicaGroup group) {
        return group.getReplicas().stream()
                .mapToLong(replica -> replica.getCount("interlock.log.time.jumps"))
                .sum();
    }
}
