package io.interlock.replication;

import static io.interlock.replication.SimulatedLogCluster.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of three replicas fails just after a follower has restarted. All durations are simulated time. */
class RestartedFollowerTest {
    private final SimulatedLogCluster cluster =
            new SimulatedLogCluster(1, 3).startAll().awaitFastSuspicion();
    private final SimulatedLogMember leader = cluster.getLeader();
    private final SimulatedLogMember warm = cluster.listFollowers().getLast();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void secondsTheSuspicionOfTheOtherFollowerDuringItsWarmUp(int loadBatchSize) {
        restartFollower().log.setLeaderTimeoutExtended(true);
        cluster.awaitConvergence();
        cluster.loadBatchSize = loadBatchSize;
        cluster.runForMs(200);

        leader.process.pause();

        assertThat(cluster.waitUntil(() -> warm.leaderTerm > 0)).isLessThanOrEqualTo(35);
    }

    @Test
    void secondsNoSuspicionWhileItHearsTheLeader() {
        restartFollower().log.setLeaderTimeoutExtended(true);
        cluster.awaitConvergence();
        cluster.loadBatchSize = 0;

        cluster.world.block(leader.id, warm.id);
        cluster.runForMs(2_000);

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void secondsNoSuspicionOnceItHasItsOwnTimeout() {
        pauseRepeatedly(warm, 2);
        cluster.awaitSuccess(leader.log.transferLeadershipTo(warm.id));
        cluster.runForMs(100);
        cluster.world.block(warm.id, leader.id);
        cluster.runForMs(100);

        pauseRepeatedly(warm, 5);

        assertThat(cluster.history.getLeaderCount()).isEqualTo(2);
    }

    private void pauseRepeatedly(SimulatedLogMember replica, int pauseCount) {
        for (int count = 0; count < pauseCount; count++) {
            cluster.pauseReplica(replica, 30);
            cluster.runForMs(200);
        }
    }

    @Test
    void votesOnceItsLogIsCompleteAlthoughItsStateLags() {
        cluster.loadBatchSize = 0;
        SimulatedLogMember restarted = restartFollower();
        cluster.isolateReplica(restarted.id);
        cluster.runForMs(50);
        restarted.blockedTasks = new ArrayList<>();
        cluster.world.heal();
        cluster.runForMs(800);
        assertThat(restarted.isReady()).isFalse();

        leader.process.pause();

        assertThat(cluster.waitUntil(() -> warm.leaderTerm > 0)).isLessThanOrEqualTo(35);
    }

    @Test
    void staysSuspectUntilItHasInstalledItsSnapshot() {
        cluster.installDurationNs = 2_000 * MILLISECOND_NS;
        SimulatedLogMember restarted = restartFollower();

        cluster.runForMs(1_000);

        assertThat(restarted.log.getStatus().commitIndex())
                .isGreaterThan(leader.log.getStatus().commitIndex() - 10);
        assertThat(restarted.log.getStatus().role()).isEqualTo(ReplicationStatus.Role.SUSPECT);
    }

    @Test
    void handsOverIfItWinsWithTheLongestLog() {
        SimulatedLogMember restarted = restartFollower();
        cluster.awaitConvergence();

        assertThat(failLeaderAfterEntriesForOneFollower(() -> warm.leaderTerm > 0))
                .isLessThanOrEqualTo(40);
        assertThat(restarted.electionCauses).containsExactly(ElectionCause.SILENCE, ElectionCause.RECENT_START);
        assertThat(warm.electionCauses).isEmpty();
    }

    @Test
    void keepsTheLeadershipOnceItHasRunForAWhile() {
        SimulatedLogMember restarted = restartFollower();
        cluster.runForMs(16_000);

        failLeaderAfterEntriesForOneFollower(() -> restarted.leaderTerm > 0);
        cluster.runForMs(1_000);

        assertThat(cluster.getLeader()).isSameAs(restarted);
    }

    @Test
    void keepsALeadershipThatWasHandedToIt() {
        SimulatedLogMember restarted = restartFollower();
        cluster.awaitConvergence();
        cluster.runForMs(100);

        cluster.awaitSuccess(leader.log.transferLeadershipTo(restarted.id));
        cluster.runForMs(1_000);

        assertThat(cluster.getLeader()).isSameAs(restarted);
        assertThat(leader.electionCauses).isEqualTo(List.of(ElectionCause.NO_LEADER, ElectionCause.REQUESTED_HANDOVER));
        assertThat(restarted.electionCauses).isEmpty();
    }

    private SimulatedLogMember restartFollower() {
        String id = cluster.listFollowers().getFirst().id;
        cluster.crashReplica(id);
        return cluster.startReplica(id);
    }

    private long failLeaderAfterEntriesForOneFollower(BooleanSupplier condition) {
        cluster.world.block(leader.id, warm.id);
        cluster.runForMs(7);
        leader.process.pause();
        return cluster.waitUntil(condition);
    }
}
