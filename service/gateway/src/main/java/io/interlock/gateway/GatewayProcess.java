package io.interlock.gateway;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.metrics.MetricsEndpoint;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Runs a {@link Gateway} on real threads and sockets. */
public final class GatewayProcess implements AutoCloseable {
    /** journal/gateway-transport.md compares the intervals. */
    private static final long STATION_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final List<Cancellable> resources = new ArrayList<>();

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
                        1, configuration.getTuning().getEventLoopCount())
                .mapToObj(number -> startLoop("stations-" + number, STATION_POLL_INTERVAL_NS))
                .toList();
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Gateway.Environment environment = new Gateway.Environment(
                startLoop("uplink", 0),
                stationLoops,
                network,
                NettyNetwork.createPlain(),
                new SecureRandom(),
                InstantSource.system(),
                registry);
        CertificateMonitor certificates = network.monitorCertificates();
        resources.add(certificates.startChecks(environment.uplinkLoop()));
        Gauge.builder(CertificateMonitor.METRIC_NAME, certificates::getFirstExpirySeconds)
                .description(CertificateMonitor.METRIC_DESCRIPTION)
                .register(registry);
        resources.add(new Gateway(configuration, environment)::close);
        if (configuration.metricsAddress() != null) {
            new JvmMemoryMetrics().bindTo(registry);
            new ProcessorMetrics().bindTo(registry);
            resources.add(new MetricsEndpoint(
                    Addresses.resolve(Addresses.parse(configuration.metricsAddress())), registry)::close);
        }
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
