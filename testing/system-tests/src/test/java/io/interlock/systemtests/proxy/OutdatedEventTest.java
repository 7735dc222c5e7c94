package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Reading;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A gateway that loses the outstation and the replicas together returns with an event that no poll of its own has confirmed. */
class OutdatedEventTest extends AbstractOutstationTest {
    @Test
    void returningGatewayDoesNotRestoreAnEventThatALaterOneHasReplaced() throws IOException {
        String isolated = isolateGatewayAfterEvent(() -> outstation.setPosition(1, "02"));
        outstation.setPosition(1, "01");
        runForMs(2_000);
        outstation.closeConnections();
        runForMs(5_000);

        reconnectGateway(isolated);

        assertThat(getState().findAlarm(AlarmCode.REPLY_CONTRADICTS_EVENT, "A")).isNull();
        assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.OPEN);
    }

    /** The cache is older than the profile says. */
    @Test
    void returningGatewayRestoresAnEventThatOnlyRepliesContradict() throws IOException {
        String isolated = isolateGatewayAfterEvent(() -> outstation.active.sendAsdu("0301 0300 0500 010000 02"));

        reconnectGateway(isolated);

        assertThat(getState().findAlarm(AlarmCode.REPLY_CONTRADICTS_EVENT, "A")).isNotNull();
        assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.UNCONFIRMED);
    }

    /** The replies still show the first event, and the second one must outlive the gateway that received it. */
    @Test
    void resumedGatewayReplacesItsEventBeforeItTakesOverAgain() throws IOException {
        startGateways("'singleActiveConnection': true");
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        outstation.requestInterceptor = request -> true;
        outstation.setPosition(3, "02");
        runForMs(100);
        gateways.get(first).pause();
        outstation.requestInterceptor = request -> false;
        runForMs(4_000);
        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.CLOSED);
        outstation.active.sendAsdu("0301 0300 0500 030000 00");
        runForMs(500);
        gateways.get(first).resume();
        runForMs(1_000);
        gateways.get(second).kill();
        runForMs(5_000);

        assertThat(getLink().activeGateway()).isEqualTo(first);
        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.INTERMEDIATE);
    }

    private String isolateGatewayAfterEvent(Runnable eventSender) throws IOException {
        startGateways("'singleActiveConnection': true");
        runForMs(3_000);
        String isolated = getLink().activeGateway();
        group.getReplicas().forEach(replica -> world.partition(isolated, replica.getId()));
        outstation.requestInterceptor = request -> true;
        eventSender.run();
        runForMs(100);
        world.partition(isolated, "rtu");
        outstation.requestInterceptor = request -> false;
        runForMs(20_000);
        assertThat(getLink().activeGateway()).isNotNull().isNotEqualTo(isolated);
        return isolated;
    }

    private void reconnectGateway(String gateway) {
        world.healWithBackoff();
        runForMs(40_000);
        assertThat(getLink().gateways()).contains(gateway);
    }
}
