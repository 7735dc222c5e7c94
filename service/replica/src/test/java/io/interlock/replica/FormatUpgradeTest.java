package io.interlock.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.RuleModes;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.replica.peer.PeerLevels;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormatUpgradeTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedReplicaGroup group = new SimulatedReplicaGroup(
            world,
            5,
            new TestNetworkBuilder()
                    .addBreaker("Q0", "bus", "bay", Position.OPEN)
                    .buildDefinition(),
            RuleModes.DEFAULTS,
            FormatLevel.OLDEST);

    @Test
    void raisesTheLevelOnlyOnceEveryMemberHasStatedItsOwn() {
        SimulatedReplica stopped = group.getReplicas().getLast();
        stopped.cutPower();
        group.waitUntil("a leader", () -> group.findLeader().isPresent());
        world.runFor(SECONDS.toNanos(3));

        ReplicaStatus status = group.getLeader().getService().getStatus();
        assertThat(status.formatLevel()).isEqualTo(FormatLevel.OLDEST_WRITTEN);
        assertThat(status.upgradeBlockers()).containsExactly(stopped.getId());

        stopped.start();
        group.waitUntil(
                "the upgrade",
                () -> group.getReplicas().stream()
                        .allMatch(replica -> replica.getService().getStatus().formatLevel() == FormatLevel.NEWEST));
    }

    @Test
    void countsAnOlderLearnerAndAnOutdatedStatementAsBlockers() {
        List<ReplicationStatus.Member> members = Stream.of("r1", "r2", "r3", "r4")
                .map(id -> new ReplicationStatus.Member(id, id, !id.equals("r4"), 0, false, true))
                .toList();
        ReplicationStatus status = new ReplicationStatus(
                "r1", 1, ReplicationStatus.Role.LEADER, 1, "r1", true, "", 0, 0, 0, 0, 0, members);
        long nowNs = SECONDS.toNanos(2);
        PeerLevels levels = new PeerLevels();
        levels.recordLevel("r2", FormatLevel.NEWEST, nowNs);
        levels.recordLevel("r3", FormatLevel.NEWEST, 0);
        levels.recordLevel("r4", FormatLevel.OLDEST, nowNs);

        assertThat(levels.listUpgradeBlockers(status, nowNs)).containsExactly("r3", "r4");
    }
}
