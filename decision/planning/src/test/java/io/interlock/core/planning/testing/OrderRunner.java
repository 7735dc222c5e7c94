package io.interlock.core.planning.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyPlan.PlannedOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Runs the orders of a supply plan as 40 operators would: in a random interleaving, each with a command under way. */
public final class OrderRunner {
    private static final int OPERATOR_COUNT = 40;

    private static final class RunningOrder {
        final PlannedOrder order;
        int stepIndex;
        Decision dispatched;

        RunningOrder(PlannedOrder order) {
            this.order = order;
        }
    }

    private OrderRunner() {}

    /** Asserts that no step is refused or causes an accident, although each order obeys only its {@code waitsFor}. */
    public static void runOrders(SimulatedGrid grid, SupplyPlan plan, long seed) {
        Random random = new Random(seed);
        List<PlannedOrder> waiting = new ArrayList<>(plan.orders());
        Collections.shuffle(waiting, random);
        List<RunningOrder> running = new ArrayList<>();
        Set<Integer> completed = new HashSet<>();
        while (completed.size() < plan.orders().size()) {
            waiting.removeIf(order -> running.size() < OPERATOR_COUNT
                    && completed.containsAll(order.waitsFor())
                    && running.add(new RunningOrder(order)));
            assertThat(running).as("orders that can start").isNotEmpty();
            RunningOrder next;
            do {
                next = running.get(random.nextInt(running.size()));
                if (next.dispatched == null) {
                    next.dispatched = grid.dispatchStep(next.order.steps(), next.order.overrides(), next.stepIndex);
                } else {
                    grid.completeCommand(next.dispatched);
                    next.dispatched = null;
                    next.stepIndex++;
                }
            } while (next.stepIndex < next.order.steps().size());
            running.remove(next);
            completed.add(next.order.number());
        }
    }
}
