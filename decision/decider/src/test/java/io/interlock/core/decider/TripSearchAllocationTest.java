package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.testing.KnownBugs;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/**
 * The work that the state thread does for a trip in the first reports of a resumed gateway, while station B is still stale.
 * The order's breakers X0 and X1 are unconnected.
 *
 * <pre>
 * load -(F0)- bus ==== L ==== n0 -(B0)- n1 -(B1)- ... G
 * </pre>
 */
class TripSearchAllocationTest extends AbstractOrderTest {
    private static final int STALE_BREAKER_COUNT = 4_000;

    /** A search of station B stores at least an int for each node in its queue and in its result. */
    private static final long MAX_EXTRA_BYTES = 2L * Integer.BYTES * STALE_BREAKER_COUNT;

    TripSearchAllocationTest() {
        TestNetworkBuilder builder = new TestNetworkBuilder()
                .selectStation("A")
                .addBreaker("X0", "x0", "x1", Position.OPEN)
                .addBreaker("X1", "x2", "x3", Position.OPEN)
                .addBreaker("F0", "load", "bus", Position.CLOSED)
                .selectStation("B");
        for (int index = 0; index < STALE_BREAKER_COUNT; index++) {
            builder.addBreaker("B" + index, "n" + index, "n" + (index + 1), Position.CLOSED);
        }
        interlock = new TestInterlock(builder.addLine("L", "bus", "n0")
                .addSource("G", "n" + STALE_BREAKER_COUNT)
                .buildDefinition());
        interlock.connectStations();
        interlock.advanceTime(3_000, "B");
    }

    @Test
    void searchesNoStaleStationWhileNoOrderHasAttemptedAClose() {
        String endedId = startClosing("X0");
        runStep("alice", createStep(endedId, "X0", Action.CLOSE));
        long baselineBytes = measureTripBytes();
        startClosing("X1");

        assertThat(measureTripBytes() - baselineBytes).isLessThan(MAX_EXTRA_BYTES);
    }

    @Test
    void searchesAllStaleStationsAfterAnUnrelatedCloseOfAnOrder() {
        long baselineBytes = measureTripBytes();
        String id = startClosing("X0", "X1");
        runStep("alice", createStep(id, "X0", Action.CLOSE));
        long extraBytes = measureTripBytes() - baselineBytes;

        assertThat(getOrder(id).stopReason()).isNull();
        KnownBugs.expectFailure("known bug 17", () -> assertThat(extraBytes).isLessThan(MAX_EXTRA_BYTES));
    }

    /** Trips and recloses F0. The leader has applied the entry before the measurement, so that it loads no class. */
    private long measureTripBytes() {
        InterlockState predecessor = interlock.getState().copy();
        interlock.changePoint("F0", PointValue.OPEN);
        LogEntry entry = interlock.getLastEntry();
        interlock.changePoint("F0", PointValue.CLOSED);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        Effects effects = predecessor.applyEntry(entry, entry.term());
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(effects.applied()).isTrue();
        return allocatedBytes;
    }
}
