package io.interlock.replica.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.rules.RuleModes;
import io.interlock.core.state.ArchiveLookup;
import io.interlock.core.state.Decider;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.topology.Reading;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.monitoring.ReplicaMetrics;
import io.interlock.transport.simulation.SimulatedWorld;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerVerifierTest {
    @Test
    void countsAMismatchOnlyIfTheLoggedOutcomeDiffers() {
        InterlockState leaderState = createState();
        InterlockState predecessor = leaderState.copy();
        List<LogEntry> entries = new ArrayList<>();
        new Decider(leaderState, 0, ArchiveLookup.EMPTY, (entry, effects) -> entries.add(entry))
                .decideRequest(
                        new Submission("alice", new Request.Command("key", "Q0", Action.CLOSE, false, null, false)));
        ReplicaMetrics metrics = ReplicaMetrics.registerMeters(new SimpleMeterRegistry());
        FollowerVerifier verifier = new FollowerVerifier(new SimulatedWorld(1).startProcess("follower"), metrics);

        verifier.verifyEntry(predecessor, entries.getLast());
        assertThat(metrics.verificationMismatches().count()).isZero();

        predecessor.getTopology().setReading(0, Reading.OPEN);
        verifier.verifyEntry(predecessor, entries.getLast());
        assertThat(metrics.verifiedDecisions().count()).isEqualTo(2);
        assertThat(metrics.verificationMismatches().count()).isOne();
    }

    private static InterlockState createState() {
        ModelDefinition model = new TestNetworkBuilder()
                .addBreaker("Q0", "bus", "bay", Position.OPEN)
                .buildDefinition();
        EntryContent.Account account =
                new EntryContent.Account(new User("alice", List.of(Role.OPERATOR), true, List.of(), false), List.of());
        byte[] snapshot = ReplicaSnapshot.encodeInitialSnapshot(
                new EntryContent.Bootstrap(1, ModelCodec.encodeModel(model), RuleModes.DEFAULTS, List.of(account)), 0);
        return BinaryCodec.decode(snapshot, ReplicaSnapshot.class)
                .restoreState(new ModelCache(ModelCodec::decodeModel));
    }
}
