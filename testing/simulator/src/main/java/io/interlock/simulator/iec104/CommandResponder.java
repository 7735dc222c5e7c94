package io.interlock.simulator.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.rtu.SimulatedRtu;
import io.interlock.simulator.station.Station;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes commands, with one selection for the whole station. Like a real station, it cannot detect a duplicate. */
final class CommandResponder {
    private static final long SELECT_TIMEOUT_MS = 2000;
    private static final Duration MAX_TIME_TAG_DEVIATION = Duration.ofSeconds(5);
    private static final int MAX_UNTERMINATED_OPERATIONS = 1024;
    private static final long EARLY_TERMINATION_DELAY_NS = MILLISECONDS.toNanos(200);
    private static final int IGNORED_SELECT_PERIOD = 4;
    private static final int SHORT_PULSE = 1;

    private final SimulatedRtu<byte[]> rtu;
    private final Station station;
    private final Set<OutstationBehavior> behaviors;
    private final InstantSource wallClock;
    private final Map<List<Integer>, PointAddress> pointsByCommandAddress = new HashMap<>();
    private final SequencedMap<String, Operation> operationsById = new LinkedHashMap<>();
    private @Nullable Selection selection;
    private long selectionExpiryMs;
    private long selectCount;
    private boolean isClockSet;

    private record Selection(MasterConnection connection, PointAddress point, int address, int state) {
        boolean hasState(boolean isClose) {
            return state == point.commandType().encodeState(isClose);
        }
    }

    private record Operation(MasterConnection connection, Asdu request) {}

    CommandResponder(
            SimulatedRtu<byte[]> rtu,
            StationAddresses addresses,
            Set<OutstationBehavior> behaviors,
            InstantSource wallClock) {
        this.rtu = rtu;
        station = rtu.getStation();
        this.behaviors = behaviors;
        this.wallClock = wallClock;
        isClockSet = !behaviors.contains(OutstationBehavior.UNSET_CLOCK);
        for (PointAddress point : addresses.points()) {
            point.listCommandAddresses()
                    .forEach(address -> pointsByCommandAddress.put(List.of(point.commonAddress(), address), point));
        }
    }

    void setClock() {
        isClockSet = true;
    }

    void answerCommand(MasterConnection connection, Asdu request) {
        InformationObject object = request.objects().getFirst();
        boolean hasTimeTag = request.type().hasTimeTag();
        if (hasTimeTag == behaviors.contains(OutstationBehavior.UNTAGGED_COMMANDS)) {
            connection.sendReply(request, Cause.UNKNOWN_TYPE, true);
            return;
        }
        if (hasTimeTag && !(isClockSet && isTimeTagCurrent(object))) {
            // A real station may discard a late command without any reply.
            return;
        }
        if (station.getClockMs() > selectionExpiryMs) {
            selection = null;
        }
        PointAddress point = pointsByCommandAddress.get(List.of(request.commonAddress(), object.address()));
        if (point == null || point.commandType().getAsduType(hasTimeTag) != request.type()) {
            connection.sendReply(request, Cause.UNKNOWN_OBJECT_ADDRESS, true);
        } else if (request.cause() == Cause.DEACTIVATION) {
            cancelSelection(connection);
            connection.sendReply(request, Cause.DEACTIVATION_CONFIRMATION, false);
        } else if (request.cause() != Cause.ACTIVATION) {
            connection.sendReply(request, Cause.UNKNOWN_CAUSE, true);
        } else {
            Selection requested = new Selection(connection, point, object.address(), object.getDoubleState());
            if (object.isSelect()) {
                answerSelect(requested, request);
            } else {
                answerExecute(requested, request);
            }
        }
    }

    void cancelSelection(MasterConnection connection) {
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

    private boolean isValid(Selection requested, Asdu request) {
        int qualifier = (request.objects().getFirst().value() & ~InformationObject.SELECT)
                >> InformationObject.COMMAND_QUALIFIER_SHIFT;
        return !request.isTest()
                && (requested.hasState(true) || requested.hasState(false))
                && (qualifier == SHORT_PULSE || !behaviors.contains(OutstationBehavior.PULSE_QUALIFIER));
    }

    private void answerSelect(Selection requested, Asdu request) {
        if (behaviors.contains(OutstationBehavior.IGNORED_SELECTS) && ++selectCount % IGNORED_SELECT_PERIOD == 0) {
            station.recordEvent(new FieldEvent.CommandReceived(
                    station.getId(),
                    requested.connection().getGatewayId(),
                    "select-" + selectCount,
                    requested.point().point(),
                    requested.hasState(true),
                    "IGNORED"));
            return;
        }
        boolean isAccepted = selection == null
                && isValid(requested, request)
                && !behaviors.contains(OutstationBehavior.DIRECT_EXECUTE);
        requested.connection().sendReply(request, Cause.ACTIVATION_CONFIRMATION, !isAccepted);
        if (behaviors.contains(OutstationBehavior.OPERATE_ON_SELECT)) {
            processOperation(requested, request, isAccepted);
        } else if (isAccepted) {
            selection = requested;
            selectionExpiryMs = station.getClockMs() + SELECT_TIMEOUT_MS;
        }
    }

    private void answerExecute(Selection requested, Asdu request) {
        boolean isAccepted = isValid(requested, request)
                && (requested.equals(selection) || behaviors.contains(OutstationBehavior.DIRECT_EXECUTE));
        cancelSelection(requested.connection());
        if (!isAccepted || !behaviors.contains(OutstationBehavior.NO_EXECUTE_CONFIRMATION)) {
            requested.connection().sendReply(request, Cause.ACTIVATION_CONFIRMATION, !isAccepted);
        }
        processOperation(requested, request, isAccepted);
    }

    /** Records the command, and starts the drive if {@code isAccepted}. */
    private void processOperation(Selection requested, Asdu request, boolean isAccepted) {
        PointAddress point = requested.point();
        boolean isClose = requested.hasState(true);
        String operationId = rtu.recordCommand(requested.connection(), point.point(), isClose, isAccepted);
        if (!isAccepted) {
            return;
        }
        if (!behaviors.contains(OutstationBehavior.NO_COMMAND_TERMINATION)) {
            operationsById.put(operationId, new Operation(requested.connection(), request));
        }
        if (operationsById.size() > MAX_UNTERMINATED_OPERATIONS) {
            operationsById.pollFirstEntry();
        }
        if (behaviors.contains(OutstationBehavior.HIDDEN_TRAVEL)) {
            station.getLoop().schedule(EARLY_TERMINATION_DELAY_NS, () -> terminateOperation(operationId, false));
        }
        rtu.startOperation(
                operationId, point.point(), isClose, isClose && requested.address() == point.synchronizeAddress());
    }
}
