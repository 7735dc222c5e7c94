package io.interlock.gateway.relay;

import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The SCADA's executes until their delivery deadline, even if its connection ends before the delivery. A delivery has no
 * request id, so the executes of one device and action have distinct deadlines, which identify them.
 */
public final class ExecutedCommands<F extends RelayFrame> {
    private final Map<Key, Execute<F>> executesByKey = new HashMap<>();

    /** The request that an execute caused, and the frames to send if it is dispatched. */
    public record Execute<F>(
            Request.ProxyCommand request, @Nullable TimedFrame<F> select, TimedFrame<F> operate) {}

    private record Key(String device, Action action, long deadlineMs) {}

    /** A frame, and its arrival on the clock of the outstation's connection. */
    public record TimedFrame<F>(F frame, long arrivalMs) {}

    /** Returns the latest deadline, at most {@code maxDeadlineMs}, that no execute of this device and action has. */
    long findUnusedDeadlineMs(String device, Action action, long maxDeadlineMs) {
        long deadlineMs = maxDeadlineMs;
        while (executesByKey.containsKey(new Key(device, action, deadlineMs))) {
            deadlineMs--;
        }
        return deadlineMs;
    }

    /** The deadline of {@code command} must come from {@link #findUnusedDeadlineMs}. */
    void addCommand(Request.ProxyCommand command, @Nullable TimedFrame<F> select, TimedFrame<F> operate) {
        executesByKey.keySet().removeIf(key -> key.deadlineMs() < operate.arrivalMs());
        executesByKey.put(createKey(command), new Execute<>(command, select, operate));
    }

    /** Call it only if {@code command} can no longer be delivered, because its deadline becomes available again. */
    void removeCommand(Request.ProxyCommand command) {
        executesByKey.computeIfPresent(
                createKey(command), (key, execute) -> execute.request().equals(command) ? null : execute);
    }

    /** Returns null if {@code command} does not come from a SCADA, or its deadline has passed. */
    public @Nullable Execute<F> findExecute(FieldCommand command) {
        Execute<F> execute =
                executesByKey.get(new Key(command.device(), command.action(), command.deadlineStationClockMs()));
        // Below format level 4, a synchronized close of the API is not marked, and can have the same deadline.
        // Frames at the command address would bypass the relay.
        return execute != null && command.synchronize() && !execute.request().synchronize() ? null : execute;
    }

    private static Key createKey(Request.ProxyCommand command) {
        return new Key(command.device(), command.action(), command.deadlineStationClockMs());
    }
}
