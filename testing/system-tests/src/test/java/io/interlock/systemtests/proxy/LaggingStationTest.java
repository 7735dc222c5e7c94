package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** FEEDER opens without a command while an opening of SPARE has not moved that breaker. Only a new movement makes both addresses suspect. */
class LaggingStationTest extends AbstractProxyTest {
    @BeforeEach
    void closeSpare() throws IOException {
        startGateways(PROXY + ", 'directExecute': true");
        gateways.get(getStandbyGateway()).kill();
        outstation.setPosition(1, "02");
        runForMs(20_000);
    }

    /** A trip can precede the command by the station's lag, unless the confirmation of the command arrives first. */
    @ParameterizedTest
    @CsvSource({"4000, false, false", "4000, true, true", "0, false, true"})
    void tripFromBeforeACommandMakesNoAddressSuspect(long lagMs, boolean isConfirmed, boolean isSuspected) {
        world.setRouteDelay((from, to) -> from.equals("rtu") ? MILLISECONDS.toNanos(lagMs) : 0);
        outstation.requestInterceptor = request -> {
            if (request.startsWith("3b") && isConfirmed) {
                outstation.active.sendAsdu(request.substring(0, 4) + CONFIRMED + request.substring(6));
            }
            if (request.startsWith("3b") && isSuspected) {
                outstation.setPosition(2, "01");
            }
            return request.startsWith("3b");
        };
        if (!isSuspected) {
            outstation.setPosition(2, "01");
        }
        runForMs(3_000);

        openSpare();
        runForMs(6_000);

        assertThat(getState().findAlarm(AlarmCode.TRIP, "A")).isNotNull();
        assertThat(getState().findAlarm(AlarmCode.WRONG_DEVICE_MOVED, "A") != null)
                .isEqualTo(isSuspected);
    }

    /** A new connection gets the untagged events of an earlier close and of the trip again. */
    @Test
    void repeatedEventsMakeNoAddressSuspect() {
        outstation.setPosition(2, "01");
        runForMs(1_000);
        outstation.requestInterceptor = request -> true;
        LinkEnd previous = outstation.active;
        previous.connection.close("test");
        group.waitUntil("a new connection", () -> !outstation.active.equals(previous));
        runForMs(50);
        outstation.active.sendAsdu("0301 0300 0500 020000 02");
        runForMs(50);
        openSpare();
        runForMs(50);
        outstation.active.sendAsdu("0301 0300 0500 020000 01");
        runForMs(1_000);

        assertThat(log.listChanges(Movement.class)).hasSize(4);
        assertThat(getState().findAlarm(AlarmCode.WRONG_DEVICE_MOVED, "A")).isNull();
    }

    private void openSpare() {
        Decision opening =
                (Decision) submitRequest("alice", new Request.Command("open", "SPARE", Action.OPEN, false, null, true));
        assertThat(opening.outcome()).as("%s", opening.reasons()).isEqualTo(Outcome.DISPATCHED);
    }
}
