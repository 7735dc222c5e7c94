package io.interlock.core.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The address that a SCADA uses decides how long the RTU may hold a close, whatever the model says about the breaker. */
class ProxyOperatingTimeTest {
    private static final String BREAKER = "spare";

    private final TestInterlock interlock = new TestInterlock(MovementTest.MODEL);

    @ParameterizedTest
    @CsvSource({"true, DISPATCHED", "false, IN_DOUBT"})
    void waitsForTheSynchronizerOfABreakerWithoutSynchroCheck(
            boolean usesSynchronizeAddress, PermitState expectedState) {
        interlock.changePoint(BREAKER, PointValue.OPEN);
        long deadlineMs = interlock.createWatermark(0).stationClockMs() + 2_000;
        Decision close = (Decision) interlock.submitRequest(
                "alice",
                new Request.ProxyCommand(
                        "execute", BREAKER, Action.CLOSE, usesSynchronizeAddress, true, null, 1, deadlineMs));
        interlock.reportAcknowledgement(close, true, true);
        interlock.advanceTime(590_000);
        interlock.reloadFollower();

        assertThat(close.synchronize()).isFalse();
        assertThat(interlock.getPermitState(close)).isEqualTo(expectedState);
    }
}
