package io.interlock.simulator.dnp3;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.model.Action;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.outstation.ControlObjects;
import io.interlock.dnp3.outstation.ControlSelection;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.dnp3.pointlist.ControlType;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one outstation address keeps across connections: its restart and clock indications, its outputs and its selection. */
final class SimulatedOutstation {
    private static final long SELECT_TIMEOUT_NS = SECONDS.toNanos(2);
    private static final int IGNORED_SELECT_PERIOD = 4;

    private final Dnp3StationDriver rtu;
    private final int address;
    private final List<Dnp3Point> rows;
    private @Nullable ControlSelection selection;
    private long selectCount;
    private boolean isRestartIndicated = true;
    private boolean isClockSet;

    SimulatedOutstation(Dnp3StationDriver rtu, int address, List<Dnp3Point> rows) {
        this.rtu = rtu;
        this.address = address;
        this.rows = rows;
        isClockSet = !rtu.hasBehavior(OutstationBehavior.UNSET_CLOCK);
    }

    int getAddress() {
        return address;
    }

    boolean isClockSet() {
        return isClockSet;
    }

    boolean isRestartIndicated() {
        return isRestartIndicated;
    }

    int getIndications() {
        return (isRestartIndicated ? InternalIndication.DEVICE_RESTART.getMask() : 0)
                | (isClockSet ? 0 : InternalIndication.NEED_TIME.getMask());
    }

    ResponsePart writeObjects(List<ObjectBlock> blocks) {
        for (ObjectBlock block : blocks) {
            if (block.variation().group() == ObjectVariation.TIME_GROUP) {
                isClockSet = true;
            } else if (block.variation().equals(ObjectVariation.INTERNAL_INDICATIONS)) {
                isRestartIndicated = false;
            } else {
                return ResponsePart.ofError(InternalIndication.OBJECT_UNKNOWN);
            }
        }
        return ResponsePart.EMPTY;
    }

    /** Executes each control of a request, and returns the response, or null if the request is ignored. A reconnection keeps the selection. */
    @Nullable
    ResponsePart executeControls(
            Dnp3MasterConnection connection, ApplicationFragment request, List<ObjectBlock> blocks) {
        boolean isSelect = request.function() == FunctionCode.SELECT;
        if (isSelect
                && rtu.hasBehavior(OutstationBehavior.IGNORED_SELECTS)
                && ++selectCount % IGNORED_SELECT_PERIOD == 0) {
            return null;
        }
        if (blocks.isEmpty()
                || !blocks.stream().allMatch(block -> block.variation().isControl())) {
            return ResponsePart.ofError(InternalIndication.OBJECT_UNKNOWN);
        }
        int requestStatus = checkFunction(request, connection.getTimeNs());
        List<Integer> statuses = new ArrayList<>();
        byte[] response = ControlObjects.encodeResponse(blocks, (variation, object) -> {
            statuses.add(executeControl(connection, isSelect, variation, object, requestStatus));
            return statuses.getLast();
        });
        boolean isSelected = isSelect
                && statuses.stream().allMatch(status -> status == RelayControl.SUCCESS)
                && !rtu.hasBehavior(OutstationBehavior.OPERATE_ON_SELECT);
        selection = isSelected ? new ControlSelection(request, connection.getTimeNs() + SELECT_TIMEOUT_NS) : null;
        return ResponsePart.ofObjects(response);
    }

    void cancelSelection() {
        selection = null;
    }

    private int checkFunction(ApplicationFragment request, long nowNs) {
        return switch (request.function()) {
            case FunctionCode.SELECT ->
                rtu.hasBehavior(OutstationBehavior.DIRECT_EXECUTE) ? RelayControl.NOT_SUPPORTED : RelayControl.SUCCESS;
            case FunctionCode.OPERATE ->
                selection == null ? RelayControl.NO_SELECT : selection.checkOperate(request, nowNs);
            default -> RelayControl.SUCCESS;
        };
    }

    private int executeControl(
            Dnp3MasterConnection connection,
            boolean isSelect,
            ObjectVariation variation,
            ObjectBlock.EncodedObject object,
            int requestStatus) {
        boolean isRelay = variation.equals(ObjectVariation.RELAY_CONTROL);
        Dnp3Point row = rows.stream()
                .filter(candidate -> (candidate.commandType() != ControlType.SETPOINT) == isRelay
                        && candidate.listCommandAddresses().stream().anyMatch(index -> index == object.index()))
                .findFirst()
                .orElse(null);
        if (row != null && row.commandType().isPassThrough()) {
            return requestStatus;
        }
        Action action = row == null ? null : row.findAction(object.index(), Byte.toUnsignedInt(object.bytes()[0]));
        if (row == null || action == null) {
            return RelayControl.NOT_SUPPORTED;
        }
        if (!isSelect || rtu.hasBehavior(OutstationBehavior.OPERATE_ON_SELECT)) {
            boolean isClose = action == Action.CLOSE;
            boolean isAccepted = requestStatus == RelayControl.SUCCESS;
            String operationId = rtu.recordCommand(connection, row.point(), isClose, isAccepted);
            if (isAccepted) {
                rtu.startOperation(
                        operationId, row.point(), isClose, isClose && object.index() == row.synchronizeAddress());
            }
        }
        return requestStatus;
    }
}
