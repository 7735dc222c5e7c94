package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.replica.simulation.SimulatedReplica;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dispatch to an RTU through the failure of the leader. Replicas and gateways are 20 ms from each other. */
class DispatchTakeoverSimulationTest extends AbstractOwnerTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void waitsForNoRoundTripToTheGateway(int seed) {
        startCluster(seed, Map.of());
        cluster.world.setRouteDelay(
                (from, to) -> from.matches("[rg]\\d") && to.matches("[rg]\\d") ? MILLISECONDS.toNanos(10) : 0);
        cluster.runForMs(3_000 + seed);
        SimulatedReplica leader = cluster.group.getLeader();
        Submission submission =
                new Submission("alice", new Request.Command("key", "A.SPARE", Action.CLOSE, false, null, true));

        leader.getProcess().pause();
        CompletableFuture<Object> answer = CompletableFuture.anyOf(cluster.group.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .map(replica -> replica.getService().submitCopy(submission))
                .toArray(CompletableFuture<?>[]::new));

        assertThat(waitUntil(answer::isDone)).isLessThan(75);
        assertThat(((Decision) answer.join()).outcome()).isEqualTo(Outcome.DISPATCHED);
        waitUntil(() -> cluster.field.getDeviceState("A.SPARE").closed());
    }
}
