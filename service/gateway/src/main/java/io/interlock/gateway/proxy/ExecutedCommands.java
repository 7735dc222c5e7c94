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

/** The frames of the SCADA's executes until their delivery deadline, even if its connection ends before the delivery. */
final class ExecutedCommands {
    /** A station accepts a time tag that is this much older, so a select that waited no longer is sent unchanged. */
    private static final long MAX_UNCHANGED_SELECT_AGE_MS = 1_000;

    private final Map<Key, CommandFrames> framesByKey = new HashMap<>();

    private record Key(String device, Action action, long deadlineMs) {}

    /** A select, and its arrival on the clock of the outstation's connection. */
    record Select(RawAsdu asdu, long arrivalMs) {}

    void addCommand(Request.ProxyCommand command, @Nullable Select select, RawAsdu execute, long arrivalMs) {
        framesByKey.keySet().removeIf(key -> key.deadlineMs() < arrivalMs);
        Asdu executeFrame = execute.decodeAsdu();
        framesByKey.putIfAbsent(
                new Key(command.device(), command.action(), command.deadlineStationClockMs()),
                new CommandFrames(
                        select == null ? null : createSelectFrame(select, executeFrame, arrivalMs), executeFrame));
    }

    /** Returns null if {@code command} does not come from a SCADA, or its deadline has passed. */
    @Nullable
    CommandFrames findFrames(FieldCommand command) {
        return framesByKey.get(new Key(command.device(), command.action(), command.deadlineStationClockMs()));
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
                        .filter(interval -> Math.abs(interval.toMillis() - waitMs) <= MAX_UNCHANGED_SELECT_AGE_MS)
                        .isPresent();
        return needsNewTag
                ? frame.withObject(new InformationObject(object.address(), object.value(), 0, executeTag))
                : frame;
    }
}
