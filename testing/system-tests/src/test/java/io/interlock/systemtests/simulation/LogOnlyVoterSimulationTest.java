package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.RuleModes;
import io.interlock.replica.simulation.SimulatedReplica;
import org.junit.jupiter.api.Test;

/** One replica in each of two centers, and a log-only voter. */
class LogOnlyVoterSimulationTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, 3, RuleModes.DEFAULTS, Iec104Field.NONE, SimulatedSites.THIRD_SITE_ID);
    private final SimulatedReplica voter = cluster.group.getMembers().getLast();

    /** The survivor has heard nothing of the last term, so only the voter has its entries and a bound on its log time. */
    @Test
    void continuesLogTimeFromTheBoundOfTheVoter() {
        SimulatedReplica leader = cluster.group.getLeader();
        SimulatedReplica survivor = cluster.group.getFollowers().getFirst();
        long term = cluster.log.getState().getTerm();
        cluster.group.isolateReplica(leader);
        cluster.group.isolateReplica(survivor);
        cluster.runForMs(500);
        cluster.world.heal();
        cluster.group.isolateReplica(survivor);
        cluster.group.waitUntil("a new term", () -> cluster.log.getState().getTerm() > term);
        cluster.runForMs(1_000);
        long jumpCount = survivor.getCount("interlock.log.time.jumps");

        leader.cutPower();
        cluster.world.heal();
        cluster.group.waitUntil("the survivor leads", cluster::hasFreshLeader);

        assertThat(survivor.getCount("interlock.log.time.jumps")).isEqualTo(jumpCount);
    }

    @Test
    void raisesAnAlarmBeforeItsDiskIsFullAndEndsItAfterwards() {
        voter.setUsableDiskBytes(19L << 30);
        cluster.group.waitUntil("the alarm", this::isDiskAlarmActive);
        assertThat(voter.isReady()).isTrue();

        voter.setUsableDiskBytes(100L << 20);
        cluster.group.waitUntil("the voter accepts no entries", () -> !voter.isReady());

        voter.setUsableDiskBytes(50L << 30);
        cluster.group.waitUntil("the end of the alarm", () -> voter.isReady() && !isDiskAlarmActive());
    }

    private boolean isDiskAlarmActive() {
        Alarm alarm = cluster.log.getState().findAlarm(AlarmCode.REPLICA_DISK_LOW, Alarm.NO_STATION);
        return alarm != null && alarm.elements().contains(voter.getId());
    }
}
