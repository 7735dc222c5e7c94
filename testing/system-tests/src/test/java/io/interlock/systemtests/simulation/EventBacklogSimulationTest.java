package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trip and reclose on the busbar of a permit, at an RTU whose replies overtake its queued events. */
class EventBacklogSimulationTest extends AbstractOwnerTest {
    /** With a window of 12 frames, it limits the link to 40 frames a second. */
    private static final long ONE_WAY_DELAY_MS = 150;

    @ParameterizedTest
    @ValueSource(ints = {0, 96})
    void changeAndChangeBackVoidAPermit(int earlierEventCount) {
        Decision permit = issuePermit("A.SPARE", Action.CLOSE);
        queueEvents(earlierEventCount);
        tripAndReclose(1);

        assertThat(dispatchPermit(permit, 2_100).reasons())
                .extracting(Reason::code)
                .containsExactly(ReasonCode.SECTION_CHANGED);
    }

    @ParameterizedTest
    @CsvSource({
        "A.SPARE,CLOSE,2500,REFUSED",
        "A.SPARE,CLOSE,1500,DISPATCHED",
        "A.SPARE,CLOSE,15000,DISPATCHED",
        "A.PROBE,OPEN,2500,DISPATCHED"
    })
    void backlogRefusesOnlyAnOldPermitThatIsNoOpening(String device, Action action, long waitMs, Outcome expected) {
        Decision permit = issuePermit(device, action);
        queueEvents(96);

        assertThat(dispatchPermit(permit, waitMs).outcome()).isEqualTo(expected);
    }

    private Decision issuePermit(String device, Action action) {
        startCluster();
        cluster.moveDevice("A.PROBE", Indication.CLOSED);
        cluster.world.setRouteDelay(
                (from, to) -> from.equals("A") || to.equals("A") ? MILLISECONDS.toNanos(ONE_WAY_DELAY_MS) : 0);
        cluster.runForMs(2_000);
        Decision permit = submitCommand(device, action, false);
        assertThat(permit.outcome()).isEqualTo(Outcome.PERMITTED);
        return permit;
    }

    private void queueEvents(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            cluster.moveDevice("A.Q9", index % 2 == 0 ? Indication.INTERMEDIATE : Indication.CLOSED);
            cluster.runForMs(1);
        }
    }

    private Decision dispatchPermit(Decision permit, long waitMs) {
        cluster.runForMs(waitMs);
        assertThat(isFresh()).isTrue();
        return dispatchPermit(permit.permitId());
    }
}
