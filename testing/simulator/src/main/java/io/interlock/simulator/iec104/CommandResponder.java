package io.interlock.simulator.iec104;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.Station;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Select before operate, with one selection for the whole station. Like a real station, it cannot detect a duplicate. */
final class CommandResponder {
    private static final long SELECT_TIMEOUT_MS = 2000;
    private static final Duration MAX_TIME_TAG_DEVIATION = Duration.ofSeconds(5);
    private static final int MAX_UNTERMINATED_OPERATIONS = 1024;

    private final Station station;
    private final InstantSource wallClock;
    private final Map<Integer, PointAddress> pointsByCommandAddress = new HashMap<>();
    private final SequencedMap<String, Operation> operationsById = new LinkedHashMap<>();
    private @Nullable Selection selection;
    private long selectionExpiryMs;
    private long executeCount;

    private record Selection(GatewayConnection connection, int address, int state) {}

    private record Operation(GatewayConnection connection, Asdu request) {}

    CommandResponder(Station station, StationAddresses addresses, InstantSource wallClock) {
        this.station = station;
        this.wallClock = wallClock;
        for (PointAddress point : addresses.points()) {
            pointsByCommandAddress.put(point.commandAddress(), point);
            pointsByCommandAddress.put(point.synchronizeAddress(), point);
        }
        pointsByCommandAddress.remove(PointList.NO_ADDRESS);
    }

    void answerCommand(GatewayConnection connection, Asdu request) {
        InformationObject object = request.objects().getFirst();
        if (!isTimeTagCurrent(object)) {
            // A real station may discard a late command without any reply.
            return;
        }
        if (station.getClockMs() > selectionExpiryMs) {
            selection = null;
        }
        PointAddress point = pointsByCommandAddress.get(object.address());
        Selection requested = new Selection(connection, object.address(), object.getDoubleState());
        if (point == null || point.commandType().getAsduType(true) != request.type()) {
            connection.sendReply(request, Cause.UNKNOWN_OBJECT_ADDRESS, true);
        } else if (request.cause() == Cause.DEACTIVATION) {
            cancelSelection(connection);
            connection.sendReply(request, Cause.DEACTIVATION_CONFIRMATION, false);
        } else if (request.cause() != Cause.ACTIVATION) {
            connection.sendReply(request, Cause.UNKNOWN_CAUSE, true);
        } else if (object.isSelect()) {
            answerSelect(requested, request, point);
        } else {
            answerExecute(requested, request, point);
        }
    }

    void cancelSelection(GatewayConnection connection) {
        if (selection != null && selection.connection().equals(connection)) {
            selection = null;
        }
    }

    void terminateOperation(String operationId, boolean hasMoved) {
        Operation operation = operationsById.remove(operationId);
        if (operation != null) {
            operation.connection().sendReply(operation.request(), Cause.ACTIVATION_TERMINATION, !hasMoved);
        }
    }

    private boolean isTimeTagCurrent(InformationObject object) {
        return TimeTag.decodeInstant(object.timeTag(), ZoneOffset.UTC)
                .filter(time ->
                        Duration.between(time, wallClock.instant()).abs().compareTo(MAX_TIME_TAG_DEVIATION) <= 0)
                .isPresent();
    }

    private void answerSelect(Selection requested, Asdu request, PointAddress point) {
        boolean isAccepted = selection == null
                && !request.isTest()
                && (requested.state() == point.commandType().encodeState(true)
                        || requested.state() == point.commandType().encodeState(false));
        if (isAccepted) {
            selection = requested;
            selectionExpiryMs = station.getClockMs() + SELECT_TIMEOUT_MS;
        }
        requested.connection().sendReply(request, Cause.ACTIVATION_CONFIRMATION, !isAccepted);
    }

    private void answerExecute(Selection requested, Asdu request, PointAddress point) {
        GatewayConnection connection = requested.connection();
        boolean isAccepted = requested.equals(selection) && !request.isTest();
        boolean isClose = requested.state() == point.commandType().encodeState(true);
        String operationId = "iec104-" + Long.toHexString(station.getEpoch()) + "-" + ++executeCount;
        cancelSelection(connection);
        connection.sendReply(request, Cause.ACTIVATION_CONFIRMATION, !isAccepted);
        station.recordEvent(new FieldEvent.CommandReceived(
                station.getId(),
                connection.getGatewayId(),
                operationId,
                point.point(),
                isClose,
                isAccepted ? "ACCEPTED" : "NOT_EXECUTED"));
        if (isAccepted) {
            operationsById.put(operationId, new Operation(connection, request));
            if (operationsById.size() > MAX_UNTERMINATED_OPERATIONS) {
                operationsById.pollFirstEntry();
            }
            station.operateDevice(
                    operationId, point.point(), isClose, isClose && requested.address() == point.synchronizeAddress());
        }
    }
}
