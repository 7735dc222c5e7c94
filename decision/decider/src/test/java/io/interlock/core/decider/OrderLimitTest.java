package io.interlock.core.decider;

import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Submission;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.state.log.EntryContent;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The bounds on active orders, and the orders past them that format level 2 may have stored. */
class OrderLimitTest extends AbstractOrderTest {
    private static final OrderStep STEP = new OrderStep("Q1", CLOSE, false, null);

    @Test
    void boundsBlankNotesAndStoresNone() {
        assertThatThrownBy(() -> createOrder("alice", List.of(createNotedStep(" ".repeat(501))), false, List.of()))
                .hasMessageContaining("note has 501 characters");
        assertThat(createOrder("alice", List.of(createNotedStep(" ")), false, List.of())
                        .steps())
                .containsExactly(STEP);
    }

    @Test
    void boundsTheTextOfOneUserAndOfAllUsers() {
        List<OrderStep> steps = Collections.nCopies(1_900, createNotedStep("x".repeat(500)));
        for (String user : List.of("alice", "bob")) {
            IntStream.range(0, 6).forEach(index -> createOrder(user, steps, false, List.of()));
            assertThatThrownBy(() -> createOrder(user, steps, false, List.of()))
                    .hasMessageContainingAll("user '" + user + "'", "characters");
        }
        assertThatThrownBy(() -> createOrder("carol", steps, false, List.of())).hasMessageContaining("all users");
        String first = interlock.getState().getOrders().getOrders().getFirst().id();
        interlock.submitRequest("alice", new OrderRequest.CancelOrder(null, first, null));
        createOrder("carol", steps, false, List.of());
    }

    @Test
    void boundsThePrerequisitesOfOneUser() {
        List<String> ids = IntStream.range(0, 1_000)
                .mapToObj(index -> createOrder(false, List.of(), "Q1"))
                .toList();
        IntStream.range(0, 50).forEach(index -> createOrder(false, ids, "Q2"));
        assertThatThrownBy(() -> createOrder(false, ids, "Q2")).hasMessageContaining("51000 prerequisites");
        createOrder("bob", List.of(STEP), false, ids);

        interlock.changePoint("Q1", PointValue.CLOSED);
        ids.forEach(this::startOrder);
        assertThat(interlock.getState().getOrders().getTotalUsage().prerequisiteCount())
                .isZero();
    }

    @Test
    void boundsTheOrdersThatOneMovementCompletes() {
        IntStream.range(0, 100).forEach(index -> startClosing("Q1"));
        assertThatThrownBy(() -> startClosing("Q2", "Q1"))
                .hasMessageContaining("100 orders in progress on device 'Q1'");
        interlock.changePoint("Q1", PointValue.CLOSED);
        startClosing("Q2", "Q1");
    }

    @Test
    void bringsStoredOrdersWithinTheLimitsAtTheUpgrade() {
        interlock = createInterlock(2);
        List<String> startedIds = IntStream.range(0, 1_000)
                .mapToObj(index -> logUncheckedOrder("started" + index, STEP, List.of(), State.IN_PROGRESS))
                .toList();
        logUncheckedOrder("blank", createNotedStep(" ".repeat(1_000_000)), List.of(), State.READY);
        IntStream.range(0, 102).forEach(index -> logUncheckedOrder("waiting" + index, STEP, startedIds, State.READY));
        logUncheckedOrder("indirect", STEP, List.of("waiting101"), State.READY);
        interlock.reloadFollower();

        interlock.getDecider().decideUpgrade(3);
        assertThat(getOrder("blank").steps()).containsExactly(STEP);
        assertThat(Stream.of("waiting99", "waiting100", "indirect")
                        .map(id -> getOrder(id).state()))
                .containsExactly(State.READY, State.CANCELLED, State.CANCELLED);
        interlock.changePoint("Q1", PointValue.CLOSED);
        assertThat(getOrder("waiting99").waitsFor()).isEmpty();
        assertThat(interlock.getState().getOrders().getTotalUsage().orderCount())
                .isEqualTo(101);
    }

    private static OrderStep createNotedStep(String note) {
        return new OrderStep("Q1", CLOSE, false, note);
    }

    /** Logs the order as a leader without limits would. */
    private String logUncheckedOrder(String id, OrderStep step, List<String> waitsFor, State state) {
        String operator = state == State.READY ? null : "alice";
        SwitchingOrder order = new SwitchingOrder(
                id,
                "test",
                state,
                "alice",
                null,
                operator,
                null,
                0,
                waitsFor,
                0,
                1,
                0,
                List.of(step),
                null,
                null,
                null);
        Submission submission = new Submission("alice", new Request.NoOperation(null));
        interlock.getDecider().decideReport(new EntryContent.Answer(new Receipt(submission, order), null));
        return id;
    }
}
