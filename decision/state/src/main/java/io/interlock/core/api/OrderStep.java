package io.interlock.core.api;

import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/** One command of a switching order. {@code completion} is null until the step is done, and ignored in a request. */
public record OrderStep(
        String device,
        Action action,
        boolean synchronize,
        @Nullable String note,
        @Nullable Completion completion) {
    /**
     * When the device was found in the target position.
     *
     * @param moved false if it was there before the order started
     * @param user the holder of the permit that moved it, if any
     */
    public record Completion(
            long wallTimeMs, boolean moved, @Nullable String user) {}

    public OrderStep withCompletion(@Nullable Completion newCompletion) {
        return new OrderStep(device, action, synchronize, note, newCompletion);
    }
}
