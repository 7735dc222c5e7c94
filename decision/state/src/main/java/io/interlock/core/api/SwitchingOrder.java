package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored schedule with its progress. It reserves nothing: each step is checked like any other command.
 *
 * @param operator the user who runs it; null before the start
 * @param cancelledBy the user who cancelled it, or an order for which it waited
 * @param waitsFor the ids of the orders that must still complete before the start
 * @param startVersion the network version of the start, or 0
 * @param steps empty in lists, and in the events of an active order after its first
 */
@SinceLevel(2)
public record SwitchingOrder(
        String id,
        String title,
        State state,
        String author,
        @Nullable String approver,
        @Nullable String operator,
        @Nullable String cancelledBy,
        long createdAtWallTimeMs,
        List<String> waitsFor,
        long startVersion,
        int stepCount,
        int completedStepCount,
        List<OrderStep> steps)
        implements Resource {
    public static final int MAX_STEP_COUNT = 2_000;

    /** The life cycle of an order. */
    public enum State {
        AWAITING_APPROVAL,
        READY,
        IN_PROGRESS,
        COMPLETED,
        CANCELLED;

        public boolean isActive() {
            return this != COMPLETED && this != CANCELLED;
        }
    }

    public List<OrderStep> listRemainingSteps() {
        return steps.subList(completedStepCount, stepCount);
    }

    public SwitchingOrder withApprover(String user) {
        return new SwitchingOrder(
                id,
                title,
                State.READY,
                author,
                user,
                operator,
                cancelledBy,
                createdAtWallTimeMs,
                waitsFor,
                startVersion,
                stepCount,
                completedStepCount,
                steps);
    }

    public SwitchingOrder withOperator(String user, long newStartVersion) {
        return new SwitchingOrder(
                id,
                title,
                State.IN_PROGRESS,
                author,
                approver,
                user,
                cancelledBy,
                createdAtWallTimeMs,
                waitsFor,
                newStartVersion,
                stepCount,
                completedStepCount,
                steps);
    }

    public SwitchingOrder markCancelled(@Nullable String user) {
        return new SwitchingOrder(
                id,
                title,
                State.CANCELLED,
                author,
                approver,
                operator,
                user,
                createdAtWallTimeMs,
                waitsFor,
                startVersion,
                stepCount,
                completedStepCount,
                steps);
    }

    public SwitchingOrder withoutPrerequisite(String orderId) {
        List<String> remaining =
                waitsFor.stream().filter(other -> !other.equals(orderId)).toList();
        return new SwitchingOrder(
                id,
                title,
                state,
                author,
                approver,
                operator,
                cancelledBy,
                createdAtWallTimeMs,
                remaining,
                startVersion,
                stepCount,
                completedStepCount,
                steps);
    }

    public SwitchingOrder withSteps(List<OrderStep> newSteps, int newCompletedCount) {
        return new SwitchingOrder(
                id,
                title,
                newCompletedCount == stepCount ? State.COMPLETED : state,
                author,
                approver,
                operator,
                cancelledBy,
                createdAtWallTimeMs,
                waitsFor,
                startVersion,
                stepCount,
                newCompletedCount,
                newSteps);
    }

    public SwitchingOrder withoutSteps() {
        return withSteps(List.of(), completedStepCount);
    }
}
