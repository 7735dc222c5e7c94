package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.testing.KnownBugs;
import io.interlock.replication.raft.RaftCore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection and elections. All durations are simulated time. */
class FailoverTest {
    private static final int TRIAL_COUNT = 30;

    enum LeaderFault {
        KILL(25, (cluster, leader) -> leader.process.kill()),
        POWER_OFF(85, (cluster, leader) -> leader.process.powerOff()),
        PAUSE(85, (cluster, leader) -> leader.process.pause()),
        ISOLATE(85, (cluster, leader) -> cluster.isolateReplica(leader.id)),
        BLOCK_OUTGOING(
                85, (cluster, leader) -> cluster.replicas.keySet().forEach(id -> cluster.world.block(leader.id, id))),
        BLOCK_INCOMING(
                85, (cluster, leader) -> cluster.replicas.keySet().forEach(id -> cluster.world.block(id, leader.id)));

        final int maxGapMs;

        @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
        final BiConsumer<SimulatedLogCluster, SimulatedLogMember> injector;

        LeaderFault(int maxGapMs, BiConsumer<SimulatedLogCluster, SimulatedLogMember> injector) {
            this.maxGapMs = maxGapMs;
            this.injector = injector;
        }
    }

    @ParameterizedTest
    @EnumSource
    void electsASuccessorWithoutSplitVotes(LeaderFault fault) {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            SimulatedLogCluster cluster = new SimulatedLogCluster(seed, seed % 2 == 0 ? 3 : 5).startAll();
            cluster.runForMs(100 + seed);
            SimulatedLogMember leader = cluster.getLeader();
            long term = leader.leaderTerm;

            fault.injector.accept(cluster, leader);
            long gapMs = cluster.waitUntil(() ->
                    cluster.findLeader().filter(next -> next.leaderTerm > term).isPresent());

            assertThat(gapMs).as("gap of seed %d", seed).isLessThanOrEqualTo(fault.maxGapMs);
            assertThat(cluster.getLeader().leaderTerm)
                    .as("term of seed %d", seed)
                    .isEqualTo(term + 1);
        }
    }

    @Test
    void failsOverPromptlyAtRoundTripsOf20Ms() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            SimulatedLogCluster cluster = new SimulatedLogCluster(seed, seed % 2 == 0 ? 3 : 5);
            cluster.world.setLatency(9_500_000, 10_500_000);
            cluster.startAll().runForMs(500 + seed);
            int leaderCount = cluster.history.getLeaderCount();

            cluster.getLeader().process.powerOff();

            assertThat(cluster.waitUntil(() -> cluster.history.getLeaderCount() > leaderCount))
                    .as("gap of seed %d", seed)
                    .isLessThanOrEqualTo(170);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE"})
    void prefersASuccessorThatHasNotJustRestarted(LeaderFault fault) {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            SimulatedLogCluster cluster = new SimulatedLogCluster(seed, seed % 2 == 0 ? 3 : 5).startAll();
            cluster.loadBatchSize = 0;
            String restartedId = cluster.listFollowers().getFirst().id;
            cluster.crashReplica(restartedId);
            cluster.runForMs(20_000);
            cluster.startReplica(restartedId);
            cluster.runForMs(1_000 + seed);
            int leaderCount = cluster.history.getLeaderCount();

            fault.injector.accept(cluster, cluster.getLeader());
            long gapMs = cluster.waitUntil(() -> cluster.history.getLeaderCount() > leaderCount);

            assertThat(cluster.replicas.get(restartedId).leaderTerm)
                    .as("term that the restarted replica of seed %d leads", seed)
                    .isZero();
            assertThat(gapMs).as("gap of seed %d", seed).isLessThanOrEqualTo(fault.maxGapMs);
        }
    }

    @Test
    void keepsTheLeaderWhileAFollowerFailsAndReturns() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember follower = cluster.listFollowers().getFirst();
        cluster.runForMs(100);
        List<Runnable> faults = List.of(
                follower.process::pause,
                () -> cluster.isolateReplica(follower.id),
                () -> cluster.world.partition(follower.id, cluster.getLeader().id),
                () -> cluster.world.block(cluster.getLeader().id, follower.id));

        for (Runnable fault : faults) {
            fault.run();
            cluster.runForMs(3_000);
            follower.process.resume();
            cluster.world.heal();
            cluster.awaitConvergence();
        }

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void keepsTheLeaderWhenAllReplicasPauseTogether() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();

        cluster.replicas.values().forEach(replica -> replica.process.pause());
        cluster.runForMs(3_000);
        cluster.replicas.values().forEach(replica -> replica.process.resume());
        cluster.runForMs(1_000);

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void keepsTheLeaderAndElectsANewOneWhenAllSyncsAreSlowerThanTheTimeout() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 5).startAll();

        cluster.replicas.keySet().forEach(id -> cluster.getDisk(id).setMaxLatencyNs(300_000_000));
        cluster.runForMs(10_000);
        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);

        cluster.getLeader().process.kill();
        cluster.waitUntil(() -> cluster.findLeader().isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void electsNoLeaderBeforeBothVotesAreDurable(int slowFollowerIndex) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        cluster.getDisk(cluster.listFollowers().get(slowFollowerIndex).id).setMaxLatencyNs(10_000_000_000L);

        cluster.getLeader().process.kill();
        cluster.runForMs(3_000);

        assertThat(cluster.listLiveReplicas())
                .allMatch(replica -> replica.log.getStatus().leaderId() == null);
    }

    @Test
    void handsOverWhenOnlyTheDiskOfTheLeaderIsSlow() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.runForMs(100);
        SimulatedLogMember leader = cluster.getLeader();
        int entryCount = cluster.history.getEntryCount();

        cluster.getDisk(leader.id).setMaxLatencyNs(2_000_000_000);
        cluster.runForMs(500);
        assertThat(cluster.history.getEntryCount() - entryCount)
                .as("commits on the two followers")
                .isGreaterThan(95);

        cluster.runForMs(1_000);
        assertThat(cluster.getLeader()).isNotSameAs(leader);
    }

    /** Only a leader that has ended its warm-up is replaced sooner, if another follower suspects it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsLongerForASilentLeaderWhileTheTimeoutIsExtended(boolean isLeaderWarmingUp) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember leader = cluster.getLeader();
        cluster.listFollowers().getFirst().log.setLeaderTimeoutExtended(true);
        (isLeaderWarmingUp ? leader : cluster.listFollowers().getLast()).log.setLeaderTimeoutExtended(true);
        cluster.runForMs(20);

        cluster.isolateReplica(leader.id);

        assertThat(cluster.waitUntil(() -> cluster.findLeader()
                        .filter(found -> !found.equals(leader))
                        .isPresent()))
                .isBetween(70L, 100L);
    }

    @Test
    void transfersLeadershipOnRequest() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 5).startAll();
        cluster.runForMs(100);
        SimulatedLogMember leader = cluster.getLeader();

        cluster.awaitSuccess(leader.log.transferLeadership());

        assertThat(cluster.waitUntil(() -> cluster.findLeader().isPresent())).isLessThan(10);
        assertThat(cluster.getLeader()).isNotSameAs(leader);
    }

    @Test
    void losesNoAppendWhenATransferTimesOut() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.replicas.keySet().forEach(id -> cluster.getDisk(id).setMaxLatencyNs(600_000_000));
        cluster.runForMs(100);

        assertThat(cluster.awaitFailure(cluster.getLeader().log.transferLeadership()))
                .hasMessageContaining("timed out");

        cluster.runForMs(2_000);
        cluster.awaitConvergence();
        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void refusesAReadOnAnIsolatedLeader() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember leader = cluster.getLeader();
        cluster.replicas.values().forEach(replica -> cluster.awaitSuccess(replica.log.awaitReadBarrier()));

        cluster.isolateReplica(leader.id);

        assertThat(cluster.awaitFailure(leader.log.awaitReadBarrier()).getKind())
                .isEqualTo(ReplicationException.Kind.UNAVAILABLE);
    }

    @Test
    void answersAReadThatArrivesBeforeTheFirstCommitOfTheLeader() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.runForMs(100);
        cluster.replicas.keySet().forEach(id -> cluster.getDisk(id).setMaxLatencyNs(10_000_000));
        long term = cluster.getLeader().leaderTerm;
        cluster.getLeader().process.kill();

        List<CompletableFuture<Void>> barriers = new ArrayList<>();
        for (SimulatedLogMember replica : cluster.listLiveReplicas()) {
            cluster.waitUntil(() -> replica.log.getStatus().term() > term
                    && replica.log.getStatus().leaderId() != null);
            barriers.add(replica.log.awaitReadBarrier());
        }

        assertThat(cluster.history.getLastTerm()).as("term of the last commit").isEqualTo(term);
        barriers.forEach(cluster::awaitSuccess);
    }

    @Test
    void handsOverWhileTheElectedReplicaInstallsASnapshot() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember installer = cluster.listFollowers().getFirst();
        cluster.installDurationNs = 60_000_000_000L;
        cluster.isolateReplica(installer.id);
        cluster.runForMs(5_000);
        cluster.world.heal();
        cluster.waitUntil(() -> installer.log.getStatus().detail().equals("installing a snapshot"));
        cluster.loadBatchSize = 0;
        cluster.runForMs(200);

        cluster.getLeader().process.kill();

        assertThat(cluster.waitUntil(() -> cluster.findLeader().isPresent())).isLessThan(50);
    }

    @Test
    void discardsAnAppendOfAnotherTerm() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        SimulatedLogMember leader = cluster.getLeader();
        long lastIndex = leader.log.getStatus().lastIndex();

        leader.log.append(leader.leaderTerm - 1, new byte[20]);
        cluster.runForMs(100);

        assertThat(leader.log.getStatus().lastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void stepsDownRatherThanSkipAnAppendBeyondTheBacklogLimit() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3);
        cluster.snapshotIntervalEntries = 50_000;
        SimulatedLogMember leader = cluster.startAll().getLeader();

        IntStream.rangeClosed(0, RaftCore.MAX_UNCOMMITTED_ENTRIES).forEach(i -> leader.appendEntry(12));

        cluster.waitUntil(() -> cluster.history.getLeaderCount() == 2);
        cluster.awaitConvergence();
    }

    /** 93 ms is the longest measured collector pause of a replica at 420 stations. */
    @Test
    void replacesALeaderDuringItsCollectorPause() {
        assertThat(countLeadersAfterLeaderPause(30)).isEqualTo(1);
        long leaderCount = countLeadersAfterLeaderPause(93);

        KnownBugs.expectFailure("known bug 18", () -> assertThat(leaderCount).isEqualTo(1));
    }

    private static long countLeadersAfterLeaderPause(int pauseMs) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember leader = cluster.getLeader();
        leader.process.pause();
        cluster.runForMs(pauseMs);
        leader.process.resume();
        cluster.awaitConvergence();
        return cluster.history.getLeaderCount();
    }

    @Test
    void keepsTheLeaderWhenAllFollowersPauseBriefly() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            SimulatedLogCluster cluster = new SimulatedLogCluster(seed, 3).startAll();
            List<SimulatedLogMember> followers = cluster.listFollowers();

            followers.forEach(follower -> follower.process.pause());
            cluster.runForMs(50 + 5 * seed);
            followers.forEach(follower -> follower.process.resume());
            cluster.runForMs(300);

            assertThat(cluster.history.getLeaderCount())
                    .as("leaders of seed %d", seed)
                    .isEqualTo(1);
        }
    }
}
