package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.replication.ReplicationStatus.Role;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.storage.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log-only voter has the lowest id, which would otherwise win every tie. */
class LogOnlyVoterTest {
    private static final String VOTER_ID = "r1";

    /** Covers ten snapshots, so the voter has compacted the entries that a center misses meanwhile. */
    private static final int ABSENCE_MS = 10_000;

    private SimulatedLogCluster cluster;
    private List<String> mainIds;
    private List<String> backupIds;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void leavesAnElectionWithEqualLogsToAReplicaWithAState(int replicaCount) {
        startCluster(replicaCount);
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        SimulatedLogMember leader = cluster.getLeader();
        long term = leader.leaderTerm;

        cluster.crashReplica(leader.id);
        cluster.waitUntil(() -> cluster.findLeader().isPresent());

        assertThat(cluster.getLeader().leaderTerm).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void passesOnItsLongerLogWithin150MsAcrossSites(int replicaCount) {
        startCluster(replicaCount);
        cluster.world.setLatency(10_000_000, 10_000_000);
        cluster.awaitFastSuspicion();
        long term = cluster.getLeader().leaderTerm;
        mainIds.forEach(main -> backupIds.forEach(backup -> cluster.world.block(main, backup)));
        cluster.runForMs(30);

        mainIds.forEach(cluster::crashReplica);
        long durationMs = cluster.waitUntil(() -> cluster.findLeader().isPresent());

        assertThat(cluster.getLeader().leaderTerm).isEqualTo(term + 2);
        assertThat(durationMs).isLessThan(150);
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void sendsCompactedEntriesInsteadOfASnapshot(int replicaCount) {
        startCluster(replicaCount);
        backupIds.forEach(cluster::isolateReplica);
        cluster.runForMs(ABSENCE_MS / 2);
        cluster.getLeader().appendEntry(3_000_000);
        cluster.runForMs(ABSENCE_MS / 2);
        mainIds.forEach(cluster::crashReplica);

        cluster.world.heal();
        cluster.waitUntil(() -> cluster.findLeader().isPresent());
        cluster.awaitConvergence();

        assertThat(backupIds).contains(cluster.getLeader().id);
        assertThat(backupIds).allMatch(id -> cluster.replicas.get(id).installCount == 0);
    }

    @Test
    void deletesEntriesOnlyOnceBothCentersHaveThem() {
        startCluster(5);
        cluster.crashReplica(backupIds.getFirst());
        cluster.runForMs(ABSENCE_MS);
        assertThat(cluster.countRetainedFiles(VOTER_ID)).isLessThan(2);

        cluster.crashReplica(backupIds.getLast());
        cluster.runForMs(ABSENCE_MS);
        assertThat(cluster.countRetainedFiles(VOTER_ID)).isGreaterThan(8);

        backupIds.forEach(cluster::startReplica);
        cluster.waitUntil(() -> cluster.countRetainedFiles(VOTER_ID) < 2);
    }

    /** The backup center's last leader also holds entries that were never committed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsAForcedRecoveryKeepWhatOnlyTheLostCenterHad(boolean hasDivergentTail) {
        startCluster(5);
        cluster.replicas.values().forEach(replica -> replica.log.enableDemotion(Duration.ofSeconds(1)));
        String survivorId = backupIds.getFirst();
        if (hasDivergentTail) {
            cluster.awaitSuccess(cluster.getLeader().log.transferLeadershipTo(survivorId));
            cluster.awaitConvergence();
            cluster.isolateReplica(survivorId);
            cluster.runForMs(50);
        }
        backupIds.forEach(cluster::crashReplica);
        cluster.world.heal();
        cluster.runForMs(ABSENCE_MS);
        cluster.crashReplica(VOTER_ID);
        cluster.startReplica(VOTER_ID);
        cluster.awaitConvergence();
        cluster.crashAll();
        SimulatedStorage disk = cluster.getDisk(survivorId);
        SimulatedStorage voterDisk = cluster.getDisk(VOTER_ID);

        long byteCount = ReplicatedLogs.importEntries(disk, voterDisk, /* isDryRun= */ true);
        assertThat(ReplicatedLogs.importEntries(disk, voterDisk, /* isDryRun= */ false))
                .isEqualTo(byteCount)
                .isPositive();
        assertThat(ReplicatedLogs.importEntries(disk, voterDisk, /* isDryRun= */ false))
                .isZero();
        ReplicatedLogs.forceRecovery(disk, 2);
        cluster.startReplica(survivorId);

        // The history fails the test unless the survivor applies every entry that was committed.
        cluster.awaitConvergence();
    }

    @Test
    void refusesAnImportAcrossAGap() {
        startCluster(5);
        String survivorId = backupIds.getFirst();
        cluster.crashReplica(survivorId);
        cluster.runForMs(ABSENCE_MS);
        cluster.crashAll();
        SimulatedStorage disk = cluster.getDisk(survivorId);
        var position = ReplicatedLogs.inspectLog(disk).getLastPosition();

        assertThatThrownBy(() -> ReplicatedLogs.importEntries(disk, cluster.getDisk(VOTER_ID), /* isDryRun= */ false))
                .hasMessageContaining("recover the survivor with the latest log");
        assertThat(ReplicatedLogs.inspectLog(disk).getLastPosition()).isEqualTo(position);
    }

    @Test
    void storesNoStateAndCannotServeAsAFullReplica() {
        startCluster(3);
        cluster.crashReplica(VOTER_ID);
        cluster.getDisk(VOTER_ID).replaceFiles(Map.of());
        cluster.runForMs(ABSENCE_MS);
        SimulatedLogMember voter = cluster.startReplica(VOTER_ID);
        cluster.waitUntil(voter::isClean);
        cluster.crashReplica(VOTER_ID);
        SimulatedStorage disk = cluster.getDisk(VOTER_ID);

        assertThat(voter.installCount).isZero();
        assertThat(ReplicatedLogs.peekSnapshot(disk)).isNull();
        assertThatThrownBy(() -> ReplicatedLogs.forceRecovery(disk, 2)).hasMessageContaining("log-only voter");
        cluster.logOnlyIds.clear();
        cluster.isExpectedFailure = message -> message.startsWith("cannot open the log");
        SimulatedLogMember replica = cluster.startReplica(VOTER_ID);
        cluster.waitUntil(() -> replica.fatalError != null);
    }

    @Test
    void refusesTheDiskOfAFullReplica() {
        startCluster(3);
        cluster.runForMs(2_000);
        cluster.crashReplica("r2");
        cluster.logOnlyIds.add("r2");
        cluster.isExpectedFailure = message -> message.startsWith("cannot open the log");

        SimulatedLogMember replica = cluster.startReplica("r2");

        cluster.waitUntil(() -> replica.fatalError != null);
        assertThat(ReplicatedLogs.peekSnapshot(cluster.getDisk("r2"))).isNotNull();
    }

    @Test
    void acknowledgesNothingWhileItsDiskIsFull() {
        startCluster(3);
        backupIds.forEach(cluster::crashReplica);
        SimulatedLogMember voter = cluster.replicas.get(VOTER_ID);
        voter.log.setStorageFull(true);
        cluster.runForMs(50);
        int entryCount = cluster.history.getEntryCount();

        cluster.runForMs(1_000);

        assertThat(cluster.history.getEntryCount()).isEqualTo(entryCount);
        assertThat(voter.log.getStatus().detail()).contains("disk is full");
        voter.log.setStorageFull(false);
        cluster.awaitConvergence();
    }

    @Test
    void isListedAsLogOnlyAndRefusedAsASuccessor() {
        startCluster(3);
        ReplicatedLog leader = cluster.getLeader().log;

        assertThat(leader.getStatus().members())
                .allMatch(member -> member.isReady()
                        && member.isLogOnly() == member.replicaId().equals(VOTER_ID));
        assertThat(cluster.awaitFailure(leader.transferLeadershipTo(VOTER_ID))).hasMessageContaining("log-only");
        assertThat(leader.getStatus().role()).isEqualTo(Role.LEADER);
    }

    /** Starts two centers of equal size, of which the main one has the leader. */
    private void startCluster(int replicaCount) {
        cluster = new SimulatedLogCluster(1, replicaCount);
        cluster.logOnlyIds.add(VOTER_ID);
        cluster.startAll().runForMs(50);
        String leaderId = cluster.getLeader().id;
        List<String> firstIds = replicaCount == 3 ? List.of("r2") : List.of("r2", "r3");
        List<String> secondIds = replicaCount == 3 ? List.of("r3") : List.of("r4", "r5");
        mainIds = firstIds.contains(leaderId) ? firstIds : secondIds;
        backupIds = firstIds.contains(leaderId) ? secondIds : firstIds;
    }
}
