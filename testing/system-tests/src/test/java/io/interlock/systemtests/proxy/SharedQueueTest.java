package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outstation gives each event to any one started connection, so only that of the owner may be started. */
class SharedQueueTest extends AbstractOutstationTest {
    /** Its replies contradict both events. */
    @ParameterizedTest
    @ValueSource(longs = {0, 5_000, 16_000})
    void standbyWithoutALeaderTakesNoEvent(long isolationMs) throws IOException {
        outstation.evictsConnections = false;
        startupDelayMs = 17_000;
        startGateways("'eventQueue': 'shared'");
        String owner = getLink().activeGateway();
        String standby = getStandbyGateway();
        group.getReplicas().forEach(replica -> world.partition(standby, replica.getId()));
        outstation.findSession(standby).connection.close("test");
        runForMs(isolationMs);

        outstation.active.sendAsdu("0301 0300 0500 010000 02");
        runForMs(3_000);
        outstation.active.sendAsdu("0301 0300 0500 030000 02");
        runForMs(1_500);

        assertThat(outstation.starts).containsExactly(owner);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("SPARE").reading()).isEqualTo(Reading.UNCONFIRMED);
        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.UNCONFIRMED);
    }
}
