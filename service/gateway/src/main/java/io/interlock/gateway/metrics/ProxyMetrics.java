package io.interlock.gateway.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;

/** The thread-safe meters of a gateway's SCADA proxies. */
public record ProxyMetrics(AtomicInteger connections, Counter rejectedRequests, Counter droppedEvents) {
    public static ProxyMetrics register(MeterRegistry registry) {
        return new ProxyMetrics(
                GatewayMetrics.registerGauge(registry, "proxy.connections", "Open SCADA connections"),
                GatewayMetrics.registerCounter(
                        registry, "proxy.rejected.requests", "SCADA requests that were rejected without a decision"),
                GatewayMetrics.registerCounter(
                        registry,
                        "proxy.dropped.events",
                        "Events that left a full buffer before a SCADA acknowledged them"));
    }
}
