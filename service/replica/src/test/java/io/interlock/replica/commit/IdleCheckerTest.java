package io.interlock.replica.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.state.ArchiveLookup;
import io.interlock.core.state.Decider;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.transport.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class IdleCheckerTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final IdleChecker checker = new IdleChecker(world.startProcess("replica"));
    private final InterlockState state = TestStates.createSingleBreakerState();

    @Test
    void checksOnlyAMostlyFreshGridAndChangesNoState() {
        byte[] initialSnapshot = BinaryCodec.encode(state.createSnapshot());

        assertThat(checker.tryRunCheck(state, 0)).isFalse();
        assertThat(checker.tryRunCheck(state, 1)).isTrue();

        assertThat(BinaryCodec.encode(state.createSnapshot())).isEqualTo(initialSnapshot);
    }

    @Test
    void pausesForOneSecondAfterADecision() {
        new Decider(state, 0, ArchiveLookup.EMPTY, (entry, effects) -> checker.onCommit(state.getVersion(), effects))
                .decideRequest(
                        new Submission("alice", new Request.Command("key", "Q0", Action.CLOSE, false, null, false)));

        world.runFor(MILLISECONDS.toNanos(900));
        assertThat(checker.tryRunCheck(state, 1)).isFalse();
        world.runFor(MILLISECONDS.toNanos(200));
        assertThat(checker.tryRunCheck(state, 1)).isTrue();
    }
}
