package io.interlock.simulator.grid;

import io.interlock.core.model.SwitchKind;
import io.interlock.generator.physics.AccidentKind;
import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.Accidents;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.protocol.simulator.ControlMessages.Stuck;
import io.interlock.protocol.simulator.ControlMessages.Trip;
import io.interlock.simulator.grid.PointCatalog.Device;
import io.interlock.simulator.link.GridToHost;
import io.interlock.simulator.link.HostToGrid.Operate;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.transport.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes accepted commands: the synchronizer's wait, the travel, and the accident that the movement causes. A drive
 * has no interlock of its own. The contact is examined at both ends of the travel, and changes state at its end.
 */
final class Drives {
    private static final int MAX_SYNCHRONIZER_WAIT_MS = 4000;

    private final SimulatorEnvironment environment;
    private final FieldEquipment equipment;
    private final StationRegistry stations;
    private final boolean isManual;
    private final AccidentLog accidentLog = new AccidentLog();
    private final Map<String, Stuck> stuckDevices = new HashMap<>();
    /** Only a manual field has several operations on one device. */
    private final Map<String, List<Operation>> operationsByDevice = new LinkedHashMap<>();

    private int travelTimePercent = 100;
    private long executedCommandCount;

    private static final class Operation {
        final Device device;
        final Operate command;
        final long arrivalTimeNs;
        Cancellable timer = () -> {};
        boolean isTraveling;
        boolean hasCausedAccident;

        Operation(Device device, Operate command, long arrivalTimeNs) {
            this.device = device;
            this.command = command;
            this.arrivalTimeNs = arrivalTimeNs;
        }
    }

    Drives(SimulatorEnvironment environment, FieldEquipment equipment, StationRegistry stations, boolean isManual) {
        this.environment = environment;
        this.equipment = equipment;
        this.stations = stations;
        this.isManual = isManual;
    }

    Accidents getAccidents() {
        return accidentLog.getAccidents();
    }

    long getExecutedCommandCount() {
        return executedCommandCount;
    }

    int getOperatingDeviceCount() {
        return operationsByDevice.size();
    }

    int getTravelTimePercent() {
        return travelTimePercent;
    }

    void setTravelTimePercent(int travelTimePercent) {
        this.travelTimePercent = travelTimePercent;
    }

    boolean isOperating(Device device) {
        return operationsByDevice.containsKey(device.id());
    }

    void setStuck(Device device, Stuck stuck) {
        stuckDevices.put(device.id(), stuck);
    }

    void clearStuckDevices() {
        stuckDevices.clear();
    }

    void startOperation(Device device, Operate command) {
        List<Operation> earlierOperations = getOperations(device);
        Operation operation = new Operation(device, command, environment.loop().getMonotonicTimeNs());
        operationsByDevice.computeIfAbsent(device.id(), id -> new ArrayList<>()).add(operation);
        if (isManual) {
            endManualOperations(device);
            return;
        }
        boolean hasPriority = !command.close() && device.definition().kind().isLoadBreaking();
        if (!earlierOperations.isEmpty() && !hasPriority) {
            endOperation(operation, false, "the drive is already operating");
        } else if (stuckDevices.get(device.id()) == Stuck.AT_START) {
            endOperation(operation, false, "the drive did not start");
        } else if (command.synchronize() && !device.definition().synchroCheck()) {
            endOperation(operation, false, "the device has no synchro-check relay");
        } else if (command.close()
                && command.synchronize()
                && equipment.getPhysics().isOutOfPhase(device.index())) {
            scheduleStep(operation, MAX_SYNCHRONIZER_WAIT_MS, () -> startTravel(operation));
        } else {
            // An earlier opening has started the travel, so it must not end as NOT_EXECUTED.
            earlierOperations.stream()
                    .filter(earlier -> earlier.command.close())
                    .forEach(earlier -> endOperation(earlier, false, "an opening command took priority"));
            startTravel(operation);
        }
    }

    /** In a manual field, ends the operations whose target {@code device} now reports. */
    void endManualOperations(Device device) {
        for (Operation operation : getOperations(device)) {
            Indication target = operation.command.close() ? Indication.CLOSED : Indication.OPEN;
            if (isManual && equipment.getIndication(device) == target) {
                endOperation(operation, true, "");
            }
        }
    }

    /** A station that restarts discards its commands, so its relays release those that have not begun to move. */
    void cancelWaitingOperations(String stationId) {
        for (Operation operation : getAllOperations()) {
            if (!operation.isTraveling && operation.device.station().equals(stationId)) {
                removeOperation(operation);
            }
        }
    }

    /** Brings every moving device to its end position now. */
    void finishAllTravels() {
        getAllOperations().stream().filter(operation -> operation.isTraveling).forEach(this::finishTravel);
    }

    private void startTravel(Operation operation) {
        Device device = operation.device;
        Operate command = operation.command;
        operation.isTraveling = true;
        recordEvent(new FieldEvent.CommandStarted(device.station(), command.permitId(), device.id(), command.close()));
        checkForAccident(operation);
        equipment.startTravel(device);
        scheduleStep(operation, getMaxTravelTimeMs(device.definition().kind()), () -> finishTravel(operation));
    }

    private void finishTravel(Operation operation) {
        Device device = operation.device;
        Operate command = operation.command;
        if (stuckDevices.get(device.id()) == Stuck.IN_TRAVEL) {
            equipment.abortTravel(device);
            endOperation(operation, true, "the drive stopped in travel");
            return;
        }
        checkForAccident(operation);
        if (equipment.isClosed(device) != command.close()) {
            equipment
                    .getTrips()
                    .recordMovement(
                            device, command.close(), environment.loop().getMonotonicTimeNs(), operation.arrivalTimeNs);
        }
        equipment.moveContact(device, command.close());
        executedCommandCount++;
        recordEvent(new FieldEvent.CommandExecuted(device.station(), command.permitId(), device.id(), command.close()));
        endOperation(operation, true, "");
    }

    private void checkForAccident(Operation operation) {
        Device device = operation.device;
        Operate command = operation.command;
        if (operation.hasCausedAccident || equipment.isClosed(device) == command.close()) {
            return;
        }
        AccidentKind kind = findAccident(operation);
        if (kind != null) {
            operation.hasCausedAccident = true;
            Trip cause = equipment
                    .getTrips()
                    .findCause(device, operation.arrivalTimeNs, () -> findAccident(operation) != null);
            accidentLog.addAccident(new Accident(kind.name(), device.id(), command.permitId(), cause));
            recordEvent(new FieldEvent.AccidentOccurred(device.station(), command.permitId(), device.id(), kind));
        }
    }

    private @Nullable AccidentKind findAccident(Operation operation) {
        return equipment.getPhysics().findAccident(operation.device.index(), operation.command.synchronize());
    }

    private void endOperation(Operation operation, boolean hasMoved, String detail) {
        removeOperation(operation);
        stations.sendToStation(
                operation.device.station(),
                index -> new GridToHost.OperationEnded(index, operation.command.permitId(), hasMoved, detail));
    }

    private void removeOperation(Operation operation) {
        operation.timer.cancel();
        operationsByDevice.computeIfPresent(operation.device.id(), (id, operations) -> {
            operations.remove(operation);
            return operations.isEmpty() ? null : operations;
        });
    }

    /** Runs {@code step} after a random time between half and all of {@code maxDurationMs}. */
    private void scheduleStep(Operation operation, int maxDurationMs, Runnable step) {
        long durationMs = environment.random().nextInt(maxDurationMs / 2, maxDurationMs);
        operation.timer =
                environment.loop().schedule(TimeUnit.MILLISECONDS.toNanos(durationMs) * travelTimePercent / 100, step);
    }

    private List<Operation> getOperations(Device device) {
        return List.copyOf(operationsByDevice.getOrDefault(device.id(), List.of()));
    }

    private List<Operation> getAllOperations() {
        return operationsByDevice.values().stream().flatMap(List::stream).toList();
    }

    private void recordEvent(FieldEvent event) {
        environment.eventListener().accept(event);
    }

    private static int getMaxTravelTimeMs(SwitchKind kind) {
        return switch (kind) {
            case BREAKER -> 80;
            case LOAD_BREAK_SWITCH -> 800;
            case DISCONNECTOR, EARTHING_SWITCH -> 6000;
        };
    }
}
