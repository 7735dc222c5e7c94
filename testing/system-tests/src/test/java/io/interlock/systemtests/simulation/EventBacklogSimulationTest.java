package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import org.junit.jupiter.api.Test;

/** A trip and reclose on the busbar of a permit, at an RTU whose replies overtake its queued events. */
class EventBacklogSimulationTest extends AbstractOwnerTest {
    /** With a window of 12 frames, it limits the link to 40 frames a second. */
    private static final long ONE_WAY_DELAY_MS = 150;

    @Test
    void changeAndChangeBackVoidAPermit() {
        assertThat(dispatchAfterTripAndReclose(0)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void changeAndChangeBackBehindQueuedEventsVoidAPermit() {
        Outcome outcome = dispatchAfterTripAndReclose(96);

        KnownBugs.expectFailure(
                "starved-section-change", () -> assertThat(outcome).isEqualTo(Outcome.REFUSED));
    }

    private Outcome dispatchAfterTripAndReclose(int earlierEventCount) {
        startCluster();
        cluster.world.setRouteDelay(
                (from, to) -> from.equals("A") || to.equals("A") ? MILLISECONDS.toNanos(ONE_WAY_DELAY_MS) : 0);
        cluster.runForMs(2_000);
        Decision permit = submitCommand("A.SPARE", Action.CLOSE, false);
        assertThat(permit.outcome()).isEqualTo(Outcome.PERMITTED);
        for (int index = 0; index < earlierEventCount; index++) {
            cluster.moveDevice("A.Q9", index % 2 == 0 ? Indication.INTERMEDIATE : Indication.CLOSED);
            cluster.runForMs(1);
        }
        tripAndReclose(1);
        cluster.runForMs(2_100);
        assertThat(isFresh()).isTrue();

        Submission dispatch = new Submission("alice", new Request.Dispatch("dispatch", permit.permitId()));
        return ((Decision) cluster.group.awaitResult(
                        cluster.group.getLeader().getService().submitRequest(dispatch)))
                .outcome();
    }
}
