package io.interlock.simulator.grid;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.generator.physics.Outages;
import io.interlock.protocol.simulator.ControlMessages.Accidents;
import io.interlock.protocol.simulator.ControlMessages.Counters;
import io.interlock.protocol.simulator.ControlMessages.DeviceState;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.protocol.simulator.ControlMessages.PowerState;
import io.interlock.protocol.simulator.ControlMessages.PowerUpdate;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.protocol.simulator.ControlMessages.SensorState;
import io.interlock.protocol.simulator.ControlMessages.SensorUpdate;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.protocol.simulator.ControlMessages.TripResult;
import io.interlock.protocol.simulator.ControlMessages.TrueState;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.simulator.grid.PointCatalog.Device;
import io.interlock.simulator.grid.PointCatalog.FieldPoint;
import io.interlock.simulator.grid.PointCatalog.Sensor;
import io.interlock.simulator.link.GridToHost;
import io.interlock.simulator.link.HostToGrid;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.nio.IntBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one authority on the physical state of the grid, and the operations of the control API. A station learns of a
 * change only after it is applied here, so accidents are judged in causal order however many processes host stations.
 * Call every method on the loop of the environment.
 */
public final class Field {

    private static final double SILENT_FRACTION = 0.1;
    private static final double BAD_QUALITY_FRACTION = 0.005;

    private final EventLoop loop;
    private final PointCatalog catalog;
    private final StationRegistry stations;
    private final FieldEquipment equipment;
    private final Drives drives;
    private final Disturbances disturbances;
    private final Outages outages;
    private final Cancellable listener;

    /** Null unless the model has a rating. */
    private final @Nullable PowerMeters meters;

    private int updateRate;
    private boolean areUpdatesPositionChanges;

    /**
     * Listens for station hosts, with an update rate of 0.
     *
     * @param storedValues one int for each point: from {@link StateFile}, or zeros for the normal state
     * @param isManual whether positions and voltages change only through the methods of this class
     */
    public Field(SimulatorEnvironment environment, PointCatalog catalog, IntBuffer storedValues, boolean isManual) {
        this.catalog = catalog;
        loop = environment.loop();
        stations = new StationRegistry(loop, catalog, this::prepareStationStart);
        equipment = new FieldEquipment(catalog, storedValues, isManual, environment, stations::publishValue);
        meters = PowerPoints.hasRating(catalog.getModel())
                ? new PowerMeters(loop, catalog, stations, equipment.getPhysics())
                : null;
        if (meters != null) {
            equipment.setContactListener(meters::scheduleUpdate);
        }
        drives = new Drives(environment, equipment, stations, isManual);
        disturbances = new Disturbances(environment, catalog, equipment);
        outages = new Outages(
                catalog.getModel(), equipment.getPhysics(), index -> equipment.tripBreaker(catalog.getDevice(index)));
        listener = environment
                .network()
                .listen(
                        loop,
                        environment.gridAddress(),
                        GridToHost.FRAMING,
                        () -> new HostConnection(loop, stations, this::startOperation));
    }

    public ModelDefinition getModel() {
        return catalog.getModel();
    }

    /** Applies {@code update}. The result is whether the station has applied it too. */
    public CompletableFuture<Boolean> updateDevice(String deviceId, DeviceUpdate update) {
        Device device = catalog.getDevice(deviceId);
        if (update.stuck() != null) {
            drives.setStuck(device, update.stuck());
        }
        if (update.chatterPeriodMs() != null) {
            disturbances.setChatter(device, update.chatterPeriodMs());
        }
        if (update.position() != null) {
            equipment.setIndication(device, update.position());
            drives.endManualOperations(device);
        }
        return stations.awaitStation(device.station());
    }

    /** Forces the report of a sensor, or ends that if {@code update} is null. */
    public CompletableFuture<Boolean> updateSensor(String sensorId, @Nullable SensorUpdate update) {
        Sensor sensor = catalog.getSensor(sensorId);
        if (update == null) {
            equipment.forceSensor(sensor, null);
        } else if (update.badQuality() || update.kv() == null) {
            equipment.forceSensor(sensor, StationProtocol.BAD_QUALITY_VOLTS);
        } else {
            equipment.forceSensor(sensor, PointCatalog.convertToVolts(update.kv()));
        }
        return stations.awaitStation(sensor.station());
    }

    /** Forces the report of a power point, or ends that if {@code update} is null. */
    public CompletableFuture<Boolean> updatePower(String pointId, @Nullable PowerUpdate update) {
        Integer valueKw = null;
        if (update != null) {
            valueKw = update.badQuality() || update.mw() == null
                    ? PowerReport.BAD_QUALITY
                    : PowerReport.toKilowatts(update.mw());
        }
        return stations.awaitStation(requireMeters().forceValue(pointId, valueKw));
    }

    public PowerState getPowerState(String pointId) {
        return requireMeters().getState(pointId);
    }

    private PowerMeters requireMeters() {
        if (meters == null) {
            throw new UnknownElementException("the model has no ratingMw, and therefore no power point");
        }
        return meters;
    }

    public CompletableFuture<Boolean> updateStation(String stationId, StationUpdate update) {
        stations.updateStation(stationId, update);
        return stations.awaitStation(stationId);
    }

    public CompletableFuture<Boolean> restartStation(String stationId, @Nullable Integer downtimeMs) {
        stations.restartStation(stationId, Objects.requireNonNullElse(downtimeMs, 0));
        return stations.awaitStation(stationId);
    }

    public CompletableFuture<Boolean> dropLinks(String stationId, @Nullable String gatewayId) {
        stations.sendToStation(stationId, index -> new GridToHost.DropLinks(index, gatewayId));
        return stations.awaitStation(stationId);
    }

    public TripResult tripLine(String lineId) {
        return new TripResult(outages.tripZone(catalog.getLine(lineId).nodes().getFirst()));
    }

    public Settings getSettings() {
        return new Settings(updateRate, drives.getTravelTimePercent());
    }

    /** Applies {@code update}, and returns the resulting settings. */
    public Settings updateSettings(Settings update) {
        if (update.travelTimePercent() != null) {
            drives.setTravelTimePercent(update.travelTimePercent());
        }
        if (update.updateRate() != null) {
            updateRate = update.updateRate();
            selectUpdateSource(areUpdatesPositionChanges);
        }
        return getSettings();
    }

    public GridSummary applyScenario(ScenarioRequest request) {
        RandomGenerator random = new SplittableRandom(Objects.requireNonNullElse(request.seed(), 1L));
        switch (request.name()) {
            case NORMAL -> restoreNormalState();
            case POSITION_CHANGES -> selectUpdateSource(true);
            case BLACKOUT -> outages.blackOutRegion(random);
            case ISLANDS -> outages.splitGrid(random);
            case DEGRADED -> degradeTelemetry(random);
        }
        List<ModelDefinition.Load> loads = getModel().loads();
        long deadLoadCount =
                loads.stream().filter(load -> !equipment.isLive(load.node())).count();
        return new GridSummary(equipment.getPhysics().findIslands().size(), loads.size(), (int) deadLoadCount);
    }

    public DeviceState getDeviceState(String deviceId) {
        Device device = catalog.getDevice(deviceId);
        return new DeviceState(equipment.isClosed(device), equipment.getIndication(device), drives.isOperating(device));
    }

    public SensorState getSensorState(String sensorId) {
        Sensor sensor = catalog.getSensor(sensorId);
        int volts = equipment.getReportedValue(sensor);
        return new SensorState(equipment.isLive(sensor.node()), volts < 0 ? null : volts / 1000.0);
    }

    public TrueState getTrueState() {
        return new TrueState(
                catalog.getDevices().stream()
                        .filter(equipment::isClosed)
                        .map(Device::id)
                        .toList(),
                catalog.getSensors().stream()
                        .filter(sensor -> equipment.isLive(sensor.node()))
                        .map(Sensor::id)
                        .toList());
    }

    public Accidents getAccidents() {
        return drives.getAccidents();
    }

    public CompletableFuture<Counters> collectCounters() {
        return awaitConnectedStations()
                .thenApply(unused -> new Counters(
                        loop.getMonotonicTimeNs(),
                        stations.getSentUpdateCount(),
                        drives.getExecutedCommandCount(),
                        drives.getOperatingDeviceCount(),
                        getAccidents().count()));
    }

    /** Completes when every connected station has applied all changes so far. */
    public CompletableFuture<Void> awaitConnectedStations() {
        return stations.awaitConnectedHosts();
    }

    /** Stops listening, and brings moving devices to their end positions, so that those are stored. */
    public void close() {
        listener.cancel();
        drives.finishAllTravels();
    }

    private void startOperation(HostToGrid.Operate command) {
        drives.startOperation(catalog.getDevice(command.device()), command);
    }

    private List<GridToHost.Point> prepareStationStart(String stationId) {
        drives.cancelWaitingOperations(stationId);
        return Stream.concat(
                        catalog.getPoints(stationId).stream().map(this::describePoint),
                        meters == null ? Stream.of() : meters.describePoints(stationId).stream())
                .toList();
    }

    private GridToHost.Point describePoint(FieldPoint point) {
        int nominalVolts = point instanceof Sensor sensor ? sensor.nominalVolts() : 0;
        return new GridToHost.Point(
                point.id(), point instanceof Sensor, nominalVolts, equipment.getReportedValue(point), 0);
    }

    private void selectUpdateSource(boolean usePositionChanges) {
        areUpdatesPositionChanges = usePositionChanges;
        stations.setNoiseRate(usePositionChanges ? 0 : updateRate);
        disturbances.setPositionChangeRate(usePositionChanges ? updateRate : 0);
    }

    private void degradeTelemetry(RandomGenerator random) {
        List<String> stationIds = catalog.getStationIds();
        Outages.pickSample(stationIds, Math.round(stationIds.size() * SILENT_FRACTION), random)
                .forEach(id -> stations.updateStation(id, new StationUpdate(true, null)));
        List<Device> devices = catalog.getDevices();
        Outages.pickSample(devices, Math.round(devices.size() * BAD_QUALITY_FRACTION), random)
                .forEach(device -> equipment.setIndication(device, Indication.BAD_QUALITY));
    }

    private void restoreNormalState() {
        selectUpdateSource(false);
        if (meters != null) {
            meters.clearForcedValues();
        }
        drives.clearStuckDevices();
        drives.finishAllTravels();
        catalog.getStationIds().forEach(id -> stations.updateStation(id, new StationUpdate(false, 0)));
        catalog.getSensors().forEach(sensor -> equipment.forceSensor(sensor, null));
        for (Device device : catalog.getDevices()) {
            disturbances.setChatter(device, 0);
            boolean isClosed = device.definition().normalPosition() == Position.CLOSED;
            equipment.setIndication(device, isClosed ? Indication.CLOSED : Indication.OPEN);
        }
    }
}
