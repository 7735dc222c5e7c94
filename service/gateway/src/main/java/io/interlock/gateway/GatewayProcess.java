package io.interlock.gateway;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.metrics.MetricsEndpoint;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.replication.storage.FileStorage;
import io.interlock.transport.Addresses;
import io.interlock.transport.Cancellable;
import io.interlock.transport.CertificateMonitor;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.ListenAddressCheck;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.TlsFiles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Gateway} on real threads and sockets. */
public final class GatewayProcess implements AutoCloseable {
    /** journal/gateway-transport.md compares the intervals. */
    private static final long STATION_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayProcess.class);
    private static final long HANDOVER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A handover waits for the running commands of its outstation. */
    private static final long HANDOVER_TIMEOUT_SECONDS = 5;

    private final List<Cancellable> resources = new ArrayList<>();
    private Runnable handoverStart = () -> {};
    private final CountDownLatch handoverEnd = new CountDownLatch(1);

    private GatewayProcess() {}

    public static GatewayProcess start(GatewayConfiguration configuration) {
        GatewayProcess process = new GatewayProcess();
        try {
            process.startComponents(configuration);
        } catch (RuntimeException exception) {
            process.close();
            throw exception;
        }
        return process;
    }

    private void startComponents(GatewayConfiguration configuration) {
        ListenAddressCheck.findLoopbackName(
                        Map.of("stationAddress", configuration.stationAddress()),
                        configuration.replicas().values())
                .ifPresent(cause -> {
                    throw new InvalidInputException(cause);
                });
        NettyNetwork network = NettyNetwork.createWithTls(
                TlsFiles.locate(configuration.tlsDirectory(), new Identity(Identity.Role.GATEWAY, configuration.id())));
        List<EventLoop> stationLoops = IntStream.rangeClosed(
                        1,
                        configuration.computeEventLoopCount(Runtime.getRuntime().availableProcessors()))
                .mapToObj(number -> startLoop("stations-" + number, STATION_POLL_INTERVAL_NS))
                .toList();
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        // Precedes the uplink's event loop, which uses it until that is closed.
        OwnerPath.Disk disk = openDisk(configuration);
        Gateway.Environment environment = new Gateway.Environment(
                startLoop("uplink", 0),
                stationLoops,
                network,
                NettyNetwork.createPlain(),
                new SecureRandom(),
                InstantSource.system(),
                registry,
                disk);
        CertificateMonitor certificates = network.monitorCertificates();
        resources.add(certificates.startChecks(environment.uplinkLoop()));
        Gauge.builder(CertificateMonitor.METRIC_NAME, certificates::getFirstExpirySeconds)
                .description(CertificateMonitor.METRIC_DESCRIPTION)
                .register(registry);
        Gateway gateway = new Gateway(configuration, environment);
        resources.add(gateway::close);
        handoverStart = () -> environment.uplinkLoop().schedulePeriodically(HANDOVER_INTERVAL_NS, () -> {
            if (gateway.advanceHandover()) {
                handoverEnd.countDown();
            }
        });
        if (configuration.metricsAddress() != null) {
            new JvmMemoryMetrics().bindTo(registry);
            new ProcessorMetrics().bindTo(registry);
            resources.add(new MetricsEndpoint(
                    Addresses.resolve(Addresses.parse(configuration.metricsAddress())), registry)::close);
        }
    }

    /** Blocks until the other gateway has the outstations that can be handed over. Call it once, before a planned stop. */
    public void handOverStations() {
        handoverStart.run();
        try {
            if (!handoverEnd.await(HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                LOGGER.warn(
                        "The handover is incomplete after {} s; the remaining stations get an ordinary takeover",
                        HANDOVER_TIMEOUT_SECONDS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private OwnerPath.Disk openDisk(GatewayConfiguration configuration) {
        ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("write-ahead-log").daemon().factory());
        resources.add(executor::close);
        return new OwnerPath.Disk(
                new FileStorage(requireNonNull(configuration.dataDirectory(), "dataDirectory")), executor);
    }

    private EventLoop startLoop(String threadName, long pollIntervalNs) {
        NettyEventLoop loop = new NettyEventLoop(threadName, pollIntervalNs);
        resources.add(loop::close);
        return loop;
    }

    @Override
    public void close() {
        resources.reversed().forEach(Cancellable::cancel);
    }
}
