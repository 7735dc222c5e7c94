package io.interlock.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader during a rolling upgrade, which a silent member keeps at format level 4. */
class OldFormatChecksTest {
    private static final ModelDefinition MODEL = new TestNetworkBuilder()
            .addBreaker("Q0", "bus", "bay0", Position.OPEN)
            .buildDefinition();

    @Test
    void searchesOnAWorkerAndLogsTheCheckOfTheLatestVersion() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedReplicaGroup group = new SimulatedReplicaGroup(world, 5, MODEL, RuleModes.DEFAULTS, 4);
        group.getReplicas().getLast().getProcess().kill();
        group.waitUntil("a leader", () -> group.findLeader().isPresent());
        SimulatedReplica leader = group.getLeader();
        List<LogEntry> entries = new ArrayList<>();
        group.runOnAppend(entry -> entry.content() instanceof EntryContent.Answer && entries.add(entry), replica -> {});
        leader.getWorker().pause();

        CompletableFuture<Resource> reply = leader.getService()
                .submitRequest(
                        new Submission("alice", new Request.Command("a", "Q0", Action.OPEN, false, null, false)));
        world.runFor(MILLISECONDS.toNanos(100));
        assertThat(entries).isEmpty();
        leader.getWorker().resume();

        Decision decision = (Decision) group.awaitResult(reply);
        assertThat(leader.getService().getStatus().formatLevel()).isEqualTo(4);
        assertThat(decision.outcome()).isEqualTo(Outcome.PERMITTED);
        assertThat(decision.networkVersion()).isEqualTo(entries.getFirst().predecessorVersion());
        assertThat(((EntryContent.Answer) entries.getFirst().content()).check()).isNull();
    }
}
