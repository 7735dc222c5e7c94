package io.interlock.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Station A ignores its fourth select. */
class IgnoredSelectSimulationTest extends AbstractOwnerTest {
    private static final String COMMANDED_BREAKER = "A.SPARE";

    @Test
    void tripAfterAnIgnoredSelectBlocksNoOpening() {
        startCluster(OutstationBehavior.IGNORED_SELECTS);
        waitUntil(this::isFresh);
        for (Action action : List.of(Action.CLOSE, Action.OPEN, Action.CLOSE, Action.OPEN)) {
            assertThat(submitCommand(COMMANDED_BREAKER, action, true).outcome()).isEqualTo(Outcome.DISPATCHED);
            cluster.runForMs(8_000);
        }
        assertThat(getReading(COMMANDED_BREAKER)).isEqualTo(Reading.CLOSED);

        tripAndReclose(1_000);
        cluster.runForMs(120_000);

        assertThat(getReading(BREAKER)).isEqualTo(Reading.CLOSED);
        List<Reason> reasons = submitCommand(BREAKER, Action.OPEN, false).reasons();
        KnownBugs.expectFailure(
                "trip-after-ignored-select",
                () -> assertThat(reasons).map(Reason::code).doesNotContain(ReasonCode.ADDRESS_UNVERIFIED));
    }
}
