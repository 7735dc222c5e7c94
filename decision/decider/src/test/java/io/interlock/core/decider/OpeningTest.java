package io.interlock.core.decider;

import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.table.StationStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Openings beside other commands, on {@link StateFixtures#createRing}. Closing c.ac needs b.ab, and moving Q2 the coupler. */
class OpeningTest {
    private TestInterlock interlock = StateFixtures.createRing(FormatLevel.NEWEST);

    @Test
    void judgesAnOpeningOnTheReadingsThatADispatchedCommandRetains() {
        assertAccepted(interlock.requestAndDispatch("Q2", CLOSE));
        assertAccepted(interlock.requestAndDispatch("B2", CLOSE));
        addHold("held");
        interlock.advanceSilently(3_000);
        interlock.reloadFollower();
        assertAccepted(requestOpening("feeder"));
        assertAccepted(requestOpening("b.ab"));
        assertRefused(requestOpening("coupler"), ReasonCode.PERMIT_CONFLICT);
        assertRefused(requestOpening("B1"), ReasonCode.PERMIT_CONFLICT);
    }

    @Test
    void commandThatEndedInItsOriginalPositionBlocksNoOpening() {
        Decision close = interlock.requestAndDispatch("Q2", CLOSE);
        interlock.reportAcknowledgement(close, /* isPending= */ true, /* explainsMovement= */ true);
        assertRefused(requestOpening("coupler"), ReasonCode.PERMIT_CONFLICT);

        interlock.reportAcknowledgement(close, /* isPending= */ false, /* explainsMovement= */ true);
        interlock.reloadFollower();
        assertAccepted(requestOpening("coupler"));
        assertThat(interlock.getPermitState(close)).isEqualTo(PermitState.DISPATCHED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gatewayWithoutPendingFlag", "restart", "travel"})
    void commandThatMayStillActBlocksAnOpening(String evidence) {
        Decision close = interlock.requestAndDispatch("Q2", CLOSE);
        interlock.reportStatus(close.station(), close.permitId(), CommandStatus.ACKNOWLEDGED);
        if (!evidence.equals("gatewayWithoutPendingFlag")) {
            if (evidence.equals("restart")) {
                interlock.restartStation(close.station());
            } else {
                interlock.changePoint("Q2", PointValue.INTERMEDIATE);
            }
            interlock.reportAcknowledgement(close, /* isPending= */ false, /* explainsMovement= */ false);
        }

        assertThat(requestOpening("coupler").reasons()).map(Reason::code).contains(ReasonCode.PERMIT_CONFLICT);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "INTERMEDIATE", "FAULTY", "UNCONFIRMED", "BAD_QUALITY"})
    void discardsARetainedValueThatALateReportContradicts(PointValue value) {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "bus")
                .addLoad("D", "bay")
                .addDisconnector("Q2", "bus", "bay", Position.OPEN)
                .addBreaker("coupler", "bus", "bay", Position.CLOSED)
                .addBreaker("bypass", "bus", "bay", Position.CLOSED)
                .buildDefinition());
        assertAccepted(interlock.requestAndDispatch("Q2", CLOSE));
        interlock.advanceSilently(3_000);
        // This check indexes the permit on its retained readings.
        Decision first = requestOpening("bypass");
        assertAccepted(first);
        interlock.submitRequest("bob", new Request.CancelPermit(null, first.permitId()));
        interlock.sendReports(
                "g1",
                interlock
                        .createChangeReport("coupler", value, PointValue.CLOSED)
                        .withWatermark(null));
        assertThat(interlock.getReading("coupler")).isEqualTo(Reading.STALE);
        assertThat(requestOpening("bypass").outcome())
                .isEqualTo(value == PointValue.BAD_QUALITY ? Outcome.PERMITTED : Outcome.REFUSED);
    }

    @Test
    void retainsReadingsAcrossAModelUpdate() {
        assertAccepted(interlock.requestAndDispatch("Q2", CLOSE));
        interlock.advanceSilently(3_000);
        ModelDefinition old = interlock.getState().getModel().getDefinition();
        interlock.approveChange(interlock.proposeModel(new ModelDefinition(
                old.format(),
                old.stations(),
                old.nodes(),
                old.switches().reversed(),
                old.lines(),
                old.transformers(),
                old.sources(),
                old.loads(),
                old.voltageSensors())));
        assertAccepted(requestOpening("b.ab"));
    }

    @Test
    void blocksAnOpeningOnlyUntilTheLastOperatingWindowEnds() {
        assertAccepted(interlock.requestAndDispatch("c.ac", CLOSE));
        Decision transfer = interlock.requestAndDispatch("Q2", CLOSE);
        interlock.advanceSilently(3_000);
        Reason reason = requestOpening("coupler").reasons().getFirst();
        assertThat(reason.conflict().permitId()).isEqualTo(transfer.permitId());
        assertThat(reason.message()).endsWith("The wait is at most 30 s.");
        interlock.advanceSilently(reason.remainingWaitMs() - 1);
        assertRefused(requestOpening("coupler"), ReasonCode.PERMIT_CONFLICT);
        interlock.advanceSilently(1);
        Decision opening = requestOpening("coupler");
        assertAccepted(opening);
        assertThat(opening.notes()).anyMatch(note -> note.contains(transfer.permitId()) && note.contains("in doubt"));
    }

    @ParameterizedTest
    @CsvSource({"false, false, 0, 0", "false, false, 3000, 3000", "true, true, 0, 0", "true, false, 0, 7000"})
    void boundsTheDeliveryAfterALateWatermark(
            boolean isNewEpoch, boolean hasClockSample, long probeDelayMs, long expectedErrorMs) {
        interlock.advanceTime(1_000);
        interlock.advanceSilently(8_000);
        StationReport report = interlock.createSnapshotReport("A");
        StationReport.Watermark late = interlock.createWatermark(7_000);
        interlock.sendReports(
                "g1",
                new StationReport(
                        "A",
                        report.epoch() + (isNewEpoch ? 1 : 0),
                        report.fromSequence(),
                        report.toSequence(),
                        report.snapshot(),
                        List.of(),
                        List.of(),
                        new StationReport.Watermark(
                                late.term(),
                                late.logTimeMs(),
                                late.stationClockMs() + probeDelayMs,
                                hasClockSample ? interlock.getNowMs() : null)));

        StationStream stream = interlock
                .getState()
                .getTables()
                .stations()
                .getStream(interlock.getState().requireStation("A"));
        assertThat(stream.getAgeMs(interlock.getNowMs())).isEqualTo(7_000);
        assertThat(stream.getDeadlineErrorMs(interlock.getNowMs())).isBetween(expectedErrorMs, expectedErrorMs + 500);
    }

    @Test
    void keepsTheDeliveryBoundWhenAGatewayRepeatsAnOldWatermark() {
        interlock.advanceTime(1_000);
        StationReport report = interlock.createSnapshotReport("A");
        interlock.sendReports("g1", report);
        interlock.advanceSilently(20_000);
        interlock.startTerm(0);
        StationReport.Watermark repeated = new StationReport.Watermark(
                interlock.createWatermark(0).term(),
                report.watermark().logTimeMs(),
                report.watermark().stationClockMs());
        interlock.sendReports("g1", interlock.createChangeReport("Q2").withWatermark(repeated));

        int station = interlock.getState().getModel().getStations().requireIndex("A");
        StationStream stream =
                interlock.getState().getTables().stations().getStreams().get(station);
        assertThat(stream.watermark()).isEqualTo(repeated);
        assertThat(stream.getDeadlineErrorMs(interlock.getState().getLogTimeMs()))
                .isLessThan(1_000);
    }

    @Test
    void extendsTheWindowByTheCommandDelayOfTheLink() {
        StationReport report = interlock.createSnapshotReport("A");
        interlock.sendReports(
                "g1",
                new StationReport(
                        "A",
                        report.epoch(),
                        report.fromSequence(),
                        report.toSequence(),
                        new StationReport.Snapshot(report.snapshot().readings(), 1, List.of(), 8_000L),
                        List.of(),
                        List.of(),
                        report.watermark()));
        assertAccepted(interlock.requestAndDispatch("Q2", CLOSE));
        assertThat(requestOpening("coupler").reasons().getFirst().remainingWaitMs())
                .isBetween(40_000L, 41_000L);
    }

    @Test
    void keepsTheBypassThatATrippedBreakerMayRestore() {
        interlock = createSeriesBypass(FormatLevel.NEWEST);
        Decision closing = interlock.requestAndDispatch("Q", CLOSE);
        interlock.changePoint("B1", PointValue.OPEN);

        Decision refusal = requestOpening("B2");
        assertRefused(refusal, ReasonCode.PERMIT_CONFLICT);
        assertThat(refusal.reasons().getFirst().message())
                .contains(closing.permitId(), "B1", "reclose", "The wait is at most");

        interlock.reloadFollower();
        interlock.startTerm(0);
        interlock.approveChange(interlock.proposeModel(
                createSeriesBypassNetwork().addSensor("V", "a").buildDefinition()));
        interlock.advanceSilently(3_000);
        assertRefused(requestOpening("B2"), ReasonCode.PERMIT_CONFLICT);

        interlock.advanceSilently(refusal.reasons().getFirst().remainingWaitMs());
        assertAccepted(requestOpening("B2"));
        interlock.reloadFollower();
    }

    @Test
    void ignoresATripFromBeforeTheDispatch() {
        interlock = createSeriesBypass(FormatLevel.NEWEST);
        interlock.changePoint("B1", PointValue.OPEN);
        interlock.changePoint("W", PointValue.CLOSED);
        assertAccepted(interlock.requestAndDispatch("Q", CLOSE));
        interlock.changePoint("W", PointValue.OPEN);

        assertAccepted(requestOpening("B2"));
    }

    @Test
    void storesNoTripAtFormatLevel3() {
        interlock = createSeriesBypass(3);
        assertAccepted(interlock.requestAndDispatch("Q", CLOSE));
        interlock.changePoint("B1", PointValue.OPEN);

        assertThatCode(() -> FormatConverter.requireLevel(interlock.getState().createSnapshot(), 3))
                .doesNotThrowAnyException();
    }

    private static TestInterlock createSeriesBypass(int formatLevel) {
        TestInterlock cluster =
                new TestInterlock(createSeriesBypassNetwork().buildDefinition(), RuleModes.DEFAULTS, formatLevel);
        cluster.connectStations();
        return cluster;
    }

    /** G - a = b - load, where Q, W and B1-B2 each join a and b. */
    private static TestNetworkBuilder createSeriesBypassNetwork() {
        return new TestNetworkBuilder()
                .addSource("G", "a")
                .addDisconnector("Q", "a", "b", Position.OPEN)
                .addLoadBreakSwitch("W", "a", "b", Position.OPEN)
                .addBreaker("B1", "a", "x", Position.CLOSED)
                .addBreaker("B2", "x", "b", Position.CLOSED)
                .addLoad("D", "b");
    }

    /** G -[coupler]- low OO high -[a.line]- ==== -[b.line]- b.bus, with open breakers at b.bus. */
    @Test
    void namesEveryOverdueCommandInAStationThatIsAdjacentAtAnotherVoltageLevel() {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("coupler", "g", "low", Position.CLOSED)
                .addTransformer("T", "low", "high")
                .addBreaker("a.line", "high", "a.end", Position.CLOSED)
                .selectStation("B")
                .addBreaker("b.line", "b.end", "b.bus", Position.CLOSED)
                .addLine("L", "a.end", "b.end");
        List<String> devices =
                IntStream.range(0, 10).mapToObj(index -> "F" + index).toList();
        devices.forEach(device -> builder.addBreaker(device, "b.bus", device + ".end", Position.OPEN));
        interlock = new TestInterlock(builder.buildDefinition());
        List<String> permitIds = devices.stream()
                .map(device -> interlock.requestAndDispatch(device, CLOSE).permitId())
                .toList();
        interlock.advanceTime(15_000);

        Decision opening = requestOpening("coupler");

        assertAccepted(opening);
        assertThat(String.join(" ", opening.notes()).split("[ ,.()]+")).containsAll(permitIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preemptsAnIssuedPermitThatItEndangers(boolean isStationSilent) {
        Decision closing = interlock.requestPermit("alice", "c.ac", CLOSE);
        if (isStationSilent) {
            interlock.advanceTime(3_000, "A");
        }
        Decision opening = requestOpening("b.ab");
        assertThat(opening.preemptedPermits()).containsExactly(closing.permitId());
        Permit preempted = interlock.findEndedPermit(closing.permitId());
        assertThat(preempted.preemptedBy()).isEqualTo(new Permit.Preemption("bob", "b.ab", opening.decisionId()));
        assertThat(preempted.detail()).contains("bob", "b.ab", "could then join two unsynchronized networks");
        assertRefused(interlock.dispatchPermit(closing), ReasonCode.PERMIT_PREEMPTED);
    }

    @Test
    void preemptsNothingIfTheOpeningIsRefused() {
        interlock.submitRequest("carol", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "b.ab", null, null, "test"));
        Decision closing = interlock.requestPermit("alice", "c.ac", CLOSE);
        interlock.advanceTime(3_000, "A");
        assertRefused(requestOpening("b.ab"), ReasonCode.TAGGED);
        assertThat(interlock.getPermitState(closing)).isEqualTo(PermitState.ISSUED);
    }

    @Test
    void voidsAReservationThatCanNoLongerBeDispatched() {
        Decision first = interlock.requestPermit("alice", "feeder", OPEN);
        assertRefused(requestOpening("feeder"), ReasonCode.DEVICE_RESERVED);
        interlock.advanceTime(3_000, "A");
        assertThat(requestOpening("feeder").preemptedPermits()).containsExactly(first.permitId());
    }

    @Test
    void refusesInsteadOfPreemptingUntilTheUpgrade() {
        interlock = StateFixtures.createRing(FormatLevel.OLDEST);
        Decision closing = interlock.requestPermit("alice", "c.ac", CLOSE);
        interlock.advanceTime(3_000, "A");
        assertRefused(requestOpening("b.ab"), ReasonCode.PERMIT_CONFLICT);
        interlock.reloadFollower();
        interlock.getDecider().decideUpgrade(FormatLevel.NEWEST);
        assertThat(requestOpening("b.ab").preemptedPermits()).containsExactly(closing.permitId());
    }

    @Test
    void endsTheWindowOfACommandFromBeforeTheUpgrade() {
        interlock = StateFixtures.createRing(FormatLevel.OLDEST);
        assertAccepted(interlock.requestAndDispatch("Q2", CLOSE));
        interlock.reloadFollower();
        interlock.startTerm(100);
        assertThat(interlock.getState().getFormatLevel()).isEqualTo(FormatLevel.OLDEST_WRITTEN);
        interlock.advanceTime(45_000, "A");
        assertAccepted(requestOpening("coupler"));
        assertThat(interlock
                        .sendReports("g1", interlock.createChangeReport("b.bc", PointValue.OPEN))
                        .snapshotRequests())
                .contains("B");
    }

    @Test
    void refusesToRemoveTheBypassOfADisconnectorInTravelUnlessOverridden() {
        interlock.changePoint("Q2", PointValue.INTERMEDIATE);
        Decision refusal = requestOpening("coupler");
        assertRefused(refusal, ReasonCode.BYPASS_REMOVAL);
        assertThat(refusal.reasons().getFirst().message()).contains("Q2");
        assertAccepted(interlock.requestPermit("bob", "coupler", OPEN, approveOverride(refusal)));
    }

    @Test
    void bindsABypassOverrideToItsDisconnector() {
        interlock = createParallelDisconnectors();
        interlock.changePoint("Q1", PointValue.INTERMEDIATE);
        String overrideId = approveOverride(requestOpening("coupler"));
        interlock.changePoint("Q1", PointValue.OPEN);
        interlock.changePoint("Q2", PointValue.INTERMEDIATE);
        assertRefused(interlock.requestPermit("bob", "coupler", OPEN, overrideId), ReasonCode.BYPASS_REMOVAL);
    }

    @Test
    void namesEachDisconnectorThatABypassOverrideMustCover() {
        interlock = createParallelDisconnectors();
        assertAccepted(requestOpening("B1"));
        assertAccepted(requestOpening("B2"));
        interlock.changePoint("Q1", PointValue.INTERMEDIATE);
        interlock.changePoint("Q2", PointValue.INTERMEDIATE);
        Decision refusal = requestOpening("coupler");
        assertThat(refusal.reasons())
                .extracting(reason -> reason.path().getLast().id())
                .containsExactlyInAnyOrder("Q1", "Q2");
        assertAccepted(interlock.requestPermit("bob", "coupler", OPEN, approveOverride(refusal)));
    }

    @Test
    void preemptsIfTheConflictNeedsAPositionThatNoPermitCanCause() {
        interlock = createParallelDisconnectors();
        interlock.changePoint("upstream", PointValue.BAD_QUALITY);
        assertAccepted(requestOpening("upstream"));
        interlock.changePoint("upstream", PointValue.OPEN);
        Decision closing = interlock.requestPermit("alice", "Q1", CLOSE);
        assertThat(requestOpening("coupler").preemptedPermits()).containsExactly(closing.permitId());
    }

    /** G -[upstream]- a = b - load, where a line, the coupler, Q1-B1 and Q2-B2 each join a and b. */
    private static TestInterlock createParallelDisconnectors() {
        return new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("upstream", "g", "a", Position.CLOSED)
                .addBreaker("coupler", "a", "b", Position.CLOSED)
                .addDisconnector("Q1", "a", "x", Position.OPEN)
                .addBreaker("B1", "x", "b", Position.CLOSED)
                .addDisconnector("Q2", "a", "y", Position.OPEN)
                .addBreaker("B2", "y", "b", Position.CLOSED)
                .addLine("L", "a", "b")
                .addLoad("D", "b")
                .buildDefinition());
    }

    private String approveOverride(Decision refusal) {
        RuleOverride override = (RuleOverride)
                interlock.submitRequest("bob", new Request.RequestOverride(null, refusal.decisionId(), "fire"));
        interlock.submitRequest("carol", new Request.ApproveOverride(null, override.id()));
        return override.id();
    }

    @Test
    void warnsOfABypassRemovalThatDependsOnAnUnknownReading() {
        interlock.changePoint("Q2", PointValue.INTERMEDIATE);
        interlock.changePoint("Q1", PointValue.BAD_QUALITY);
        Decision opening = requestOpening("coupler");
        assertAccepted(opening);
        assertThat(opening.notes()).singleElement().asString().contains("Warning", "Q2");
    }

    /** G -[upstream]- bus -[feeder]- load and sensor V */
    @Test
    void countsTheLastPossibleSupplyThroughAnUnknownBreakerThatIsAboutToOpen() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "g")
                .addBreaker("upstream", "g", "bus", Position.CLOSED)
                .addBreaker("feeder", "bus", "end", Position.CLOSED)
                .addLoad("D", "end")
                .addSensor("V", "end")
                .buildDefinition());
        interlock.changePoint("V", PointValue.LIVE);
        interlock.changePoint("upstream", PointValue.BAD_QUALITY);
        assertAccepted(interlock.requestAndDispatch("upstream", OPEN));
        assertRefused(requestOpening("feeder"), ReasonCode.LOAD_INTERRUPTION);
    }

    private Decision requestOpening(String device) {
        return interlock.requestPermit("bob", device, OPEN);
    }

    private void addHold(String node) {
        interlock.submitRequest("carol", new Request.AddTag(null, TagKind.HOLD, null, node, null, "crew"));
    }
}
