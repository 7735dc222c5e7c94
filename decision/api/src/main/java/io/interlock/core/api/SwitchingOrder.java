package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stored schedule with its progress. It reserves nothing: each step is checked like any other command.
 *
 * @param operator the user who runs it; null before the start
 * @param cancelledBy the user who cancelled it, or an order for which it waited
 * @param waitsFor the ids of the orders that must still complete before the start
 * @param startVersion the network version of the start, or 0
 * @param completedStepCount the number of steps before the first pending one
 * @param steps empty in lists, and in the events of an active order after its first
 * @param stopReason why an order in progress accepts no step, or why it was cancelled
 * @param reverses the id of the approved order that this one undoes
 * @param handedOverBy the user who passed it to its present operator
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
        List<OrderStep> steps,
        @SinceLevel(value = 3, omittable = true) @Nullable String stopReason,
        @SinceLevel(value = 3, omittable = true) @Nullable String reverses,
        @SinceLevel(value = 3, omittable = true) @Nullable String handedOverBy)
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

    public SwitchingOrder withApprover(String user) {
        return createCopy(copy -> {
            copy.state = state == State.AWAITING_APPROVAL ? State.READY : state;
            copy.approver = user;
        });
    }

    public SwitchingOrder withOperator(String user, long newStartVersion) {
        return createCopy(copy -> {
            copy.state = State.IN_PROGRESS;
            copy.operator = user;
            copy.startVersion = newStartVersion;
        });
    }

    public SwitchingOrder markHandedOver(String user, String newOperator) {
        return createCopy(copy -> {
            copy.operator = newOperator;
            copy.handedOverBy = user;
        });
    }

    public SwitchingOrder markCancelled(@Nullable String user, @Nullable String reason) {
        return createCopy(copy -> {
            copy.state = State.CANCELLED;
            copy.cancelledBy = user;
            copy.stopReason = reason;
        });
    }

    public SwitchingOrder withStopReason(@Nullable String reason) {
        return createCopy(copy -> copy.stopReason = reason);
    }

    public SwitchingOrder withPrerequisites(List<String> orderIds) {
        return createCopy(copy -> copy.waitsFor = orderIds);
    }

    /** An order in progress completes with its last step, unless it is stopped. */
    public SwitchingOrder withSteps(List<OrderStep> newSteps, int newCompletedCount) {
        return createCopy(copy -> {
            boolean isFinished = state == State.IN_PROGRESS && newCompletedCount == stepCount && stopReason == null;
            copy.state = isFinished ? State.COMPLETED : state;
            copy.completedStepCount = newCompletedCount;
            copy.steps = newSteps;
        });
    }

    public SwitchingOrder withoutSteps() {
        return createCopy(copy -> copy.steps = List.of());
    }

    private SwitchingOrder createCopy(Consumer<VariableFields> change) {
        VariableFields fields = new VariableFields(this);
        change.accept(fields);
        return new SwitchingOrder(
                id,
                title,
                fields.state,
                author,
                fields.approver,
                fields.operator,
                fields.cancelledBy,
                createdAtWallTimeMs,
                fields.waitsFor,
                fields.startVersion,
                stepCount,
                fields.completedStepCount,
                fields.steps,
                fields.stopReason,
                reverses,
                fields.handedOverBy);
    }

    private static final class VariableFields {
        private State state;
        private @Nullable String approver;
        private @Nullable String operator;
        private @Nullable String cancelledBy;
        private List<String> waitsFor;
        private long startVersion;
        private int completedStepCount;
        private List<OrderStep> steps;
        private @Nullable String stopReason;
        private @Nullable String handedOverBy;

        VariableFields(SwitchingOrder order) {
            state = order.state;
            approver = order.approver;
            operator = order.operator;
            cancelledBy = order.cancelledBy;
            waitsFor = order.waitsFor;
            startVersion = order.startVersion;
            completedStepCount = order.completedStepCount;
            steps = order.steps;
            stopReason = order.stopReason;
            handedOverBy = order.handedOverBy;
        }
    }
}
