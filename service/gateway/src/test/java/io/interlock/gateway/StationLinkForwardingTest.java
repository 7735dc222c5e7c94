package io.interlock.gateway;

import static io.interlock.core.api.telemetry.PointValue.BAD_QUALITY;
import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static io.interlock.core.api.telemetry.PointValue.DEAD;
import static io.interlock.core.api.telemetry.PointValue.LIVE;
import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.CatalogChanges;
import io.interlock.protocol.gateway.ReplicaToGateway.SnapshotRequest;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StationLinkForwardingTest extends AbstractStationLinkTest {
    @Test
    void forwardsAChangeAndAChangeBackButNoNoise() {
        station.sendUpdates(0, SWITCH_STATE_OPEN_VALUE, SWITCH_STATE_CLOSED_VALUE, SWITCH_STATE_OPEN_VALUE);
        station.sendUpdates(2, 131_000, 40_000, 39_999, 0, -1, 133_000);
        runForMs(10);
        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED, OPEN);
        assertThat(leader.getValues("A.VT")).containsExactly(LIVE, DEAD, BAD_QUALITY, LIVE);
    }

    @Test
    void forwardsEveryClassChangeOfARandomStreamInContiguousRanges() {
        RandomGenerator random = world.createRandom();
        var expected = new ArrayList<>(List.of(LIVE));
        for (int count = 0; count < 2000; count++) {
            int volts = random.nextInt(80_000);
            station.sendUpdates(2, volts);
            if ((volts >= 40_000) != (expected.getLast() == LIVE)) {
                expected.add(volts >= 40_000 ? LIVE : DEAD);
            }
            runForMs(random.nextInt(4));
        }
        runForMs(10);
        assertThat(leader.getValues("A.VT")).isEqualTo(expected);
        assertThat(countGaps(leader.getReports("A"))).isZero();
    }

    @Test
    void leavesNoGapIfTheLeaderSkipsAllReportsWithoutData() {
        for (int count = 0; count < 5; count++) {
            station.sendUpdates(2, 131_000);
            runForMs(500);
            station.sendUpdates(0, createToggles(2));
            runForMs(10);
        }
        List<StationReport> reportsWithData =
                leader.getReports("A").stream().filter(StationReport::hasData).toList();
        assertThat(reportsWithData).hasSize(6);
        assertThat(countGaps(reportsWithData)).isZero();
    }

    @Test
    void listsEveryChangeOfItsRangeInEachReport() {
        RandomGenerator random = world.createRandom();
        for (int count = 0; count < 200; count++) {
            station.sendUpdates(2, random.nextInt(200_000));
            runForMs(random.nextInt(150));
        }
        List<StationReport> reports = leader.getReports("A");
        for (StationReport report : reports) {
            assertThat(report.changes())
                    .isEqualTo(reports.stream()
                            .flatMap(other -> other.changes().stream())
                            .filter(change -> change.sequence() > report.fromSequence()
                                    && change.sequence() <= report.toSequence())
                            .toList());
        }
    }

    @Test
    void resendsUncommittedChangesToANewLeaderBeforeAnyWatermark() {
        leader.isCommitting = false;
        station.sendUpdates(0, SWITCH_STATE_CLOSED_VALUE);
        runForMs(300);
        follower.term = 2;
        runUntil(() -> !follower.getWatermarks("A").isEmpty());
        assertThat(follower.getValues("A.Q0")).endsWith(CLOSED);
        runForMs(300);
        assertThat(countGaps(follower.getReports("A"))).isZero();
        assertThat(follower.getWatermarks("A")).extracting(Watermark::term).containsOnly(2L);
        assertThat(follower.getAgeMs("A")).isBetween(0L, 250L);
        assertThat(follower.isLinkUp("B")).isTrue();
    }

    @Test
    void failsOverAtOnceToAFollowerThatWasPartitioned() {
        world.partition("g1", "r2");
        runForMs(15_000);
        world.healWithBackoff();
        runForMs(2500);
        leader.term = 0;
        follower.term = 2;
        runForMs(250);
        assertThat(follower.getWatermarks("A")).isNotEmpty();
    }

    @Test
    void keepsResponsiveConnectionsDuringALongElection() {
        leader.term = 0;
        leader.isCommitting = false;
        runForMs(5_000);
        int connectionCount = follower.connectionCount;
        runForMs(10_000);
        assertThat(follower.connectionCount).isEqualTo(connectionCount);
    }

    @Test
    void replacesTooManyUnsentChangesByAGapAndASnapshot() {
        station.sendUpdates(0, createToggles(5001));
        runForMs(10);
        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED);
        assertThat(countGaps(leader.getReports("A"))).isOne();
    }

    @Test
    void stopsSendingToALeaderThatCommitsNothing() {
        runForMs(10);
        leader.isCommitting = false;
        leader.batches.clear();
        for (int count = 0; count < 200; count++) {
            station.sendUpdates(0, createToggles(2));
            runForMs(10);
        }
        assertThat(leader.batches).hasSize(64);
    }

    @Test
    void answersASnapshotRequestWithoutAGap() {
        station.sendUpdates(0, createToggles(2));
        leader.sendMessage(new SnapshotRequest(List.of("A")));
        runForMs(20);
        assertThat(leader.getSnapshotReports("A")).hasSize(2);
        assertThat(leader.getValues("A.Q0")).contains(CLOSED);
        assertThat(countGaps(leader.getReports("A"))).isZero();
    }

    @Test
    void reportsTheLastChangeAndTheLossOfALink() {
        station.sendUpdates(0, SWITCH_STATE_CLOSED_VALUE);
        station.close();
        runForMs(15);
        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED);
        assertThat(leader.isLinkUp("A")).isFalse();
    }

    @Test
    void keepsAStreamContiguousWhenAModelUpdateOnlyReordersItsPoints() {
        StationPoints points = leader.catalog.stations().getFirst();
        leader.catalog = new Catalog(
                "reordered", List.of(new StationPoints("A", points.switches().reversed(), points.sensors())));
        runUntil(() -> !leader.isLinkUp("B"));
        runForMs(300);
        assertThat(leader.getSnapshotReports("A")).hasSize(1);
    }

    @Test
    void appliesAModelUpdateToOpenLinks() {
        FakeStation addedStation = connectStation("C");
        runForMs(300);
        assertThat(addedStation.errors).containsExactly("station 'C' is not in the model");
        leader.catalog = new Catalog(
                "second", List.of(FakeLeader.createStationPoints("A", 200), FakeLeader.createStationPoints("C", 40)));
        runUntil(() -> leader.isLinkUp("C"));
        assertThat(leader.getValues("A.VT")).containsExactly(LIVE, DEAD);
        assertThat(leader.isLinkUp("A")).isTrue();
        assertThat(leader.isLinkUp("B")).isFalse();
    }

    @Test
    void appliesOnlyTheChangesOfACatalog() {
        leader.catalog = new Catalog("second", List.of());
        leader.catalogChanges =
                new CatalogChanges("second", "first", List.of(FakeLeader.createStationPoints("C", 40)), List.of("B"));
        connectStation("C");
        runUntil(() -> leader.isLinkUp("C"));
        assertThat(leader.isLinkUp("A")).isTrue();
        assertThat(leader.isLinkUp("B")).isFalse();
        assertThat(leader.getSnapshotReports("A")).hasSize(1);
    }
}
