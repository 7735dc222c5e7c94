package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.storage.SimulatedStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversWhileARemovedReplicaStillVotes(boolean isDiskEmpty) {
        cluster.runForMs(100);
        cluster.getDisk("r3").setMaxLatencyNs(HUNG_DISK_NS);
        cluster.awaitSuccess(leader.log.removeMember("r2"));
        cluster.runForMs(2_000);
        cluster.crashAll();
        cluster.getDisk("r3").setMaxLatencyNs(SimulatedLogCluster.MILLISECOND_NS);
        if (isDiskEmpty) {
            cluster.getDisk("r2").replaceFiles(Map.of());
        }

        List.of("r1", "r2", "r3").forEach(cluster::startReplica);
        cluster.runForMs(10_000);

        assertThat(cluster.findLeader()).isPresent();
    }

    /** The leader keeps running, so unlike a restarted replica it no longer has the removed address among the registered ones. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversBesideARunningLeaderWhileARemovedReplicaStillVotes(boolean isDiskEmpty) {
        cluster.runForMs(100);
        cluster.getDisk("r3").setMaxLatencyNs(HUNG_DISK_NS);
        cluster.awaitSuccess(leader.log.removeMember("r2"));
        cluster.runForMs(2_000);
        List.of("r2", "r3").forEach(cluster::crashReplica);
        cluster.getDisk("r3").setMaxLatencyNs(SimulatedLogCluster.MILLISECOND_NS);
        if (isDiskEmpty) {
            cluster.getDisk("r2").replaceFiles(Map.of());
        }
        cluster.runForMs(2_000);

        List.of("r2", "r3").forEach(cluster::startReplica);
        cluster.runForMs(10_000);

        assertThat(cluster.findLeader()).isPresent();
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
    void acceptsAFormerVoterAtTheRegisteredAddress() {
        cluster.crashReplica("r3");
        Map<String, byte[]> firstDisk = cluster.getDisk("r3").copyFiles();
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.waitUntil(cluster.startReplica("r3")::isClean);
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(firstDisk);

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
        leader.applicationCpuPercent = 100;
        leader.blockedTasks = new ArrayList<>();

        assertThat(cluster.waitUntil(() -> cluster.history.getLeaderCount() == 2))
                .isBetween(900L, 1_200L);
    }

    /** The addresses in the configurations of r1 and r2 still name the old host. */
    @Test
    void prefersTheSuccessorOfAReplacedHostAfterEachRestart() {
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

    @Test
    void admitsANewDiskAtTheRegisteredAddressWhileAReplacedHostRuns() {
        SimulatedLogMember oldHost = replaceAndRestartHost();
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.runForMs(1_000);

        SimulatedLogMember successor = cluster.startReplica("r3", "r3:7001");

        cluster.waitUntil(successor::isClean);
        cluster.awaitConvergence();
        assertThat(oldHost.isReady()).isFalse();
    }

    @Test
    void ignoresAReplacedHostWithAnEmptyDisk() {
        replaceHost("r3");
        SimulatedLogMember oldHost = startOldHost("r3", new SimulatedStorage(1));

        for (String id : List.of("r3", "r2", "r1", "r3")) {
            cluster.runForMs(500);
            cluster.crashReplica(id);
            cluster.runForMs(1_000);
            cluster.startReplica(id, id.equals("r3") ? "r3:7001" : SimulatedLogCluster.formatAddress(id));
            cluster.waitUntil(() -> cluster.listLiveReplicas().stream().allMatch(SimulatedLogMember::isClean));
            assertThat(oldHost.log.getStatus().lastIndex()).isZero();
        }
    }

    @Test
    void connectsTwoSuccessorsThatEachReachTheOldHostOfTheOther() {
        SimulatedStorage secondDisk = replaceHost("r2");
        SimulatedStorage thirdDisk = replaceHost("r3");
        startOldHost("r2", secondDisk);
        startOldHost("r3", thirdDisk);
        cluster.crashReplica("r2");
        cluster.getDisk("r2").replaceFiles(Map.of());
        cluster.runForMs(1_000);
        cluster.startReplica("r2", "r2:7001");
        cluster.awaitConvergence();
        cluster.runForMs(1_000);

        cluster.crashReplica("r1");
        cluster.runForMs(100);

        cluster.awaitConvergence();
    }

    /** The successor has the longest log, and is elected only if it sees that the disk of r1 is empty. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectsAnEmptyReplicaToTheSuccessorOfAReplacedHost(boolean isOldDiskEmpty) {
        SimulatedStorage oldDisk = replaceHost("r3");
        startOldHost("r3", isOldDiskEmpty ? new SimulatedStorage(1) : oldDisk);
        cluster.crashReplica("r2");
        cluster.runForMs(500);
        cluster.crashAll();
        cluster.getDisk("r1").replaceFiles(Map.of());
        cluster.startReplica("r1");
        cluster.runForMs(500);

        cluster.startReplica("r3", "r3:7001");
        cluster.startReplica("r2");

        cluster.awaitConvergence();
    }

    /** Only r3 has the last commits, so r1 and r2 must wait for it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formsNoRecoveryQuorumBecauseOfAReplacedHost(boolean isOldDiskEmpty) {
        SimulatedStorage oldDisk = replaceHost("r3");
        startOldHost("r3", isOldDiskEmpty ? new SimulatedStorage(1) : oldDisk);
        cluster.runForMs(500);
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r2");
        cluster.runForMs(500);
        cluster.crashAll();
        cluster.getDisk("r1").replaceFiles(oldImage);
        List.of("r1", "r2").forEach(cluster::startReplica);

        cluster.assertNoProgress();

        cluster.startReplica("r3", "r3:7001");
        cluster.awaitConvergence();
    }

    @Test
    void waitsForAMovedInitialDiskIfItsOldHostRunsWithAnEmptyOne() {
        cluster.crashReplica("r3");
        cluster.startReplica("r3", "r3:7001");
        cluster.awaitSuccess(leader.log.addMember("r3", "r3:7001"));
        cluster.awaitConvergence();
        cluster.crashAll();
        startOldHost("r3", new SimulatedStorage(1));
        List.of("r1", "r2").forEach(cluster::startReplica);

        cluster.assertNoProgress();
        assertThat(cluster.replicas.get("r1").log.getStatus().detail())
                .contains("[r3] connected from an unregistered address");

        cluster.startReplica("r3", "r3:7001");
        cluster.awaitConvergence();
    }

    /** Only r3 has the last commits, and no snapshot has its address. */
    @Test
    void formsNoRecoveryQuorumBecauseOfAHostThatWasRegisteredAtTheLastSnapshot() {
        moveHostWithoutSnapshot();
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r2");
        cluster.runForMs(100);

        recoverWithEmptyOldHost(oldImage);

        cluster.assertNoLeaderLacksCommits();
    }

    @Test
    void formsNoRecoveryQuorumBecauseOfAnOldHostIfOnlyItsSuccessorStoresTheRegistration() {
        cluster.crashReplica("r3");
        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r2");
        cluster.awaitSuccess(leader.log.addMember("r3", "r3:7001"));
        cluster.runForMs(100);

        recoverWithEmptyOldHost(oldImage);

        cluster.assertNoLeaderLacksCommits();
    }

    @Test
    void recoversWithANewDiskAtAnAddressThatWasRegisteredAfterTheLastSnapshot() {
        moveHostWithoutSnapshot();
        cluster.crashAll();
        cluster.getDisk("r3").replaceFiles(Map.of());
        List.of("r1", "r2").forEach(cluster::startReplica);
        cluster.runForMs(500);
        List<ReplicationStatus.Member> members =
                cluster.replicas.get("r1").log.getStatus().members();

        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);

        assertThat(members).extracting(ReplicationStatus.Member::address).contains("r3:7001");
    }

    /** It may be a replaced host, so only an administrator can tell. */
    @ParameterizedTest
    @ValueSource(strings = {"r3:7000", "r3:7001"})
    void recoversWithAnUnregisteredHostOnlyIfItIsDeclaredAsTheReplacement(String configuredAddress) {
        cluster.crashAll();
        List.of("r1", "r2").forEach(cluster::startReplica);
        SimulatedLogMember undeclared = startHost("r3:7001", configuredAddress, new SimulatedStorage(1));
        cluster.assertNoProgress();
        assertThat(cluster.replicas.get("r1").log.getStatus().detail()).contains("[r3]", "recover --replace-host");
        undeclared.process.kill();

        cluster.waitUntil(startReplacement("r3:7001", configuredAddress, new SimulatedStorage(1))::isClean);
    }

    @Test
    void waitsForAMemberThatHasMovedWithoutARegistration() {
        cluster.crashReplica("r3");
        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r2");
        cluster.runForMs(100);

        recoverWithEmptyOldHost(oldImage);

        cluster.assertNoLeaderLacksCommits();
    }

    /** The corrected {@code peers} entry of the successor takes effect only at its next start. */
    @ParameterizedTest
    @CsvSource({"'', 0", "'', 1000", "r1 r2, 1000", "r3, 1000"})
    void recoversWithASecondHostThatNamesTheRegisteredAddress(String reconnectedIds, int successorUptimeMs) {
        cluster.crashAll();
        List.of("r1", "r2").forEach(cluster::startReplica);
        cluster.getDisk("r3").replaceFiles(Map.of());
        SimulatedLogMember successor = startReplacement("r3:7001", "r3:7000", cluster.getDisk("r3"));
        cluster.waitUntil(successor::isClean);
        cluster.awaitSuccess(cluster.getLeader().log.addMember("r3", "r3:7001"));
        if (reconnectedIds.equals("r3")) {
            successor.process.kill();
            successor = startHost("r3:7001", "r3:7000", cluster.getDisk("r3"));
        } else if (!reconnectedIds.isEmpty()) {
            for (String id : reconnectedIds.split(" ", -1)) {
                cluster.crashReplica(id);
                cluster.waitUntil(cluster.startReplica(id)::isClean);
            }
        }
        cluster.runForMs(20 + successorUptimeMs);
        SimulatedLogMember oldHost = startOldHost("r3", new SimulatedStorage(1));

        successor.process.kill();
        cluster.runForMs(2_000);

        assertThat(oldHost.log.getStatus().lastIndex()).isZero();
        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
    }

    @Test
    void admitsANewDiskOnAMovedHostWhoseAddressOnlyItsOwnConfigurationNames() {
        cluster.crashReplica("r3");
        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
        cluster.runForMs(500);
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(Map.of());

        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
    }

    @Test
    void ignoresAnEmptyReplacedHostThatNamesTheAddressOfItsSuccessor() {
        replaceHost("r3");
        SimulatedLogMember oldHost = startHost("r3:7000", "r3:7001", new SimulatedStorage(1));

        cluster.crashReplica("r3");
        cluster.runForMs(2_000);

        assertThat(oldHost.log.getStatus().lastIndex()).isZero();
    }

    /** Only r3 has the last commits, so r1 and r2 must wait for it. */
    @Test
    void formsNoRecoveryQuorumBecauseOfAReplacedHostThatNamesTheAddressOfItsSuccessor() {
        replaceHost("r3");
        cluster.runForMs(500);
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r2");
        cluster.runForMs(500);
        cluster.crashAll();
        cluster.loadBatchSize = 0;
        cluster.getDisk("r1").replaceFiles(oldImage);
        startHost("r3:7000", "r3:7001", new SimulatedStorage(1));
        List.of("r1", "r2").forEach(cluster::startReplica);
        cluster.runForMs(5_000);

        cluster.assertNoLeaderLacksCommits();
    }

    @Test
    void admitsANewDiskInAMovedClusterIfTheLeaderIsAtItsRegisteredAddress() {
        moveAllHosts();
        cluster.crashReplica("r1");
        cluster.getDisk("r1").replaceFiles(Map.of());
        cluster.startReplica("r1", "r1:7001");
        cluster.runForMs(2_000);
        cluster.awaitSuccess(cluster.getLeader().log.addMember("r1", "r1:7001"));
        cluster.awaitConvergence();
        cluster.runForMs(500);
        cluster.awaitSuccess(cluster.getLeader().log.transferLeadershipTo("r1"));
        cluster.runForMs(500);
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(Map.of());

        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
    }

    @Test
    void requiresRegistrationOfANewDiskIfTheLeaderNeverSawTheMovedMember() {
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(Map.of());
        SimulatedLogMember newDisk = cluster.startReplica("r3", "r3:7001");
        cluster.runForMs(2_000);
        assertThat(leader.log.getStatus().detail()).contains("[r3]", "interlock cluster add");

        cluster.awaitSuccess(leader.log.addMember("r3", "r3:7001"));

        cluster.waitUntil(newDisk::isClean);
    }

    @Test
    void recoversWithANewDiskAtAnUnregisteredAddressOfAMovedCluster() {
        moveAllHosts();
        // A replica that was only dialed needs one probe to find the address of its peer.
        cluster.runForMs(200);
        cluster.crashAll();
        cluster.getDisk("r3").replaceFiles(Map.of());
        cluster.seedAddresses.forEach(cluster::startReplica);

        cluster.waitUntil(cluster.replicas.get("r3")::isClean);
    }

    /** Each replica names its registered address, but the others reach it only at the one in their own configurations. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void admitsANewDiskBehindAddressTranslation(boolean hasPowerCut) {
        cluster.crashAll();
        cluster.seedAddresses.replaceAll((id, address) -> id + ":7001");
        Consumer<String> starter = id -> {
            Map<String, String> seeds = new TreeMap<>(cluster.seedAddresses);
            seeds.put(id, SimulatedLogCluster.formatAddress(id));
            cluster.replicas.put(
                    id,
                    new SimulatedLogMember(
                            cluster, ReplicationSettings.of(id, id + ":7001", seeds), cluster.getDisk(id)));
        };
        cluster.seedAddresses.keySet().forEach(starter);
        cluster.runForMs(1_000);
        List<String> restartedIds = hasPowerCut ? List.of("r1", "r2", "r3") : List.of("r3");
        restartedIds.forEach(cluster::crashReplica);
        cluster.getDisk("r3").replaceFiles(Map.of());

        restartedIds.forEach(starter);

        cluster.waitUntil(cluster.replicas.get("r3")::isClean);
    }

    @Test
    void admitsANewMemberBehindAddressTranslation() {
        cluster.crashAll();
        cluster.seedAddresses.put("r4", "r4:7001");
        List.of("r1", "r2", "r3").forEach(cluster::startReplica);
        cluster.awaitConvergence();
        cluster.awaitSuccess(cluster.getLeader().log.addMember("r4", "r4:7000"));

        cluster.waitUntil(cluster.startReplica("r4", "r4:7001")::isClean);
    }

    /** r3 moves twice with the same {@code peers} entry, and only it has the last commits. r1 remembers the first move. */
    @Test
    void formsNoRecoveryQuorumBecauseOfAHostThatItsMemberHasLeft() {
        moveAllHosts();
        cluster.runForMs(500);
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r3");
        SimulatedLogMember moved = startHost("r3:7002", "r3:7001", cluster.getDisk("r3"));
        cluster.waitUntil(moved::isClean);
        cluster.crashReplica("r2");
        cluster.runForMs(1_000);
        cluster.crashAll();
        moved.process.kill();
        cluster.loadBatchSize = 0;
        cluster.getDisk("r1").replaceFiles(oldImage);

        startHost("r3:7001", "r3:7001", new SimulatedStorage(1));
        List.of("r1", "r2").forEach(id -> cluster.startReplica(id, id + ":7001"));
        cluster.runForMs(5_000);

        assertThat(cluster.findLeader()).isEmpty();
    }

    @Test
    void ignoresAnEmptyReplacedHostIfTheLeaderIsRegisteredByAnotherName() {
        replaceHost("r3");
        cluster.awaitSuccess(leader.log.addMember("r1", "alias:7000"));
        SimulatedLogMember oldHost = startOldHost("r3", new SimulatedStorage(1));
        cluster.runForMs(500);

        cluster.crashReplica("r3");
        cluster.runForMs(2_000);

        assertThat(oldHost.log.getStatus().lastIndex()).isZero();
        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
    }

    @Test
    void recoversWithAThirdHostThatNamesTheRegisteredAddress() {
        replaceHost("r3");
        cluster.crashAll();
        List.of("r1", "r2").forEach(cluster::startReplica);

        cluster.waitUntil(startReplacement("r3:7002", "r3:7001", new SimulatedStorage(1))::isClean);
    }

    @Test
    void admitsOnlyTheRegisteredHostAfterARemoval() {
        cluster.runForMs(500);
        cluster.crashReplica("r3");
        cluster.awaitSuccess(leader.log.removeMember("r3"));
        SimulatedStorage oldDisk = new SimulatedStorage(1);
        oldDisk.replaceFiles(cluster.getDisk("r3").copyFiles());
        SimulatedLogMember oldHost = startOldHost("r3", oldDisk);
        cluster.runForMs(500);
        cluster.awaitSuccess(leader.log.addMember("r3", "r3:7001"));
        cluster.runForMs(500);
        cluster.getDisk("r3").replaceFiles(Map.of());

        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);

        assertThat(oldHost.isReady()).isFalse();
    }

    @Test
    void connectsAnEmptyReplicaToALeaderWhoseOldHostRuns() {
        replaceAndRestartHost();
        cluster.runForMs(500);
        cluster.awaitSuccess(leader.log.transferLeadershipTo("r3"));
        cluster.runForMs(500);
        cluster.crashReplica("r1");
        cluster.getDisk("r1").replaceFiles(Map.of());

        cluster.waitUntil(cluster.startReplica("r1")::isClean);
    }

    /** The old hosts dial simultaneously, and the offset shifts their dials against those of the leader. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40, 60, 80})
    void connectsAnEmptyReplicaToALeaderWithSeveralEmptyOldHosts(int dialOffsetMs) {
        replaceHost("r3");
        cluster.runForMs(500);
        cluster.awaitSuccess(leader.log.transferLeadershipTo("r3"));
        cluster.runForMs(500 + dialOffsetMs);
        for (String address : List.of("r3:7000", "r3:7002", "r3:7003")) {
            startHost(address, address, new SimulatedStorage(1));
        }
        cluster.crashReplica("r1");
        cluster.getDisk("r1").replaceFiles(Map.of());

        cluster.waitUntil(cluster.startReplica("r1")::isClean);
    }

    @Test
    void admitsANewDiskAfterTheWholeClusterHasChangedHosts() {
        moveAllHosts();
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(Map.of());

        cluster.waitUntil(cluster.startReplica("r3", "r3:7001")::isClean);
    }

    @Test
    void admitsANewDiskWhoseConfigurationHasAnotherNameForTheRegisteredAddress() {
        cluster.crashReplica("r3");
        var settings = ReplicationSettings.of("r3", "r3:7000", Map.of("r1", "r1:7000", "r3", "alias:7000"));

        cluster.waitUntil(new SimulatedLogMember(cluster, settings, new SimulatedStorage(1))::isClean);
    }

    /** Moves r3 with its disk to r3:7001, and registers that address. */
    private void moveHostWithoutSnapshot() {
        cluster.crashReplica("r3");
        cluster.startReplica("r3", "r3:7001");
        cluster.awaitSuccess(leader.log.addMember("r3", "r3:7001"));
        cluster.awaitConvergence();
        cluster.runForMs(50);
        assertThat(leader.log.getStatus().lastIndex()).isLessThan(cluster.snapshotIntervalEntries / 2);
    }

    /** Restarts all replicas with r1 rolled back to {@code oldImage}. The old host of r3 starts before r3:7001 does. */
    private void recoverWithEmptyOldHost(Map<String, byte[]> oldImage) {
        cluster.crashAll();
        cluster.loadBatchSize = 0;
        cluster.getDisk("r1").replaceFiles(oldImage);
        startOldHost("r3", new SimulatedStorage(1));
        List.of("r1", "r2").forEach(cluster::startReplica);
        cluster.runForMs(2_000);
        cluster.startReplica("r3", "r3:7001");
        cluster.waitUntil(() -> cluster.findLeader().isPresent());
    }

    private void moveAllHosts() {
        cluster.crashAll();
        cluster.seedAddresses.replaceAll((id, address) -> id + ":7001");
        cluster.seedAddresses.forEach(cluster::startReplica);
        cluster.awaitConvergence();
    }

    /** Moves r3 to the address r3:7001 with an empty disk, then starts and returns its old host. */
    private SimulatedLogMember replaceAndRestartHost() {
        return startOldHost("r3", replaceHost("r3"));
    }

    /** Moves the replica {@code id} to port 7001 with an empty disk, and returns the disk of its old host. */
    private SimulatedStorage replaceHost(String id) {
        cluster.crashReplica(id);
        SimulatedStorage oldDisk = new SimulatedStorage(1);
        oldDisk.replaceFiles(cluster.getDisk(id).copyFiles());
        cluster.getDisk(id).replaceFiles(Map.of());
        cluster.startReplica(id, id + ":7001");
        cluster.awaitSuccess(leader.log.addMember(id, id + ":7001"));
        cluster.awaitConvergence();
        return oldDisk;
    }

    /** Starts a process of r3 whose own {@code peers} entry is {@code configuredAddress}. */
    private SimulatedLogMember startHost(String listenAddress, String configuredAddress, SimulatedStorage disk) {
        return new SimulatedLogMember(cluster, createSettings(listenAddress, configuredAddress), disk);
    }

    private SimulatedLogMember startReplacement(String listenAddress, String configuredAddress, SimulatedStorage disk) {
        return new SimulatedLogMember(
                cluster, createSettings(listenAddress, configuredAddress).withHostReplacement(), disk);
    }

    private ReplicationSettings createSettings(String listenAddress, String configuredAddress) {
        Map<String, String> seeds = new TreeMap<>(cluster.seedAddresses);
        seeds.put("r3", configuredAddress);
        return ReplicationSettings.of("r3", listenAddress, seeds);
    }

    private SimulatedLogMember startOldHost(String id, SimulatedStorage disk) {
        return new SimulatedLogMember(
                cluster,
                ReplicationSettings.of(id, SimulatedLogCluster.formatAddress(id), new TreeMap<>(cluster.seedAddresses)),
                disk);
    }
}
