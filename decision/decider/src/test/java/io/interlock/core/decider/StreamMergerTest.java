package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.testing.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The IEC 104 station A has the closed breakers B0 and B1 on one busbar. The leader follows g1 at first. */
class StreamMergerTest {
    private final TestInterlock interlock = new TestInterlock(
            new TestNetworkBuilder()
                    .addBreaker("B0", "bus", "n0", Position.CLOSED)
                    .addBreaker("B1", "bus", "n1", Position.CLOSED)
                    .buildDefinition(),
            RuleModes.DEFAULTS);
    private final Gateway first = new Gateway("g1", 100);
    private final Gateway second = new Gateway("g2", 200);
    private Gateway followed = first;

    /** Reports the changes of B1. */
    private final class Gateway {
        private final String id;
        private final List<PointChange> changes = new ArrayList<>();
        private List<String> unloggedDevices = List.of();
        private long epoch;
        private long sequence;
        private PointValue value = PointValue.CLOSED;

        Gateway(String id, long epoch) {
            this.id = id;
            this.epoch = epoch;
        }

        Gateway addMovement(PointValue target) {
            changes.add(new PointChange(++sequence, "B1", PointValue.UNCONFIRMED));
            changes.add(new PointChange(++sequence, "B1", target));
            value = target;
            return this;
        }

        Gateway addReclosedTrip(boolean isBacklog) {
            changes.add(new PointChange(++sequence, "B1", PointValue.UNCONFIRMED));
            changes.add(new PointChange(
                    ++sequence,
                    "B1",
                    PointValue.UNCONFIRMED,
                    isBacklog ? null : Position.OPEN,
                    isBacklog ? Position.OPEN : null));
            changes.add(new PointChange(++sequence, "B1", PointValue.CLOSED));
            return this;
        }

        /** Adds a close of the open breaker and a trip, which no poll sees, to the backlog. */
        Gateway addBacklogCloseAndTrip() {
            changes.add(new PointChange(++sequence, "B1", PointValue.UNCONFIRMED));
            changes.add(new PointChange(++sequence, "B1", PointValue.UNCONFIRMED, null, Position.CLOSED));
            changes.add(new PointChange(++sequence, "B1", PointValue.OPEN));
            return this;
        }

        Gateway addBacklogPosition(Position position) {
            changes.add(new PointChange(++sequence, "B1", PointValue.UNCONFIRMED, null, position));
            return this;
        }

        void sendChanges() {
            sendReport(null);
        }

        void sendSnapshot() {
            sendReport(new StationReport.Snapshot(
                    List.of(
                            new StationReport.PointReading("B0", PointValue.CLOSED),
                            new StationReport.PointReading("B1", value)),
                    1,
                    List.of()));
        }

        void restartStream() {
            interlock.disconnectStation(id, "A");
            interlock.advanceSilently(10);
            epoch++;
            sendSnapshot();
        }

        void takeOver() {
            followed = this;
            interlock.advanceSilently(10);
            sendSnapshot();
        }

        private void sendReport(StationReport.Snapshot snapshot) {
            List<StationReport> reports = List.of(new StationReport(
                    "A",
                    epoch,
                    sequence - changes.size(),
                    sequence,
                    snapshot,
                    List.copyOf(changes),
                    List.of(),
                    interlock.createWatermark(0)));
            changes.clear();
            boolean isFollowed = equals(followed);
            unloggedDevices = interlock
                    .getDecider()
                    .decideTelemetry(new TelemetryBatch(
                            id,
                            isFollowed ? reports : List.of(),
                            List.of("A"),
                            List.of(),
                            false,
                            isFollowed ? Set.of("A") : Set.of(),
                            isFollowed ? List.of() : reports))
                    .unloggedDevices();
        }
    }

    @BeforeEach
    void connectGateways() {
        first.sendSnapshot();
        second.sendSnapshot();
        pollStation(3_000, first, second);
    }

    @Test
    void recordsATripOfTheStandbyAtATakeoverAndNotAgainFromTheResumedGateway() {
        second.addReclosedTrip(false).sendChanges();
        second.takeOver();
        assertThat(listMovements()).containsExactly(Action.OPEN, Action.CLOSE);
        assertThat(interlock.getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
        assertThat(interlock.getReading("B1")).isEqualTo(Reading.CLOSED);

        pollStation(20_000, second);
        first.sendChanges();
        first.addReclosedTrip(false).sendChanges();
        pollStation(5_000, first, second);
        assertThat(listMovements()).hasSize(2);
    }

    @Test
    void recordsTheBacklogThatTheFormerGatewaySendsToANewLeaderAfterATakeover() {
        switchOffAndOn(first, second);
        interlock.startTerm(6_000, 6_000);
        second.takeOver();
        first.addReclosedTrip(false).sendChanges();
        pollStation(5_000, first, second);

        assertThat(listMovements()).hasSize(4);
    }

    @Test
    void recordsATripOfTheStandbyIfTheLeaderChangesBeforeTheTakeover() {
        List<PointChange> sent = List.copyOf(second.addReclosedTrip(false).changes);
        second.sendChanges();
        assertThat(second.unloggedDevices).containsExactly("B1");
        interlock.startTerm(0);
        second.changes.addAll(sent);
        second.sendChanges();
        second.takeOver();
        assertThat(listMovements()).containsExactly(Action.OPEN, Action.CLOSE);
        assertThat(second.unloggedDevices).isEmpty();
    }

    @Test
    void recordsASecondTripThatOnlyTheStandbyReceives() {
        first.addReclosedTrip(false).sendChanges();
        pollStation(3_000, first, second);
        Decision permit = interlock.requestPermit("alice", "B0", Action.OPEN);
        second.addReclosedTrip(false).sendChanges();
        pollStation(500, first, second);

        assertThat(listMovements()).hasSize(4);
        StateFixtures.assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void completesATripWhoseRecloseTheStandbyNeverConfirms() {
        second.addReclosedTrip(false).changes.removeLast();
        second.sequence--;
        second.sendChanges();
        pollStation(500, first);

        assertThat(listMovements()).containsExactly(Action.OPEN, Action.CLOSE);
    }

    @Test
    void changesSectionsForAnEventAtTheStandbyThatEndsInNoMovement() {
        Decision permit = interlock.requestPermit("alice", "B0", Action.OPEN);
        second.addMovement(PointValue.CLOSED).sendChanges();
        pollStation(500, first, second);

        assertThat(listMovements()).isEmpty();
        StateFixtures.assertRefused(interlock.dispatchPermit(permit), ReasonCode.SECTION_CHANGED);
    }

    @Test
    void recordsATripOnceIfAReplyOvertakesItsEventsAtTheFollowedGateway() {
        second.addReclosedTrip(false).sendChanges();
        pollStation(1_000, first, second);
        first.addReclosedTrip(false).sendChanges();
        pollStation(5_000, first, second);

        assertThat(listMovements()).containsExactly(Action.OPEN, Action.CLOSE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsNothingTwiceFromALaggingStandby(boolean hasNewLeader) {
        for (int count = 0; count < 40; count++) {
            switchOffAndOn(first);
            second.addMovement(PointValue.OPEN).addMovement(PointValue.CLOSED);
        }
        Movement expected = findLastMovement();
        if (hasNewLeader) {
            interlock.startTerm(0);
        }
        pollStation(5_000, first, second);
        second.takeOver();

        assertThat(findLastMovement()).isEqualTo(expected);
    }

    @Test
    void recordsOnlyThePartOfABacklogThatTheLogLacks() {
        switchOffAndOn(first);
        second.restartStream();
        second.takeOver();
        second.addReclosedTrip(true).sendChanges();
        assertThat(listMovements()).hasSize(2);

        second.addReclosedTrip(true).sendChanges();
        assertThat(listMovements()).hasSize(4);
    }

    @Test
    void recordsATripInTheBacklogOfAGatewayThatHadReportedAllEarlierMovements() {
        switchOffAndOn(first);
        first.restartStream();
        first.addReclosedTrip(true).sendChanges();

        assertThat(listMovements()).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 0", "3, 1"})
    void recordsEachTripOfABacklogThatArrivesWithTheSnapshotOnce(int tripCount, int repeatedTripCount) {
        for (int count = 0; count < repeatedTripCount; count++) {
            first.addReclosedTrip(false).sendChanges();
            second.addReclosedTrip(false).sendChanges();
        }
        for (Gateway gateway : List.of(first, second)) {
            for (int count = 0; count < tripCount; count++) {
                gateway.addBacklogPosition(Position.OPEN);
                if (count < tripCount - 1) {
                    gateway.addBacklogPosition(Position.CLOSED);
                }
            }
            gateway.addMovement(PointValue.CLOSED).restartStream();
        }
        pollStation(5_000, first, second);

        assertThat(listMovements()).hasSize(2 * tripCount);
        assertThat(interlock.getReading("B1")).isEqualTo(Reading.CLOSED);
    }

    /** The station may have sent a reclose and a second trip to the failed gateway only. */
    @Test
    void endsAReleaseAtATakeoverAlthoughTheStandbyHadNoGap() {
        first.addMovement(PointValue.OPEN).sendChanges();
        second.addMovement(PointValue.OPEN).sendChanges();
        releaseBreaker();
        pollStation(3_000, first, second);
        assertThat(hasUnreleasedTrip()).isFalse();

        second.takeOver();
        assertThat(hasUnreleasedTrip()).isTrue();

        releaseBreaker();
        pollStation(3_000, first, second);
        assertThat(hasUnreleasedTrip()).isFalse();
    }

    /** The station may have sent a reclose and a second trip to the standby only. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void endsAReleaseIfAPollingStandbyLosesItsLink(boolean hasNewLeader, boolean isFollowedDisconnected) {
        first.addMovement(PointValue.OPEN).sendChanges();
        pollStation(3_000, first, second);
        releaseBreaker();
        if (hasNewLeader) {
            interlock.startTerm(0);
        }
        if (isFollowedDisconnected) {
            interlock.disconnectStation("g1", "A");
        }
        assertThat(hasUnreleasedTrip()).isFalse();

        interlock.disconnectStation("g2", "A");
        first.sendSnapshot();
        assertThat(hasUnreleasedTrip()).isTrue();
    }

    /** The standby hangs, or restarts and reconnects while there is no leader. The log shows no loss of its link. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsAReleaseIfAStandbyFailsWithoutALoggedLossOfItsLink(boolean isRestarted) {
        first.addMovement(PointValue.OPEN).sendChanges();
        second.addMovement(PointValue.OPEN).sendChanges();
        pollStation(3_000, first, second);
        releaseBreaker();

        // The standby never sends this reclose and second trip.
        second.addMovement(PointValue.CLOSED)
                .addMovement(PointValue.OPEN)
                .changes
                .clear();
        if (isRestarted) {
            interlock.startTerm(5_000, 5_000);
            second.epoch++;
            second.sendSnapshot();
            pollStation(3_000, first, second);
        } else {
            pollStation(1_000, first);
        }

        assertThat(interlock.getState().getStationLink(0).gateways()).containsExactlyInAnyOrder("g1", "g2");
        assertThat(interlock.getReading("B1")).isEqualTo(Reading.OPEN);
        boolean isUnreleased = hasUnreleasedTrip();
        KnownBugs.expectFailure("field-170", () -> assertThat(isUnreleased).isTrue());
    }

    /** With a single active connection, the standby has a link but no stream. */
    @Test
    void keepsAReleaseIfAStandbyWithoutAStreamLosesItsLink() {
        interlock.disconnectStation("g2", "A");
        interlock.getDecider().decideTelemetry(new TelemetryBatch("g2", List.of(), List.of("A"), List.of(), false));
        first.addMovement(PointValue.OPEN).sendChanges();
        releaseBreaker();

        interlock.disconnectStation("g2", "A");
        assertThat(hasUnreleasedTrip()).isFalse();
    }

    @Test
    void keepsAReleaseIfTheFollowedGatewayReconnectsWithoutAGap() {
        first.addMovement(PointValue.OPEN).sendChanges();
        releaseBreaker();

        interlock.disconnectStation("g1", "A");
        first.sendSnapshot();
        assertThat(hasUnreleasedTrip()).isFalse();
    }

    @Test
    void recordsATripInABacklogThatBeganInAnEarlierTerm() {
        first.addMovement(PointValue.OPEN).sendChanges();
        pollStation(3_000, first, second);
        releaseBreaker();
        interlock.startTerm(0);
        pollStation(5_000, first, second);
        first.addBacklogCloseAndTrip().sendChanges();
        assertThat(listMovements()).containsExactly(Action.OPEN, Action.CLOSE, Action.OPEN);
        assertThat(hasUnreleasedTrip()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"followed, true", "standbyBeforeTakeover, true", "standby, false"})
    void endsAReleaseIfARepeatedTripMayBeANewOne(String reporter, boolean endsRelease) {
        first.value = PointValue.OPEN;
        second.value = PointValue.OPEN;
        first.restartStream();
        second.restartStream();
        pollStation(10_000, first, second);
        releaseBreaker();
        (reporter.equals("followed") ? first : second).addBacklogCloseAndTrip().sendChanges();
        if (reporter.equals("standby")) {
            pollStation(3_000, first, second);
        }
        if (reporter.equals("standbyBeforeTakeover")) {
            second.takeOver();
        }
        assertThat(listMovements()).containsExactly(Action.OPEN);
        assertThat(hasUnreleasedTrip()).isEqualTo(endsRelease);
        if (endsRelease) {
            // The discarded close ends one release only, and is not recorded later.
            releaseBreaker();
            followed.sendSnapshot();
            pollStation(3_000, first, second);
            assertThat(hasUnreleasedTrip()).isFalse();
            assertThat(listMovements()).containsExactly(Action.OPEN);
        }
    }

    @Test
    void recordsATripOnceIfTheStandbyReportsItOnlyToTheNextLeader() {
        first.addReclosedTrip(false).sendChanges();
        assertThat(listMovements()).hasSize(2);
        interlock.startTerm(0);
        second.addReclosedTrip(false).sendChanges();
        second.takeOver();
        assertThat(listMovements()).hasSize(2);
    }

    @Test
    void recordsATripOnceIfTheStandbySendsItToTwoLeaders() {
        first.addReclosedTrip(false).sendChanges();
        List<PointChange> sent = List.copyOf(second.addReclosedTrip(false).changes);
        second.sendChanges();
        interlock.reloadFollower();
        interlock.startTerm(0);
        second.changes.addAll(sent);
        second.sendChanges();
        second.takeOver();
        assertThat(listMovements()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsATripOfTheStandbyAfterTwoLeaderChanges(boolean hasStandbyMissedFirstTrip) {
        first.addReclosedTrip(false).sendChanges();
        if (!hasStandbyMissedFirstTrip) {
            second.addReclosedTrip(false).sendChanges();
        }
        pollStation(3_000, first, second);
        interlock.startTerm(0);
        List<PointChange> sent = List.copyOf(second.addReclosedTrip(false).changes);
        second.sendChanges();
        interlock.startTerm(0);
        if (second.unloggedDevices.contains("B1")) {
            second.changes.addAll(sent);
        }
        second.sendChanges();
        second.takeOver();
        assertThat(listMovements()).hasSize(4);
    }

    @Test
    void recordsOnlyTheSecondOfTwoTripsThatTheStandbyReportsToTheNextLeader() {
        first.addReclosedTrip(false).sendChanges();
        interlock.startTerm(0);
        interlock.startTerm(0);
        second.addReclosedTrip(false).addReclosedTrip(false).sendChanges();
        second.takeOver();
        assertThat(listMovements()).hasSize(4);
    }

    /** Without time tags, the gateway marks the events as a backlog. */
    @Test
    void recordsANewTripIfTheStationRepeatsNoTripOfTheOutage() {
        first.value = PointValue.OPEN;
        first.restartStream();
        pollStation(10_000, first);
        assertThat(listMovements()).containsExactly(Action.OPEN);
        first.addBacklogCloseAndTrip().sendChanges();
        List<Action> movements = listMovements();
        KnownBugs.expectFailure("core-42", () -> assertThat(movements).hasSize(3));
    }

    /** The new leader has not read the snapshot of the new connection, so it cannot date the start of the backlog. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsATripOnceIfTheBacklogOfANewConnectionRepeatsIt(boolean hasNewLeader) {
        first.addReclosedTrip(false).sendChanges();
        second.restartStream();
        second.takeOver();
        assertThat(listMovements()).containsExactly(Action.OPEN, Action.CLOSE);
        if (hasNewLeader) {
            interlock.startTerm(0);
        }
        second.addReclosedTrip(true).sendChanges();
        pollStation(5_000, second);

        List<Action> movements = listMovements();
        assertThat(movements).startsWith(Action.OPEN, Action.CLOSE);
        if (hasNewLeader) {
            KnownBugs.expectFailure("history-2", () -> assertThat(movements).hasSize(2));
        } else {
            assertThat(movements).hasSize(2);
        }
    }

    /** With a single active connection, the backlog of g2 starts after the events that g1 has acknowledged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsTripsThatAnIsolatedGatewayAndTheBacklogOfItsSuccessorShare(boolean isFirstTripAcknowledged) {
        first.addMovement(PointValue.OPEN);
        interlock.startTerm(25_000, 25_000);
        followed = second;
        if (!isFirstTripAcknowledged) {
            second.addBacklogPosition(Position.OPEN);
        }
        second.addBacklogPosition(Position.CLOSED).addReclosedTrip(true).restartStream();
        first.sendChanges();
        pollStation(5_000, second);

        List<Action> movements = listMovements();
        assertThat(movements).startsWith(Action.OPEN, Action.CLOSE);
        if (isFirstTripAcknowledged) {
            KnownBugs.expectFailure("field-154", () -> assertThat(movements).hasSize(4));
        } else {
            assertThat(movements).hasSize(4);
        }
    }

    private void releaseBreaker() {
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("B1"), false, null, "patrolled"));
        assertThat(hasUnreleasedTrip()).isFalse();
    }

    private boolean hasUnreleasedTrip() {
        return interlock.getState().findOpenSwitch(getBreakerIndex()).isUnreleasedTrip();
    }

    private void switchOffAndOn(Gateway... gateways) {
        for (PointValue target : List.of(PointValue.OPEN, PointValue.CLOSED)) {
            for (Gateway gateway : gateways) {
                gateway.addMovement(target).sendChanges();
            }
            pollStation(3_000, gateways);
        }
    }

    private void pollStation(long durationMs, Gateway... gateways) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) {
            interlock.advanceSilently(500);
            List.of(gateways).forEach(Gateway::sendChanges);
        }
    }

    private int getBreakerIndex() {
        return interlock.getState().getModel().getPoints().requireIndex("B1");
    }

    private Movement findLastMovement() {
        return interlock.getState().findLastMovement(getBreakerIndex());
    }

    private List<Action> listMovements() {
        return StateFixtures.listMovements(interlock);
    }
}
