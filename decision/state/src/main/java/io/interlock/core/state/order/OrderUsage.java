package io.interlock.core.state.order;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.SwitchingOrder;

/** The size of a set of active orders. {@code characterCount} covers titles, notes and device ids. */
public record OrderUsage(long orderCount, long stepCount, long prerequisiteCount, long characterCount) {
    /** Holds the supply plan of a blackout at 4,800 stations. */
    public static final OrderUsage USER_LIMIT = new OrderUsage(10_000, 50_000, 50_000, 6_000_000);

    /** Exceeds {@link #USER_LIMIT}, so that one user cannot keep the others from storing orders. */
    public static final OrderUsage TOTAL_LIMIT = USER_LIMIT.addUsage(USER_LIMIT, 1);

    static final OrderUsage NONE = new OrderUsage(0, 0, 0, 0);

    public static OrderUsage measureOrder(SwitchingOrder order) {
        long characterCount = order.title().length();
        for (OrderStep step : order.steps()) {
            characterCount += step.device().length()
                    + (step.note() == null ? 0 : step.note().length());
        }
        return new OrderUsage(1, order.stepCount(), order.waitsFor().size(), characterCount);
    }

    /** Returns this usage plus {@code factor} times {@code other}. */
    OrderUsage addUsage(OrderUsage other, int factor) {
        return new OrderUsage(
                orderCount + factor * other.orderCount,
                stepCount + factor * other.stepCount,
                prerequisiteCount + factor * other.prerequisiteCount,
                characterCount + factor * other.characterCount);
    }

    /** Throws {@link RejectedException} if {@code addition} takes this usage of {@code owner} past {@code limit}. */
    public void requireCapacity(OrderUsage addition, OrderUsage limit, String owner) {
        requireCapacity(orderCount, addition.orderCount, limit.orderCount, "orders", owner);
        requireCapacity(stepCount, addition.stepCount, limit.stepCount, "steps", owner);
        requireCapacity(prerequisiteCount, addition.prerequisiteCount, limit.prerequisiteCount, "prerequisites", owner);
        requireCapacity(characterCount, addition.characterCount, limit.characterCount, "characters of text", owner);
    }

    private static void requireCapacity(long count, long addedCount, long limit, String unit, String owner) {
        if (addedCount > 0 && count + addedCount > limit) {
            throw RejectedException.createConflict(
                    "The active orders of %s would come to %d %s; the limit is %d. Complete or cancel some first"
                            .formatted(owner, count + addedCount, unit, limit));
        }
    }
}
