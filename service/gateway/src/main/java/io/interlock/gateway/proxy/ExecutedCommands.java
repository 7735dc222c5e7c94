package io.interlock.gateway.proxy;

import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.iec104.CommandFrames;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The SCADA's executes until their delivery deadline, even if its connection ends before the delivery. A delivery has no
 * request id, so the executes of one device and action have distinct deadlines, which identify them.
 */
final class ExecutedCommands {
    /** A station accepts a time tag that is this much older, so a select that waited no longer is sent unchanged. */
    private static final long MAX_UNCHANGED_SELECT_AGE_MS = 1_000;

    private final Map<Key, Execute> executesByKey = new HashMap<>();

    /** The request that an execute caused, and the frames to send if it is dispatched. */
    record Execute(Request.ProxyCommand request, CommandFrames frames) {}

    private record Key(String device, Action action, long deadlineMs) {}

    /** A select, and its arrival on the clock of the outstation's connection. */
    record Select(RawAsdu asdu, long arrivalMs) {}

    /** Returns the latest deadline, at most {@code maxDeadlineMs}, that no execute of this device and action has. */
    long findUnusedDeadlineMs(String device, Action action, long maxDeadlineMs) {
        long deadlineMs = maxDeadlineMs;
        while (executesByKey.containsKey(new Key(device, action, deadlineMs))) {
            deadlineMs--;
        }
        return deadlineMs;
    }

    /** The deadline of {@code command} must come from {@link #findUnusedDeadlineMs}. */
    void addCommand(Request.ProxyCommand command, @Nullable Select select, RawAsdu execute, long arrivalMs) {
        executesByKey.keySet().removeIf(key -> key.deadlineMs() < arrivalMs);
        Asdu executeFrame = execute.decodeAsdu();
        Asdu selectFrame = select == null ? null : createSelectFrame(select, executeFrame, arrivalMs);
        executesByKey.put(createKey(command), new Execute(command, new CommandFrames(selectFrame, executeFrame)));
    }

    /** Call it only if {@code command} can no longer be delivered, because its deadline becomes available again. */
    void removeCommand(Request.ProxyCommand command) {
        executesByKey.computeIfPresent(
                createKey(command), (key, execute) -> execute.request().equals(command) ? null : execute);
    }

    /** Returns null if {@code command} does not come from a SCADA, or its deadline has passed. */
    @Nullable
    Execute findExecute(FieldCommand command) {
        Execute execute =
                executesByKey.get(new Key(command.device(), command.action(), command.deadlineStationClockMs()));
        // Below format level 4, a synchronized close of the API is not marked, and can have the same deadline.
        // Frames at the command address would bypass the relay.
        return execute != null && command.synchronize() && !execute.request().synchronize() ? null : execute;
    }

    private static Key createKey(Request.ProxyCommand command) {
        return new Key(command.device(), command.action(), command.deadlineStationClockMs());
    }

    /**
     * The station gets the select only with the execute, and would discard one that has waited for the operator. It then
     * has the time tag of the execute, unless its own was already the more outdated one on arrival.
     */
    private static Asdu createSelectFrame(Select select, Asdu execute, long executeArrivalMs) {
        Asdu frame = select.asdu().decodeAsdu();
        InformationObject object = frame.objects().getFirst();
        long executeTag = execute.objects().getFirst().timeTag();
        long waitMs = executeArrivalMs - select.arrivalMs();
        boolean needsNewTag = waitMs > MAX_UNCHANGED_SELECT_AGE_MS
                && TimeTag.computeInterval(object.timeTag(), executeTag)
                        .filter(interval -> interval.toMillis() - waitMs <= MAX_UNCHANGED_SELECT_AGE_MS)
                        .isPresent();
        return needsNewTag
                ? frame.withObject(new InformationObject(object.address(), object.value(), 0, executeTag))
                : frame;
    }
}
