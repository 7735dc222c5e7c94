package io.interlock.gateway.dnp3proxy;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.model.Action;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.outstation.ControlObjects;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.dnp3.pointlist.ControlType;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointType;
import io.interlock.gateway.dnp3.ConfiguredDnp3Station;
import io.interlock.gateway.dnp3.Dnp3Outstation;
import io.interlock.gateway.dnp3.Dnp3Station;
import io.interlock.gateway.dnp3proxy.RequestRoute.Rejection;
import io.interlock.gateway.dnp3proxy.RequestRoute.Relay;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link RequestRoute} of each request to one outstation address. It has no state. Outside shadow mode, it relays only
 * combinations of function and object that are listed here, and only requests that it has parsed to their last byte.
 */
final class Dnp3RequestRouter {
    /** A longer pulse would keep a coil energized after its permit has ended. A row or station with a longer one raises the limit. */
    private static final int MAX_PULSE_MS = 5_000;

    private static final int COUNTER_GROUP = 20;
    private static final int DEADBAND_GROUP = 34;
    private static final ObjectVariation LAST_RECORDED_TIME = new ObjectVariation(ObjectVariation.TIME_GROUP, 3);

    /** Every outstation reads these alike. One that misread another qualifier could find a second control in the same bytes. */
    private static final Set<ObjectQualifier> CONTROL_QUALIFIERS = Set.of(
            ObjectQualifier.INDEXED_8, ObjectQualifier.INDEXED_16, ObjectQualifier.RANGE_8, ObjectQualifier.RANGE_16);

    private final Map<Output, Target> targetsByOutput = new HashMap<>();
    private final Dnp3Station settings;

    private record Output(boolean isAnalog, long index) {}

    private record Target(Dnp3Station station, Dnp3Point row) {}

    Dnp3RequestRouter(Dnp3Outstation outstation, int outstationAddress) {
        settings = outstation.getAssociationSettings(outstationAddress);
        for (ConfiguredDnp3Station station : outstation.stations()) {
            for (Dnp3Point row : station.points()) {
                if (row.outstationAddress() == outstationAddress) {
                    for (int index : row.listCommandAddresses()) {
                        targetsByOutput.put(
                                new Output(row.commandType() == ControlType.SETPOINT, index),
                                new Target(station.settings(), row));
                    }
                }
            }
        }
    }

    String getStation() {
        return settings.station();
    }

    /** A broadcast control is relayed only in shadow mode, and never checked. */
    RequestRoute routeBroadcast(ApplicationFragment request) {
        boolean isRejected = request.function() == FunctionCode.READ
                || request.function() == FunctionCode.CONFIRM
                || FunctionCode.isResponse(request.function())
                || (FunctionCode.isControl(request.function()) && !settings.isShadow());
        return isRejected ? rejectRequest(InternalIndication.FUNCTION_NOT_SUPPORTED) : routeRequest(request);
    }

    RequestRoute routeRequest(ApplicationFragment request) {
        int function = request.function();
        if (request.usesSecureAuthentication()) {
            return new RequestRoute.SecureAuthentication();
        }
        List<ObjectBlock> blocks;
        try {
            blocks = ObjectCodec.decodeBlocks(request);
        } catch (InvalidInputException exception) {
            // The response to a read or a control would be unreadable too, and would end the outstation's connection.
            return settings.isShadow() && function == FunctionCode.WRITE
                    ? Relay.PLAIN
                    : rejectRequest(InternalIndication.PARAMETER_ERROR);
        }
        if (hasOnly(blocks, ObjectVariation.INTERNAL_INDICATIONS::equals)
                && function == FunctionCode.WRITE
                && isRestartClearing(blocks)) {
            return new RequestRoute.RestartClearing();
        }
        if (blocks.stream().anyMatch(block -> block.variation().group() == ObjectVariation.AUTHENTICATION_GROUP)) {
            return new RequestRoute.SecureAuthentication();
        }
        if (function == FunctionCode.READ) {
            return routeRead(blocks);
        }
        if (function == FunctionCode.ENABLE_UNSOLICITED || function == FunctionCode.DISABLE_UNSOLICITED) {
            return new RequestRoute.UnsolicitedSetting(
                    ReadRequest.parseBlocks(blocks).classMask(), function == FunctionCode.ENABLE_UNSOLICITED);
        }
        if (settings.isShadow()) {
            return new Relay(
                    null,
                    FunctionCode.isControl(function) && function != FunctionCode.SELECT
                            ? findSwitchCommands(blocks)
                            : Map.of());
        }
        return FunctionCode.isControl(function) ? routeControl(blocks) : routeOtherRequest(function, blocks);
    }

    private static boolean isRestartClearing(List<ObjectBlock> blocks) {
        List<EncodedObject> objects =
                blocks.stream().flatMap(block -> block.objects().stream()).toList();
        return objects.size() == 1
                && objects.getFirst().index() == InternalIndication.DEVICE_RESTART.getIndex()
                && objects.getFirst().bytes()[0] == 0;
    }

    /** The gateway parses each response, so it must know the objects, and their indexes. */
    private static RequestRoute routeRead(List<ObjectBlock> blocks) {
        for (ObjectBlock block : blocks) {
            ObjectVariation variation = block.variation();
            if (!variation.isReadable()) {
                return rejectRequest(InternalIndication.OBJECT_UNKNOWN);
            }
            boolean mayBeCounted = variation.isEvent()
                    || variation.group() == ObjectVariation.CLASS_GROUP
                    || variation.group() == ObjectVariation.TIME_GROUP;
            if (block.qualifier().hasSizePrefix() || (block.qualifier().hasOnlyCount() && !mayBeCounted)) {
                return rejectRequest(InternalIndication.PARAMETER_ERROR);
            }
        }
        return new Relay(ReadRequest.parseBlocks(blocks), Map.of());
    }

    private RequestRoute routeOtherRequest(int function, List<ObjectBlock> blocks) {
        Predicate<ObjectVariation> isAllowed;
        if (function == FunctionCode.WRITE) {
            isAllowed = variation -> variation.equals(ObjectVariation.ABSOLUTE_TIME)
                    || variation.equals(LAST_RECORDED_TIME)
                    || variation.group() == DEADBAND_GROUP;
        } else if (function >= FunctionCode.IMMEDIATE_FREEZE && function <= FunctionCode.FREEZE_AT_TIME_NO_RESPONSE) {
            isAllowed =
                    variation -> variation.group() == COUNTER_GROUP || variation.group() == ObjectVariation.TIME_GROUP;
        } else if (function == FunctionCode.DELAY_MEASUREMENT
                || function == FunctionCode.RECORD_CURRENT_TIME
                || settings.relaysFunction(function)) {
            isAllowed = variation -> false;
        } else {
            return rejectRequest(InternalIndication.FUNCTION_NOT_SUPPORTED);
        }
        // A size prefix or a second time would hide further headers from this parser, but not from one that ignores it.
        return hasOnly(blocks, isAllowed)
                        && blocks.stream()
                                .noneMatch(block -> block.qualifier().hasSizePrefix()
                                        || (block.variation().group() == ObjectVariation.TIME_GROUP
                                                && block.objects().size() > 1))
                ? Relay.PLAIN
                : rejectRequest(InternalIndication.OBJECT_UNKNOWN);
    }

    private RequestRoute routeControl(List<ObjectBlock> blocks) {
        if (blocks.isEmpty() || !hasOnly(blocks, ObjectVariation::isControl)) {
            return rejectRequest(InternalIndication.OBJECT_UNKNOWN);
        }
        if (blocks.stream()
                .anyMatch(block -> block.objects().isEmpty() || !CONTROL_QUALIFIERS.contains(block.qualifier()))) {
            return rejectRequest(InternalIndication.PARAMETER_ERROR);
        }
        List<Target> targets = new ArrayList<>();
        for (ObjectBlock block : blocks) {
            for (EncodedObject object : block.objects()) {
                Target target = findTarget(block.variation(), object);
                if (target == null) {
                    return rejectControl(blocks, RelayControl.NOT_SUPPORTED);
                }
                targets.add(target);
            }
        }
        if (targets.stream().allMatch(target -> target.row().type() == Dnp3PointType.PASS_THROUGH)) {
            return Relay.PLAIN;
        }
        return targets.size() == 1
                ? routeSwitchControl(blocks, targets.getFirst())
                : rejectControl(blocks, RelayControl.TOO_MANY_OPS);
    }

    private static RequestRoute routeSwitchControl(List<ObjectBlock> blocks, Target target) {
        RelayControl control = RelayControl.decodeOnlyControl(blocks);
        Dnp3Point row = target.row();
        Action action = row.findAction(control.index(), control.controlCode());
        if (action == null) {
            return rejectControl(blocks, RelayControl.NOT_SUPPORTED);
        }
        long maxPulseMs = Math.max(
                MAX_PULSE_MS, requireNonNullElse(row.pulseMs(), target.station().resolvePulseMs()));
        if (control.count() != 1
                || control.status() != RelayControl.SUCCESS
                || Math.max(control.onTimeMs(), control.offTimeMs()) > maxPulseMs) {
            return rejectControl(blocks, RelayControl.FORMAT_ERROR);
        }
        return new RequestRoute.CheckedControl(
                blocks,
                target.station().station(),
                row.point(),
                action,
                control.index() == row.synchronizeAddress(),
                target.station().usesDirectExecute(row.directExecute()));
    }

    private Map<Long, RelayedCommand> findSwitchCommands(List<ObjectBlock> blocks) {
        Map<Long, RelayedCommand> commands = new LinkedHashMap<>();
        for (ObjectBlock block : blocks) {
            for (EncodedObject object : block.variation().equals(ObjectVariation.RELAY_CONTROL)
                    ? block.objects()
                    : List.<EncodedObject>of()) {
                Target target = findTarget(block.variation(), object);
                Action action = target == null
                        ? null
                        : target.row().findAction(object.index(), Byte.toUnsignedInt(object.bytes()[0]));
                if (target != null && action != null) {
                    boolean isSynchronizeAddress =
                            object.index() == target.row().synchronizeAddress();
                    commands.put(
                            object.index(),
                            new RelayedCommand(
                                    target.station().station(),
                                    target.row().point(),
                                    action,
                                    isSynchronizeAddress,
                                    null));
                }
            }
        }
        return commands;
    }

    private @Nullable Target findTarget(ObjectVariation variation, EncodedObject object) {
        return targetsByOutput.get(new Output(!variation.equals(ObjectVariation.RELAY_CONTROL), object.index()));
    }

    private static boolean hasOnly(List<ObjectBlock> blocks, Predicate<ObjectVariation> isAllowed) {
        return blocks.stream().map(ObjectBlock::variation).allMatch(isAllowed);
    }

    private static Rejection rejectRequest(InternalIndication error) {
        return new Rejection(ResponsePart.ofError(error));
    }

    private static Rejection rejectControl(List<ObjectBlock> blocks, int status) {
        return new Rejection(
                ResponsePart.ofObjects(ControlObjects.encodeResponse(blocks, (variation, object) -> status)));
    }
}
