package io.interlock.simulator;

import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.simulator.SimulatorConfiguration.HostedStation;
import io.interlock.simulator.control.ControlServer;
import io.interlock.simulator.dnp3.Dnp3StationDriver;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.grid.StateFile;
import io.interlock.simulator.iec104.Iec104StationDriver;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.recording.RecordFile;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.ProtobufStationDriver;
import io.interlock.simulator.station.ProtocolDriver;
import io.interlock.simulator.station.Station;
import io.interlock.simulator.station.StationHost;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.TlsFiles;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Runs the grid, stations or both on real threads and sockets. */
public final class SimulatorProcess implements AutoCloseable {
    private static final int STATIONS_PER_THREAD = 250;
    private static final long RECORD_FLUSH_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final SimulatorConfiguration configuration;
    private final Map<Path, PointList> pointLists = new ConcurrentHashMap<>();
    private final Map<Path, Dnp3PointList> dnp3PointLists = new ConcurrentHashMap<>();
    private final Deque<Runnable> closeActions = new ArrayDeque<>();
    private Consumer<FieldEvent> eventListener = event -> {};

    private SimulatorProcess(SimulatorConfiguration configuration) {
        this.configuration = configuration;
    }

    public static SimulatorProcess start(SimulatorConfiguration configuration) {
        SimulatorProcess process = new SimulatorProcess(configuration);
        try {
            if (configuration.recordFile() != null) {
                process.startRecording(configuration.recordFile());
            }
            if (configuration.grid() != null) {
                process.startGrid(configuration.grid());
            }
            process.startStations(configuration.stations());
            return process;
        } catch (RuntimeException error) {
            process.close();
            throw error;
        }
    }

    @Override
    public synchronized void close() {
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
    }

    private void startRecording(Path file) {
        RecordFile recordFile = new RecordFile(file);
        closeActions.push(recordFile::flush);
        startLoop("record").schedulePeriodically(RECORD_FLUSH_PERIOD_NS, recordFile::flush);
        eventListener = recordFile::appendEvent;
    }

    private void startGrid(SimulatorConfiguration.Grid grid) {
        Settings settings = new Settings(grid.updateRate(), null);
        PointCatalog catalog = new PointCatalog(ModelFiles.read(grid.modelFile()));
        IntBuffer storedValues = StateFile.mapValues(grid.stateFile(), catalog.getPointIds());
        SimulatorEnvironment environment = createEnvironment("grid");
        Field field =
                callOnLoop(environment.loop(), () -> new Field(environment, catalog, storedValues, grid.manualField()));
        closeActions.push(() ->
                CompletableFuture.runAsync(field::close, environment.loop()).join());
        environment.loop().execute(() -> field.updateSettings(settings));

        ControlServer server = new ControlServer(field, environment.loop(), grid.controlToken());
        closeActions.push(server::close);
        server.listen(grid.controlAddress(), locateTlsFiles(SimulatorEnvironment.IDENTITY));
    }

    private void startStations(List<HostedStation> stations) {
        Map<String, Function<Station, ProtocolDriver>> driverFactories =
                stations.parallelStream().collect(Collectors.toMap(HostedStation::id, this::createDriverFactory));
        int threadCount = Math.min(
                Math.ceilDiv(stations.size(), STATIONS_PER_THREAD),
                Runtime.getRuntime().availableProcessors());
        for (int thread = 0; thread < threadCount; thread++) {
            List<HostedStation> share = stations.subList(
                    stations.size() * thread / threadCount, stations.size() * (thread + 1) / threadCount);
            StationHost.start(
                    createEnvironment("stations-" + thread),
                    share.stream().map(HostedStation::id).toList(),
                    station -> Objects.requireNonNull(driverFactories.get(station.getId()))
                            .apply(station));
        }
    }

    private Function<Station, ProtocolDriver> createDriverFactory(HostedStation hosted) {
        NettyNetwork network =
                NettyNetwork.createWithTls(locateTlsFiles(new Identity(Identity.Role.STATION, hosted.id())));
        SimulatorConfiguration.Dnp3 dnp3 = hosted.dnp3();
        if (dnp3 != null) {
            List<Dnp3Point> points = dnp3PointLists
                    .computeIfAbsent(dnp3.pointListFile(), Dnp3PointList::readFile)
                    .getStation(hosted.id());
            Network outstationNetwork = selectTlsVersion(network, dnp3.behaviors());
            return station -> new Dnp3StationDriver(
                    station, outstationNetwork, dnp3.listenAddress(), points, dnp3.behaviors(), InstantSource.system());
        }
        SimulatorConfiguration.Iec104 iec104 = hosted.iec104();
        if (iec104 == null) {
            return station -> new ProtobufStationDriver(station, network, hosted.gateways());
        }
        PointList.StationAddresses addresses = pointLists
                .computeIfAbsent(iec104.pointListFile(), PointListCsv::readFile)
                .getStation(hosted.id());
        Network outstationNetwork = selectTlsVersion(network, iec104.behaviors());
        return station -> new Iec104StationDriver(
                station,
                outstationNetwork,
                iec104.listenAddress(),
                addresses,
                iec104.behaviors(),
                InstantSource.system());
    }

    private static Network selectTlsVersion(NettyNetwork network, Set<OutstationBehavior> behaviors) {
        return behaviors.contains(OutstationBehavior.TLS_1_2) ? network.selectProtocols("TLSv1.2") : network;
    }

    private SimulatorEnvironment createEnvironment(String threadName) {
        Network network = NettyNetwork.createWithTls(locateTlsFiles(SimulatorEnvironment.IDENTITY));
        return new SimulatorEnvironment(
                startLoop(threadName), network, configuration.gridAddress(), new SplittableRandom(), eventListener);
    }

    private EventLoop startLoop(String threadName) {
        NettyEventLoop loop = new NettyEventLoop(threadName);
        closeActions.push(loop::close);
        return loop;
    }

    private TlsFiles locateTlsFiles(Identity identity) {
        return TlsFiles.locate(configuration.tlsDirectory(), identity);
    }

    private static <T> T callOnLoop(EventLoop loop, Supplier<T> task) {
        try {
            return CompletableFuture.supplyAsync(task, loop).join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : error;
        }
    }
}
