package io.interlock.replication;

import static io.interlock.replication.SimulatedLogCluster.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.FailoverTest.LeaderFault;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fast suspicion, follower commit, early vote and early start. All durations are simulated time. */
class FastTakeoverTest {
    private static final int TRIAL_COUNT = 6;

    @ParameterizedTest
    @CsvSource({"POWER_OFF, 16", "PAUSE, 16", "ISOLATE, 16", "BLOCK_OUTGOING, 16", "BLOCK_INCOMING, 31"})
    void electsASuccessorAfterAFifthOfTheLeaderTimeout(LeaderFault fault, long maxGapMs) {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            SimulatedLogCluster cluster = startCluster(seed, seed % 2 == 0 ? 3 : 5);
            cluster.runForMs(seed);

            assertThat(measureGapMs(cluster, fault)).as("gap of seed %d", seed).isLessThanOrEqualTo(maxGapMs);
        }
    }

    /** After half a round trip and the timeout, three voters need one round trip, and five need one and a half. */
    @ParameterizedTest
    @CsvSource({"3, 46", "5, 56"})
    void letsTheSuccessorAppendWithoutWaitingForACommit(int replicaCount, long maxGapMs) {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            SimulatedLogCluster cluster = new SimulatedLogCluster(seed, replicaCount);
            cluster.world.setLatency(10 * MILLISECOND_NS, 10 * MILLISECOND_NS + 300_000);
            cluster.startAll().awaitFastSuspicion().runForMs(seed);

            assertThat(measureGapMs(cluster, LeaderFault.PAUSE))
                    .as("gap of seed %d", seed)
                    .isLessThanOrEqualTo(maxGapMs);
        }
    }

    @Test
    void keepsTheShortTimeoutForAProcessThatReconnects() {
        SimulatedLogCluster cluster = startCluster(1, 3);
        cluster.pauseReplica(cluster.listFollowers().getFirst(), 3_000);
        cluster.runForMs(3_300);

        assertThat(measureGapMs(cluster, LeaderFault.PAUSE)).isLessThanOrEqualTo(16);
    }

    @Test
    void stopsElectingOnceTheTimeoutCoversThePausesOfTheHosts() {
        SimulatedLogCluster cluster = startCluster(1, 3);

        pauseRandomReplicas(cluster, 60, 30);
        int leaderCount = cluster.history.getLeaderCount();
        pauseRandomReplicas(cluster, 60, 30);

        assertThat(leaderCount).isBetween(2, 7);
        assertThat(cluster.history.getLeaderCount()).isEqualTo(leaderCount);
    }

    @Test
    void replacesASlowLeaderAlthoughTheTimeoutCoversEachOfItsPauses() {
        SimulatedLogCluster cluster = startCluster(1, 3);
        SimulatedLogMember slow = cluster.listFollowers().getFirst();
        for (int i = 0; i < 2; i++) {
            cluster.pauseReplica(slow, 30);
            cluster.runForMs(200);
        }
        cluster.awaitSuccess(cluster.getLeader().log.transferLeadershipTo(slow.id));
        cluster.runForMs(100);
        assertThat(cluster.getLeader()).isSameAs(slow);

        for (int i = 0; i < 6; i++) {
            cluster.pauseReplica(slow, 27);
            cluster.runForMs(30);
        }

        assertThat(cluster.getLeader()).isNotSameAs(slow);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void electsOnlyOnceForEachLongStallOfTheLeader(int replicaCount) {
        SimulatedLogCluster cluster = startCluster(1, replicaCount);
        long firstTerm = cluster.getLeader().leaderTerm;

        int leaderPauseCount = pauseRandomReplicas(cluster, 30, 100);

        assertThat(cluster.getLeader().leaderTerm - firstTerm)
                .isEqualTo(leaderPauseCount)
                .isPositive();
    }

    @Test
    void keepsTheLeaderWhileALargeEntryCrossesASlowLink() {
        SimulatedLogCluster cluster = startCluster(1, 3);
        cluster.world.setBandwidth(10_500_000);
        byte[] payload = cluster.getLeader().appendEntry(1 << 20);

        cluster.waitUntil(() -> cluster.getLeader().lastPayload.length == payload.length);

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void commitsOnFollowersFirstAndDelaysAReadOnTheLeaderUntilItKnows(int replicaCount) {
        SimulatedLogCluster cluster = startIdleCluster(replicaCount);
        SimulatedLogMember leader = cluster.getLeader();
        cluster.world.setRouteDelay((from, to) -> to.equals(leader.id) ? 5 * MILLISECOND_NS : 0);
        int entryCount = leader.entryCount;

        leader.appendEntry(40);
        cluster.waitUntil(() -> cluster.history.getEntryCount() > entryCount);

        assertThat(leader.entryCount).isEqualTo(entryCount);
        CompletableFuture<Integer> read = leader.log.awaitReadBarrier().thenApply(ignored -> leader.entryCount);
        cluster.waitUntil(read::isDone);
        assertThat(read).isCompletedWithValue(entryCount + 1);
    }

    /** The two followers commit the entry. The leader has a slow disk and hears only one of them, which confirms the read. */
    @Test
    void delaysAReadThatAQuorumConfirmsBeforeTheLeaderCanCommit() {
        SimulatedLogCluster cluster = startIdleCluster(3);
        SimulatedLogMember leader = cluster.getLeader();
        SimulatedLogMember unheard = cluster.listFollowers().getFirst();
        cluster.getDisk(leader.id).setMaxLatencyNs(400 * MILLISECOND_NS);
        cluster.world.block(unheard.id, leader.id);
        int entryCount = leader.entryCount;

        leader.appendEntry(40);
        cluster.waitUntil(() -> cluster.history.getEntryCount() > entryCount);
        CompletableFuture<Integer> read = leader.log.awaitReadBarrier().thenApply(ignored -> leader.entryCount);
        cluster.waitUntil(read::isDone);

        assertThat(read).isCompletedWithValue(entryCount + 1);
    }

    @Test
    void countsNoSuspectReplicaForAFollowerCommit() {
        SimulatedLogCluster cluster = startIdleCluster(3);
        SimulatedLogMember leader = cluster.getLeader();
        List<SimulatedLogMember> followers = cluster.listFollowers();
        cluster.getDisk(leader.id).setMaxLatencyNs(3_600_000 * MILLISECOND_NS);
        cluster.crashReplica(followers.getFirst().id);
        cluster.startReplica(followers.getFirst().id);
        int entryCount = cluster.history.getEntryCount();

        leader.appendEntry(40);
        cluster.runForMs(500);

        assertThat(cluster.replicas.get(followers.getFirst().id).log.getStatus().lastIndex())
                .isEqualTo(leader.log.getStatus().lastIndex());
        assertThat(cluster.history.getEntryCount()).isEqualTo(entryCount);
    }

    @Test
    void leavesCommitsAndTheFullTimeoutToALeaderOfTheOlderRelease() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3);
        cluster.legacyIds.add("r1");
        SimulatedLogMember leader = cluster.startAll().awaitFastSuspicion().getLeader();
        assertThat(leader.id).isEqualTo("r1");
        cluster.commitListener = () -> assertThat(leader.entryCount).isEqualTo(cluster.history.getEntryCount());
        cluster.world.setRouteDelay((from, to) -> to.equals(leader.id) ? 5 * MILLISECOND_NS : 0);
        cluster.runForMs(100);
        cluster.commitListener = () -> {};

        assertThat(measureGapMs(cluster, LeaderFault.PAUSE)).isBetween(40L, 60L);
    }

    @Test
    void delaysNoElectionIfAllSurvivorsHaveJustRestarted() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        for (SimulatedLogMember follower : cluster.listFollowers()) {
            cluster.crashReplica(follower.id);
            cluster.startReplica(follower.id);
            cluster.awaitConvergence();
        }

        assertThat(measureGapMs(cluster, LeaderFault.KILL)).isLessThanOrEqualTo(10);
    }

    private static SimulatedLogCluster startCluster(long seed, int replicaCount) {
        return new SimulatedLogCluster(seed, replicaCount).startAll().awaitFastSuspicion();
    }

    private static SimulatedLogCluster startIdleCluster(int replicaCount) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, replicaCount).startAll();
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        return cluster;
    }

    /** Returns the time until a successor may append, in the next term. */
    private static long measureGapMs(SimulatedLogCluster cluster, LeaderFault fault) {
        long term = cluster.getLeader().leaderTerm;
        fault.injector.accept(cluster, cluster.getLeader());
        long gapMs = cluster.waitUntil(() ->
                cluster.findLeader().filter(next -> next.leaderTerm > term).isPresent());
        assertThat(cluster.getLeader().leaderTerm).isEqualTo(term + 1);
        return gapMs;
    }

    /** Pauses one replica at a time, and returns how often that was the leader. */
    private static int pauseRandomReplicas(SimulatedLogCluster cluster, int pauseCount, long durationMs) {
        RandomGenerator random = cluster.world.createRandom();
        int leaderPauseCount = 0;
        for (int i = 0; i < pauseCount; i++) {
            SimulatedLogMember replica = cluster.listLiveReplicas().get(random.nextInt(cluster.replicas.size()));
            leaderPauseCount += replica.equals(cluster.getLeader()) ? 1 : 0;
            cluster.pauseReplica(replica, durationMs);
            cluster.runForMs(durationMs + random.nextInt(20, 60));
        }
        return leaderPauseCount;
    }
}
