package io.interlock.systemtests.proxy;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;

/** Both gateways poll the outstation, which sends its events to the followed one. */
abstract class AbstractPollingTest extends AbstractOutstationTest {
    String followed = "";
    String standby = "";

    @BeforeEach
    void startPollingGateways() throws IOException {
        outstation.evictsConnections = false;
        startGateways("'eventQueue': 'perConnection'");
        runForMs(3_000);
        followed = getLink().activeGateway();
        standby = getStandbyGateway();
        outstation.active = outstation.findSession(followed);
    }
}
