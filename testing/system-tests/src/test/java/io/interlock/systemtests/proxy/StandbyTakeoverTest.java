package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The outstation has a queue for each connection, the standby listens, and the owner fails. */
class StandbyTakeoverTest extends AbstractPollingTest {
    private static final String FEEDER_OPEN = "0301 0300 0500 020000 01";

    @ParameterizedTest
    @ValueSource(ints = {750, 1_000, 1_300, 1_600, 1_900, 2_200})
    void slowStationIsFreshWithinThreeSecondsOfAChange(int killDelayMs) {
        delayReplies(700, 700);
        outstation.setPosition(2, "01");
        outstation.findSession(standby).sendAsdu(FEEDER_OPEN);
        runForMs(killDelayMs);
        gateways.get(followed).kill();
        runForMs(3_000);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        int eventCount = log.listChanges(StationLink.class).size();
        runForMs(5_000);

        assertThat(listStatuses(eventCount)).allMatch(StationLink.Status.FRESH::equals);
        assertThat(getLink().activeGateway()).isEqualTo(standby);
        assertThat(getReading("FEEDER")).isEqualTo(Reading.OPEN);
        assertThat(log.listChanges(Movement.class)).hasSize(1);
    }

    /** The standby still has the position from before the trip when the followed gateway, which has reported it, fails. */
    @ParameterizedTest
    @CsvSource({"0,false", "200,false", "400,false", "0,true", "200,true", "400,true"})
    void laggingStandbyRevertsNoReading(int offsetMs, boolean changesLeader) {
        delayReplies(0, 900);
        runForMs(offsetMs);
        outstation.setPosition(2, "01");
        outstation.findSession(standby).sendAsdu(FEEDER_OPEN);
        group.waitUntil("the trip", () -> getReading("FEEDER") == Reading.OPEN);
        gateways.get(followed).kill();

        for (int step = 0; step < 500; step++) {
            runForMs(10);
            assertThat(getReading("FEEDER")).isNotEqualTo(Reading.CLOSED);
            if (changesLeader && step == 60) {
                group.getLeader().cutPower();
            }
        }
        assertThat(getReading("FEEDER")).isEqualTo(Reading.OPEN);
        assertThat(log.listChanges(Movement.class)).hasSize(1);
    }

    @Test
    void noCloseIsDispatchedBeforeTheStandbyHasPolled() {
        delayReplies(700, 700);
        outstation.setPosition(2, "01");
        outstation.findSession(standby).sendAsdu(FEEDER_OPEN);
        runForMs(800);
        gateways.get(followed).kill();
        runForMs(400);

        Decision close = (Decision)
                submitRequest("alice", new Request.Command("close", "SPARE", Action.CLOSE, false, null, true));
        assertThat(getLink().status()).isEqualTo(StationLink.Status.UNREACHABLE);
        assertThat(close.outcome()).isEqualTo(Outcome.REFUSED);
        runForMs(5_000);
        assertThat(outstation.requests).isEmpty();
    }

    @Test
    void slowStationStaysFreshIfTheGatewayFailsSilently() {
        delayReplies(900, 900);
        int eventCount = log.listChanges(StationLink.class).size();
        for (int round = 0; round < 3; round++) {
            String failed = getLink().activeGateway();
            gateways.get(failed).pause();
            runForMs(4_000);
            assertThat(getLink().activeGateway()).isNotEqualTo(failed);
            gateways.get(failed).resume();
            runForMs(4_300);
        }
        List<StationLink.Status> statuses = listStatuses(eventCount);

        KnownBugs.expectFailure("field-13", () -> assertThat(statuses).containsOnly(StationLink.Status.FRESH));
    }

    @Test
    void takeoverVoidsAPermitAlthoughNothingHasChanged() {
        List<ReasonCode> codes = dispatchAfterTakeover(() -> {});

        KnownBugs.expectFailure("known bug 15", () -> assertThat(codes).isEmpty());
    }

    @Test
    void changeAndChangeBackThatDiedWithTheFollowedGatewayVoidsThePermit() {
        assertThat(dispatchAfterTakeover(() -> {
                    outstation.findSession(followed).sendAsdu("0301 0300 0500 030000 00");
                    outstation.findSession(followed).sendAsdu("0301 0300 0500 030000 01");
                }))
                .containsExactly(ReasonCode.SECTION_CHANGED);
    }

    @Test
    void changeAndChangeBackThatOnlyTheStandbyReceivedVoidsThePermit() {
        assertThat(dispatchAfterTakeover(() -> {
                    outstation.findSession(standby).sendAsdu("0301 0300 0500 030000 00");
                    outstation.findSession(standby).sendAsdu("0301 0300 0500 030000 01");
                }))
                .containsExactly(ReasonCode.SECTION_CHANGED);
    }

    @Test
    void standbyThatConnectedAfterTheLastWatermarkVoidsThePermit() {
        assertThat(dispatchAfterTakeover(() -> {
                    gateways.get(standby).kill();
                    startGateway(standby);
                    world.block("rtu", followed);
                    group.waitUntil(
                            "the loss of a link", () -> getLink().gateways().size() == 1);
                    group.waitUntil("a new link", () -> getLink().gateways().size() == 2);
                }))
                .containsExactly(ReasonCode.SECTION_CHANGED);
    }

    private List<ReasonCode> dispatchAfterTakeover(Runnable actionBeforeFailure) {
        Decision issued = (Decision)
                submitRequest("alice", new Request.Command("issue", "SPARE", Action.CLOSE, false, null, false));
        assertThat(issued.outcome()).isEqualTo(Outcome.PERMITTED);
        actionBeforeFailure.run();
        gateways.get(followed).kill();
        runForMs(3_000);
        assertThat(getLink().activeGateway()).isEqualTo(standby);
        Decision dispatch = (Decision) submitRequest("alice", new Request.Dispatch("dispatch", issued.permitId()));
        return dispatch.reasons().stream().map(Reason::code).toList();
    }

    private void delayReplies(int followedDelayMs, int standbyDelayMs) {
        world.setRouteDelay((from, to) ->
                from.equals("rtu") ? MILLISECONDS.toNanos(to.equals(followed) ? followedDelayMs : standbyDelayMs) : 0);
        runForMs(4_000);
        assertThat(getLink().activeGateway()).isEqualTo(followed);
    }

    private List<StationLink.Status> listStatuses(int skippedCount) {
        return log.listChanges(StationLink.class).stream()
                .skip(skippedCount)
                .map(StationLink::status)
                .toList();
    }

    private Reading getReading(String point) {
        return getState().getPointStatus(point).reading();
    }
}
