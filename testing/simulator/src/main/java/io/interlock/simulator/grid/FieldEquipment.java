package io.interlock.simulator.grid;

import io.interlock.core.model.Position;
import io.interlock.generator.physics.PhysicalGrid;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.SwitchState;
import io.interlock.simulator.grid.PointCatalog.Device;
import io.interlock.simulator.grid.PointCatalog.FieldPoint;
import io.interlock.simulator.grid.PointCatalog.Sensor;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.transport.EventLoop;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The true state of every device and sensor, and what each reports. Every change is stored and published here. */
final class FieldEquipment {
    // The stored value of a device is a set of these bits. Without IS_STORED it is in its normal position.
    private static final int IS_STORED = 1;
    private static final int IS_CLOSED = 2;
    private static final int REPORTS_INTERMEDIATE = 4;
    private static final int REPORTS_FAULTY = 8;
    private static final int REPORTS_BAD_QUALITY = 16;

    /** The stored value of a sensor is 0, or its forced voltage plus this offset. */
    private static final int FORCED_VOLTS_OFFSET = 1 - StationProtocol.BAD_QUALITY_VOLTS;

    private final IntBuffer storedValues;
    private final boolean isManual;
    private final PhysicalGrid physics;
    private final TripHistory trips;
    private final Inverters inverters;
    private final EventLoop loop;
    private final Consumer<FieldEvent> eventListener;
    private final ObjIntConsumer<FieldPoint> publisher;
    private final Map<Integer, List<Sensor>> sensorsByNode = new HashMap<>();
    private final BitSet travelingDevices = new BitSet();
    private final BitSet bouncingDevices = new BitSet();
    private Runnable contactListener = () -> {};

    FieldEquipment(
            PointCatalog catalog,
            IntBuffer storedValues,
            boolean isManual,
            SimulatorEnvironment environment,
            ObjIntConsumer<FieldPoint> publisher) {
        this.storedValues = storedValues;
        this.isManual = isManual;
        loop = environment.loop();
        eventListener = environment.eventListener();
        this.publisher = publisher;
        for (Device device : catalog.getDevices()) {
            if ((storedValues.get(device.index()) & IS_STORED) == 0) {
                boolean isClosed = device.definition().normalPosition() == Position.CLOSED;
                storedValues.put(device.index(), IS_STORED | (isClosed ? IS_CLOSED : 0));
            }
        }
        physics = new PhysicalGrid(catalog.getModel(), index -> (storedValues.get(index) & IS_CLOSED) != 0);
        trips = new TripHistory(physics);
        inverters = new Inverters(physics, environment, this::publishSensors);
        catalog.getDevices().forEach(this::recordDevice);
        for (Sensor sensor : catalog.getSensors()) {
            sensorsByNode
                    .computeIfAbsent(physics.getNodeIndex(sensor.node()), node -> new ArrayList<>())
                    .add(sensor);
            recordSensor(sensor);
        }
    }

    /** {@code listener} runs whenever a contact moves in a live part of the grid. */
    void setContactListener(Runnable listener) {
        contactListener = listener;
    }

    PhysicalGrid getPhysics() {
        return physics;
    }

    TripHistory getTrips() {
        return trips;
    }

    boolean isClosed(Device device) {
        return physics.isClosed(device.index());
    }

    boolean isLive(String nodeId) {
        return physics.isLive(nodeId);
    }

    Indication getIndication(Device device) {
        int index = device.index();
        int bits = storedValues.get(index);
        if ((bits & REPORTS_BAD_QUALITY) != 0) {
            return Indication.BAD_QUALITY;
        }
        if ((bits & REPORTS_FAULTY) != 0) {
            return Indication.FAULTY;
        }
        if ((bits & REPORTS_INTERMEDIATE) != 0 || travelingDevices.get(index) || bouncingDevices.get(index)) {
            return Indication.INTERMEDIATE;
        }
        return isClosed(device) ? Indication.CLOSED : Indication.OPEN;
    }

    /** Returns what {@code point} reports, encoded as on the station link. */
    int getReportedValue(FieldPoint point) {
        return switch (point) {
            case Device device -> encodeIndication(getIndication(device));
            case Sensor sensor when isForced(sensor) -> storedValues.get(sensor.index()) - FORCED_VOLTS_OFFSET;
            case Sensor sensor -> !isManual && isLive(sensor.node()) ? sensor.nominalVolts() : 0;
        };
    }

    /** OPEN and CLOSED move the main contact and clear a forced indication. The others change the indication only. */
    void setIndication(Device device, Indication indication) {
        int contact = storedValues.get(device.index()) & IS_CLOSED;
        int bits = switch (indication) {
            case OPEN -> 0;
            case CLOSED -> IS_CLOSED;
            case INTERMEDIATE -> contact | REPORTS_INTERMEDIATE;
            case FAULTY -> contact | REPORTS_FAULTY;
            case BAD_QUALITY -> contact | REPORTS_BAD_QUALITY;
        };
        if ((bits & IS_CLOSED) != contact) {
            trips.recordMovement(device, contact == 0, loop.getMonotonicTimeNs(), null);
        }
        if (storedValues.get(device.index()) != (IS_STORED | bits)) {
            storeDevice(device, bits);
        }
    }

    void tripBreaker(Device breaker) {
        trips.recordMovement(breaker, false, loop.getMonotonicTimeNs(), null);
        moveContact(breaker, false);
    }

    void startTravel(Device device) {
        travelingDevices.set(device.index());
        publishDevice(device);
    }

    /** Ends any travel with the main contact in a definite position. A faulty or bad-quality indication remains. */
    void moveContact(Device device, boolean closed) {
        travelingDevices.clear(device.index());
        int faults = storedValues.get(device.index()) & (REPORTS_FAULTY | REPORTS_BAD_QUALITY);
        storeDevice(device, faults | (closed ? IS_CLOSED : 0));
    }

    /** Ends a travel between the end positions. The main contact keeps its state. */
    void abortTravel(Device device) {
        travelingDevices.clear(device.index());
        storeDevice(device, storedValues.get(device.index()) | REPORTS_INTERMEDIATE);
    }

    /** While its auxiliary contact bounces, a device reports INTERMEDIATE. */
    void setBouncing(Device device, boolean isBouncing) {
        bouncingDevices.set(device.index(), isBouncing);
        publishDevice(device);
    }

    boolean isBouncing(Device device) {
        return bouncingDevices.get(device.index());
    }

    /** Opens and recloses a breaker that reports CLOSED, too quickly for voltages to decay or phases to drift. */
    void cycleBreaker(Device breaker) {
        eventListener.accept(new FieldEvent.DeviceChanged(breaker.station(), breaker.id(), false, Indication.OPEN));
        publisher.accept(breaker, encodeIndication(Indication.OPEN));
        publishDevice(breaker);
    }

    /** Makes {@code sensor} report {@code volts}, or follow the grid again if it is null. */
    void forceSensor(Sensor sensor, @Nullable Integer volts) {
        if (volts != null || isForced(sensor)) {
            storedValues.put(sensor.index(), volts == null ? 0 : volts + FORCED_VOLTS_OFFSET);
            publishSensor(sensor);
        }
    }

    private boolean isForced(Sensor sensor) {
        return storedValues.get(sensor.index()) > 0;
    }

    private void storeDevice(Device device, int bits) {
        storedValues.put(device.index(), IS_STORED | bits);
        boolean closed = (bits & IS_CLOSED) != 0;
        List<Integer> changedNodes = new ArrayList<>();
        boolean hasMoved = closed != isClosed(device);
        physics.setClosed(device.index(), closed, changedNodes::add);
        if (hasMoved && (!changedNodes.isEmpty() || isLive(device.definition().node1()))) {
            contactListener.run();
        }
        // A station reports the voltage first, so that a completed command never precedes its effect.
        if (closed || !inverters.sustainVoltage(changedNodes)) {
            changedNodes.forEach(this::publishSensors);
        }
        publishDevice(device);
    }

    private void publishDevice(Device device) {
        recordDevice(device);
        publisher.accept(device, getReportedValue(device));
    }

    private void publishSensors(int node) {
        sensorsByNode.getOrDefault(node, List.of()).forEach(this::publishSensor);
    }

    private void publishSensor(Sensor sensor) {
        recordSensor(sensor);
        publisher.accept(sensor, getReportedValue(sensor));
    }

    private void recordDevice(Device device) {
        eventListener.accept(
                new FieldEvent.DeviceChanged(device.station(), device.id(), isClosed(device), getIndication(device)));
    }

    private void recordSensor(Sensor sensor) {
        eventListener.accept(new FieldEvent.SensorChanged(
                sensor.station(), sensor.id(), isLive(sensor.node()), getReportedValue(sensor)));
    }

    private static int encodeIndication(Indication indication) {
        return switch (indication) {
            case OPEN -> SwitchState.SWITCH_STATE_OPEN_VALUE;
            case CLOSED -> SwitchState.SWITCH_STATE_CLOSED_VALUE;
            case INTERMEDIATE -> SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
            case FAULTY -> SwitchState.SWITCH_STATE_FAULTY_VALUE;
            case BAD_QUALITY -> SwitchState.SWITCH_STATE_BAD_QUALITY_VALUE;
        };
    }
}
