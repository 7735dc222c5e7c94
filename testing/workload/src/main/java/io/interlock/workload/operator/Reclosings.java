package io.interlock.workload.operator;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Request;
import io.interlock.workload.operator.Procedure.Step;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Requests permits to close tripped breakers, and cancels each one late. The dead area therefore stays dead, while the
 * outstanding permits around it could join it to every live island.
 */
final class Reclosings {
    /** Permits are kept for as long as leaves the other breakers free for new requests. */
    private static final double MAX_PERMITTED_FRACTION = 0.9;

    private static final long MAX_PERMIT_AGE_MS = Permit.LIFETIME_MS - 5000;

    private final OperatorContext context;
    private final double ratePerSecond;
    private final List<Step> freeSteps;
    private final long permitAgeMs;

    Reclosings(OperatorContext context, List<Step> closings, double ratePerSecond) {
        this.context = context;
        this.ratePerSecond = ratePerSecond;
        freeSteps = new ArrayList<>(closings);
        permitAgeMs = Math.min(
                MAX_PERMIT_AGE_MS, Math.round(1000 * MAX_PERMITTED_FRACTION * closings.size() / ratePerSecond));
    }

    void scheduleRequests() {
        context.scheduleRampedArrivals(ratePerSecond, this::requestPermit);
    }

    private void requestPermit(long scheduledTimeNs) {
        if (freeSteps.isEmpty()) {
            return;
        }
        Collections.swap(freeSteps, context.random().nextInt(freeSteps.size()), freeSteps.size() - 1);
        Step step = freeSteps.removeLast();
        RequestScheduler scheduler = context.scheduler();
        Request command = scheduler.createCommand(step, false);
        scheduler.sendRequest(Purpose.RECLOSING, context.drawOperator(), command, scheduledTimeNs, exchange -> {
            if (!scheduler.cancelIssuedPermit(Purpose.CANCELLATION, exchange, permitAgeMs, () -> freeSteps.add(step))) {
                freeSteps.add(step);
            }
        });
    }
}
