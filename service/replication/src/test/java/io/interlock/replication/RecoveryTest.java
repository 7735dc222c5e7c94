package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.storage.SimulatedStorage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with good and bad disks. {@link CommitHistory} fails any test in which a committed entry is lost. */
class RecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryCommitAfterLosingTwoOfFiveDisks(boolean restartsAll) {
        SimulatedLogCluster fiveReplicas = new SimulatedLogCluster(1, 5).startAll();
        List.of("r4", "r5").forEach(fiveReplicas::isolateReplica);
        fiveReplicas.runForMs(1_000);
        List<String> stoppedIds = restartsAll ? List.of("r1", "r2", "r3", "r4", "r5") : List.of("r1", "r2");
        stoppedIds.forEach(fiveReplicas::crashReplica);
        List.of("r1", "r2").forEach(id -> fiveReplicas.getDisk(id).replaceFiles(Map.of()));
        fiveReplicas.world.heal();

        stoppedIds.forEach(fiveReplicas::startReplica);

        // The history compares each entry that a replica applies with the earlier commits.
        fiveReplicas.awaitConvergence();
        fiveReplicas.waitUntil(() -> fiveReplicas.listLiveReplicas().stream().allMatch(SimulatedLogMember::isClean));
    }

    enum BadDisk {
        EMPTY,
        ROLLED_BACK,
        CORRUPT
    }

    /** C is down, A and B commit, A dies, and B returns with a bad disk. B and C must not continue without A. */
    @ParameterizedTest
    @EnumSource
    void waitsForTheOnlyGoodCopyOfACommit(BadDisk badDisk) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        String idA = cluster.getLeader().id;
        String idB = cluster.listFollowers().getFirst().id;
        SimulatedLogMember replicaC = cluster.listFollowers().getLast();
        Map<String, byte[]> oldImage = cluster.getDisk(idB).copyFiles();
        cluster.runForMs(100);
        cluster.isolateReplica(replicaC.id);
        cluster.runForMs(3_000);

        cluster.crashReplica(idA);
        cluster.crashReplica(idB);
        damageDisk(cluster.getDisk(idB), badDisk, oldImage);
        cluster.startReplica(idB);
        cluster.world.heal();
        cluster.assertNoProgress();
        assertThat(replicaC.entryCount).isLessThan(cluster.history.getEntryCount() - 100);

        cluster.startReplica(idA);
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @EnumSource
    void repairsABadDiskUnderTheSameLeader(BadDisk badDisk) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        String id = cluster.listFollowers().getFirst().id;
        Map<String, byte[]> oldImage = cluster.getDisk(id).copyFiles();
        cluster.runForMs(3_000);

        cluster.crashReplica(id);
        damageDisk(cluster.getDisk(id), badDisk, oldImage);
        cluster.startReplica(id);
        cluster.awaitConvergence();

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
        assertThat(cluster.getDisk(id).listFiles().stream().anyMatch(name -> name.startsWith("corrupt-")))
                .isEqualTo(badDisk == BadDisk.CORRUPT);
        cluster.crashReplica(cluster.getLeader().id);
        cluster.waitUntil(() -> cluster.findLeader().isPresent());
    }

    @Test
    void doesNotCountTheAcknowledgementsOfASuspectReplica() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.runForMs(2_000);
        List<SimulatedLogMember> followers = cluster.listFollowers();
        cluster.installDurationNs = 1_000_000_000;
        cluster.crashReplica(followers.getFirst().id);
        cluster.getDisk(followers.getLast().id).setMaxLatencyNs(60_000_000_000L);
        cluster.runForMs(20);
        int entryCount = cluster.history.getEntryCount();

        SimulatedLogMember suspect = cluster.startReplica(followers.getFirst().id);
        cluster.runForMs(5_000);

        assertThat(cluster.history.getEntryCount()).isEqualTo(entryCount);
        assertThat(suspect.log.getStatus().role()).isEqualTo(ReplicationStatus.Role.SUSPECT);
        assertThat(suspect.log.getStatus().lastIndex())
                .isGreaterThan(cluster.getLeader().log.getStatus().commitIndex());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void resumesAfterASitePowerCutOnlyWithARecoveryQuorum(int replicaCount) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, replicaCount).startAll();
        int recoverySize = Math.min(replicaCount, 4);
        cluster.runForMs(1_500);

        cluster.crashAll();
        IntStream.range(1, recoverySize).forEach(number -> cluster.startReplica("r" + number));
        cluster.assertNoProgress();
        assertThat(cluster.listLiveReplicas())
                .allMatch(replica -> replica.log.getStatus().detail().startsWith("no quorum"));

        cluster.startReplica("r" + recoverySize);
        cluster.awaitConvergence();
    }

    @Test
    void neverFormsAClusterFromEmptyDisks() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3);

        List.of("r1", "r2", "r3").forEach(id -> startEmpty(cluster, id));

        cluster.assertNoProgress();
    }

    @Test
    void needsAnAdministratorWhenTwoOfThreeDisksAreLost() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.runForMs(1_500);
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        cluster.crashAll();
        cluster.loadBatchSize = 1;
        cluster.startReplica("r1");
        startEmpty(cluster, "r2");
        startEmpty(cluster, "r3");
        cluster.assertNoProgress();

        cluster.crashReplica("r1");
        ReplicatedLogs.forceRecovery(cluster.getDisk("r1"), 2);
        cluster.startReplica("r1");

        cluster.awaitConvergence();
        assertThat(cluster.listLiveReplicas())
                .hasSize(3)
                .allMatch(replica -> replica.log.getStatus().incarnation() == 2);
    }

    @Test
    void stopsAReplicaOfAnEarlierIncarnation() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3);
        cluster.isExpectedFailure = message -> true;
        ReplicatedLogs.forceRecovery(cluster.getDisk("r1"), 2);
        cluster.startReplica("r1");

        SimulatedLogMember outdated = cluster.startReplica("r2");

        cluster.waitUntil(() -> outdated.fatalError != null);
        assertThat(outdated.fatalError).contains("replica r1 has incarnation 2, but this log has 1");
        cluster.awaitConvergence();
    }

    @Test
    void stopsOnAFullDisk() {
        assertLeaderStops(
                (replica, disk) -> disk.fillDisk(), "the storage simulated-disk failed: No space left on device");
    }

    @Test
    void stopsOnAFailedSync() {
        assertLeaderStops((replica, disk) -> disk.failSyncs(), "the storage simulated-disk failed: Input/output error");
    }

    @Test
    void stopsOnASyncThatNeverReturns() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.isExpectedFailure = message -> true;

        cluster.getDisk("r1").setMaxLatencyNs(TimeUnit.HOURS.toNanos(1));
        cluster.runForMs(61_000);

        assertThat(cluster.replicas.get("r1").fatalError).endsWith("a sync of the log timed out");
        cluster.awaitConvergence();
    }

    @Test
    void stopsOnAnExceptionWhileApplying() {
        assertLeaderStops(
                (replica, disk) -> replica.applyFailure = new IllegalStateException("bad entry"),
                "the application failed: bad entry");
    }

    @Test
    void refusesTheDiskOfAnotherReplica() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3);
        cluster.isExpectedFailure = message -> true;
        cluster.getDisk("r1").replaceFiles(cluster.getDisk("r2").copyFiles());

        SimulatedLogMember replica = cluster.startReplica("r1");

        cluster.waitUntil(() -> replica.fatalError != null);
        assertThat(replica.fatalError).endsWith("the log belongs to replica r2, not to r1");
    }

    @Test
    void failsPendingRequestsAndReleasesItsAddressOnStop() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember leader = cluster.getLeader();
        CompletableFuture<Void> barrier = leader.log.awaitReadBarrier();

        cluster.awaitSuccess(leader.log.stop());

        assertThat(cluster.awaitFailure(barrier)).hasMessage("the replica has stopped");
        cluster.startReplica(leader.id);
        cluster.awaitConvergence();
    }

    @Test
    void refusesToBootstrapTwice() {
        SimulatedStorage disk = new SimulatedLogCluster(1, 3).getDisk("r1");

        assertThatThrownBy(() -> ReplicatedLogs.bootstrap(disk, "r1", 1, Map.of("r1", "r1:1"), null))
                .hasMessageContaining("already holds a log");
    }

    private static void assertLeaderStops(
            BiConsumer<SimulatedLogMember, SimulatedStorage> fault, String expectedMessage) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.isExpectedFailure = expectedMessage::equals;
        SimulatedLogMember leader = cluster.getLeader();

        fault.accept(leader, cluster.getDisk(leader.id));

        cluster.waitUntil(() -> leader.fatalError != null);
        assertThat(leader.log.getStatus().role()).isEqualTo(ReplicationStatus.Role.STOPPED);
        cluster.waitUntil(() -> cluster.findLeader().isPresent());
        cluster.crashReplica(leader.id);
        cluster.startReplica(leader.id);
        cluster.awaitConvergence();
    }

    private static void startEmpty(SimulatedLogCluster cluster, String id) {
        cluster.getDisk(id).replaceFiles(Map.of());
        cluster.startReplica(id);
    }

    private static void damageDisk(SimulatedStorage disk, BadDisk badDisk, Map<String, byte[]> oldImage) {
        Map<String, byte[]> corruptImage = disk.copyFiles();
        corruptImage.values().stream().filter(bytes -> bytes.length > 20).forEach(bytes -> bytes[20] ^= 1);
        disk.replaceFiles(
                switch (badDisk) {
                    case EMPTY -> Map.of();
                    case ROLLED_BACK -> oldImage;
                    case CORRUPT -> corruptImage;
                });
    }

    @Test
    void appliesItsCommittedEntriesWithoutAQuorum() {
        SimulatedLogCluster idle = new SimulatedLogCluster(1, 3).startAll();
        idle.runForMs(300);
        idle.loadBatchSize = 0;
        idle.runForMs(600);
        SimulatedLogMember leader = idle.getLeader();
        idle.isolateReplica(leader.id);
        leader.appendEntry(40);
        idle.runForMs(600);
        int committedCount = idle.history.getEntryCount();
        idle.crashAll();

        SimulatedLogMember restarted = idle.startReplica(leader.id);
        idle.runForMs(1_000);

        assertThat(restarted.entryCount).isEqualTo(committedCount).isPositive();
        assertThat(restarted.isReady()).isFalse();
    }
}
