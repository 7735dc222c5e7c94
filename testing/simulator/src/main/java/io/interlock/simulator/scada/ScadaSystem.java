package io.interlock.simulator.scada;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** A {@link ScadaMaster} for each of several simulated stations, on real threads and sockets. */
public final class ScadaSystem implements AutoCloseable {
    private static final int STATIONS_PER_THREAD = 150;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final Map<String, ScadaMaster> mastersByStation = new LinkedHashMap<>();
    private final Map<String, Control> controlsByDevice = new HashMap<>();

    private record Control(ScadaMaster master, PointAddress point) {}

    /** Dials stations of default behavior. {@code listenerFactory} returns the consumer of a station's ASDUs. */
    public ScadaSystem(
            ModelDefinition model,
            Network network,
            Map<String, List<String>> addressesByStation,
            Function<String, Consumer<byte[]>> listenerFactory) {
        this(model, network, addressesByStation, Map.of(), listenerFactory);
    }

    /** Dials stations whose addresses and commands are those of {@code behaviorsByStation}. */
    public ScadaSystem(
            ModelDefinition model,
            Network network,
            Map<String, List<String>> addressesByStation,
            Map<String, Set<OutstationBehavior>> behaviorsByStation,
            Function<String, Consumer<byte[]>> listenerFactory) {
        PointList pointList = PointListGenerator.generatePointList(model);

        addressesByStation.forEach((stationId, addresses) -> {
            if (mastersByStation.size() % STATIONS_PER_THREAD == 0) {
                loops.add(new NettyEventLoop("scada-" + loops.size()));
            }
            Set<OutstationBehavior> behaviors = behaviorsByStation.getOrDefault(stationId, Set.of());
            PointList.StationAddresses station =
                    OutstationBehavior.adaptAddresses(pointList.getStation(stationId), behaviors);
            ScadaMaster master = new ScadaMaster(
                    loops.getLast(), network, addresses, station, behaviors, listenerFactory.apply(stationId));
            mastersByStation.put(stationId, master);
            station.points().forEach(point -> controlsByDevice.put(point.point(), new Control(master, point)));
        });
    }

    /** Dials plaintext proxies, discards their monitoring data, and returns once each station has answered. */
    public static ScadaSystem connectToProxies(ModelDefinition model, Map<String, List<String>> addressesByStation) {
        if (addressesByStation.isEmpty()) {
            throw new InvalidInputException("the cluster has no SCADA proxy; start it with --scada-proxy");
        }
        ScadaSystem system =
                new ScadaSystem(model, NettyNetwork.createPlain(), addressesByStation, station -> asdu -> {});
        system.waitUntilReady();
        return system;
    }

    public void waitUntilReady() {
        long startNs = System.nanoTime();
        mastersByStation.forEach((station, master) -> {
            while (!master.isReady()) {
                if (System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
                    close();
                    throw new InvalidInputException("no address of station '%s' answered within %d s"
                            .formatted(station, START_TIMEOUT.toSeconds()));
                }
                LockSupport.parkNanos(MILLISECONDS.toNanos(20));
            }
        });
    }

    public boolean hasDevice(String device) {
        return controlsByDevice.containsKey(device);
    }

    /** Returns whether the station of {@code device} was disconnected for its silence at any time since {@code startNs}. */
    public boolean hasOutageSince(String device, long startNs) {
        return requireNonNull(controlsByDevice.get(device), device).master().hasOutageSince(startNs);
    }

    public boolean requiresSelect(String device) {
        return requireNonNull(controlsByDevice.get(device), device).master().requiresSelect();
    }

    public ScadaMaster.Responses sendCommand(
            ScadaMaster.Step step, String device, boolean isClose, boolean synchronize) {
        Control control = requireNonNull(controlsByDevice.get(device), device);
        return control.master().sendCommand(step, control.point(), isClose, synchronize);
    }

    @Override
    public void close() {
        mastersByStation.values().forEach(ScadaMaster::close);
        loops.forEach(NettyEventLoop::close);
    }
}
