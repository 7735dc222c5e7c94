package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.storage.SimulatedStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas and links that deliver heartbeats, but little else. */
class DegradedReplicaTest {
    private static final long HUNG_DISK_NS = 50_000 * SimulatedLogCluster.MILLISECOND_NS;

    private final SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
    private final SimulatedLogMember leader = cluster.getLeader();

    @Test
    void refusesARemovalThatLeavesAVoterWithAHungDisk() {
        cluster.getDisk("r3").setMaxLatencyNs(HUNG_DISK_NS);
        cluster.runForMs(1_000);

        assertThat(cluster.awaitFailure(leader.log.removeMember("r2"))).hasMessageContaining("no majority");
    }

    @Test
    void keepsTheRemovedVoterIfADiskHangsAtTheTimeOfTheRemoval() {
        cluster.runForMs(100);
        cluster.getDisk("r3").setMaxLatencyNs(HUNG_DISK_NS);
        cluster.awaitSuccess(leader.log.removeMember("r2"));
        cluster.runForMs(1_000);

        int entryCount = cluster.history.getEntryCount();
        cluster.waitUntil(() -> cluster.history.getEntryCount() > entryCount + 10);
        cluster.crashReplica("r3");
        cluster.getDisk("r3").setMaxLatencyNs(SimulatedLogCluster.MILLISECOND_NS);
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.waitUntil(cluster.startReplica("r3")::isClean);
    }

    @Test
    void refusesATransferToASlowDiskWithoutHoldingAppends() {
        cluster.getDisk("r3").setMaxLatencyNs(400 * SimulatedLogCluster.MILLISECOND_NS);
        cluster.runForMs(1_000);

        for (int attempt = 0; attempt < 30; attempt++) {
            assertThat(cluster.awaitFailure(leader.log.transferLeadershipTo("r3")))
                    .hasMessageContaining("is not a ready voter");
            cluster.runForMs(30);
        }
    }

    @Test
    void refusesATransferToASlowDiskThatHasCaughtUpBetweenEntries() {
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        cluster.getDisk("r3").setMaxLatencyNs(400 * SimulatedLogCluster.MILLISECOND_NS);
        leader.appendEntry(40);
        cluster.runForMs(500);

        assertThat(cluster.awaitFailure(leader.log.transferLeadershipTo("r3")))
                .hasMessageContaining("is not a ready voter");
    }

    @Test
    void acceptsATransferToARecoveredDiskOnAnIdleCluster() {
        cluster.loadBatchSize = 0;
        cluster.runForMs(100);
        cluster.getDisk("r3").setMaxLatencyNs(400 * SimulatedLogCluster.MILLISECOND_NS);
        leader.appendEntry(40);
        cluster.runForMs(500);
        cluster.getDisk("r3").setMaxLatencyNs(SimulatedLogCluster.MILLISECOND_NS);
        cluster.runForMs(4_000);

        cluster.awaitSuccess(leader.log.transferLeadershipTo("r3"));
        cluster.waitUntil(() -> cluster.replicas.get("r3").leaderTerm > 0);
    }

    @Test
    void acceptsAFormerVoterOfAnOlderReleaseAtTheRegisteredAddress() {
        cluster.crashReplica("r3");
        Map<String, byte[]> firstDisk = cluster.getDisk("r3").copyFiles();
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.waitUntil(cluster.startReplica("r3")::isClean);
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(firstDisk);
        cluster.legacyAddresses = List.of("r3:7000");

        cluster.waitUntil(cluster.startReplica("r3")::isClean);
    }

    @Test
    void commitsALargeEntryOnLinksOf20MegabitsWithoutAnElection() {
        long term = leader.leaderTerm;
        cluster.world.setBandwidth(20_000_000);
        cluster.loadBatchSize = 0;

        byte[] payload = leader.appendEntry(8_000_000);
        cluster.runForMs(10_000);

        assertThat(leader.leaderTerm).isEqualTo(term);
        assertThat(cluster.listLiveReplicas()).allMatch(replica -> Arrays.equals(replica.lastPayload, payload));
    }

    @Test
    void stopsWhenOnlyTheWriteOfASnapshotNeverReturns() {
        cluster.isExpectedFailure = message -> message.endsWith("an access to a snapshot or spare segment timed out");
        leader.isBackgroundHung = true;

        cluster.runForMs(62_000);

        assertThat(leader.fatalError).isNotNull();
    }

    @Test
    void replacesALeaderWhoseApplicationLoopHangs() {
        leader.blockedTasks = new ArrayList<>();

        assertThat(cluster.waitUntil(() -> cluster.history.getLeaderCount() == 2))
                .isBetween(900L, 1_200L);
    }

    /** The addresses in the configurations of r1 and r2 still name the old host. */
    @ParameterizedTest
    @ValueSource(strings = {"", "r3:7000", "r3:7001", "r3:7000 r3:7001"})
    void prefersTheSuccessorOfAReplacedHostAfterEachRestart(String legacyAddresses) {
        cluster.legacyAddresses = List.of(legacyAddresses.split(" ", -1));
        SimulatedLogMember oldHost = replaceAndRestartHost();

        for (String id : List.of("r2", "r3", "r1", "r2", "r1", "r3")) {
            cluster.runForMs(500);
            cluster.crashReplica(id);
            cluster.runForMs(500);
            assertThat(oldHost.isReady()).isFalse();
            cluster.startReplica(id, id.equals("r3") ? "r3:7001" : SimulatedLogCluster.formatAddress(id));
            cluster.waitUntil(() -> cluster.listLiveReplicas().stream().allMatch(SimulatedLogMember::isClean));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "r3:7000"})
    void admitsANewDiskAtTheRegisteredAddressWhileAReplacedHostRuns(String legacyAddress) {
        cluster.legacyAddresses = List.of(legacyAddress);
        SimulatedLogMember oldHost = replaceAndRestartHost();
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.runForMs(1_000);

        SimulatedLogMember successor = cluster.startReplica("r3", "r3:7001");

        cluster.waitUntil(successor::isClean);
        cluster.awaitConvergence();
        assertThat(oldHost.isReady()).isFalse();
    }

    /** Moves r3 to the address r3:7001 with an empty disk, then starts and returns its old host. */
    private SimulatedLogMember replaceAndRestartHost() {
        cluster.crashReplica("r3");
        SimulatedStorage oldDisk = new SimulatedStorage(1);
        oldDisk.replaceFiles(cluster.getDisk("r3").copyFiles());
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.startReplica("r3", "r3:7001");
        cluster.awaitSuccess(leader.log.addMember("r3", "r3:7001"));
        cluster.awaitConvergence();
        return new SimulatedLogMember(
                cluster,
                ReplicationSettings.of("r3", "r3:7000", Map.of("r1", "r1:7000", "r2", "r2:7000", "r3", "r3:7000")),
                oldDisk);
    }
}
