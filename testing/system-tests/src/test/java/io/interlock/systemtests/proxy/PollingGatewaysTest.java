package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner polls an outstation whose replies may contradict its events, and the standby listens. */
class PollingGatewaysTest extends AbstractPollingTest {
    private static final String EARTH_CLOSED = "0301 0300 0500 030000 02";
    private static final String SPARE_CLOSED = "0301 0300 0500 010000 02";

    /** Each started connection gets every event, so the owner does not depend on the standby. */
    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void contradictionHoldsWhileTheStandbyIsCutOffFromTheReplicas(long eventDelayMs) {
        partitionFromReplicas(standby);
        runForMs(eventDelayMs);

        sendToBothGateways(EARTH_CLOSED);
        runForMs(1_500);

        assertEarthIsUnconfirmed();
        world.healWithBackoff();
        for (int step = 0; step < 500; step++) {
            runForMs(10);
            assertThat(getEarthReading()).isEqualTo(Reading.UNCONFIRMED);
        }
    }

    @Test
    void eventOfASwitchThatHasMovedBackEndsTheContradiction() {
        partitionFromReplicas(standby);
        runForMs(5_000);
        sendToBothGateways(EARTH_CLOSED);
        runForMs(2_000);
        assertThat(getEarthReading()).isEqualTo(Reading.UNCONFIRMED);

        sendToBothGateways("0301 0300 0500 030000 01");
        runForMs(1_000);
        assertThat(getEarthReading()).isEqualTo(Reading.OPEN);

        world.healWithBackoff();
        runForMs(40_000);
        assertThat(getEarthReading()).isEqualTo(Reading.OPEN);
        assertThat(findAlarm()).isNull();
    }

    /** The standby resumes with an event from before its pause. */
    @Test
    void ignoresTheOldEventOfAResumedGateway() {
        SingleMasterOutstation.Session session = outstation.findSession(standby);
        session.sendAsdu("0301 0300 0500 010000 00");
        outstation.active.sendAsdu("0301 0300 0500 010000 00");
        runForMs(100);
        gateways.get(standby).pause();
        partitionFromReplicas(standby);
        world.partition(standby, "rtu");
        session.sendAsdu("0301 0300 0500 010000 02");
        outstation.setPosition(1, "02");
        runForMs(20_000);

        gateways.get(standby).resume();
        runForMs(100);
        assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.CLOSED);
        world.heal();

        for (int step = 0; step < 500; step++) {
            runForMs(10);
            assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.CLOSED);
        }
    }

    @Test
    void clearingDiscardsTheEventOfAGatewayThatHasNotRaisedTheAlarmYet() {
        outstation.active.sendAsdu(EARTH_CLOSED);
        // The standby's first contradicting reply follows that of the other gateway by 1.2 s.
        SingleMasterOutstation.Session session = outstation.findSession(standby);
        gateways.get(standby).pause();
        session.sendAsdu(EARTH_CLOSED);
        runForMs(1_200);
        gateways.get(standby).resume();
        runForMs(8_000);
        group.waitUntil("the alarm", () -> findAlarm() != null);
        Alarm alarm = findAlarm();
        assertThat(alarm.elements()).containsExactly(followed);

        submitRequest("alice", new Request.ClearAlarm("first", alarm.id(), "the event was wrong", null));
        submitRequest("bob", new Request.ClearAlarm("second", alarm.id(), "confirmed", null));
        runForMs(15_000);

        assertThat(findAlarm()).isNull();
        assertThat(getEarthReading()).isEqualTo(Reading.OPEN);
    }

    /** Replies show neither change, so they are lost with the gateway unless its disk has the events. */
    @Test
    void isolatedOwnerRecordsTheEventsThatItAcknowledgesAcrossItsRestart() {
        gateways.get(standby).kill();
        partitionFromReplicas(followed);
        runForMs(5_000);
        SingleMasterOutstation.Session session = outstation.findSession(followed);
        long precedingFrameCount = session.link.getAcknowledgedCount() + session.link.getUnacknowledgedCount();

        session.sendAsdu(SPARE_CLOSED);
        session.sendAsdu("0301 0300 0500 010000 01");
        runForMs(10_500);
        assertThat(session.link.getAcknowledgedCount()).isGreaterThanOrEqualTo(precedingFrameCount + 2);
        gateways.get(followed).powerOff();
        disksByGateway.get(followed).crash();
        world.heal();
        startGateway(followed);
        runForMs(10_000);

        assertThat(log.listChanges(Movement.class)).map(Movement::action).containsExactly(Action.CLOSE, Action.OPEN);
    }

    /** Both gateways receive the start of travel. In the control case, the standby also receives its end. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsASettledSwitchAfterOneLinkFailedSilently(boolean failsDuringTravel) {
        SingleMasterOutstation.Session session = outstation.findSession(standby);
        outstation.setPosition(1, "00");
        session.sendAsdu("0301 0300 0500 010000 00");
        if (failsDuringTravel) {
            // The event arrives, but the poll that would confirm it is not answered.
            world.block(standby, "rtu");
            runForMs(20);
            world.partition(standby, "rtu");
        }
        runForMs(1_000);
        outstation.setPosition(1, "02");
        session.sendAsdu(SPARE_CLOSED);
        runForMs(500);
        world.partition(standby, "rtu");
        runForMs(23_500);

        session.connection.close("the link has failed");
        world.heal();
        outstation.active = outstation.findSession(followed);
        waitForBothLinks();
        runForMs(16_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.CLOSED);
    }

    /** The reply that would confirm the start of travel is slow. In the control case, the standby does not pause. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsASettledSwitchAfterAGatewayPausedDuringItsTravel(boolean isPaused) {
        SingleMasterOutstation.Session session = outstation.findSession(standby);
        outstation.setPosition(1, "00");
        session.sendAsdu("0301 0300 0500 010000 00");
        world.setRouteDelay((from, to) -> from.equals("rtu") && to.equals(standby) ? 300_000_000 : 0);
        runForMs(200);
        if (isPaused) {
            gateways.get(standby).pause();
        }
        runForMs(800);
        outstation.setPosition(1, "02");
        session.sendAsdu(SPARE_CLOSED);
        runForMs(24_000);

        world.setRouteDelay((from, to) -> 0);
        session.connection.close("t1 has expired");
        if (isPaused) {
            gateways.get(standby).resume();
        }
        waitForBothLinks();
        runForMs(16_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.CLOSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsEventIfAGatewayResumesWhileItIsDisconnected(boolean isResumedGatewayFirst) {
        closeEarthDuringPause();
        world.partition(followed, "rtu");
        outstation.closesNewConnections = true;
        outstation.closeConnections();
        runForMs(20_000);

        resumeStandby();
        outstation.closesNewConnections = false;
        if (!isResumedGatewayFirst) {
            world.heal();
            world.partition(standby, "rtu");
        }

        assertEarthIsNeverOpen();
    }

    @Test
    void keepsAnAdoptedEventIfAGatewayResumesAfterItsRestart() {
        closeEarthDuringPause();
        restartFollowedGateway();
        runForMs(5_000);
        assertThat(getEarthReading()).isEqualTo(Reading.UNCONFIRMED);

        resumeStandby();

        assertEarthIsNeverOpen();
    }

    @Test
    void keepsAnAdoptedEventIfAGatewayResumesBeforeItsFirstPoll() {
        closeEarthDuringPause();
        outstation.closesNewConnections = true;
        outstation.closeConnections();
        restartFollowedGateway();
        runForMs(5_000);

        resumeStandby();
        world.partition(standby, "rtu");
        outstation.closesNewConnections = false;

        assertEarthIsNeverOpen();
    }

    /** The followed gateway reads the event from the backlog of a new connection, which ends after one contradicting reply. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void keepsABacklogEventIfAGatewayResumesSoonAfterAContradictingReply(long resumeDelayMs) {
        pauseStandbyWithEvent();
        outstation.active.connection.close("the connection is reset");
        outstation.requestInterceptor = request -> {
            outstation.requestInterceptor = laterRequest -> false;
            outstation.active.sendAsdu(EARTH_CLOSED);
            return false;
        };
        group.waitUntil(
                "a reply to a poll that follows the event",
                () -> !getState().getOwnership().findOwner("A").contradictions().isEmpty());
        outstation.closesNewConnections = true;
        outstation.closeConnections();
        world.partition(standby, "rtu");
        runForMs(20 + resumeDelayMs);

        resumeStandby();
        outstation.closesNewConnections = false;
        group.waitUntil("a fresh station", () -> getLink().status() == StationLink.Status.FRESH);

        assertEarthIsNeverOpen();
    }

    private void sendToBothGateways(String event) {
        outstation.findSession(followed).sendAsdu(event);
        outstation.findSession(standby).sendAsdu(event);
    }

    private void assertEarthIsUnconfirmed() {
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getEarthReading()).isEqualTo(Reading.UNCONFIRMED);
    }

    /** The standby has an unconfirmed event from before its pause, and misses that of the earth. */
    private void closeEarthDuringPause() {
        pauseStandbyWithEvent();
        outstation.active.sendAsdu(EARTH_CLOSED);
        runForMs(4_000);
        assertThat(getEarthReading()).isEqualTo(Reading.UNCONFIRMED);
    }

    private void pauseStandbyWithEvent() {
        outstation.findSession(standby).sendAsdu(SPARE_CLOSED);
        runForMs(100);
        gateways.get(standby).pause();
        outstation.findSession(standby).sendAsdu("0301 0300 0500 020000 01");
        runForMs(25_000);
    }

    private void restartFollowedGateway() {
        gateways.get(followed).kill();
        startGateway(followed);
    }

    private void resumeStandby() {
        gateways.get(standby).resume();
        runForMs(2_000);
    }

    private void assertEarthIsNeverOpen() {
        for (int step = 0; step < 2_000; step++) {
            runForMs(10);
            assertThat(getEarthReading()).isNotEqualTo(Reading.OPEN);
        }
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
    }

    private void partitionFromReplicas(String gateway) {
        group.getReplicas().forEach(replica -> world.partition(gateway, replica.getId()));
    }

    private Reading getEarthReading() {
        return getState().getPointStatus("EARTH").reading();
    }

    private @Nullable Alarm findAlarm() {
        return getState().findAlarm(AlarmCode.REPLY_CONTRADICTS_EVENT, "A");
    }
}
