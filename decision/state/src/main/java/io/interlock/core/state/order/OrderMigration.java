package io.interlock.core.state.order;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.state.table.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Brings the orders of format level 2, which bounded neither blank notes nor prerequisites, within {@link OrderUsage}. */
final class OrderMigration {
    private OrderMigration() {}

    /**
     * Removes blank notes, and cancels the newest waiting orders past the limit on prerequisites. None of those has
     * started, and the archive has each as it was written.
     */
    static void migrateTable(OrderTable table, Transaction transaction) {
        long limit = OrderUsage.TOTAL_LIMIT.prerequisiteCount();
        String reason = "At the upgrade, the active orders had more than " + limit + " prerequisites in all.";
        OrderTable migrated = new OrderTable(
                table.getOrders().stream()
                        .filter(order -> !order.state().isActive())
                        .toList(),
                List.of(),
                OrderTable.EVENT_LEVEL);
        Set<String> cancelledIds = new HashSet<>();
        for (SwitchingOrder stored : table.getActiveOrders()) {
            SwitchingOrder order = stored.withSteps(
                    stored.steps().stream().map(OrderStep::withoutBlankNote).toList(), stored.completedStepCount());
            if (migrated.getTotalUsage().prerequisiteCount() + order.waitsFor().size() > limit
                    || order.waitsFor().stream().anyMatch(cancelledIds::contains)) {
                cancelledIds.add(order.id());
                migrated.publishOrder(order.withPrerequisites(List.of()).markCancelled(null, reason), transaction);
            } else {
                migrated.storeOrder(order);
            }
        }
        table.assignFrom(migrated);
    }
}
