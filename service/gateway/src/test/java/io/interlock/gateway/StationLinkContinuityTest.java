package io.interlock.gateway;

import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static io.interlock.core.api.telemetry.PointValue.LIVE;
import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.station.StationMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A snapshot replaces no change that the gateway has received. */
class StationLinkContinuityTest extends AbstractStationLinkTest {
    @Test
    void keepsMovementsButNoVoltageClassAcrossANewThreshold() {
        leader.catalog = new ReplicaToGateway.Catalog("second", List.of(FakeLeader.createStationPoints("A", 10)));
        leader.term = 0;
        station.sendUpdates(0, createToggles(2));
        station.sendUpdates(2, 20_000);
        runForMs(50);
        leader.term = 1;
        runForMs(500);

        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED, OPEN, OPEN);
        assertThat(leader.getValues("A.VT")).containsOnly(LIVE);
        assertThat(countGaps(leader.getReports("A"))).isZero();
    }

    @Test
    void keepsTheChangesBetweenASnapshotAndItsFirstEcho() {
        station.sendMessage(StationMessage.newBuilder().setSnapshot(station.snapshot.setEpoch(8)));
        station.sendUpdates(0, createToggles(2));
        runForMs(500);

        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, OPEN, CLOSED, OPEN);
    }

    @Test
    void keepsTheLinkUpThroughASnapshotThatChangesNothing() {
        station.lagMs = 100;
        station.sendMessage(StationMessage.newBuilder().setSnapshot(station.snapshot));
        runForMs(500);

        assertThat(leader.batches)
                .flatMap(GatewayToReplica.ReportBatch::links)
                .allMatch(GatewayToReplica.LinkState::isUp);
    }
}
