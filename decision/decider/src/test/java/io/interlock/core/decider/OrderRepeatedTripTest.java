package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G - a -(T0)- bus -(F0)- load, and the unconnected breaker X0 */
class OrderRepeatedTripTest extends AbstractOrderTest {
    private final String orderId;

    OrderRepeatedTripTest() {
        interlock = new TestInterlock(new TestNetworkBuilder()
                .addSource("G", "a")
                .addBreaker("T0", "a", "bus", Position.CLOSED)
                .addBreaker("F0", "bus", "load", Position.OPEN)
                .addLoad("D", "load")
                .addBreaker("X0", "x1", "x2", Position.OPEN)
                .buildDefinition());
        interlock.connectStations();
        orderId = startClosing("F0", "X0");
        runStep("alice", createStep(orderId, "F0", Action.CLOSE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"F0", "T0"})
    void rejectsAResumptionThatHasNotSeenTheRepeatedTrip(String breaker) {
        interlock.changePoint(breaker, PointValue.OPEN);
        var seenKey = new Request.OrderRequest.InterruptionKey(1, getInterruptionTimeMs());

        repeatTrip(breaker);

        assertRejected(
                "alice",
                new Request.OrderRequest.ResumeOrder(null, orderId, "fault cleared", List.of(seenKey)),
                breaker + " at A tripped");
    }

    @Test
    void emitsNoOrderEventForTheRepeatedTripsOfAChatteringBreaker() {
        interlock.changePoint("F0", PointValue.OPEN);

        long previousCount = countOrderEvents();

        IntStream.range(0, 100).forEach(index -> repeatTrip("F0"));

        assertThat(countOrderEvents()).isPositive().isEqualTo(previousCount);
    }

    @Test
    void rejectsAResumptionThatHasNotSeenATripBeyondTheRateLimit() {
        interlock.changePoint("F0", PointValue.OPEN);
        IntStream.range(0, 30).forEach(index -> repeatTrip("F0"));
        var seenKey = new Request.OrderRequest.InterruptionKey(1, getInterruptionTimeMs());
        var resumption = new Request.OrderRequest.ResumeOrder(null, orderId, "fault cleared", List.of(seenKey));

        repeatTrip("F0");

        assertRejected("alice", resumption, "F0 at A tripped");
        var currentKey = new Request.OrderRequest.InterruptionKey(1, getInterruptionTimeMs());
        interlock.submitRequest(
                "alice", new Request.OrderRequest.ResumeOrder(null, orderId, "contact fixed", List.of(currentKey)));
        assertThat(getOrder(orderId).stopReason()).isNull();
    }

    private long countOrderEvents() {
        return StateFixtures.listEvents(interlock, SwitchingOrder.class).size();
    }

    private void repeatTrip(String breaker) {
        interlock.advanceTime(100);
        interlock.changePoint(breaker, PointValue.CLOSED);
        interlock.changePoint(breaker, PointValue.OPEN);
    }

    private long getInterruptionTimeMs() {
        return getOrder(orderId).steps().getFirst().interruption().wallTimeMs();
    }
}
