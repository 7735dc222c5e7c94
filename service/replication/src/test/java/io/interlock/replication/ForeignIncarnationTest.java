package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.consensus.ReplicatedLogs;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that starts on the data of another cluster, or of a restore that the others took no part in. */
class ForeignIncarnationTest {
    @Test
    void keepsServingBesideAReplicaOfALaterIncarnation() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.crashReplica("r3");

        SimulatedLogMember foreign = startOnLaterIncarnation(cluster, "r3");
        cluster.runForMs(2_000);

        assertThat(foreign.log.getStatus().detail()).contains("incarnation 2", "r1 has 1 and a leader");
        assertThat(cluster.getLeader().log.getStatus().detail()).contains("incarnation 1", "r3 has 2");
        int entryCount = cluster.history.getEntryCount();
        cluster.waitUntil(() -> cluster.history.getEntryCount() > entryCount);
    }

    @Test
    void recoversFromAPowerCutBesideAReplicaOfALaterIncarnation() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 5).startAll();
        cluster.crashAll();
        startOnLaterIncarnation(cluster, "r5");

        List<SimulatedLogMember> others =
                Stream.of("r1", "r2", "r3", "r4").map(cluster::startReplica).toList();

        cluster.waitUntil(() -> others.stream().allMatch(SimulatedLogMember::isReady));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinsTheIncarnationWithALeaderAfterMeetingALaterOne(boolean isForeignReplicaStopped) {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 5).startAll();
        List.of("r4", "r5").forEach(cluster::crashReplica);
        List.of("r1", "r2", "r3").forEach(id -> cluster.world.partition(id, "r4"));
        startOnLaterIncarnation(cluster, "r5");
        cluster.getDisk("r4").replaceFiles(Map.of());
        SimulatedLogMember empty = cluster.startReplica("r4");
        cluster.waitUntil(() -> empty.log.getStatus().incarnation() == 2);
        if (isForeignReplicaStopped) {
            cluster.crashReplica("r5");
        }

        cluster.world.heal();

        cluster.waitUntil(empty::isReady);
        assertThat(empty.log.getStatus().incarnation()).isEqualTo(1);
    }

    @Test
    void recoversWithAnEmptyReplicaThatHasMetALaterIncarnation() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
        cluster.crashAll();
        Map<String, byte[]> ownFiles = cluster.getDisk("r3").copyFiles();
        startOnLaterIncarnation(cluster, "r3");
        cluster.getDisk("r2").replaceFiles(Map.of());
        SimulatedLogMember empty = cluster.startReplica("r2");
        cluster.waitUntil(() -> empty.log.getStatus().incarnation() == 2);
        cluster.crashReplica("r3");
        cluster.getDisk("r3").replaceFiles(ownFiles);

        List.of("r1", "r3").forEach(cluster::startReplica);

        cluster.awaitConvergence();
    }

    @Test
    void stopsOnceTheLaterIncarnationHasALeader() {
        SimulatedLogCluster cluster = new SimulatedLogCluster(1, 5);
        cluster.isExpectedFailure = message -> true;
        SimulatedLogMember outdated = cluster.startReplica("r5");
        List.of("r1", "r2", "r3").forEach(id -> startOnLaterIncarnation(cluster, id));
        cluster.runForMs(2_000);
        assertThat(outdated.fatalError).isNull();

        startOnLaterIncarnation(cluster, "r4");

        cluster.waitUntil(() -> outdated.fatalError != null);
        assertThat(outdated.fatalError).contains("has incarnation 2, but this log has 1");
    }

    private static SimulatedLogMember startOnLaterIncarnation(SimulatedLogCluster cluster, String id) {
        cluster.getDisk(id).replaceFiles(Map.of());
        ReplicatedLogs.bootstrap(cluster.getDisk(id), id, 2, cluster.seedAddresses, null);
        return cluster.startReplica(id);
    }
}
