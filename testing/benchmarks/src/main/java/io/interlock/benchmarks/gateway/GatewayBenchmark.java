package io.interlock.benchmarks.gateway;

import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.CertificateIssuer;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.GatewayProcess;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.PortAllocator;
import io.interlock.transport.TlsFiles;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs one gateway between load stations and a {@link MeasuringLeader}, over TLS on loopback. The rates of the stations
 * follow Zipf's law. Latency runs from the scheduled send time of a change until the leader's state includes it.
 */
@Command(name = "GatewayBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class GatewayBenchmark implements Callable<Integer> {
    private static final Identity LEADER = new Identity(Identity.Role.REPLICA, "r1");
    private static final Identity GATEWAY = new Identity(Identity.Role.GATEWAY, "g1");
    private static final int WARM_UP_SECONDS = 10;
    private static final int LOAD_THREAD_COUNT = 4;

    @Option(names = "--directory", description = "Where certificates are written.")
    Path directory = Path.of("testing/benchmarks/target/gateway-benchmark");

    @Option(names = "--stations")
    int stationCount = 420;

    @Option(names = "--update-rate", description = "Updates per second, changes included.")
    int updateRate = 150_000;

    @Option(names = "--change-rate", description = "Position changes per second.")
    int changeRate = 1500;

    @Option(names = "--batch-interval-ms")
    int batchIntervalMs = 5;

    @Option(names = "--event-loops")
    int eventLoopCount = 2;

    @Option(names = "--duration", description = "Measured seconds.")
    int durationSeconds = 10;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new GatewayBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        ModelDefinition model = GridGenerator.generate(stationCount, 1);
        Catalog catalog = createCatalog(model);
        Stream<Identity> stationIdentities =
                model.stations().stream().map(station -> new Identity(Identity.Role.STATION, station.id()));
        CertificateIssuer.create(directory)
                .writeTlsFiles(
                        directory,
                        Stream.concat(Stream.of(LEADER, GATEWAY), stationIdentities)
                                .toList(),
                        List.of());
        try (PortAllocator ports = new PortAllocator()) {
            String leaderAddress = "127.0.0.1:" + ports.allocatePorts(1);
            String gatewayAddress = "127.0.0.1:" + ports.allocatePorts(1);
            Map<String, LoadStation> stations = new ConcurrentHashMap<>();
            EventLoop leaderLoop = new NettyEventLoop("leader");
            MeasuringLeader leader = new MeasuringLeader(leaderLoop, model, catalog, stations);
            createNetwork(LEADER)
                    .listen(
                            leaderLoop,
                            leaderAddress,
                            Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                            () -> leader);

            GatewayProcess.start(new GatewayConfiguration(
                    GATEWAY.id(),
                    directory,
                    directory.resolve("data"),
                    gatewayAddress,
                    Map.of(LEADER.id(), leaderAddress),
                    null,
                    null,
                    null,
                    new GatewayConfiguration.Tuning(eventLoopCount, batchIntervalMs, null, null, Integer.MAX_VALUE)));
            connectStations(catalog, gatewayAddress, stations);
            leader.unlinkedStations.await();
            measureLoad(leader, List.copyOf(stations.values()));
        }
        return 0;
    }

    private void connectStations(Catalog catalog, String gatewayAddress, Map<String, LoadStation> stations) {
        List<NettyEventLoop> loops = Stream.generate(() -> new NettyEventLoop("load"))
                .limit(LOAD_THREAD_COUNT)
                .toList();
        double totalWeight = IntStream.rangeClosed(1, stationCount)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        for (StationPoints points : catalog.stations()) {
            int rank = stations.size() + 1;
            EventLoop loop = loops.get(rank % loops.size());
            int updatesPerFrame = (int) Math.ceil(updateRate / totalWeight / rank / LoadStation.FRAMES_PER_SECOND);
            LoadStation station = new LoadStation(loop, points, updatesPerFrame, (double) changeRate / updateRate);
            stations.put(points.station(), station);
            createNetwork(new Identity(Identity.Role.STATION, points.station()))
                    .connect(
                            loop,
                            gatewayAddress,
                            GATEWAY,
                            Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES),
                            station);
        }
    }

    private void measureLoad(MeasuringLeader leader, List<LoadStation> stations) throws InterruptedException {
        stations.forEach(station -> station.startSending(WARM_UP_SECONDS + durationSeconds));
        Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
        double gatewayCpuSeconds = -readCpuSeconds("stations|uplink");
        double leaderCpuSeconds = -readCpuSeconds("leader");
        long receivedCount = leader.latenciesNs.getIntervalHistogram().getTotalCount();
        leader.entryCount.reset();
        leader.entryBytes.reset();
        Thread.sleep(Duration.ofSeconds(durationSeconds));
        gatewayCpuSeconds += readCpuSeconds("stations|uplink");
        leaderCpuSeconds += readCpuSeconds("leader");
        System.out.printf(
                "updates/s=%d gatewayCores=%.2f leaderCores=%.2f entries/s=%d logKB/s=%d ",
                stations.stream().mapToLong(LoadStation::getUpdatesPerSecond).sum(),
                gatewayCpuSeconds / durationSeconds,
                leaderCpuSeconds / durationSeconds,
                leader.entryCount.sum() / durationSeconds,
                leader.entryBytes.sum() / durationSeconds / 1000);
        Thread.sleep(Duration.ofSeconds(1));
        Histogram latenciesNs = leader.latenciesNs.getIntervalHistogram();
        System.out.printf(
                "p50Ms=%.1f p99Ms=%.1f maxMs=%.1f unforwardedChanges=%d%n",
                latenciesNs.getValueAtPercentile(50) / 1e6,
                latenciesNs.getValueAtPercentile(99) / 1e6,
                latenciesNs.getMaxValue() / 1e6,
                stations.stream().mapToLong(LoadStation::getChangeCount).sum()
                        - receivedCount
                        - latenciesNs.getTotalCount());
    }

    private Network createNetwork(Identity identity) {
        return NettyNetwork.createWithTls(TlsFiles.locate(directory, identity));
    }

    private static Catalog createCatalog(ModelDefinition model) {
        Map<String, List<String>> switchesByStation = model.switches().stream()
                .collect(Collectors.groupingBy(
                        ModelDefinition.Switch::station,
                        LinkedHashMap::new,
                        Collectors.mapping(ModelDefinition.Switch::id, Collectors.toList())));
        return new Catalog(
                "benchmark",
                switchesByStation.entrySet().stream()
                        .map(entry -> new StationPoints(entry.getKey(), entry.getValue(), List.of()))
                        .toList());
    }

    private static double readCpuSeconds(String threadNamePattern) {
        var threads = ManagementFactory.getThreadMXBean();
        return Stream.of(threads.getThreadInfo(threads.getAllThreadIds()))
                        .filter(thread ->
                                thread != null && thread.getThreadName().matches("(" + threadNamePattern + ").*"))
                        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                        .sum()
                / 1e9;
    }
}
