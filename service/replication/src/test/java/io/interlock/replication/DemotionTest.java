package io.interlock.replication;

import static io.interlock.replication.SimulatedLogCluster.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five replicas, of which r1 and r2 are at a site that is lost. */
class DemotionTest {
    private static final List<String> LOST_IDS = List.of("r1", "r2");
    private static final List<String> SURVIVOR_IDS = List.of("r3", "r4", "r5");
    private static final int DELAY_MS = 1_000;

    private final SimulatedLogCluster cluster = new SimulatedLogCluster(1, 5);

    @BeforeEach
    void startCluster() {
        cluster.demotionDelay = Duration.ofMillis(DELAY_MS);
        cluster.startAll();
    }

    @Test
    void letsEachSurvivorRestartAndPromotesTheSiteWhenItReturns() {
        loseSite();

        for (String id : SURVIVOR_IDS) {
            cluster.crashReplica(id);
            cluster.startReplica(id);
            cluster.awaitConvergence();
        }
        LOST_IDS.forEach(cluster::startReplica);

        awaitVoters("r1", "r2", "r3", "r4", "r5");
    }

    @Test
    void demotesNobodyBeforeTheDelayOrWhileASpareVoterIsPresent() {
        cluster.crashReplica("r1");
        cluster.runForMs(3 * DELAY_MS);
        cluster.crashReplica("r2");
        cluster.runForMs(DELAY_MS - 100);

        assertThat(listVoterIds()).hasSize(5);
    }

    /** A power cut first makes the survivors read the demotion from their logs or from their snapshots. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3_000})
    void commitsNothingOnTwoOfFiveDisks(int durationMs) {
        loseSite();
        cluster.runForMs(durationMs);
        cluster.crashAll();
        SURVIVOR_IDS.forEach(cluster::startReplica);
        cluster.awaitConvergence();
        SimulatedLogMember slow = cluster.listFollowers().getFirst();

        cluster.getDisk(slow.id).setMaxLatencyNs(3_600_000 * MILLISECOND_NS);
        cluster.runForMs(50);
        int entryCount = cluster.history.getEntryCount();
        cluster.runForMs(500);

        assertThat(cluster.history.getEntryCount()).isEqualTo(entryCount);
    }

    @Test
    void hasNoLeaderWithTwoSurvivorsUntilADemotedReplicaReturns() {
        loseSite();

        cluster.crashReplica("r3");
        cluster.assertNoProgress();
        assertThat(cluster.replicas.get("r4").log.getStatus().detail())
                .isEqualTo("no quorum: of 5 replicas, 3 must be reachable");
        cluster.startReplica("r1");

        cluster.awaitConvergence();
    }

    @Test
    void electsNobodyAmongTheLostSiteAndASurvivorThatWasRolledBack() {
        Map<String, byte[]> oldImage = cluster.getDisk("r3").copyFiles();
        LOST_IDS.forEach(lost -> SURVIVOR_IDS.forEach(survivor -> cluster.world.partition(lost, survivor)));
        cluster.runForMs(4 * DELAY_MS);
        assertThat(listVoterIds()).isEqualTo(SURVIVOR_IDS);

        SURVIVOR_IDS.forEach(cluster::crashReplica);
        cluster.getDisk("r3").replaceFiles(oldImage);
        cluster.world.heal();
        cluster.startReplica("r3");

        cluster.assertNoProgress();
    }

    @Test
    void replacesTheEmptyDiskOfADemotedReplica() {
        loseSite();

        cluster.getDisk("r1").replaceFiles(Map.of());
        LOST_IDS.forEach(cluster::startReplica);

        awaitVoters("r1", "r2", "r3", "r4", "r5");
    }

    @Test
    void commitsOnTwoDisksOnceTheLostSiteIsRemoved() {
        loseSite();
        assertThat(cluster.awaitFailure(cluster.getLeader()
                        .log
                        .removeMember(cluster.listFollowers().getFirst().id)))
                .hasMessageContaining("only 2 of 4");

        for (String id : LOST_IDS) {
            cluster.awaitSuccess(cluster.getLeader().log.removeMember(id));
            cluster.waitUntil(cluster.getLeader()::isClean);
            cluster.runForMs(20);
        }
        cluster.crashReplica(cluster.getLeader().id);

        cluster.awaitConvergence();
    }

    @Test
    void keepsThreeVotersWhenASurvivorIsRemoved() {
        loseSite();
        String removedId = cluster.listFollowers().getFirst().id;

        for (String id : List.of("r2", removedId)) {
            cluster.awaitSuccess(cluster.getLeader().log.removeMember(id));
            cluster.runForMs(100);
        }

        assertThat(cluster.getLeader().isClean()).isTrue();
        assertThat(listVoterIds()).hasSize(3).contains("r1").doesNotContain(removedId);
    }

    private void loseSite() {
        LOST_IDS.forEach(cluster::crashReplica);
        cluster.runForMs(DELAY_MS + 200);
        awaitVoters("r3", "r4", "r5");
    }

    private void awaitVoters(String... ids) {
        cluster.waitUntil(() -> cluster.findLeader().isPresent()
                && listVoterIds().equals(List.of(ids))
                && cluster.listLiveReplicas().stream().allMatch(SimulatedLogMember::isClean));
    }

    private List<String> listVoterIds() {
        return cluster.getLeader().log.getStatus().members().stream()
                .filter(ReplicationStatus.Member::isVoter)
                .map(ReplicationStatus.Member::replicaId)
                .toList();
    }
}
