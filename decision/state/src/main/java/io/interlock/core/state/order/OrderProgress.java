package io.interlock.core.state.order;

import static io.interlock.core.kernel.network.Feature.NONE;

import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.model.Action;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The steps of one started order while an entry changes them. {@code indices} are always those of its steps on one device. */
final class OrderProgress {
    private static final int NONE = -1;

    private final OrderContext state;
    private final SwitchingOrder order;
    private final boolean isAtCircuitTripLevel;
    private final boolean isAtLateEvidenceLevel;
    private final long wallTimeMs;
    private List<OrderStep> steps;
    private boolean isChanged;
    private int nextIndex;

    OrderProgress(OrderContext state, SwitchingOrder order, int formatLevel, long wallTimeMs) {
        this.state = state;
        this.order = order;
        isAtCircuitTripLevel = formatLevel >= OrderTable.CIRCUIT_TRIP_LEVEL;
        isAtLateEvidenceLevel = formatLevel >= OrderTable.LATE_EVIDENCE_LEVEL;
        this.wallTimeMs = wallTimeMs;
        steps = order.steps();
        nextIndex = order.completedStepCount();
    }

    void applyMovement(Movement movement, IntList indices) {
        int pendingIndex = findFirstPending(indices);
        int doneIndex = findLastDone(indices);
        boolean isTrip = OrderRules.isTrip(state, movement);
        boolean isTarget = pendingIndex != NONE && steps.get(pendingIndex).action() == movement.action();
        boolean undoesStep = doneIndex != NONE && steps.get(doneIndex).action() != movement.action();
        if (isTarget && (!undoesStep || (pendingIndex == nextIndex && !isTrip))) {
            completeStep(
                    pendingIndex,
                    new OrderStep.Completion(movement.wallTimeMs(), true, movement.user(), pendingIndex > nextIndex));
            // The step's own command was dispatched before the interruption, so it is no response to it.
            if (!isAtCircuitTripLevel
                    || !Objects.equals(
                            movement.permitId(), steps.get(pendingIndex).permitId())) {
                resolveStep(pendingIndex, movement.user());
            }
        } else if (undoesStep && doneIndex < nextIndex) {
            applyDeparture(doneIndex, movement);
        } else if (undoesStep) {
            // It was done out of turn, and its turn is still to come.
            setStep(doneIndex, steps.get(doneIndex).withCompletion(null));
            if (isTrip) {
                applyDeparture(doneIndex, movement);
            }
        } else if (doneIndex != NONE) {
            resolveStep(doneIndex, movement.user());
        } else if (isTrip) {
            applyDeparture(pendingIndex, movement);
        }
        if (isAtCircuitTripLevel
                && isTrip
                && indices.intStream().noneMatch(index -> steps.get(index).hasUnresolvedInterruption())) {
            findPendingClose(indices)
                    .ifPresent(index -> interruptStep(index, OrderRules.describeDeparture(state, movement)));
        }
    }

    /** Returns whether {@code step} is a close that was dispatched or has moved. An upstream trip interrupts no other step. */
    static boolean isAttemptedClose(OrderStep step) {
        return step.action() == Action.CLOSE
                && (step.permitId() != null
                        || (step.completion() != null && step.completion().moved()));
    }

    /** Returns whether this entry has changed the steps, and one of them {@link #isAttemptedClose}. */
    boolean hasUnstoredAttemptedClose() {
        return isChanged && steps.stream().anyMatch(OrderProgress::isAttemptedClose);
    }

    /** Interrupts the close of a device that {@code trip} has disconnected. The report of that close may still be due. A trip that {@code isLate}, from an earlier entry, does not repeat its interruption or replace a newer one. */
    void applyUpstreamTrip(Movement trip, boolean isLate, IntList indices) {
        int pendingIndex = findFirstPending(indices);
        String permitId = pendingIndex == NONE ? null : steps.get(pendingIndex).permitId();
        int index = permitId != null && state.findOutstandingPermit(permitId) != null
                ? pendingIndex
                : findLastDone(indices);
        if (index == NONE) {
            return;
        }
        OrderStep step = steps.get(index);
        OrderStep.Interruption previous = step.interruption();
        boolean isKnown =
                isLate && previous != null && previous.needsResume() && previous.wallTimeMs() >= trip.wallTimeMs();
        if (!isKnown
                && step.action() == Action.CLOSE
                && (step.completion() == null || step.completion().moved())) {
            String message =
                    OrderRules.describeDeparture(state, trip).message() + " This step may have closed onto a fault.";
            replaceInterruption(
                    index, trip, new OrderStep.Interruption(trip.wallTimeMs(), message, null, /* needsResume= */ true));
        }
    }

    /** Applies each last movement that undid a completed step below {@link OrderTable#EVENT_LEVEL}, where none was tracked. */
    void applyMissedDepartures() {
        for (OrderStep step : OrderRules.markDepartures(state, order).steps()) {
            if (step.hasUnresolvedInterruption()) {
                applyMovement(
                        Objects.requireNonNull(state.findLastMovement(OrderRules.findSwitch(state, step.device()))),
                        Objects.requireNonNull(
                                state.getOrders().getStepIndices(step.device()).get(order.id())));
            }
        }
    }

    /** Interrupts the pending close of a device if {@code withdrawal} is not null, and otherwise resolves it. */
    void applyRelease(String user, @Nullable String withdrawal, IntList indices) {
        findPendingClose(indices).ifPresent(index -> {
            if (withdrawal == null) {
                resolveStep(index, user);
            } else {
                interruptStep(index, new OrderStep.Interruption(wallTimeMs, withdrawal, null));
            }
        });
    }

    void applyDispatch(int index, String permitId) {
        setStep(index, steps.get(index).withPermitId(permitId));
    }

    /** An opening at a stale station completes without a movement if its device was already open. */
    void applyCompletion(int index) {
        if (index == nextIndex) {
            completeStep(index, OrderRules.createCompletion(state, order, steps.get(index), wallTimeMs));
        }
    }

    void resolveAllSteps(String user) {
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index).hasUnresolvedInterruption()) {
                setStep(index, steps.get(index).markResolved(user));
            }
        }
    }

    /** Completes the next steps whose devices are at rest in their target position, and returns the order, or null if it is unchanged. */
    @Nullable
    SwitchingOrder finishOrder() {
        while (nextIndex < steps.size() && OrderRules.isDone(state, steps.get(nextIndex))) {
            completeStep(nextIndex, OrderRules.createCompletion(state, order, steps.get(nextIndex), wallTimeMs));
        }
        return isChanged ? order.withStopReason(findStopReason()).withSteps(List.copyOf(steps), nextIndex) : null;
    }

    private @Nullable String findStopReason() {
        for (int index = 0; index < steps.size(); index++) {
            OrderStep.Interruption interruption = steps.get(index).interruption();
            if (interruption != null && interruption.resolvedBy() == null) {
                return "Step " + (index + 1) + ": " + interruption.message();
            }
        }
        return null;
    }

    private void completeStep(int index, OrderStep.Completion completion) {
        OrderStep step = steps.get(index);
        setStep(index, step.withCompletion(completion));
        if (completion.moved()) {
            OrderTable table = state.getOrders();
            SwitchMark mark = table.getMark(step.device());
            // An order that has returned a switch to where it found it leaves nothing to undo.
            boolean isReturned = isAtLateEvidenceLevel
                    && mark.approvedMove() != null
                    && mark.approvedMove().orderId().equals(order.id())
                    && mark.approvedMove().action() != step.action();
            table.storeMark(mark.withApprovedMove(
                    order.approver() == null || isReturned
                            ? null
                            : new SwitchMark.ApprovedMove(order.id(), step.action())));
        }
        while (nextIndex < steps.size() && steps.get(nextIndex).completion() != null) {
            nextIndex++;
        }
    }

    private void applyDeparture(int index, Movement movement) {
        OrderStep.Interruption departure = OrderRules.describeDeparture(state, movement);
        if (isAtCircuitTripLevel && OrderRules.isTrip(state, movement)) {
            replaceInterruption(index, movement, departure);
        } else {
            interruptStep(index, departure);
        }
    }

    /**
     * A trip replaces an unresolved interruption, so that a request to resume must have seen it. It inherits needsResume. A
     * repeated trip changes only the time, which emits no event. At format level 4, it does so only if the breaker's previous
     * movement was archived.
     */
    private void replaceInterruption(int index, Movement movement, OrderStep.Interruption trip) {
        OrderStep step = steps.get(index);
        OrderStep.Interruption previous = step.hasUnresolvedInterruption() ? step.interruption() : null;
        if (previous == null
                || !previous.message().equals(trip.message())
                || ((isAtLateEvidenceLevel || movement.omittedCount() == 0)
                        && previous.wallTimeMs() != trip.wallTimeMs())) {
            boolean needsResume = trip.needsResume() || (previous != null && previous.needsResume());
            setStep(
                    index,
                    step.withInterruption(
                            new OrderStep.Interruption(trip.wallTimeMs(), trip.message(), null, needsResume)));
        }
    }

    /** Keeps the first of several causes, so that a chattering contact emits one event. */
    private void interruptStep(int index, OrderStep.Interruption interruption) {
        if (!steps.get(index).hasUnresolvedInterruption()) {
            setStep(index, steps.get(index).withInterruption(interruption));
        }
    }

    /** Does nothing without a {@code user}: an auto-reclose does not continue an order. */
    private void resolveStep(int index, @Nullable String user) {
        OrderStep.Interruption interruption = steps.get(index).interruption();
        if (user != null && interruption != null && interruption.resolvedBy() == null && !interruption.needsResume()) {
            setStep(index, steps.get(index).markResolved(user));
        }
    }

    private void setStep(int index, OrderStep step) {
        if (!isChanged) {
            steps = new ArrayList<>(steps);
            isChanged = true;
        }
        steps.set(index, step);
    }

    private OptionalInt findPendingClose(IntList indices) {
        return indices.intStream()
                .filter(index -> steps.get(index).completion() == null
                        && steps.get(index).action() == Action.CLOSE)
                .findFirst();
    }

    private int findFirstPending(IntList indices) {
        int doneCount = countDone(indices);
        return doneCount == indices.size() ? NONE : indices.getInt(doneCount);
    }

    private int findLastDone(IntList indices) {
        int doneCount = countDone(indices);
        return doneCount == 0 ? NONE : indices.getInt(doneCount - 1);
    }

    /** The steps on one device complete in their sequence. */
    private int countDone(IntList indices) {
        int count = 0;
        while (count < indices.size() && steps.get(indices.getInt(count)).completion() != null) {
            count++;
        }
        return count;
    }
}
