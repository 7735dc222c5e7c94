package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.testing.KnownBugs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that is rolled back to an earlier configuration. {@link CommitHistory} fails a test with two histories. */
class RollbackTest {
    private SimulatedLogCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formsNoQuorumWithARemovedReplicaAfterACompletedDiskReplacement(boolean isReplacementRestarted) {
        cluster = new SimulatedLogCluster(1, 3).startAll();
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.runForMs(100);
        cluster.crashReplica("r3");
        cluster.awaitSuccess(cluster.getLeader().log.removeMember("r3"));
        addReplica("r4");
        cluster.crashReplica("r2");
        cluster.getDisk("r2").replaceFiles(Map.of());
        cluster.startReplica("r2");
        cluster.awaitConvergence();

        cluster.crashReplica("r4");
        if (isReplacementRestarted) {
            cluster.crashReplica("r2");
            cluster.startReplica("r2");
        }
        rollBackDisk(oldImage);
        cluster.startReplica("r3");
        cluster.assertNoProgress();

        cluster.crashReplica("r3");
        cluster.startReplica("r4");
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesUpAfterARollbackToTheOnlyVoter(boolean isClusterRestarted) {
        Map<String, byte[]> oldImage = growFromOneVoter();
        if (isClusterRestarted) {
            cluster.crashAll();
            List.of("r2", "r3").forEach(cluster::startReplica);
        }

        rollBackDisk(oldImage);

        cluster.awaitConvergence();
    }

    @Test
    void electsAnIsolatedOnlyVoter() {
        Map<String, byte[]> oldImage = growFromOneVoter();
        cluster.loadBatchSize = 0;
        cluster.isolateReplica("r1");
        SimulatedLogMember rolledBack = rollBackDisk(oldImage);
        rolledBack.isLeaderChecked = false;
        cluster.runForMs(5_000);

        KnownBugs.expectFailure(
                "known bug 8", () -> assertThat(rolledBack.leaderTerm).isNotPositive());
    }

    @Test
    void stopsAnIsolatedOnlyVoterOnceItReachesTheActualCluster() {
        Map<String, byte[]> oldImage = growFromOneVoter();
        cluster.loadBatchSize = 0;
        cluster.isExpectedFailure = message -> message.contains("this disk was rolled back");
        cluster.isolateReplica("r1");
        SimulatedLogMember rolledBack = rollBackDisk(oldImage);
        rolledBack.isLeaderChecked = false;
        cluster.waitUntil(() -> rolledBack.leaderTerm > 0);

        cluster.world.heal();

        cluster.waitUntil(() -> rolledBack.fatalError != null);
        cluster.loadBatchSize = 1;
        cluster.awaitConvergence();
        assertThat(cluster.listLiveReplicas()).hasSize(2);
    }

    @Test
    void keepsTheCommitsOfAThirdVoterThatJoinedTwo() {
        cluster = new SimulatedLogCluster(1, 2);
        cluster.startAll().runForMs(2_000);
        assertThat(cluster.getLeader().id).isEqualTo("r1");
        SimulatedLogMember joiner = cluster.startReplica("r3");
        cluster.installDurationNs = 500 * SimulatedLogCluster.MILLISECOND_NS;
        cluster.awaitSuccess(cluster.getLeader().log.addMember("r3", SimulatedLogCluster.formatAddress("r3")));
        cluster.waitUntil(() -> joiner.installCount > 0);
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        cluster.crashReplica("r2");
        cluster.runForMs(1_000);
        cluster.crashAll();
        cluster.loadBatchSize = 0;

        rollBackDisk(oldImage);
        List.of("r2", "r3").forEach(cluster::startReplica);
        cluster.waitUntil(() -> cluster.findLeader().isPresent());

        cluster.assertNoLeaderLacksCommits();
    }

    @Test
    void electsTheCandidateWithTheLongestLogWhileAThirdVoterJoins() {
        cluster = new SimulatedLogCluster(1, 2).startAll();
        cluster.runForMs(500);
        cluster.awaitSuccess(cluster.getLeader().log.transferLeadershipTo("r2"));
        cluster.installDurationNs = 500 * SimulatedLogCluster.MILLISECOND_NS;
        cluster.runForMs(2_000);
        cluster.startReplica("r3");
        cluster.awaitSuccess(cluster.getLeader().log.addMember("r3", SimulatedLogCluster.formatAddress("r3")));
        cluster.runForMs(300);
        cluster.world.partition("r1", "r2");
        cluster.runForMs(50);
        cluster.crashAll();
        cluster.world.heal();

        List.of("r1", "r2", "r3").forEach(cluster::startReplica);

        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(strings = {"r1 r2 r3", "r1", "r3"})
    void recoversWhileANewDiskCatchesUp(String restartedIds) {
        cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.runForMs(2_000);
        assertThat(cluster.getLeader().id).isEqualTo("r1");
        cluster.crashReplica("r2");
        cluster.getDisk("r2").replaceFiles(Map.of());
        SimulatedLogMember learner = cluster.startReplica("r2");
        cluster.waitUntil(() -> learner.log.getStatus().commitIndex() > 0);
        List<String> ids = List.of(restartedIds.split(" ", -1));
        ids.forEach(cluster::crashReplica);

        ids.forEach(cluster::startReplica);

        cluster.awaitConvergence();
    }

    /** Returns the disk image of r1 from when it was the only voter. */
    private Map<String, byte[]> growFromOneVoter() {
        cluster = new SimulatedLogCluster(1, 1).startAll();
        Map<String, byte[]> oldImage = cluster.getDisk("r1").copyFiles();
        List.of("r2", "r3").forEach(this::addReplica);
        return oldImage;
    }

    private void addReplica(String id) {
        cluster.startReplica(id);
        cluster.awaitSuccess(cluster.getLeader().log.addMember(id, SimulatedLogCluster.formatAddress(id)));
        cluster.awaitConvergence();
    }

    private SimulatedLogMember rollBackDisk(Map<String, byte[]> image) {
        cluster.crashReplica("r1");
        cluster.getDisk("r1").replaceFiles(image);
        return cluster.startReplica("r1");
    }
}
