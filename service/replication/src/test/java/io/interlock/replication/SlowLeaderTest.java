package io.interlock.replication;

import static io.interlock.replication.SimulatedLogCluster.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader that is slow, but never silent. All durations are simulated time. */
class SlowLeaderTest {
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 40", "5, 0"})
    void replacesStarvedLeadersPromptlyUpToAMinority(int replicaCount, int cpuPercent) {
        SimulatedLogCluster cluster = startCluster(replicaCount);

        for (int count = 0; count < replicaCount / 2; count++) {
            assertThat(measureHandOverMs(cluster, cpuPercent)).isBetween(30L, 42L);
        }

        assertThat(measureHandOverMs(cluster, cpuPercent)).isGreaterThan(900);
    }

    @Test
    void keepsALeaderThatGetsMostOfACore() {
        assertThat(measureHandOverMs(startCluster(3), 60)).isGreaterThan(900);
    }

    @Test
    void handsOverOnlyToAFollowerThatIsNotStarved() {
        SimulatedLogCluster cluster = startCluster(3);
        SimulatedLogMember fit = cluster.listFollowers().getLast();
        cluster.listFollowers().getFirst().blockedTasks = new ArrayList<>();
        cluster.runForMs(100);

        measureHandOverMs(cluster, 0);

        assertThat(cluster.getLeader()).isSameAs(fit);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 30", "3, 10, 60", "5, 10, 60", "5, 0, 100"})
    void replacesALeaderWhoseLinksGetSlowWithoutAGap(int replicaCount, int baseDelayMs, int leaderDelayMs) {
        SimulatedLogCluster cluster = startCluster(replicaCount);
        SimulatedLogMember slow = cluster.getLeader();
        raiseDelay(cluster, Set.of(), 0, baseDelayMs);

        raiseDelay(cluster, Set.of(slow.id), baseDelayMs, leaderDelayMs);
        cluster.runForMs(400);
        SimulatedLogMember successor = cluster.getLeader();
        cluster.runForMs(3_000);

        assertThat(cluster.getLeader()).isSameAs(successor).isNotSameAs(slow);
        assertThat(cluster.history.getLeaderCount()).isEqualTo(2);
    }

    /** Earlier pauses have raised the timeout above each of the 27 ms for which the leader then stops in every 30. */
    @ParameterizedTest
    @CsvSource({"3, 0, 80", "3, 10, 115", "5, 10, 130"})
    void replacesALeaderThatIsMostlySilentInOneTerm(int replicaCount, int delayMs, long maxGapMs) {
        LongSummaryStatistics gapsMs = new LongSummaryStatistics();
        LongSummaryStatistics termCounts = new LongSummaryStatistics();
        for (int seed = 0; seed < Integer.getInteger("simulation.seedCount", 4); seed++) {
            SimulatedLogCluster cluster = new SimulatedLogCluster(seed, replicaCount);
            cluster.world.setLatency(delayMs * MILLISECOND_NS, delayMs * MILLISECOND_NS + 2_000_000);
            SimulatedLogMember slow =
                    cluster.startAll().awaitFastSuspicion().listFollowers().getFirst();
            for (int count = 0; count < 2; count++) {
                cluster.pauseReplica(slow, 28);
                cluster.runForMs(200);
            }
            cluster.awaitSuccess(cluster.getLeader().log.transferLeadershipTo(slow.id));
            cluster.runForMs(100 + seed);
            long term = slow.leaderTerm;

            for (int cycle = 0; cycle < 100; cycle++) {
                cluster.world.schedule(30L * cycle * MILLISECOND_NS, () -> cluster.pauseReplica(slow, 27));
            }
            gapsMs.accept(cluster.waitUntil(() ->
                    cluster.findLeader().filter(leader -> !leader.equals(slow)).isPresent()));
            termCounts.accept(cluster.getLeader().leaderTerm - term);
        }

        System.out.printf("%d replicas, %d ms apart: %s ms, %s terms%n", replicaCount, 2 * delayMs, gapsMs, termCounts);
        assertThat(gapsMs.getMax()).isLessThanOrEqualTo(maxGapMs);
        assertThat(termCounts.getMax()).isEqualTo(1);
    }

    @Test
    void keepsTheLeaderIfAllLinksGetSlow() {
        SimulatedLogCluster cluster = startCluster(3);

        raiseDelay(cluster, Set.of(), 0, 60);
        cluster.runForMs(3_000);

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    @Test
    void keepsALeaderWhoseEntriesSaturateItsLinks() {
        SimulatedLogCluster cluster = startCluster(3);
        cluster.world.setBandwidth(20_000_000);

        for (int count = 0; count < 200; count++) {
            cluster.getLeader().appendEntry(15_000);
            cluster.runForMs(5);
        }
        cluster.runForMs(1_000);

        assertThat(cluster.history.getLeaderCount()).isEqualTo(1);
    }

    private static SimulatedLogCluster startCluster(int replicaCount) {
        return new SimulatedLogCluster(1, replicaCount).startAll().awaitFastSuspicion();
    }

    private static long measureHandOverMs(SimulatedLogCluster cluster, int cpuPercent) {
        cluster.runForMs(20);
        SimulatedLogMember leader = cluster.getLeader();
        leader.applicationCpuPercent = cpuPercent;
        cluster.runForMs(10);
        leader.blockedTasks = new ArrayList<>();
        return cluster.waitUntil(() -> !cluster.getLeader().equals(leader));
    }

    /** Raises the delay of the links of {@code slowIds}, or of all links if it is empty, by 1 ms at a time. */
    private static void raiseDelay(SimulatedLogCluster cluster, Set<String> slowIds, int baseDelayMs, int endDelayMs) {
        for (int step = baseDelayMs + 1; step <= endDelayMs; step++) {
            long delayMs = step;
            cluster.world.setRouteDelay((from, to) -> MILLISECOND_NS
                    * (slowIds.isEmpty() || slowIds.contains(from) || slowIds.contains(to) ? delayMs : baseDelayMs));
            cluster.runForMs(2);
        }
    }

    @Test
    void handsOverToNoFollowerThatHasMuchToApply() {
        SimulatedLogCluster lagging = new SimulatedLogCluster(1, 3).startAll();
        SimulatedLogMember leader = lagging.getLeader();
        SimulatedLogMember follower = lagging.listFollowers().getFirst();
        lagging.runForMs(100);
        follower.blockedTasks = new ArrayList<>();
        leader.appendEntry(2_000_000);
        lagging.runForMs(300);

        assertThat(lagging.awaitFailure(leader.log.transferLeadershipTo(follower.id)))
                .hasMessageContaining("not a ready voter");
    }
}
