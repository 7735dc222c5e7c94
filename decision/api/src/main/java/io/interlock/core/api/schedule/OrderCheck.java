package io.interlock.core.api.schedule;

import io.interlock.core.api.Permit;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The remaining steps of an order, checked on the present state.
 *
 * @param report numbered as in the order, without the steps that are done or whose devices will already be in position.
 *     That of a stopped order has only the interrupted step
 * @param unauthorizedSteps the numbers of the remaining steps for which the requesting user lacks authority
 * @param permit the order's own outstanding permit. Unless it is in doubt, the report assumes that its step completes
 * @param approvalDefect why the approval no longer counts, so that another operator must approve the order
 * @param sideEffects those of the checked steps; empty once the order has started with a valid approval or without one
 */
public record OrderCheck(
        SwitchingOrder order,
        ScheduleReport report,
        List<Integer> unauthorizedSteps,
        @Nullable Permit permit,
        @Nullable String approvalDefect,
        @SinceLevel(3) List<PlanNote> sideEffects) {}
