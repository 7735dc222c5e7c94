package io.interlock.workload.operator;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Request;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps permits outstanding that are never dispatched, and replaces those that expire. */
final class HeldPermits {
    /** Permits are requested at a rate that would reach their number in this time without refusals. */
    private static final double RAMP_SECONDS = 10;

    private final OperatorContext context;
    private final int targetCount;
    private final IntSupplier otherPermitCount;
    private final Supplier<@Nullable Procedure> procedures;

    /** Oldest first. */
    private final SequencedSet<HeldPermit> permits = new LinkedHashSet<>();

    private int pendingRequestCount;

    private record HeldPermit(String id, String holder, Procedure procedure) {}

    /**
     * Creates an idle instance.
     *
     * @param otherPermitCount the permits of others that count toward {@code targetCount}
     * @param procedures reserves a procedure, whose first step is requested
     */
    HeldPermits(
            OperatorContext context,
            int targetCount,
            IntSupplier otherPermitCount,
            Supplier<@Nullable Procedure> procedures) {
        this.context = context;
        this.targetCount = targetCount;
        this.otherPermitCount = otherPermitCount;
        this.procedures = procedures;
    }

    void scheduleRequests() {
        if (targetCount > 0) {
            context.scheduleRampedArrivals(Math.max(1, targetCount / RAMP_SECONDS), this::requestPermit);
        }
    }

    /** Cancels the oldest permit if the target is exceeded. */
    void cancelExcessPermit() {
        if (countPermits() > targetCount && !permits.isEmpty()) {
            HeldPermit permit = permits.getFirst();
            removePermit(permit);
            context.scheduler().cancelPermit(permit.holder(), permit.id(), System.nanoTime(), () -> {});
        }
    }

    private void requestPermit(long scheduledTimeNs) {
        Procedure procedure = countPermits() < targetCount ? procedures.get() : null;
        if (procedure == null) {
            return;
        }
        pendingRequestCount++;
        RequestScheduler scheduler = context.scheduler();
        Request command = scheduler.createCommand(procedure.steps().getFirst(), false);
        scheduler.sendRequest(Purpose.HELD_PERMIT, context.drawOperator(), command, scheduledTimeNs, exchange -> {
            pendingRequestCount--;
            String permitId = exchange.findIssuedPermitId();
            if (permitId == null) {
                context.planner().releaseProcedure(procedure);
            } else {
                HeldPermit permit = new HeldPermit(permitId, exchange.user(), procedure);
                permits.add(permit);
                scheduler.scheduleAfter(Permit.LIFETIME_MS, () -> removePermit(permit));
            }
        });
    }

    private void removePermit(HeldPermit permit) {
        if (permits.remove(permit)) {
            context.planner().releaseProcedure(permit.procedure());
        }
    }

    private int countPermits() {
        return permits.size() + pendingRequestCount + otherPermitCount.getAsInt();
    }
}
