package io.interlock.replica.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.Action;
import io.interlock.core.state.ArchiveLookup;
import io.interlock.core.state.Decider;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.ReplicaMetrics;
import io.interlock.transport.simulation.SimulatedWorld;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerVerifierTest {
    @Test
    void countsAMismatchOnlyIfTheLoggedOutcomeDiffers() {
        InterlockState leaderState = TestStates.createSingleBreakerState();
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
}
