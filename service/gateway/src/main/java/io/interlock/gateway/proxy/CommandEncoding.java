package io.interlock.gateway.proxy;

import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.iec104.CommandFrames;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.ProxiedCommand;
import io.interlock.gateway.relay.SwitchCommands;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;

/** Converts between the switch commands of IEC 104 and those of {@link SwitchCommands}. */
final class CommandEncoding {
    /** A station accepts a time tag that is this much older, so a select that waited no longer is sent unchanged. */
    private static final long MAX_UNCHANGED_SELECT_AGE_MS = 1_000;

    private CommandEncoding() {}

    /** {@code request} is an activation or deactivation of the switch {@code target}. */
    static ProxiedCommand<RawAsdu> decodeCommand(RawAsdu request, CommandAddresses.Target target) {
        CommandChannel.Step activationStep =
                request.isSelect() ? CommandChannel.Step.SELECT : CommandChannel.Step.OPERATE;
        return new ProxiedCommand<>(
                request,
                request.getCause() == Cause.DEACTIVATION ? CommandChannel.Step.CANCEL : activationStep,
                target.station().station(),
                target.point().point(),
                target.decodeAction(request),
                target.isSynchronizeAddress(),
                target.station().usesDirectExecute(target.point()));
    }

    /** Returns the frames that the outstation gets for a dispatched {@code execute}. */
    static CommandFrames createFrames(ExecutedCommands.Execute<RawAsdu> execute) {
        Asdu executeFrame = execute.operate().frame().decodeAsdu();
        return new CommandFrames(
                execute.select() == null
                        ? null
                        : createSelectFrame(
                                execute.select(),
                                executeFrame,
                                execute.operate().arrivalMs()),
                executeFrame);
    }

    /**
     * The station gets the select only with the execute, and would discard one that has waited for the operator. It then
     * has the time tag of the execute, unless its own was already the more outdated one on arrival.
     */
    private static Asdu createSelectFrame(
            ExecutedCommands.TimedFrame<RawAsdu> select, Asdu execute, long executeArrivalMs) {
        Asdu frame = select.frame().decodeAsdu();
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
