package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.storage.SimulatedStorage;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots, compaction, large payloads and followers that are behind. */
class CatchUpTest {
    private final SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3);

    @Test
    void commitsPromptlyWhenTheOnlyFollowerIsThousandsOfEntriesBehind() {
        cluster.snapshotIntervalEntries = 50_000;
        cluster.loadBatchSize = 5;
        SimulatedLogMember lagging = cluster.startAll().listFollowers().getFirst();
        cluster.isolateReplica(lagging.id);
        cluster.runForMs(1_400);

        cluster.getLeader().process.kill();
        cluster.world.heal();

        assertThat(cluster.waitUntil(() -> cluster.findLeader().isPresent())).isLessThan(50);
    }

    @Test
    void compactsTheDiskOnlyAfterTheSnapshotFutureCompletes() throws IOException {
        cluster.snapshotDurationNs = 10_000_000_000L;
        cluster.startAll().runForMs(10_000);
        SimulatedStorage disk = cluster.getDisk("r1");
        assertThat(disk.listFiles("segment-").getFirst()).endsWith("0001");
        assertThat(cluster.history.getEntryCount()).isGreaterThan(1_990);

        cluster.snapshotDurationNs = 0;
        cluster.runForMs(3_000);

        assertThat(disk.listFiles("segment-")).hasSizeLessThanOrEqualTo(2);
        assertThat(disk.listFiles("snapshot-")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "4000000, false"})
    void takesASnapshotOnceTheEntriesToReplayOutweighIt(int snapshotBytes, boolean isSnapshotExpected) {
        cluster.snapshotIntervalEntries = 50_000;
        cluster.snapshotBytes = snapshotBytes;
        SimulatedLogMember leader = cluster.startAll().getLeader();
        leader.appendEntry(13 << 20);
        cluster.runForMs(1_000);
        long firstSnapshotIndex = leader.log.getStatus().snapshotIndex();

        leader.appendEntry(13 << 20);
        cluster.runForMs(1_000);

        assertThat(firstSnapshotIndex).isGreaterThan(1);
        assertThat(leader.log.getStatus().snapshotIndex() > firstSnapshotIndex).isEqualTo(isSnapshotExpected);
    }

    @Test
    void staysALearnerUntilTheApplicationHasInstalledALargeSnapshot() {
        cluster.snapshotBytes = 20 << 20;
        cluster.snapshotIntervalEntries = 1_000;
        cluster.installDurationNs = 3_000_000_000L;
        cluster.startAll().runForMs(5_500);
        SimulatedLogMember joining = cluster.startReplica("r4");

        cluster.awaitSuccess(cluster.getLeader().log.addMember("r4", SimulatedLogCluster.formatAddress("r4")));
        cluster.runForMs(2_500);
        assertThat(joining.log.getStatus().role()).isEqualTo(ReplicationStatus.Role.LEARNER);
        assertThat(joining.log.getStatus().detail()).isEqualTo("installing a snapshot");

        cluster.awaitConvergence();
        assertThat(joining.installCount).isEqualTo(1);
        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void catchesUpAlthoughSnapshotsAreTakenFasterThanTheyAreSent() {
        cluster.snapshotIntervalEntries = 10;
        cluster.snapshotBytes = 2 << 20;
        cluster.world.setLatency(15_000_000, 20_000_000);
        cluster.startAll().startReplica("r4");

        cluster.awaitSuccess(cluster.getLeader().log.addMember("r4", SimulatedLogCluster.formatAddress("r4")));

        assertThat(cluster.awaitConvergence()).isLessThan(1_000);
    }

    @Test
    void replicatesALargeEntryUnderTheSameLeader() {
        SimulatedLogMember leader = cluster.startAll().getLeader();
        cluster.loadBatchSize = 0;

        byte[] payload = leader.appendEntry(20 << 20);

        cluster.waitUntil(() ->
                cluster.listLiveReplicas().stream().allMatch(replica -> replica.lastPayload.length == payload.length));
        assertThat(cluster.listLiveReplicas()).allMatch(replica -> Arrays.equals(replica.lastPayload, payload));
        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void deliversSmallMessagesInOrderAndAheadOfALargeOne() {
        cluster.startAll();
        byte[] large = new byte[5 << 20];
        new SplittableRandom(1).nextBytes(large);

        List.of(large, new byte[] {1}, new byte[0], new byte[] {2})
                .forEach(message -> cluster.replicas.get("r2").log.sendMessage("r3", message));

        List<byte[]> received = cluster.replicas.get("r3").messages;
        cluster.waitUntil(() -> received.size() == 4);
        assertThat(received).containsExactly(new byte[] {1}, new byte[0], new byte[] {2}, large);
    }
}
