package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Openings whose checks exceed the limit of a reserved worker, because each follows a chain of transformers to the source.
 * No station reports, so each is permitted. The leader has three workers, of which one is reserved.
 *
 * <pre>
 * bay0 --Q0-- n0 --T0-- n1 --T1-- ... source G        bus --EASY-- bay
 * bay1 --Q1--'
 * </pre>
 */
class LongChecksTest {
    private static final int TRANSFORMER_COUNT = 48_000;
    private static final int BREAKER_COUNT = 5;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 3, createModel(), RuleModes.DEFAULTS);

    @Test
    void answersAnEasyCommandBeforeTheLongOnesThatWait() {
        group.waitUntil("ready replicas", group::areAllReady);
        SimulatedReplica leader = group.getLeader();
        List<String> answeredDevices = new ArrayList<>();
        leader.getWorker().pause();

        List<CompletableFuture<Void>> calls = Stream.concat(
                        IntStream.range(0, BREAKER_COUNT).mapToObj(index -> "Q" + index), Stream.of("EASY"))
                .map(device -> leader.getService()
                        .submitRequest(new Submission(
                                device.equals("EASY") ? "bob" : "alice",
                                new Request.Command(device, device, Action.OPEN, false, null, false)))
                        .thenAccept(reply -> {
                            assertThat(((Decision) reply).outcome()).isEqualTo(Outcome.PERMITTED);
                            answeredDevices.add(device);
                        }))
                .toList();
        world.runFor(MILLISECONDS.toNanos(10));
        leader.getWorker().resume();
        calls.forEach(group::awaitResult);

        assertThat(leader.getCount("interlock.hard.requests")).isPositive();
        assertThat(answeredDevices.indexOf("EASY")).isLessThanOrEqualTo(2);
        assertThat(leader.getCount("interlock.exclusive.checks") + leader.getCount("interlock.sequencer.errors"))
                .isZero();
    }

    private static ModelDefinition createModel() {
        TestNetworkBuilder builder = new TestNetworkBuilder().addBreaker("EASY", "bus", "bay", Position.OPEN);
        for (int index = 0; index < BREAKER_COUNT; index++) {
            builder.addBreaker("Q" + index, "n0", "bay" + index, Position.CLOSED);
        }
        for (int index = 0; index < TRANSFORMER_COUNT; index++) {
            builder.addTransformer("T" + index, "n" + index, "n" + (index + 1));
        }
        return builder.addSource("G", "n" + TRANSFORMER_COUNT).buildDefinition();
    }
}
