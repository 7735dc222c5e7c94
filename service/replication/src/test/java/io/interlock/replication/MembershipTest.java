package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Adding, removing and replacing replicas under load. */
class MembershipTest {
    private final SimulatedLogCluster cluster = new SimulatedLogCluster(1, 3).startAll();
    private final SimulatedLogMember leader = cluster.getLeader();

    @Test
    void growsToFiveReplicasThatSurviveTwoFailures() {
        SimulatedLogMember follower = cluster.listFollowers().getFirst();
        for (String id : List.of("r4", "r5")) {
            SimulatedLogMember replica = cluster.startReplica(id);
            cluster.runForMs(1_000);
            assertThat(replica.log.getStatus().lastIndex())
                    .as("entries before it is added")
                    .isZero();
            cluster.awaitSuccess(leader.log.addMember(id, SimulatedLogCluster.formatAddress(id)));
        }
        cluster.awaitConvergence();
        cluster.runForMs(200);

        leader.process.kill();
        follower.process.kill();

        cluster.waitUntil(() -> cluster.findLeader().isPresent());
        assertThat(listVoterIds()).containsExactly("r1", "r2", "r3", "r4", "r5");
    }

    @Test
    void ignoresARemovedReplicaUntilItIsAddedAgain() {
        SimulatedLogMember removed = cluster.listFollowers().getFirst();
        cluster.runForMs(100);

        cluster.awaitSuccess(leader.log.removeMember(removed.id));
        cluster.runForMs(300);
        assertThat(listVoterIds()).hasSize(2).doesNotContain(removed.id);
        assertThat(removed.isReady()).isFalse();

        cluster.awaitSuccess(leader.log.addMember(removed.id, SimulatedLogCluster.formatAddress(removed.id)));
        cluster.awaitConvergence();
        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void replacesAReplicaAtANewAddress() {
        SimulatedLogMember lost = cluster.listFollowers().getFirst();
        lost.process.powerOff();
        cluster.getDisk(lost.id).replaceFiles(Map.of());

        cluster.startReplica(lost.id, lost.id + ":7001");
        cluster.awaitSuccess(leader.log.addMember(lost.id, lost.id + ":7001"));
        cluster.awaitConvergence();

        assertThat(cluster.listLiveReplicas())
                .allSatisfy(replica -> assertThat(replica.log.getStatus().members())
                        .extracting(ReplicationStatus.Member::address)
                        .hasSize(3)
                        .contains(lost.id + ":7001"));
    }

    @Test
    void rejectsInvalidChanges() {
        SimulatedLogMember follower = cluster.listFollowers().getFirst();
        cluster.listFollowers().getLast().process.kill();
        cluster.runForMs(100);

        assertThat(cluster.awaitFailure(follower.log.removeMember(leader.id)).getKind())
                .isEqualTo(ReplicationException.Kind.NOT_LEADER);
        assertThat(cluster.awaitFailure(leader.log.removeMember(leader.id)))
                .hasMessageContaining("transfer leadership first");
        assertThat(cluster.awaitFailure(leader.log.removeMember("r9")))
                .hasMessageContaining("is not one of the members");
        assertThat(cluster.awaitFailure(leader.log.removeMember(follower.id))).hasMessageContaining("no majority");
        assertThat(cluster.awaitFailure(leader.log.addMember("r4", "no port")))
                .hasMessageContaining("is not host:port");
        assertThat(cluster.awaitFailure(leader.log.addMember(follower.id, "")))
                .hasMessageContaining("the length of address");
        assertThat(listVoterIds()).containsExactly("r1", "r2", "r3");
    }

    private List<String> listVoterIds() {
        return cluster.getLeader().log.getStatus().members().stream()
                .filter(ReplicationStatus.Member::isVoter)
                .map(ReplicationStatus.Member::replicaId)
                .toList();
    }
}
