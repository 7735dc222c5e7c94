package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The breaker Q1 has tripped and is released, and an order has yet to close it. The standby g2 then reports it in travel. */
class InterimReportTest extends AbstractOrderTest {
    private static final long FIRST_EPOCH = 100;
    private static final long SECOND_EPOCH = 200;

    private String orderId;

    @BeforeEach
    void logInterimReport() {
        interlock = new TestInterlock(
                new TestNetworkBuilder()
                        .addBreaker("Q1", "a1", "a2", Position.CLOSED)
                        .buildDefinition(),
                RuleModes.DEFAULTS);
        StationSetup setup = new StationSetup("A", false, false, null, Map.of("Q1", 1L));
        for (String gateway : List.of("g1", "g2")) {
            interlock.getDecider().decideReport(new EntryContent.Setups(gateway, List.of(setup), List.of()));
        }
        sendReport("g1", true, createReport(FIRST_EPOCH, 0, PointValue.CLOSED, 0));
        sendReport("g2", false, createReport(SECOND_EPOCH, 0, PointValue.CLOSED, 0));
        interlock.advanceSilently(500);
        sendReport("g1", true, createReport(FIRST_EPOCH, 0, null, 400, PointValue.OPEN));
        sendReport("g2", false, createReport(SECOND_EPOCH, 0, null, 400, PointValue.OPEN));
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("Q1"), false, null, "patrolled"));
        orderId = startClosing("Q1");
        interlock.disconnectStation("g1", "A");

        interlock.advanceSilently(100);
        sendReport("g2", true, createReport(SECOND_EPOCH, 1, null, 300, PointValue.INTERMEDIATE));
        sendReport("g2", true, createReport(SECOND_EPOCH, 2, PointValue.INTERMEDIATE, 200));

        assertThat(interlock.getReading("Q1")).isEqualTo(Reading.INTERMEDIATE);
        assertThat(interlock.getState().getTables().stations().getStream(0).hasEpoch(~SECOND_EPOCH))
                .isTrue();
        interlock.advanceSilently(100);
    }

    @Test
    void endsTheReleaseEvenIfTheBreakerReturnsWithoutClosing() {
        assertThat(interlock.getState().findOpenSwitch(0).releasedBy()).isNull();
        finishTakeover(PointValue.OPEN);

        assertThat(interlock.getState().findOpenSwitch(0).isUnreleasedTrip()).isTrue();
        assertThat(getOrder(orderId).completedStepCount()).isZero();
        assertThat(StateFixtures.listMovements(interlock)).containsExactly(Action.OPEN);
        assertThat(getOrder(orderId).stopReason()).isNull();
        Request.Command step = createStep(orderId, "Q1", Action.CLOSE);
        assertRejected("alice", step, "release");
        assertThat(interlock.getFieldCommands()).isEmpty();
    }

    @Test
    void endsTheReleaseIfTheBreakerClosesAndTripsBeforeTheTakeover() {
        finishTakeover(PointValue.CLOSED, PointValue.OPEN);

        assertThat(interlock.getState().findOpenSwitch(0).isUnreleasedTrip()).isTrue();
        assertThat(StateFixtures.listMovements(interlock)).containsExactly(Action.OPEN, Action.CLOSE, Action.OPEN);
        assertThat(getOrder(orderId).stopReason()).contains("Q1 at A tripped");
    }

    private void finishTakeover(PointValue... values) {
        sendReport("g2", true, createReport(SECOND_EPOCH, 2, null, 300, values));
        sendReport("g2", true, createReport(SECOND_EPOCH, 2 + values.length, PointValue.OPEN, 0));
        assertThat(interlock.getReading("Q1")).isEqualTo(Reading.OPEN);
    }

    private StationReport createReport(
            long epoch, long fromSequence, @Nullable PointValue snapshotValue, long pollAgeMs, PointValue... values) {
        return new StationReport(
                "A",
                epoch,
                fromSequence,
                fromSequence + values.length,
                snapshotValue == null
                        ? null
                        : new StationReport.Snapshot(List.of(new PointReading("Q1", snapshotValue)), 1, List.of()),
                IntStream.range(0, values.length)
                        .mapToObj(index -> new PointChange(fromSequence + index + 1, "Q1", values[index]))
                        .toList(),
                List.of(),
                interlock.createWatermark(pollAgeMs));
    }

    private void sendReport(String gateway, boolean isFollowed, StationReport report) {
        interlock
                .getDecider()
                .decideTelemetry(new TelemetryBatch(
                        gateway,
                        isFollowed ? List.of(report) : List.of(),
                        List.of("A"),
                        List.of(),
                        false,
                        isFollowed ? Set.of("A") : Set.of(),
                        isFollowed ? List.of() : List.of(report)));
    }
}
