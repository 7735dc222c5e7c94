package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.simulator.rtu.OutstationBehavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned change of the owner keeps the permits, unless a section has changed during it. */
class HandoverSimulationTest extends AbstractOwnerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsThePermitsAndTheReadings(boolean isExclusive) {
        String permitId = issuePermit(isExclusive);
        String stopped = getOwner();

        cluster.stopGateway(stopped, 5_000);
        assertStaysFresh(3_000);

        assertThat(getOwner()).isNotEqualTo(stopped);
        assertThat(dispatchPermit(permitId).outcome()).isEqualTo(Outcome.DISPATCHED);
        cluster.runForMs(1_000);
        assertThat(cluster.field.getDeviceState("A.SPARE").closed()).isTrue();
    }

    /** The previous owner has sent its last record, and the successor has not polled. */
    @ParameterizedTest
    @CsvSource({"false, INTERMEDIATE", "true, INTERMEDIATE", "false, OPEN", "true, OPEN"})
    void changeAndChangeBackBetweenTheOwnersVoidAPermit(boolean isExclusive, Indication passed) {
        String permitId = issuePermit(isExclusive);
        String stopped = getOwner();
        String successor = getStandby();
        cluster.world.setRouteDelay(
                (from, to) -> to.equals(successor) && from.startsWith("r") ? MILLISECONDS.toNanos(200) : 0);
        cluster.stopGateway(stopped, 5_000);
        waitUntil(() -> getOwner().equals(successor));

        cluster.moveDevice(BREAKER, passed);
        cluster.runForMs(5);
        cluster.moveDevice(BREAKER, Indication.CLOSED);
        assertStaysFresh(8_000);

        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        assertThat(dispatchPermit(permitId).reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.SECTION_CHANGED);
    }

    @Test
    void restartedGatewayGetsItsShareBackAfterFiveMinutes() {
        startCluster();
        String preferred = "g2";
        cluster.getGatewayProcess(preferred).kill();
        cluster.runForMs(3_000);
        cluster.startGateway(preferred);
        waitUntil(this::isFresh);

        assertStaysFresh(270_000);
        assertThat(getOwner()).isNotEqualTo(preferred);
        assertStaysFresh(95_000);

        assertThat(getOwner()).isEqualTo(preferred);
    }

    private String issuePermit(boolean isExclusive) {
        startCluster(isExclusive ? OutstationBehavior.STATION_WIDE_CACHE : OutstationBehavior.PULSE_QUALIFIER);
        cluster.runForMs(4_000);
        return submitCommand("A.SPARE", Action.CLOSE, false).permitId();
    }

    private void assertStaysFresh(long durationMs) {
        assertThat(cluster.world.runUntil(() -> !isFresh(), MILLISECONDS.toNanos(durationMs)))
                .as("%s", getLink())
                .isFalse();
    }
}
