package io.interlock.core.analysis;

import static io.interlock.core.analysis.MovementTest.STATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PilotReport;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Verified points and shadow mode, on the network of {@link MovementTest}. */
class CommissioningTest {
    private TestInterlock interlock = new TestInterlock(MovementTest.MODEL);
    private final Map<String, Long> rowHashes =
            new TreeMap<>(Map.of("Q0", 1L, "Q9", 2L, "Q8", 3L, "spare", 4L, "V", 5L));

    @AfterEach
    void compareReplicas() {
        interlock.reloadFollower();
    }

    @Test
    void refusesEvenAnOpeningUntilTwoOperatorsHaveVerifiedThePoint() {
        declareSetup("g1", true, false);
        assertThat(listCodes(interlock.requestAndDispatch("spare", Action.OPEN).reasons()))
                .containsExactly(ReasonCode.ADDRESS_UNVERIFIED);

        assertThatThrownBy(() -> verifyPoint("viewer", "spare")).hasMessageContaining("no authority");
        assertThat(verifyPoint("alice", "spare").verified()).isFalse();
        assertThatThrownBy(() -> verifyPoint("alice", "spare")).hasMessageContaining("already signed");
        assertThat(isRefusedAsUnverified("spare")).isTrue();
        assertThat(verifyPoint("bob", "spare").verified()).isTrue();
        interlock.executeInField(interlock.requestAndDispatch("spare", Action.OPEN));
        assertThat(listVerifiedPoints()).containsExactly("spare");
    }

    @Test
    void resetsAPointWhoseRowChangesAndRefusesItsIssuedPermit() {
        declareSetup("g1", true, false);
        declareSetup("g2", true, false);
        verifyStation();
        Decision issued = interlock.requestPermit("alice", "spare", Action.OPEN);

        rowHashes.put("spare", 9L);
        declareSetup("g1", true, false);
        assertThat(listCodes(interlock.dispatchPermit(issued).reasons()))
                .containsExactly(ReasonCode.ADDRESS_UNVERIFIED);
        assertThatThrownBy(() -> verifyPoint("alice", "spare")).hasMessageContaining("differs between the gateways");
        rowHashes.put("spare", 4L);
        declareSetup("g1", true, false);
        assertThat(listVerifiedPoints()).containsExactlyInAnyOrder("Q0", "Q9", "Q8", "V");
    }

    @Test
    void blocksBothSwitchesAfterTheWrongOneMovedUntilEachIsVerifiedAnew() {
        declareSetup("g1", false, false);
        verifyStation();
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.reloadFollower();
        interlock.changePoint("Q9", PointValue.INTERMEDIATE);
        interlock.changePoint("Q9", PointValue.OPEN);
        interlock.reportStatus(STATION, decision.permitId(), CommandStatus.NOT_EXECUTED);

        assertThat(findWrongDeviceAlarm().points()).containsExactly("spare", "Q9");
        interlock.advanceTime(61_000);
        verifyPoint("alice", "spare");
        assertThat(isRefusedAsUnverified("spare")).isTrue();
        verifyPoint("bob", "spare");
        assertThat(Stream.of("Q0", "Q9", "spare").filter(this::isRefusedAsUnverified))
                .containsExactly("Q9");
        verifyStation();
        assertThat(findWrongDeviceAlarm()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "3, Q0, 0, OPEN, true",
        "3, Q0, 11000, INTERMEDIATE OPEN, true",
        "3, Q0, 13000, OPEN, false",
        "3, Q0, 0, INTERMEDIATE CLOSED INTERMEDIATE, false",
        "3, Q0, 0, OPEN CLOSED, true",
        "3, Q0, 0, OPEN CLOSED OPEN CLOSED OPEN, false",
        "3, Q8, 0, INTERMEDIATE CLOSED, false",
        "2, Q0, 0, INTERMEDIATE, true"
    })
    void suspectsOnlyASingleTimelyArrivalInTheCommandedPosition(
            int formatLevel, String device, long delayMs, String values, boolean isSuspected) {
        interlock = new TestInterlock(MovementTest.MODEL, RuleModes.DEFAULTS, formatLevel);
        interlock.connectStations();
        declareSetup("g1", false, false);
        interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.advanceTime(delayMs);

        for (String value : values.split(" ", -1)) {
            interlock.advanceTime(10);
            interlock.changePoint(device, PointValue.valueOf(value));
        }

        assertThat(findWrongDeviceAlarm() != null).isEqualTo(isSuspected);
        assertThat(isRefusedAsUnverified("spare")).isEqualTo(isSuspected);
    }

    @ParameterizedTest
    @CsvSource({"0, CLOSED, true", "0, CLOSED OPEN, false", "61000, CLOSED OPEN, true"})
    void withdrawsTheSuspicionOfAContactThatChattersAfterTheCommandFailed(
            long delayMs, String laterValues, boolean isSuspected) {
        declareSetup("g1", true, false);
        verifyStation();
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.reportStatus(STATION, decision.permitId(), CommandStatus.NOT_EXECUTED);
        interlock.advanceTime(delayMs);

        Stream.of(laterValues.split(" ")).forEach(value -> interlock.changePoint("Q0", PointValue.valueOf(value)));

        assertThat(findWrongDeviceAlarm() != null).isEqualTo(isSuspected);
        assertThat(isRefusedAsUnverified("spare")).isEqualTo(isSuspected);
    }

    @Test
    void keepsTheSuspicionIfARepeatedCommandMovesTheWrongSwitchAgain() {
        for (int count = 0; count < 2; count++) {
            relayOpening("spare");
            interlock.changePoint("Q0", PointValue.OPEN);
            interlock.changePoint("Q0", PointValue.CLOSED);
            interlock.advanceTime(1_000);
        }

        assertThat(findWrongDeviceAlarm().points()).containsExactly("spare", "Q0");
    }

    /** The operating window of the breaker is 12 s, and its travel may be hidden for 15 s more. */
    @ParameterizedTest
    @CsvSource({
        "3, fresh, 61000",
        "4, fresh, 26000",
        "4, silent, 600000",
        "4, INTERMEDIATE, 600000",
        "4, BAD_QUALITY, 600000"
    })
    void withdrawsTheSuspicionWhenTheCommandedSwitchArrives(int formatLevel, String condition, long delayMs) {
        interlock = new TestInterlock(MovementTest.MODEL, RuleModes.DEFAULTS, formatLevel);
        interlock.connectStations();
        declareSetup("g1", true, false);
        verifyStation();
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.reportStatus(STATION, decision.permitId(), CommandStatus.ACKNOWLEDGED);
        interlock.changePoint("Q0", PointValue.OPEN);
        switch (condition) {
            case "fresh" -> interlock.advanceTime(delayMs);
            case "silent" -> interlock.advanceTime(delayMs, STATION);
            default -> {
                interlock.changePoint("spare", PointValue.valueOf(condition));
                interlock.advanceTime(delayMs);
            }
        }
        assertThat(findWrongDeviceAlarm()).isNotNull();
        interlock.changePoint("spare", PointValue.OPEN);
        assertThat(findWrongDeviceAlarm()).isNull();
        assertThat(listVerifiedPoints()).hasSize(5);
    }

    @ParameterizedTest
    @CsvSource({"spare, spare, spare", "spare, Q9 spare, ''", "spare, Q9, ''", "spare Q9, Q9 spare, ''"})
    void verifiesOnlyASwitchThatARelayedCommandMovesAlone(String commanded, String moved, String expected) {
        Stream.of(commanded.split(" ")).forEach(this::relayOpening);
        Stream.of(moved.split(" "))
                .forEach(device -> interlock.changePoint(device, PointValue.UNCONFIRMED, PointValue.OPEN));

        assertThat(String.join(" ", listVerifiedPoints())).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"28000, OPEN", "70000, INTERMEDIATE OPEN", "70000, OPEN CLOSED OPEN"})
    void keepsTheSuspicionAfterALaterLocalOperationOfTheCommandedSwitch(long delayMs, String values) {
        declareSetup("g1", true, false);
        verifyStation();
        interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.advanceTime(delayMs);

        Stream.of(values.split(" ")).forEach(value -> interlock.changePoint("spare", PointValue.valueOf(value)));

        assertThat(findWrongDeviceAlarm()).isNotNull();
        assertThat(listVerifiedPoints()).doesNotContain("spare", "Q0");
    }

    @Test
    void withdrawsTheSuspicionWhenALaterRelayedCommandMovesItsSwitch() {
        relayOpening("spare");
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.advanceTime(100_000);
        assertThat(findWrongDeviceAlarm()).isNotNull();

        relayOpening("spare");
        interlock.changePoint("spare", PointValue.OPEN);

        assertThat(findWrongDeviceAlarm()).isNull();
    }

    @Test
    void singleSignatureOfASuspectedPointKeepsItsEarlierVerification() {
        declareSetup("g1", true, false);
        verifyStation();
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.changePoint("Q0", PointValue.OPEN);
        assertThat(verifyPoint("alice", "Q0").signedBy()).containsExactly("alice");
        interlock.reloadFollower();
        assertThat(isRefusedAsUnverified("Q0")).isTrue();

        interlock.executeInField(decision);

        assertThat(listVerifiedPoints()).hasSize(5);
    }

    /** Each report is an execute of "spare" with its action, and the station's response if it has one. */
    @ParameterizedTest
    @CsvSource({
        "OPEN OPEN:ACCEPTED, 11000, RELAYED_COMMAND, true",
        "OPEN OPEN:ACCEPTED, 13000, UNCOMMANDED, false",
        "OPEN OPEN OPEN:REJECTED, 0, RELAYED_COMMAND, false",
        "OPEN OPEN OPEN:REJECTED OPEN:REJECTED, 0, UNCOMMANDED, false",
        "OPEN OPEN:ACCEPTED OPEN OPEN:REJECTED, 0, RELAYED_COMMAND, true",
        "OPEN OPEN:ACCEPTED CLOSE CLOSE:REJECTED, 0, RELAYED_COMMAND, true",
        "OPEN OPEN:ACCEPTED CLOSE CLOSE:ACCEPTED, 0, RELAYED_COMMAND, true"
    })
    void relayedExecuteExplainsAnOpeningExactlyWhileItCanAct(
            String reports, long delayMs, Movement.Cause expectedCause, boolean isVerified) {
        declareSetup("g1", true, true);
        for (String report : reports.split(" ", -1)) {
            String[] parts = report.split(":", -1);
            RelayedCommand.Response response = parts.length > 1 ? RelayedCommand.Response.valueOf(parts[1]) : null;
            interlock
                    .getDecider()
                    .decideReport(new EntryContent.Relay(
                            "g1", new RelayedCommand(STATION, "spare", Action.valueOf(parts[0]), false, response)));
        }
        interlock.advanceTime(delayMs);

        interlock.changePoint("spare", PointValue.OPEN);

        InterlockState state = interlock.getState();
        assertThat(state.findLastMovement(state.getModel().getPoints().requireIndex("spare"))
                        .cause())
                .isEqualTo(expectedCause);
        assertThat(listVerifiedPoints().contains("spare")).isEqualTo(isVerified);
    }

    /** Without a reading between the execute and the reclose, the reclose may have come first. */
    @ParameterizedTest
    @CsvSource({"3000, UNCOMMANDED", "0, RELAYED_COMMAND"})
    void openingOfAnOpenBreakerDoesNotVerifyItAfterAReclose(long recloseDelayMs, Movement.Cause expectedCause) {
        declareSetup("g1", true, true);
        interlock.changePoint("spare", PointValue.OPEN);
        relayOpening("spare");
        interlock.advanceTime(recloseDelayMs);
        interlock.changePoint("spare", PointValue.CLOSED);
        interlock.advanceTime(1_000);

        interlock.changePoint("spare", PointValue.OPEN);

        InterlockState state = interlock.getState();
        assertThat(state.findLastMovement(state.getModel().getPoints().requireIndex("spare"))
                        .cause())
                .isEqualTo(expectedCause);
        assertThat(listVerifiedPoints()).doesNotContain("spare");
        assertThat(state.findAlarm(AlarmCode.REPEATED_TRIP, STATION) != null)
                .isEqualTo(expectedCause == Movement.Cause.UNCOMMANDED);
    }

    @Test
    void openingThatFollowsARelayedCloseSurvivesItsArrival() {
        declareSetup("g1", true, true);
        interlock.changePoint("spare", PointValue.OPEN);
        interlock
                .getDecider()
                .decideReport(
                        new EntryContent.Relay("g1", new RelayedCommand(STATION, "spare", Action.CLOSE, false, null)));
        relayOpening("spare");
        interlock.advanceTime(3_000);

        interlock.changePoint("spare", PointValue.CLOSED);
        interlock.changePoint("spare", PointValue.OPEN);

        assertThat(interlock.getState().findAlarm(AlarmCode.REPEATED_TRIP, STATION))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, true, DISPATCHED", "true, false, REFUSED"})
    void activeGatewayDecidesOnShadowModeWhileTheGatewaysDisagree(
            boolean isActiveShadow, boolean isStandbyShadow, Outcome expected) {
        declareSetup("g1", false, isActiveShadow);
        declareSetup("g2", false, isStandbyShadow);

        assertThat(interlock.requestAndDispatch("spare", Action.OPEN).outcome()).isEqualTo(expected);
        assertThat(interlock.getState().getCommissioning(STATION).isShadow()).isEqualTo(isActiveShadow);
    }

    @ParameterizedTest
    @CsvSource({
        "BAD_QUALITY, 0, INTERMEDIATE OPEN",
        "UNCONFIRMED BAD_QUALITY, 0, OPEN",
        "FAULTY, 3000, INTERMEDIATE OPEN",
        "UNCONFIRMED, 31000, OPEN"
    })
    void observesAMovementAfterAnUnknownReadingAtItsFirstReport(String unknownValues, long delayMs, String values) {
        declareSetup("g1", true, true);
        ShadowObserver observer = new ShadowObserver(interlock.getState().copy());
        StateWriter follower = new StateWriter(interlock.getState().copy());
        long startVersion = interlock.getState().getVersion();
        interlock.changePoint("Q0", PointValue.OPEN);
        Stream.of(unknownValues.split(" ")).forEach(value -> interlock.changePoint("Q9", PointValue.valueOf(value)));
        interlock.advanceTime(delayMs);
        interlock.changePoint("Q0", PointValue.CLOSED);
        long expectedVersion = interlock.getState().getVersion();

        Stream.of(values.split(" ")).forEach(value -> interlock.changePoint("Q9", PointValue.valueOf(value)));

        Observation observation = interlock.getEntries().stream()
                .skip(startVersion)
                .flatMap(entry -> observer.observeEntry(follower.applyEntry(entry, entry.term()), 100).stream())
                .toList()
                .getLast()
                .observation();
        assertThat(observation.networkVersion()).isEqualTo(expectedVersion);
        assertThat(listCodes(observation.reasons())).containsExactly(ReasonCode.DISCONNECTOR_UNDER_LOAD);
    }

    @Test
    void doesNotVerifyARowByItsSynchronizeAddress() {
        declareSetup("g1", true, true);
        relayAcceptedOpening("spare", true);

        interlock.changePoint("spare", PointValue.OPEN);

        assertThat(listVerifiedPoints()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100, false", "10100, true"})
    void suspectsAnArrivalAfterTheFailureOnlyOfACommandThatMayHaveStarted(long failureDelayMs, boolean isSuspected) {
        declareSetup("g1", false, false);
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.advanceTime(failureDelayMs);
        interlock.reportStatus(STATION, decision.permitId(), CommandStatus.NOT_EXECUTED);

        interlock.changePoint("Q9", PointValue.OPEN);

        assertThat(isRefusedAsUnverified("spare")).isEqualTo(isSuspected);
    }

    /** Another breaker is commanded too, and does not move. Level 4 forgets the second opening of spare when the first one fails. */
    @ParameterizedTest
    @CsvSource({"4, true", "5, false"})
    void arrivalOfASecondOpeningIsNoWrongMovementAfterTheFirstHasFailed(int formatLevel, boolean isSuspected) {
        List<Decision> openings = dispatchTwoOpenings(formatLevel);
        assertThat(interlock.requestAndDispatch("other", Action.OPEN).outcome()).isEqualTo(Outcome.DISPATCHED);
        interlock.reportStatus(STATION, openings.getFirst().permitId(), CommandStatus.NOT_EXECUTED);
        interlock.reportAcknowledgement(openings.getLast(), true, false);

        interlock.changePoint("spare", PointValue.OPEN);

        assertThat(findWrongDeviceAlarm() != null).isEqualTo(isSuspected);
        assertThat(isRefusedAsUnverified("other")).isEqualTo(isSuspected);
    }

    @ParameterizedTest
    @CsvSource({"4, 0, false", "5, 0, true", "5, 1, false", "5, 0 1, false", "5, 1 0, false"})
    void suspectsAnotherSwitchWhileTheSecondOfTwoOpeningsHasNotFailed(
            int formatLevel, String failedIndexes, boolean isSuspected) {
        List<Decision> openings = dispatchTwoOpenings(formatLevel);
        Stream.of(failedIndexes.split(" "))
                .map(index -> openings.get(Integer.parseInt(index)).permitId())
                .forEach(permitId -> interlock.reportStatus(STATION, permitId, CommandStatus.NOT_EXECUTED));

        interlock.changePoint("Q9", PointValue.OPEN);

        assertThat(isRefusedAsUnverified("Q9")).isEqualTo(isSuspected);
    }

    @Test
    void refusesEveryDispatchInShadowMode() {
        declareSetup("g1", false, true);

        assertThat(listCodes(interlock.requestAndDispatch("spare", Action.OPEN).reasons()))
                .containsExactly(ReasonCode.SHADOW_MODE);
        assertThat(listCodes(interlock
                        .dispatchPermit(interlock.requestPermit("alice", "spare", Action.OPEN))
                        .reasons()))
                .containsExactly(ReasonCode.SHADOW_MODE);
        assertThat(interlock.getFieldCommands()).isEmpty();
    }

    @Test
    void observesEachMovementAtTheVersionBeforeItStarted() {
        declareSetup("g1", true, true);
        ShadowObserver observer = new ShadowObserver(interlock.getState().copy());
        StateWriter follower = new StateWriter(interlock.getState().copy());
        long startVersion = interlock.getState().getVersion();
        // The trip unloads the disconnector only after it has started to open.
        interlock.changePoint("Q9", PointValue.INTERMEDIATE);
        interlock.changePoint("Q0", PointValue.OPEN);
        interlock.changePoint("Q9", PointValue.OPEN);
        interlock.changePoint("Q8", PointValue.BAD_QUALITY, PointValue.OPEN);
        interlock.changePoint("spare", PointValue.OPEN, PointValue.CLOSED);

        List<Observation> observations = interlock.getEntries().stream()
                .skip(startVersion)
                .flatMap(entry -> observer.observeEntry(follower.applyEntry(entry, entry.term()), 100).stream())
                .map(ShadowObserver.Result::observation)
                .toList();
        assertThat(observations).map(Observation::device).containsExactly("Q0", "Q9", "spare", "spare");
        assertThat(observations.get(1).networkVersion()).isEqualTo(startVersion);
        assertThat(listCodes(observations.get(1).reasons())).containsExactly(ReasonCode.DISCONNECTOR_UNDER_LOAD);
        assertThat(observations.getLast())
                .extracting(Observation::action, Observation::outcome)
                .containsExactly(Action.CLOSE, Outcome.PERMITTED);

        interlock.getDecider().decideReport(new EntryContent.Observations(observations.subList(0, 3), 1));
        interlock.advanceSilently(8_000);
        PilotReport.Row total = interlock.getState().createPilotReport().total();
        assertThat(total.operations())
                .isEqualTo(new PilotReport.Tally(1, 1, 0, Map.of(ReasonCode.DISCONNECTOR_UNDER_LOAD, 1L)));
        assertThat(total.possibleTrips().observedCount()).isEqualTo(2);
        assertThat(total.unobservedCount()).isEqualTo(1);
        assertThat(total.computeFreshPercent()).isEqualTo(25);
        assertThat(total.interruptionCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"3, Q0 Q8 Q9 V spare", "4, Q8 V"})
    void endsTheVerificationsOfPointsThatAModelUpdateMoves(int formatLevel, String expected) {
        interlock = new TestInterlock(
                createNetwork("Q0", "spare").addLoad("E", "stub").buildDefinition(), RuleModes.DEFAULTS, formatLevel);
        interlock.connectStations();
        declareSetup("g1", true, false);
        verifyStation();

        interlock.approveChange(interlock.proposeModel(
                createNetwork("spare", "Q0").addLoad("E", "stub").buildDefinition()));

        assertThat(String.join(" ", listVerifiedPoints())).isEqualTo(expected);
    }

    @Test
    void endsTheVerificationOfAnEmptyBayWhoseIdPassesToAnotherBreaker() {
        declareSetup("g1", true, false);
        verifyStation();

        interlock.approveChange(
                interlock.proposeModel(createNetwork("spare", "Q0").buildDefinition()));

        assertThat(listVerifiedPoints()).doesNotContain("Q0", "spare");
    }

    @Test
    void keepsTheVerificationsWhenAModelUpdateAddsABay() {
        declareSetup("g1", true, false);
        verifyStation();

        interlock.approveChange(interlock.proposeModel(createNetwork("Q0", "spare")
                .addBreaker("added", "bus", "added.end", Position.OPEN)
                .buildDefinition()));

        assertThat(listVerifiedPoints()).hasSize(5);
    }

    @Test
    void rejectsAModelThatRenamesASuspectedSwitchUntilItIsVerified() {
        declareSetup("g1", false, false);
        Decision decision = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.changePoint("Q9", PointValue.OPEN);
        interlock.reportStatus(STATION, decision.permitId(), CommandStatus.NOT_EXECUTED);
        interlock.advanceTime(61_000);
        assertThat(isRefusedAsUnverified("spare")).isTrue();
        ModelDefinition renamed = createNetwork("Q0", "renamed").buildDefinition();

        assertThatThrownBy(() -> interlock.proposeModel(renamed))
                .hasMessageContainingAll("'spare'", "WRONG_DEVICE_MOVED");

        verifyStation();
        interlock.approveChange(interlock.proposeModel(renamed));
    }

    /** Returns the network of {@link MovementTest} with other ids for its breakers. */
    private static TestNetworkBuilder createNetwork(String feederBreaker, String spareBreaker) {
        return new TestNetworkBuilder()
                .addSource("G", "bus")
                .addBreaker(feederBreaker, "bus", "bay", Position.CLOSED)
                .addDisconnector("Q9", "bay", "feeder", Position.CLOSED)
                .addBreaker(spareBreaker, "bus", "stub", Position.CLOSED)
                .addEarthingSwitch("Q8", "feeder", Position.OPEN)
                .addLoad("D", "feeder")
                .addSensor("V", "feeder");
    }

    private void declareSetup(String gateway, boolean requireVerified, boolean shadow) {
        StationSetup setup = new StationSetup(STATION, requireVerified, shadow, null, new TreeMap<>(rowHashes));
        interlock.getDecider().decideReport(new EntryContent.Setups(gateway, List.of(setup), List.of()));
        if (interlock.getState().getStationLink(0).activeGateway() == null) {
            interlock
                    .getDecider()
                    .decideTelemetry(new TelemetryBatch(
                            "g1",
                            List.of(interlock.createSnapshotReport(STATION)),
                            List.of(),
                            List.of(),
                            false,
                            Set.of(STATION)));
        }
    }

    private List<Decision> dispatchTwoOpenings(int formatLevel) {
        ModelDefinition model = createNetwork("Q0", "spare")
                .addBreaker("other", "bus", "other.end", Position.CLOSED)
                .buildDefinition();
        rowHashes.put("other", 6L);
        interlock = new TestInterlock(model, RuleModes.DEFAULTS, formatLevel);
        interlock.connectStations();
        declareSetup("g1", false, false);
        Decision first = interlock.requestAndDispatch("spare", Action.OPEN);
        interlock.advanceTime(5_000);
        List<Decision> openings = List.of(first, interlock.requestAndDispatch("spare", Action.OPEN));
        assertThat(openings).map(Decision::outcome).containsOnly(Outcome.DISPATCHED);
        return openings;
    }

    private PointVerification verifyPoint(String user, String point) {
        return (PointVerification) interlock.submitRequest(user, new Request.VerifyPoint(null, point, "site test"));
    }

    private void relayOpening(String device) {
        declareSetup("g1", true, true);
        relayAcceptedOpening(device, false);
    }

    private void relayAcceptedOpening(String device, boolean isAtSynchronizeAddress) {
        Stream.of(null, RelayedCommand.Response.ACCEPTED)
                .map(response -> new RelayedCommand(STATION, device, Action.OPEN, isAtSynchronizeAddress, response))
                .forEach(command -> interlock.getDecider().decideReport(new EntryContent.Relay("g1", command)));
    }

    private void verifyStation() {
        Stream.of("alice", "bob")
                .forEach(user -> interlock.submitRequest(user, new Request.VerifyStation(null, STATION, "site test")));
    }

    private List<String> listVerifiedPoints() {
        return rowHashes.keySet().stream()
                .filter(point -> interlock.getState().getPointStatus(point).verified())
                .toList();
    }

    private boolean isRefusedAsUnverified(String device) {
        return listCodes(StateQueries.previewCommand(
                                interlock.getState(), new WhatIfRequest(device, Action.OPEN, false, null, false))
                        .reasons())
                .contains(ReasonCode.ADDRESS_UNVERIFIED);
    }

    private Alarm findWrongDeviceAlarm() {
        return interlock.getState().findAlarm(AlarmCode.WRONG_DEVICE_MOVED, STATION);
    }

    private static List<ReasonCode> listCodes(List<Reason> reasons) {
        return reasons.stream().map(Reason::code).toList();
    }
}
