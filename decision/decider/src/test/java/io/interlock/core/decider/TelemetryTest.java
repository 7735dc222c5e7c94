package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.api.telemetry.TelemetryResult;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import org.junit.jupiter.api.Test;

class TelemetryTest {
    private final TestInterlock interlock = StateFixtures.createInterlock();

    @Test
    void treatsReadingsOlderThanTwoSecondsAsUnknown() {
        interlock.advanceTime(2_000, "B");
        assertThat(interlock.getReading("b.Q9")).isEqualTo(Reading.OPEN);
        interlock.advanceSilently(1);
        assertThat(interlock.getReading("b.Q9")).isEqualTo(Reading.STALE);
        Decision refusal = interlock.requestPermit("alice", "a.Q8", CLOSE);
        assertRefused(refusal, ReasonCode.EARTH_NOT_ISOLATED);
        assertThat(refusal.reasons())
                .flatExtracting(Reason::unknownDevices)
                .contains(new Reason.UnknownDevice("b.Q9", "B", Reading.STALE, 2_001L));
        assertAccepted(interlock.requestPermit("alice", "c.Q0", CLOSE));
    }

    @Test
    void measuresAgeFromTheProbeAndNotFromArrival() {
        StationReport delayed = interlock.createChangeReport("c.Q0", PointValue.CLOSED);
        interlock.advanceTime(4_000, "C");
        interlock.sendReports("g1", delayed.withWatermark(interlock.createWatermark(3_000)));
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.STALE);
        interlock.sendReports("g2", delayed.withWatermark(interlock.createWatermark(1_500)));
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void needsTheEpochOfAStaleStationOnlyForADispatchedCommand() {
        assertAccepted(interlock.dispatchPermit(interlock.requestPermit("alice", "c.Q0", CLOSE)));
        assertThat(interlock.getState().findEpochInUse("B")).isNotNull();

        interlock.advanceSilently(2_001);

        assertThat(interlock.getState().findEpochInUse("B")).isNull();
        assertThat(interlock.getState().findEpochInUse("C")).isNotNull();
    }

    @Test
    void logsNothingForDuplicates() {
        StationReport closing = interlock.createChangeReport("c.Q0", PointValue.CLOSED);
        StationReport opening = interlock.createChangeReport("c.Q0", PointValue.OPEN);
        interlock.sendReports("g1", closing, opening);
        long version = interlock.getState().getVersion();
        assertThat(interlock.sendReports("g2", closing).snapshotRequests()).isEmpty();
        assertThat(interlock.getState().getVersion()).isEqualTo(version);
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.OPEN);
    }

    @Test
    void logsOnlyTheNewPartOfAnOverlappingReport() {
        interlock.changePoint("c.Q0", PointValue.INTERMEDIATE);
        PointChange newChange = new PointChange(2, "c.Q0", PointValue.CLOSED);
        interlock.sendReports(
                "g2", createReport("C", 5, new PointChange(1, "c.Q0", PointValue.INTERMEDIATE), newChange));
        EntryContent.Telemetry logged =
                (EntryContent.Telemetry) interlock.getLastEntry().content();
        assertThat(logged.reports().getFirst().changes()).containsExactly(newChange);
    }

    @Test
    void ignoresAWatermarkBehindAChangeThatTheOldLeaderLost() {
        StationReport lost = interlock.createChangeReport("b.Q9", PointValue.CLOSED);
        interlock.startTerm(100);
        interlock.advanceTime(2_000);
        assertThat(interlock.getReading("b.Q9")).isEqualTo(Reading.STALE);
        interlock.sendReports("g1", lost);
        interlock.advanceTime(100);
        assertThat(interlock.getReading("b.Q9")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void changesSectionVersionsWhenASnapshotBridgesAGap() {
        interlock.disconnectStation("g2", "C");
        Decision permit = interlock.requestPermit("alice", "c.Q0", CLOSE);
        interlock.createChangeReport("c.Q0", PointValue.CLOSED);
        assertThat(interlock
                        .sendReports("g1", interlock.createChangeReport("c.Q0", PointValue.OPEN))
                        .snapshotRequests())
                .containsExactly("C");
        interlock.sendReports("g1", interlock.createSnapshotReport("C"));
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.OPEN);
        assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void keepsSectionVersionsWhenTheOtherGatewayCoversAGap() {
        Decision permit = interlock.requestPermit("alice", "a.Q8", CLOSE);
        StationReport missed = interlock.createChangeReport("extension", PointValue.CLOSED);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        interlock.sendReports("g2", missed);
        interlock.sendReports("g1", interlock.createSnapshotReport("A"));
        assertThat(interlock.getReading("extension")).isEqualTo(Reading.CLOSED);
        assertAccepted(interlock.dispatchPermit(permit));
    }

    @Test
    void ignoresWatermarksFromAnotherTermOrTheFuture() {
        interlock.advanceSilently(3_000);
        StationReport oldTermReport = interlock.createChangeReport("c.Q0");
        interlock.startTerm(0);
        interlock.sendReports("g1", oldTermReport);
        TelemetryResult result =
                interlock.sendReports("g1", oldTermReport.withWatermark(interlock.createWatermark(-1)));
        assertThat(result.problems()).containsExactly("station 'C': its watermark is 1 ms in the future");
        interlock.advanceSilently(10);
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.STALE);
    }

    @Test
    void ignoresALateSnapshotOfAnOldEpochEvenWithANewerWatermark() {
        interlock.advanceSilently(100);
        StationReport oldEpoch = interlock.createSnapshotReport("C");
        interlock.createChangeReport("c.Q0", PointValue.CLOSED);
        interlock.advanceSilently(10);
        // The gateway of the new epoch has a looser bound on log time, so its watermark is the older one.
        interlock.sendReports(
                "g1",
                new StationReport(
                        "C",
                        2,
                        0,
                        0,
                        interlock.createSnapshotReport("C").snapshot(),
                        List.of(),
                        List.of(),
                        interlock.createWatermark(50)));
        interlock.sendReports("g2", oldEpoch);
        assertThat(interlock.getState().findStationEpoch("C")).isEqualTo(2);
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void makesAStationUnknownFromTheLossOfBothLinksUntilASnapshot() {
        interlock.disconnectStation("g1", "C");
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.OPEN);
        interlock.disconnectStation("g2", "C");
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.UNREACHABLE);
        interlock.advanceSilently(10);
        TelemetryResult result = interlock
                .getDecider()
                .decideTelemetry(new TelemetryBatch(
                        "g1", List.of(interlock.createChangeReport("c.Q0")), List.of("C"), List.of(), false));
        assertThat(result.snapshotRequests()).containsExactly("C");
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.UNREACHABLE);
        interlock.sendReports("g1", interlock.createSnapshotReport("C"));
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.OPEN);
    }

    @Test
    void dropsTheLinksOfAGatewayThatNeverReachesTheNewLeader() {
        interlock.startTerm(0);
        interlock.advanceTime(3_000);
        assertThat(interlock.getState().getStationLinks()).allSatisfy(link -> {
            assertThat(link.gateways()).containsExactly("g1");
            assertThat(link.status()).isEqualTo(StationLink.Status.FRESH);
        });
    }

    @Test
    void acceptsOnlyAStationsOwnPointsAndPermits() {
        Decision dispatched = interlock.requestAndDispatch("tie1", CLOSE);
        interlock.reportStatus("B", dispatched.permitId(), CommandStatus.NOT_EXECUTED);
        TelemetryResult result = interlock.sendReports(
                "g1", createReport("C", 1, new PointChange(1, "a.Q9", PointValue.CLOSED)), createReport("X", 0));
        assertThat(result.problems())
                .containsExactly(
                        "station 'C': point 'a.Q9' is not one of its points", "station 'X': it is not in the model");
        assertThat(interlock.getReading("a.Q9")).isEqualTo(Reading.OPEN);
        assertThat(interlock.getPermitState(dispatched)).isEqualTo(PermitState.DISPATCHED);
    }

    @Test
    void dropsAReportWithAChangeOutsideItsRange() {
        assertThat(interlock
                        .sendReports("g1", createReport("C", 1, new PointChange(2, "c.Q0", PointValue.CLOSED)))
                        .problems())
                .hasSize(1);
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.OPEN);
    }

    @Test
    void treatsAValueOfTheWrongTypeAsBadQuality() {
        interlock.changePoint("c.Q0", PointValue.DEAD);
        assertThat(interlock.getReading("c.Q0")).isEqualTo(Reading.BAD_QUALITY);
    }

    private static StationReport createReport(String station, long toSequence, PointChange... changes) {
        return new StationReport(station, 1, 0, toSequence, null, List.of(changes), List.of(), null);
    }
}
