package io.interlock.core.decider;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.api.telemetry.StreamRecord.ChangedReading;
import io.interlock.core.api.telemetry.StreamRecord.FullReadings;
import io.interlock.core.api.telemetry.StreamRecord.SwitchEvent;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.ownership.OwnershipTable;
import io.interlock.core.state.ownership.StationOwner;
import io.interlock.core.telemetry.StreamFilter;
import io.interlock.core.testing.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Grants and records in the replicated state. Each test ends by comparing the leader with a follower and its snapshot.
 *
 * <pre>
 * source -- bus --[Q0]-- stub, sensor V
 * </pre>
 */
class OwnedStreamTest {
    private static final String CATALOG = "catalog";

    private final TestInterlock interlock = new TestInterlock(createNetwork().buildDefinition());
    private final List<Movement> movements = new ArrayList<>();
    private long nextRunId;
    private long wallTimeMs;
    private final Owner owner = startOwner("g1");

    /** One process of a gateway, with one stream whose id is that of the run. */
    private final class Owner {
        final String gateway;
        final long runId = ++nextRunId;
        long recordCount;

        Owner(String gateway) {
            this.gateway = gateway;
        }

        StreamBatch createBatch(StreamRecord.Content... contents) {
            interlock.advanceSilently(1);
            StreamBatch batch = new StreamBatch(
                    runId,
                    recordCount,
                    Stream.of(contents)
                            .map(content -> new StreamRecord("A", runId, content))
                            .toList(),
                    List.of(new StreamBatch.Mark("A", runId, interlock.createWatermark(0), true)),
                    wallTimeMs);
            recordCount = batch.computeEndIndex();
            return batch;
        }

        StreamBatch send(StreamRecord.Content... contents) {
            StreamBatch batch = createBatch(contents);
            interlock.getDecider().decideStreams(gateway, batch, CATALOG);
            return batch;
        }
    }

    @BeforeEach
    void endQuarantine() {
        owner.send(createReadings(PointValue.CLOSED));
    }

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @Test
    void grantMakesTheStationUnknownAndEndsItsReleases() {
        owner.send(new ChangedReading("Q0", PointValue.OPEN));
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("Q0"), false, null, "inspected"));
        assertThat(findOpenBreaker().releasedBy()).isEqualTo("alice");

        Owner successor = startOwner("g2");
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.UNREACHABLE);
        successor.send(createReadings(PointValue.OPEN));

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.OPEN);
        assertThat(findOpenBreaker().releasedBy()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, 0, true, alice", "true, 0, true, ", "false, 1, true, ", "false, 0, false, "})
    void handoverKeepsTheReleasesOnlyWithContinuity(
            boolean hasGap, long epochOffset, boolean isContinuous, String expectedUser) {
        owner.send(new ChangedReading("Q0", PointValue.OPEN));
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("Q0"), false, null, "inspected"));
        Owner successor = new Owner("g2");
        if (hasGap) {
            owner.send(new StreamRecord.Gap());
        }

        owner.send(new StreamRecord.Handover(
                "g2", successor.runId + epochOffset, interlock.getState().getLogTimeMs(), List.of()));
        assertThat(getOwner().gateway()).isEqualTo(hasGap ? "g1" : "g2");
        assertThat(interlock.getReading("Q0").isUnknown()).isEqualTo(hasGap);
        interlock.reloadFollower();
        successor.send(
                new StreamRecord.Started(1, getOwner().epoch(), 0, isContinuous), createReadings(PointValue.OPEN));

        assertThat(findOpenBreaker().releasedBy()).isEqualTo(expectedUser);
    }

    @Test
    void markWithoutReadingsDoesNotRenewThoseOfAHandover() {
        Owner successor = new Owner("g2");
        owner.send(new StreamRecord.Handover(
                "g2", successor.runId, interlock.getState().getLogTimeMs(), List.of()));
        interlock.advanceSilently(1_500);
        StreamBatch start =
                successor.createBatch(new StreamRecord.Started(1, getOwner().epoch(), 0, true));
        var mark = new StreamBatch.Mark("A", successor.runId, interlock.createWatermark(0), false);

        interlock
                .getDecider()
                .decideStreams("g2", new StreamBatch(successor.runId, 0, start.records(), List.of(mark), 0), CATALOG);

        StationLink link = interlock.getState().getStationLink(0);
        assertThat(link.activeGateway()).isEqualTo("g2");
        assertThat(link.ageMs()).isGreaterThan(1_500);
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void replacedStreamChangesNoReadingAndProvesNoFreshness() {
        Owner replaced = owner;
        startOwner("g2").send(createReadings(PointValue.CLOSED));

        StreamBatch late = replaced.send(createReadings(PointValue.OPEN), new ChangedReading("V", PointValue.LIVE));
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
        assertThat(interlock.getReading("V")).isEqualTo(Reading.DEAD);
        assertThat(StreamFilter.listReplacedStreams(interlock.getState(), "g1", late))
                .isEqualTo(late.marks());
        interlock.advanceSilently(2_100);
        replaced.send();
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.STALE);
    }

    @Test
    void streamOfAnEarlierGrantOrIncarnationDoesNotStart() {
        long earlierEpoch = getOwner().epoch();
        interlock.getDecider().decideReport(new EntryContent.GrantOwner("g1", List.of("A")));

        new Owner("g1").send(new StreamRecord.Started(1, earlierEpoch, 0, false), createReadings(PointValue.CLOSED));
        new Owner("g1")
                .send(new StreamRecord.Started(2, getOwner().epoch(), 0, false), createReadings(PointValue.CLOSED));
        new Owner("g2")
                .send(new StreamRecord.Started(1, getOwner().epoch(), 0, false), createReadings(PointValue.CLOSED));

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.UNREACHABLE);
    }

    @Test
    void ignoresTheReportsOfAGatewayThatIsNoOwner() {
        interlock.restartStation("A");
        interlock.changePoint("Q0", PointValue.OPEN);

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
    }

    @Test
    void stationThatNoGatewayDialsCanUseTheStationLink() {
        interlock.getDecider().decideReport(new EntryContent.Setups("g1", List.of(), List.of("A")));

        interlock.restartStation("A");
        interlock.changePoint("Q0", PointValue.OPEN);

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.OPEN);
    }

    @Test
    void newStreamWithoutACommandDelayEndsNoRunningCommand() {
        String permitId = interlock.requestAndDispatch("Q0", Action.OPEN).permitId();
        interlock.getDecider().decideReport(new EntryContent.GrantOwner("g2", List.of("A")));

        new Owner("g2")
                .send(new StreamRecord.Started(1, getOwner().epoch(), 0, false), createReadings(PointValue.CLOSED));

        assertThat(interlock
                        .getState()
                        .getTables()
                        .permits()
                        .findPermit(permitId)
                        .progress()
                        .isPending())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void onlyAnUnconfirmedEventOfTheReplacedOwnerContradictsTheOldPosition(boolean isLate, boolean isConfirmed) {
        if (isLate) {
            startOwner("g2");
        }

        owner.send(
                createUnknown(),
                createEvent(OPEN, 1L),
                isConfirmed ? new ChangedReading("Q0", PointValue.OPEN) : createUnknown());
        startOwner("g2");

        assertThat(getOwner().contradictions().contains(new StreamRecord.Contradiction("Q0", 0, PointValue.CLOSED)))
                .isNotEqualTo(isConfirmed);
    }

    @Test
    void appliesAResentRecordOnce() {
        StreamBatch batch = owner.send(createUnknown(), createEvent(OPEN, null), createEvent(CLOSED, null));
        interlock.startTerm(0);
        interlock.getDecider().decideStreams("g1", batch, CATALOG);

        assertThat(describeMovements()).containsExactly("OPEN EVENT", "CLOSE EVENT");
    }

    @Test
    void missingRecordsEndTheStream() {
        owner.createBatch(createUnknown());
        StreamBatch batch = owner.send(createReadings(PointValue.CLOSED));

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.UNREACHABLE);
        assertThat(StreamFilter.listReplacedStreams(interlock.getState(), "g1", batch))
                .hasSize(1);
    }

    @Test
    void restoreEndsTheStream() {
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        owner.send(createReadings(PointValue.CLOSED));

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.NEVER_REPORTED);
    }

    @Test
    void believesNoVoltageOfAnOutdatedCatalog() {
        interlock.applyChange(new AdminAction.SetLiveVoltage(5));
        StreamBatch difference = owner.send(new ChangedReading("V", PointValue.DEAD));
        assertThat(interlock.getReading("V").isUnknown()).isTrue();
        assertThat(StreamFilter.listIncompleteStations(interlock.getState(), "g1", difference))
                .containsExactly("A");

        owner.send(
                new FullReadings("previous", createReadings(PointValue.CLOSED).readings(), List.of()));
        assertThat(interlock.getReading("V").isUnknown()).isTrue();
        owner.send(createReadings(PointValue.CLOSED));
        assertThat(interlock.getReading("V")).isEqualTo(Reading.DEAD);
    }

    @Test
    void timeTagsIdentifyRepeatedEvents() {
        owner.send(createUnknown(), createEvent(OPEN, 5_000L), createEvent(CLOSED, 4_000L));
        startOwner("g2")
                .send(
                        new SwitchEvent("Q0", OPEN, 5_000L, true),
                        new SwitchEvent("Q0", CLOSED, 4_000L, true),
                        new SwitchEvent("Q0", OPEN, -200_000L, true));

        assertThat(describeMovements()).containsExactly("OPEN EVENT", "CLOSE EVENT", "OPEN EVENT");
        assertThat(movements).map(movement -> movement.source().timeTagMs()).containsExactly(5_000L, 4_000L, -200_000L);
    }

    @Test
    void untaggedTripInABacklogIsPossibleAndCountsAsATrip() {
        owner.send(createUnknown(), createEvent(OPEN, null), createEvent(CLOSED, null));
        startOwner("g2").send(new SwitchEvent("Q0", OPEN, null, true), createReadings(PointValue.OPEN));

        assertThat(describeMovements()).containsExactly("OPEN EVENT", "CLOSE EVENT", "OPEN POSSIBLE");
        assertThat(findOpenBreaker().cause()).isEqualTo(OpenSwitch.Cause.TRIPPED);
    }

    @Test
    void overtakenEventCompletesItsInferredMovement() {
        owner.send(new ChangedReading("Q0", PointValue.OPEN));
        owner.send(createEvent(OPEN, null));
        owner.send(createUnknown(), createEvent(CLOSED, null));

        assertThat(describeMovements()).containsExactly("OPEN INFERRED", "CLOSE EVENT");
    }

    @ParameterizedTest
    @CsvSource({"1000, POSSIBLE", "16000, EVENT"})
    void eventAgainstAnUncompletedInferenceIsPossibleWhileItMayBeOvertaken(long delayMs, String certainty) {
        owner.send(new ChangedReading("Q0", PointValue.OPEN));
        interlock.advanceSilently(delayMs);
        owner.send(createUnknown(), createEvent(CLOSED, null));

        assertThat(describeMovements()).containsExactly("OPEN INFERRED", "CLOSE " + certainty);
    }

    @Test
    void lateTripAndRecloseAreRecordedWithoutChangingTheReading() {
        startOwner("g2").send(createReadings(PointValue.CLOSED));
        owner.send(createUnknown(), createEvent(OPEN, 1L), createEvent(CLOSED, 2L));

        assertThat(describeMovements()).containsExactly("OPEN EVENT", "CLOSE INFERRED");
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
    }

    @Test
    void lateTripAgainstTheReadingMakesItUnknownUntilTheOwnerRepeatsIt() {
        Owner successor = startOwner("g2");
        successor.send(createReadings(PointValue.CLOSED));

        owner.send(createUnknown(), createEvent(OPEN, 1L));
        owner.send(createEvent(CLOSED, 2L));

        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.UNCONFIRMED);
        StreamBatch batch = successor.send();
        assertThat(StreamFilter.listIncompleteStations(interlock.getState(), "g2", batch))
                .containsExactly("A");
        successor.send(createReadings(PointValue.CLOSED));
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
        assertThat(describeMovements()).containsExactly("OPEN EVENT", "CLOSE EVENT");
        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
    }

    /**
     * The breaker starts closed. A step is a reading (R), an event of the owner (E), one in its backlog (B), a late event of the
     * previous owner (L), or a gap (G). The position follows, and then the time tag or, for a reading, the time of its upload.
     */
    @ParameterizedTest
    @CsvSource({
        // Readings overtake a refresh of the old position, or several changes.
        "RO50 EC10 EO20, OPEN",
        "G RO50 BC10 BO20, OPEN",
        "RO50 RC60 EO20 EC30, OPEN CLOSE",
        "RO50 RC60 EO EC, OPEN CLOSE",
        "RO50 EO10 EC20 EO30, OPEN CLOSE OPEN",
        // The event of the first movement is lost.
        "RO50 EC60 EO70, OPEN CLOSE OPEN",
        "RO50 EC EO, OPEN CLOSE OPEN",
        "RO50 RC60 EO70 EC80, OPEN CLOSE OPEN CLOSE",
        "RO900000 EC60 EO70, OPEN CLOSE OPEN",
        // The station repeats a refresh that the first connection did not report.
        "EO20 G BC10 BO20 RO50, OPEN",
        // A shared queue repeats an event behind a later one.
        "G BC20 BO10 RC50, OPEN CLOSE",
        "EO20 RO30 LC10, OPEN",
        "EO30 LO10 LC20, OPEN CLOSE OPEN",
        // A previous owner reports a trip that is newer than the reading, before or after the current one does.
        "LO10 RO20, OPEN",
        "LO10 EO10 RO20, OPEN",
        "LO G RO20, OPEN",
        "LO10 RC20, OPEN CLOSE",
        // The backlog starts with a refresh or a repetition of the trip that is on the previous owner's disk.
        "G BO BC RC50 LO RC60, OPEN CLOSE",
        "G BO BC RC50 LO LC RC60, OPEN CLOSE",
        "G BO RO50 LO LC RO60, OPEN CLOSE OPEN",
        "G BC BO BC RC50 LO RC60, OPEN CLOSE OPEN CLOSE",
        "EC30 RC40 LO10 LC20, OPEN CLOSE",
        "EC20 RC40 LO10 LC20, OPEN CLOSE",
        // The station's clock is set back.
        "EO5000 EC6000 EO10 EC20, OPEN CLOSE OPEN CLOSE",
        "EC900000 EO10 RO900010 LO20, OPEN",
        // A previous owner returns long after its events.
        "EC900000 RC900010 LO10 LC20, OPEN CLOSE"
    })
    void recordsEachMovementOnceInAnyOrderOfArrival(String steps, String expectedActions) {
        Owner current = startOwner("g2");
        current.send(createReadings(PointValue.CLOSED));

        for (String step : steps.split(" ", -1)) {
            Position position = step.contains("O") ? OPEN : CLOSED;
            Long timeMs = step.length() > 2 ? Long.valueOf(step.substring(2)) : null;
            wallTimeMs = Math.max(wallTimeMs, timeMs == null ? 0 : timeMs);
            switch (step.charAt(0)) {
                case 'R' -> current.send(createReadings(position == OPEN ? PointValue.OPEN : PointValue.CLOSED));
                case 'G' -> current.send(new StreamRecord.Gap());
                case 'L' -> owner.send(createEvent(position, timeMs));
                default -> current.send(createUnknown(), new SwitchEvent("Q0", position, timeMs, step.startsWith("B")));
            }
        }

        assertThat(describeMovements())
                .map(text -> text.substring(0, text.indexOf(' ')))
                .containsExactly(expectedActions.split(" ", -1));
    }

    /** The successor's own event queue still has an opening and a close that the previous owner has reported. */
    @ParameterizedTest
    @CsvSource({"10, 20", ","})
    void backlogThatRepeatsRecordedMovementsIsNoTrip(Long openTagMs, Long closeTagMs) {
        owner.send(createUnknown(), createEvent(OPEN, openTagMs), new ChangedReading("Q0", PointValue.OPEN));
        owner.send(createUnknown(), createEvent(CLOSED, closeTagMs), new ChangedReading("Q0", PointValue.CLOSED));
        Owner successor = startOwner("g2");
        successor.send(createReadings(PointValue.CLOSED));

        successor.send(
                createUnknown(),
                new SwitchEvent("Q0", OPEN, openTagMs, true),
                new SwitchEvent("Q0", CLOSED, closeTagMs, true));

        List<String> recorded = describeMovements();
        assertThat(recorded).startsWith("OPEN EVENT", "CLOSE EVENT");
        if (openTagMs == null) {
            KnownBugs.expectFailure("field-15", () -> assertThat(recorded).hasSize(2));
        } else {
            assertThat(recorded).hasSize(2);
        }
    }

    @Test
    void firstEventAfterAClockStepIsRecordedOnceIfItIsLate() {
        Owner successor = startOwner("g2");
        successor.send(createEvent(CLOSED, 900_000L), createReadings(PointValue.CLOSED));

        owner.send(createEvent(OPEN, 10L));
        successor.send(createReadings(PointValue.OPEN));

        List<String> recorded = describeMovements();
        KnownBugs.expectFailure(
                "late-event-after-clock-step", () -> assertThat(recorded).hasSize(1));
    }

    /** The events of the first opening and close are lost, and those of a second one have no tags. */
    @Test
    void tripAndRecloseDirectlyAfterLostEventsPassForThem() {
        owner.send(new ChangedReading("Q0", PointValue.OPEN), new ChangedReading("Q0", PointValue.CLOSED));

        owner.send(createUnknown(), createEvent(OPEN, null), createEvent(CLOSED, null));

        List<String> recorded = describeMovements();
        KnownBugs.expectFailure("known bug 31", () -> assertThat(recorded).hasSize(4));
    }

    @ParameterizedTest
    @CsvSource({"7000, true", "9000, false"})
    void streamWithoutAQuarantineStartsOnlySoonAfterItsHandover(long delayMs, boolean isStarted) {
        Owner successor = new Owner("g2");
        owner.send(new StreamRecord.Handover(
                "g2", successor.runId, interlock.getState().getLogTimeMs(), List.of()));
        interlock.advanceSilently(delayMs);

        successor.send(new StreamRecord.Started(1, getOwner().epoch(), 0, true), createReadings(PointValue.CLOSED));

        assertThat(interlock.getReading("Q0") == Reading.CLOSED).isEqualTo(isStarted);
    }

    @Test
    void gapKeepsTheRetainedValueUntilAnEventShowsAMovement() {
        int device = interlock.getState().getModel().getPoints().requireIndex("Q0");
        Supplier<Reading> retainedValue = () -> interlock
                .getState()
                .getTables()
                .grid()
                .getTopology()
                .getRetainedReadings()
                .findReading(device, Long.MIN_VALUE);

        Owner successor = startOwner("g2");
        assertThat(retainedValue.get()).isEqualTo(Reading.CLOSED);
        successor.send(createEvent(OPEN, 1L));

        assertThat(retainedValue.get()).isNull();
    }

    @Test
    void boundsItsTables() {
        for (long tag = 0; tag < 300; tag++) {
            new Owner("g2").send(createEvent(CLOSED, tag));
            owner.send(
                    new StreamRecord.Contradiction("Q0", (int) tag, PointValue.OPEN),
                    new StreamRecord.Contradiction("point" + tag, 0, PointValue.OPEN));
        }

        OwnershipTable.Snapshot snapshot = interlock.getState().createSnapshot().ownership();
        assertThat(snapshot.cursors()).hasSize(256).anyMatch(cursor -> cursor.runId() == owner.runId);
        assertThat(snapshot.events().getFirst().taggedEvents()).hasSize(32);
        assertThat(getOwner().contradictions()).hasSize(2);
    }

    @Test
    void contradictionOutlastsAGrantButNotItsPoint() {
        owner.send(new StreamRecord.Contradiction("V", 0, PointValue.DEAD));
        startOwner("g2");
        assertThat(getOwner().contradictions()).hasSize(1);

        interlock.approveChange(interlock.proposeModel(createBay().buildDefinition()));

        assertThat(getOwner().contradictions()).isEmpty();
    }

    private static TestNetworkBuilder createBay() {
        return new TestNetworkBuilder().addSource("source", "bus").addBreaker("Q0", "bus", "stub", CLOSED);
    }

    private static TestNetworkBuilder createNetwork() {
        return createBay().addSensor("V", "stub");
    }

    private Owner startOwner(String gateway) {
        interlock.getDecider().decideReport(new EntryContent.GrantOwner(gateway, List.of("A")));
        Owner started = new Owner(gateway);
        started.send(new StreamRecord.Started(1, getOwner().epoch(), 10_000, false));
        return started;
    }

    private StationOwner getOwner() {
        return interlock.getState().getOwnership().findOwner("A");
    }

    private OpenSwitch findOpenBreaker() {
        return interlock
                .getState()
                .findOpenSwitch(interlock.getState().getModel().getPoints().requireIndex("Q0"));
    }

    private static FullReadings createReadings(PointValue position) {
        return new FullReadings(
                CATALOG, List.of(new PointReading("Q0", position), new PointReading("V", PointValue.DEAD)), List.of());
    }

    private static ChangedReading createUnknown() {
        return new ChangedReading("Q0", PointValue.UNCONFIRMED);
    }

    private static SwitchEvent createEvent(Position position, Long timeTagMs) {
        return new SwitchEvent("Q0", position, timeTagMs, false);
    }

    private List<String> describeMovements() {
        InterlockState replay = new InterlockState(interlock.getModels());
        interlock.getEntries().stream()
                .flatMap(entry -> replay.applyEntry(entry, entry.term()).events().stream())
                .filter(event -> event.resource() instanceof Movement)
                .forEach(event -> movements.add((Movement) event.resource()));
        return movements.stream()
                .map(movement -> movement.action() + " " + movement.source().certainty())
                .toList();
    }
}
