package io.interlock.simulator.scada;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.simulator.dnp3.Dnp3Behaviors;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A {@link ScadaMaster} for each of several simulated stations, on real threads and sockets. */
public final class ScadaSystem implements AutoCloseable {
    private static final int STATIONS_PER_THREAD = 150;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final Map<String, ScadaMaster> mastersByStation = new LinkedHashMap<>();
    private final Map<String, ScadaMaster> mastersByDevice = new HashMap<>();

    /** Dials stations of default behavior. {@code listenerFactory} returns the consumer of a station's ASDUs. */
    public ScadaSystem(
            ModelDefinition model,
            Network network,
            Map<String, List<String>> addressesByStation,
            Function<String, Consumer<byte[]>> listenerFactory) {
        this(model, network, addressesByStation, Map.of(), station -> false, listenerFactory);
    }

    /** Dials stations whose addresses and commands are those of {@code behaviorsByStation}. */
    public ScadaSystem(
            ModelDefinition model,
            Network network,
            Map<String, List<String>> addressesByStation,
            Map<String, Set<OutstationBehavior>> behaviorsByStation,
            Predicate<String> usesDnp3,
            Function<String, Consumer<byte[]>> listenerFactory) {
        PointList pointList = PointListGenerator.generatePointList(model);
        Dnp3PointList dnp3PointList = Dnp3PointList.generate(model);
        AtomicLong controlCount = new AtomicLong();
        addressesByStation.forEach((stationId, addresses) -> {
            if (mastersByStation.size() % STATIONS_PER_THREAD == 0) {
                loops.add(new NettyEventLoop("scada-" + loops.size()));
            }
            Set<OutstationBehavior> behaviors = behaviorsByStation.getOrDefault(stationId, Set.of());
            ScadaMaster master = usesDnp3.test(stationId)
                    ? new Dnp3ScadaMaster(
                            loops.getLast(),
                            network,
                            addresses,
                            stationId,
                            Dnp3Behaviors.adaptPoints(dnp3PointList.getStation(stationId), behaviors),
                            behaviors,
                            controlCount)
                    : new Iec104ScadaMaster(
                            loops.getLast(),
                            network,
                            addresses,
                            OutstationBehavior.adaptAddresses(pointList.getStation(stationId), behaviors),
                            behaviors,
                            listenerFactory.apply(stationId));
            master.startDialing();
            mastersByStation.put(stationId, master);
            master.getDevices().forEach(device -> mastersByDevice.put(device, master));
        });
    }

    /** Dials plaintext proxies, discards their monitoring data, and returns once each station has answered. */
    public static ScadaSystem connectToProxies(
            ModelDefinition model, Map<String, List<String>> addressesByStation, Predicate<String> usesDnp3) {
        if (addressesByStation.isEmpty()) {
            throw new InvalidInputException("the cluster has no SCADA proxy; start it with --scada-proxy");
        }
        ScadaSystem system = new ScadaSystem(
                model, NettyNetwork.createPlain(), addressesByStation, Map.of(), usesDnp3, station -> asdu -> {});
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
        return mastersByDevice.containsKey(device);
    }

    /** Returns whether the station of {@code device} was disconnected for its silence at any time since {@code startNs}. */
    public boolean hasOutageSince(String device, long startNs) {
        return getMaster(device).hasOutageSince(startNs);
    }

    /** Returns a key that all devices share of which only one can be selected at a time. */
    public Object getSelectionKey(String device) {
        return getMaster(device) instanceof Dnp3ScadaMaster master ? master : device;
    }

    public boolean requiresSelect(String device) {
        return getMaster(device).requiresSelect();
    }

    public ScadaMaster.Responses sendCommand(
            ScadaMaster.Step step, String device, boolean isClose, boolean synchronize) {
        return getMaster(device).sendCommand(step, device, isClose, synchronize);
    }

    private ScadaMaster getMaster(String device) {
        return requireNonNull(mastersByDevice.get(device), device);
    }

    @Override
    public void close() {
        mastersByStation.values().forEach(ScadaMaster::close);
        loops.forEach(NettyEventLoop::close);
    }
}
