package io.interlock.simulator.scada;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link ScadaMaster} for each of several simulated stations, on real threads and plaintext sockets. */
public final class ScadaSystem implements AutoCloseable {
    private static final int STATIONS_PER_THREAD = 150;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final Map<String, ScadaMaster> mastersByStation = new LinkedHashMap<>();
    private final Map<String, Control> controlsByDevice = new HashMap<>();

    private record Control(String station, ScadaMaster master, PointAddress point) {}

    /** Dials {@code addressesByStation}. {@code listenerFactory} returns the consumer of a station's ASDUs. */
    public ScadaSystem(
            ModelDefinition model,
            Map<String, List<String>> addressesByStation,
            Function<String, Consumer<byte[]>> listenerFactory) {
        PointList pointList = PointListGenerator.generatePointList(model);
        Network network = NettyNetwork.createPlain();
        addressesByStation.forEach((stationId, addresses) -> {
            if (mastersByStation.size() % STATIONS_PER_THREAD == 0) {
                loops.add(new NettyEventLoop("scada-" + loops.size()));
            }
            PointList.StationAddresses station = pointList.getStation(stationId);
            ScadaMaster master =
                    new ScadaMaster(loops.getLast(), network, addresses, station, listenerFactory.apply(stationId));
            mastersByStation.put(stationId, master);
            station.points()
                    .forEach(point -> controlsByDevice.put(point.point(), new Control(stationId, master, point)));
        });
    }

    public void waitUntilReady() {
        long startNs = System.nanoTime();
        mastersByStation.forEach((station, master) -> {
            while (!master.isReady()) {
                if (System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
                    throw new InvalidInputException("no proxy of station '%s' answered within %d s"
                            .formatted(station, START_TIMEOUT.toSeconds()));
                }
                LockSupport.parkNanos(MILLISECONDS.toNanos(20));
            }
        });
    }

    /** Returns the station of {@code device}, or null if this system has no master for it. */
    public @Nullable String findStation(String device) {
        Control control = controlsByDevice.get(device);
        return control == null ? null : control.station();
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
