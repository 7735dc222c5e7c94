package io.interlock.benchmarks.gateway;

import static java.util.Objects.requireNonNull;

import io.interlock.client.ClusterFile;
import io.interlock.core.model.ModelDefinition;
import io.interlock.deployment.DeploymentDirectory;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.simulator.scada.ScadaSystem;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.Network;
import io.interlock.transport.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures what the SCADA proxies do to monitoring data, while {@code interlock bench --scada-proxy} loads a cluster
 * with simulated stations. One master reads a station directly and another through its proxy. Their event streams must
 * be equal, and the difference between the two arrivals of an ASDU is the added delay.
 *
 * <p>Arguments: {@code CLUSTER_DIRECTORY STATION_COUNT SECONDS}. Exits with 1 if the streams differ.
 */
public final class RelayBenchmark {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

    private final Histogram delaysUs = new ConcurrentHistogram(3);
    private final AtomicLong mismatchCount = new AtomicLong();
    private volatile Instant start = Instant.MAX;
    private volatile Instant end = Instant.MAX;

    @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
    private record Arrival(byte[] asdu, long timeNs) {}

    private RelayBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        long differenceCount = new RelayBenchmark()
                .compareStreams(
                        new DeploymentDirectory(Path.of(arguments[0])),
                        Integer.parseInt(arguments[1]),
                        Duration.ofSeconds(Long.parseLong(arguments[2])));
        System.exit(differenceCount == 0 ? 0 : 1);
    }

    private long compareStreams(DeploymentDirectory directory, int stationCount, Duration duration)
            throws InterruptedException {
        var gateway = Json.read(
                directory.getGatewayFile(directory.readDeployment().gateways().getFirst()), GatewayConfiguration.class);
        Network gatewayNetwork = NettyNetwork.createWithTls(
                TlsFiles.locate(gateway.tlsDirectory(), new Identity(Identity.Role.GATEWAY, gateway.id())));
        Map<String, List<String>> stationAddresses = requireNonNull(gateway.iec104()).stations().stream()
                .limit(stationCount)
                .collect(Collectors.toMap(Iec104Station::station, station -> List.of(station.address())));
        Map<String, List<String>> proxyAddresses = Json.read(
                        directory.root().resolve(ClusterFile.FILE_NAME), ClusterFile.class)
                .listProxyAddresses();
        proxyAddresses.keySet().retainAll(stationAddresses.keySet());
        Map<String, StreamPair> pairs = stationAddresses.keySet().stream()
                .collect(Collectors.toMap(station -> station, station -> new StreamPair()));
        ModelDefinition model = ModelFiles.read(directory.getModelFile());
        try (var direct = new ScadaSystem(
                        model,
                        gatewayNetwork,
                        stationAddresses,
                        station -> requireNonNull(pairs.get(station)).createListener(true));
                var proxied = new ScadaSystem(
                        model,
                        NettyNetwork.createPlain(),
                        proxyAddresses,
                        station -> requireNonNull(pairs.get(station)).createListener(false))) {
            direct.waitUntilReady();
            proxied.waitUntilReady();
            start = Instant.now().plus(SETTLING_TIME);
            end = start.plus(duration);
            Thread.sleep(duration.plus(SETTLING_TIME.multipliedBy(2)));
        }
        long unmatchedCount =
                pairs.values().stream().mapToLong(StreamPair::countUnmatched).sum();
        System.out.printf(
                "relay of %d stations: %d ASDUs, added delay p50 %.1f ms, p99 %.1f ms, max %.1f ms; %d differ, %d missing%n",
                pairs.size(),
                delaysUs.getTotalCount(),
                delaysUs.getValueAtPercentile(50) / 1e3,
                delaysUs.getValueAtPercentile(99) / 1e3,
                delaysUs.getMaxValue() / 1e3,
                mismatchCount.get(),
                unmatchedCount);
        return mismatchCount.get() + unmatchedCount;
    }

    /** The station's time tag selects the same events from both streams. */
    private boolean isMeasured(byte[] bytes) {
        Asdu asdu = AsduCodec.decodeAsdu(bytes);
        return asdu != null
                && asdu.cause() == Cause.SPONTANEOUS
                && TimeTag.decodeInstant(asdu.objects().getFirst().timeTag(), ZoneOffset.UTC)
                        .filter(time -> time.isAfter(start) && time.isBefore(end))
                        .isPresent();
    }

    private final class StreamPair {
        private final Deque<Arrival> direct = new ArrayDeque<>();
        private final Deque<Arrival> proxied = new ArrayDeque<>();

        Consumer<byte[]> createListener(boolean isDirect) {
            return asdu -> {
                Arrival arrival = new Arrival(asdu, System.nanoTime());
                if (isMeasured(asdu)) {
                    addArrival(isDirect ? direct : proxied, arrival);
                }
            };
        }

        synchronized int countUnmatched() {
            return direct.size() + proxied.size();
        }

        private synchronized void addArrival(Deque<Arrival> stream, Arrival arrival) {
            stream.add(arrival);
            if (!direct.isEmpty() && !proxied.isEmpty()) {
                Arrival expected = direct.removeFirst();
                Arrival actual = proxied.removeFirst();
                delaysUs.recordValue(Math.max(0, actual.timeNs() - expected.timeNs()) / 1_000);
                if (!Arrays.equals(expected.asdu(), actual.asdu())) {
                    mismatchCount.incrementAndGet();
                }
            }
        }
    }
}
