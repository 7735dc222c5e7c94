package io.interlock.replica.workers;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.ReplicaMetrics;
import io.interlock.replica.commit.TestStates;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerVerifierTest {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ReplicaMetrics metrics = ReplicaMetrics.registerMeters(new SimpleMeterRegistry());
    private boolean hasRecentState = true;
    private final InterlockState state = TestStates.createSingleBreakerState();
    private final StateWorkers workers = new StateWorkers(List.of(tasks::add, tasks::add), state.models);
    private final FollowerVerifier verifier = new FollowerVerifier(workers, metrics, () -> hasRecentState);
    private final Decider decider = new Decider(new StateWriter(state), 0, ArchiveLookup.EMPTY, verifier::addEntry);

    @Test
    void verifiesEachDecisionOnce() {
        logTick();
        decideCommands(1_001);
        runWorkers();

        assertThat(metrics.verifiedDecisions().count()).isEqualTo(1_001);
        assertThat(metrics.unverifiedDecisions().count()).isZero();
        assertThat(metrics.verificationMismatches().count()).isZero();
    }

    @Test
    void findsEveryDecisionOnAWrongStateAmongCorrectOnes() {
        logTick();
        for (int count = 0; count < 3; count++) {
            decideCommands(500);
            Reading reading = state.getTopology().getReading(0);
            state.getTopology().setReading(0, Reading.CLOSED);
            decideCommands(1);
            state.getTopology().setReading(0, reading);
            logTick();
        }
        runWorkers();

        assertThat(metrics.verificationMismatches().count()).isEqualTo(3);
    }

    @Test
    void skipsTheDecisionsOfItsOwnTerm() {
        verifier.setOwnTerm(0);
        logTick();
        decideCommands(3);
        runWorkers();

        assertThat(metrics.verifiedDecisions().count()).isZero();
        assertThat(metrics.unverifiedDecisions().count()).isZero();
    }

    @Test
    void countsWhatItSkipsBehindABacklogAndThenResumes() {
        decideCommands(FollowerVerifier.MAX_PENDING_DECISIONS + 2);
        runWorkers();
        logTick();
        decideCommands(3);
        runWorkers();

        assertThat(metrics.unverifiedDecisions().count()).isEqualTo(2);
        assertThat(metrics.verifiedDecisions().count()).isEqualTo(FollowerVerifier.MAX_PENDING_DECISIONS + 3);
        assertThat(metrics.verificationMismatches().count()).isZero();
    }

    @Test
    void startsOnceTheReplicaHasCaughtUp() {
        hasRecentState = false;
        decideCommands(2);
        hasRecentState = true;
        decideCommands(3);
        runWorkers();

        assertThat(metrics.unverifiedDecisions().count()).isEqualTo(2);
        assertThat(metrics.verifiedDecisions().count()).isEqualTo(3);
    }

    @Test
    void skipsItsBacklogForTheSearchOfANewLeader() {
        decideCommands(3);
        verifier.startWorkers();
        workers.submitUrgentTask(() -> {}, () -> {});
        runWorkers();
        decideCommands(1);
        runWorkers();

        assertThat(metrics.unverifiedDecisions().count()).isEqualTo(3);
        assertThat(metrics.verifiedDecisions().count()).isOne();
    }

    private void logTick() {
        decider.decideReport(new EntryContent.Tick());
    }

    private void decideCommands(int count) {
        for (int index = 0; index < count; index++) {
            decider.decideRequest(new Submission(
                    "alice", new Request.Command("key" + state.getVersion(), "Q0", Action.CLOSE, false, null, false)));
        }
    }

    private void runWorkers() {
        verifier.startWorkers();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
