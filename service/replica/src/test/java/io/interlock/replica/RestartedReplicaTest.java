package io.interlock.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.RuleModes;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.concurrent.CompletableFuture;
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

    private static SimulatedReplicaGroup startGroup(long seed) {
        SimulatedWorld world = new SimulatedWorld(seed);
        SimulatedReplicaGroup group = new SimulatedReplicaGroup(
                world,
                3,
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
