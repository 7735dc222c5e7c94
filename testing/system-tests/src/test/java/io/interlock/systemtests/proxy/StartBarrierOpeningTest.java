package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The standby takes over an RTU with a round trip of 200 ms and 15 events a second, so that the line never becomes idle. */
class StartBarrierOpeningTest extends AbstractProxyTest {
    @BeforeEach
    void startTakeover() throws IOException {
        startGateways(PROXY);
        outstation.setPosition(1, "02");
        world.setRouteDelay((from, to) -> from.equals("rtu") || to.equals("rtu") ? MILLISECONDS.toNanos(100) : 0);
        rtuProcess.schedulePeriodically(MILLISECONDS.toNanos(66), () -> {
            if (!outstation.active.isClosed && outstation.active.isStarted()) {
                outstation.active.sendAsdu("0b01 0300 0500 640000 010000");
            }
        });
        runForMs(2_000);
        String standby = getStandbyGateway();
        gateways.get(getLink().activeGateway()).kill();
        group.waitUntil(
                "STARTDT from the standby", () -> outstation.starts.getLast().equals(standby));
    }

    @Test
    void openingIsDispatchedWhileTheStartBarrierWaits() {
        runForMs(500);
        assertThat(outstation.active.isStarted()).isTrue();

        Decision opening = openBreaker();

        assertThat(opening.outcome()).isEqualTo(Outcome.DISPATCHED);
        runForMs(1_000);
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void openingIsDispatchedAfterTheStartBarrier() {
        runForMs(3_000);

        Decision opening = openBreaker();

        assertThat(opening.outcome()).as("%s", opening.reasons()).isEqualTo(Outcome.DISPATCHED);
    }

    private Decision openBreaker() {
        return (Decision) submitRequest("alice", new Request.Command("open", "SPARE", Action.OPEN, false, null, true));
    }
}
