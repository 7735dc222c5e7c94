package io.interlock.gateway.stationlink;

import static io.interlock.core.Ranges.checkRange;

import com.google.protobuf.InvalidProtocolBufferException;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.model.Action;
import io.interlock.gateway.stream.PointImage;
import io.interlock.protocol.station.Command;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.Point;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.SwitchState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Validates the messages of the station link and converts them to and from domain types. */
final class StationMessages {
    private static final int MAX_DETAIL_LENGTH = 200;
    private static final int MAX_ID_LENGTH = 1024;

    /** Leaves the sequence numbers that follow a snapshot no chance to overflow. */
    private static final long MAX_SNAPSHOT_SEQUENCE = 1L << 62;

    private StationMessages() {}

    static StationMessage parseMessage(byte[] payload) {
        try {
            return StationMessage.parseFrom(payload);
        } catch (InvalidProtocolBufferException exception) {
            throw new InvalidInputException(
                    "a frame of " + payload.length + " bytes is not a StationMessage: " + exception.getMessage(),
                    exception);
        }
    }

    static PointImage createImage(Snapshot snapshot) {
        checkRange("snapshot.sequence", snapshot.getSequence(), 0, MAX_SNAPSHOT_SEQUENCE);
        checkRange("the size of snapshot.points", snapshot.getPointsCount(), 0, StationProtocol.MAX_POINTS);
        checkRange(
                "the size of snapshot.commands", snapshot.getCommandsCount(), 0, StationProtocol.MAX_SNAPSHOT_COMMANDS);
        for (CommandUpdate command : snapshot.getCommandsList()) {
            checkRange("snapshot.commands.sequence", command.getSequence(), 0, snapshot.getSequence());
        }
        List<PointImage.Declaration> points = new ArrayList<>(snapshot.getPointsCount());
        for (Point point : snapshot.getPointsList()) {
            checkValue(point.getId(), point.getIsSensor(), point.getValue());
            points.add(new PointImage.Declaration(point.getId(), point.getIsSensor(), point.getValue()));
        }
        return new PointImage(points);
    }

    static List<String> listPowerPoints(Snapshot snapshot) {
        checkRange("the size of snapshot.power_points", snapshot.getPowerPointsCount(), 0, StationProtocol.MAX_POINTS);
        Set<String> ids = new HashSet<>();
        for (String id : snapshot.getPowerPointsList()) {
            if (!ids.add(id)) {
                throw new InvalidInputException("power point '" + id + "' is declared twice");
            }
        }
        return snapshot.getPowerPointsList();
    }

    static int[] readPowersKw(ProbeEcho echo, int pointCount) {
        if (echo.getPowerKwCount() != 0 && echo.getPowerKwCount() != pointCount) {
            throw new InvalidInputException("echo.power_kw has " + echo.getPowerKwCount()
                    + " values, but snapshot.power_points has " + pointCount + " ids");
        }
        int[] powersKw = new int[echo.getPowerKwCount()];
        Arrays.setAll(powersKw, echo::getPowerKw);
        return powersKw;
    }

    static void checkUpdates(PointUpdates updates, PointImage image) {
        if (updates.getPointIndicesCount() != updates.getValuesCount()) {
            throw new InvalidInputException("updates has " + updates.getPointIndicesCount() + " point_indices but "
                    + updates.getValuesCount() + " values");
        }
        for (int offset = 0; offset < updates.getValuesCount(); offset++) {
            int index = updates.getPointIndices(offset);
            checkRange("updates.point_indices", Integer.toUnsignedLong(index), 0, image.getPointCount() - 1L);
            checkValue(image.getId(index), image.isSensor(index), updates.getValues(offset));
        }
    }

    static void checkSequence(String field, long actual, long expected) {
        if (actual != expected) {
            throw new InvalidInputException(
                    field + " is " + actual + ", expected " + expected + ": events were lost or repeated");
        }
    }

    static CommandReport toReport(CommandUpdate update) {
        checkRange(
                "the length of command_update.permit_id", update.getPermitId().length(), 0, MAX_ID_LENGTH);
        checkRange("the length of command_update.device", update.getDevice().length(), 0, MAX_ID_LENGTH);
        CommandStatus status = switch (update.getState()) {
            case COMMAND_STATE_ACCEPTED, COMMAND_STATE_FINISHED -> CommandStatus.ACKNOWLEDGED;
            case COMMAND_STATE_NOT_EXECUTED -> CommandStatus.NOT_EXECUTED;
            case COMMAND_STATE_UNKNOWN -> CommandStatus.UNKNOWN;
            case UNRECOGNIZED ->
                throw new InvalidInputException(
                        "command '" + update.getPermitId() + "' has the undefined state " + update.getStateValue());
        };
        String detail = update.getDetail();
        if (detail.codePointCount(0, detail.length()) > MAX_DETAIL_LENGTH) {
            detail = detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_LENGTH));
        }
        return new CommandReport(
                update.getSequence(),
                update.getPermitId(),
                status,
                detail,
                update.getState() == CommandState.COMMAND_STATE_ACCEPTED,
                null);
    }

    static Command toCommand(FieldCommand command) {
        return Command.newBuilder()
                .setPermitId(command.permitId())
                .setIncarnation(command.incarnation())
                .setEpoch(command.stationEpoch())
                .setDeadlineStationClockMs(command.deadlineStationClockMs())
                .setDevice(command.device())
                .setTarget(
                        command.action() == Action.OPEN
                                ? SwitchState.SWITCH_STATE_OPEN
                                : SwitchState.SWITCH_STATE_CLOSED)
                .setSynchronize(command.synchronize())
                .build();
    }

    private static void checkValue(String id, boolean isSensor, int value) {
        if (isSensor && value < StationProtocol.BAD_QUALITY_VOLTS) {
            throw new InvalidInputException("sensor '" + id + "' has the value " + value + ", expected volts or -1");
        }
        if (!isSensor && SwitchState.forNumber(value) == null) {
            throw new InvalidInputException("switch '" + id + "' has the value " + value + ", expected a SwitchState");
        }
    }
}
