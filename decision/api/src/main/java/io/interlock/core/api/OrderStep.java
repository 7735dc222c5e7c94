package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * One command of a switching order. A request's {@code completion}, {@code permitId} and {@code interruption} are ignored.
 *
 * @param completion null until the step is done
 * @param permitId the last permit that was dispatched for this step
 * @param interruption the last event that undid or barred this step
 */
public record OrderStep(
        String device,
        Action action,
        boolean synchronize,
        @Nullable String note,
        @Nullable Completion completion,
        @SinceLevel(3) @Nullable String permitId,
        @SinceLevel(3) @Nullable Interruption interruption) {
    /**
     * When the device reached, or was found in, the target position.
     *
     * @param moved false if it was there before the order started
     * @param user the holder of the permit that moved it, if any
     * @param outOfTurn whether an earlier step was still pending
     */
    public record Completion(
            long wallTimeMs,
            boolean moved,
            @Nullable String user,
            @SinceLevel(3) boolean outOfTurn) {}

    /**
     * A trip, a withdrawn release, or a movement out of a completed step's position.
     *
     * @param resolvedBy the user who removed the cause or resumed the order; while it is null, the order is stopped
     * @param needsResume whether only a request to resume resolves it, because the step's own device is not the cause
     */
    public record Interruption(
            long wallTimeMs,
            String message,
            @Nullable String resolvedBy,
            @SinceLevel(value = 4, omittable = true) boolean needsResume) {
        /** Creates one that a command or a release can resolve. */
        public Interruption(long wallTimeMs, String message, @Nullable String resolvedBy) {
            this(wallTimeMs, message, resolvedBy, false);
        }
    }

    /** Creates a pending step. */
    public OrderStep(String device, Action action, boolean synchronize, @Nullable String note) {
        this(device, action, synchronize, note, null, null, null);
    }

    public boolean hasUnresolvedInterruption() {
        return interruption != null && interruption.resolvedBy() == null;
    }

    /** Returns this step without its note if that is blank. */
    public OrderStep withoutBlankNote() {
        return note != null && note.isBlank()
                ? new OrderStep(device, action, synchronize, null, completion, permitId, interruption)
                : this;
    }

    public OrderStep withCompletion(@Nullable Completion newCompletion) {
        return new OrderStep(device, action, synchronize, note, newCompletion, permitId, interruption);
    }

    public OrderStep withPermitId(String newPermitId) {
        return new OrderStep(device, action, synchronize, note, completion, newPermitId, interruption);
    }

    public OrderStep withInterruption(Interruption newInterruption) {
        return new OrderStep(device, action, synchronize, note, completion, permitId, newInterruption);
    }

    /** Returns this step unchanged unless it has an unresolved interruption. */
    public OrderStep markResolved(String user) {
        return interruption != null && interruption.resolvedBy() == null
                ? withInterruption(new Interruption(
                        interruption.wallTimeMs(), interruption.message(), user, interruption.needsResume()))
                : this;
    }
}
