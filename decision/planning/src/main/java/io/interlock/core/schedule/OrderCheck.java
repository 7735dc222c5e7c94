package io.interlock.core.schedule;

import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.User;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.OrderDecider;
import io.interlock.core.state.OrderTable;
import java.util.List;

/**
 * The remaining steps of an order, checked on the present state.
 *
 * @param report numbered as in the order, without the steps whose devices will already be in position
 * @param unauthorizedSteps the numbers of the remaining steps for which the requesting user lacks authority
 */
public record OrderCheck(SwitchingOrder order, ScheduleReport report, List<Integer> unauthorizedSteps) {
    public static OrderCheck checkOrder(InterlockState state, SwitchingOrder order, User user) {
        int nextIndex = OrderTable.findNextStep(state, order);
        return new OrderCheck(
                order,
                nextIndex == order.stepCount()
                        ? new ScheduleReport(state.getVersion(), true, true, null, List.of())
                        : ScheduleChecker.checkRemainingSteps(state, Schedule.of(order.steps()), nextIndex),
                OrderDecider.findUnauthorizedSteps(state.getModel(), order, nextIndex, user));
    }
}
