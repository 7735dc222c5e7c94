package io.interlock.gateway.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;

/** The thread-safe meters of one gateway. */
public record GatewayMetrics(
        Counter updates,
        Counter changes,
        Counter snapshots,
        Counter batches,
        Counter commands,
        Counter stationErrors,
        Counter throttledReads,
        AtomicInteger linkedStations,
        AtomicInteger uncommittedBatches,
        AtomicInteger leaderConnected) {
    public static GatewayMetrics register(MeterRegistry registry) {
        return new GatewayMetrics(
                registerCounter(registry, "updates", "Point updates received from stations"),
                registerCounter(
                        registry, "changes", "Changes of position, quality or voltage class sent to the leader"),
                registerCounter(registry, "snapshots", "Station snapshots sent to the leader"),
                registerCounter(registry, "batches", "Batches sent to the leader, including repetitions"),
                registerCounter(registry, "commands", "Commands passed to a station session, including duplicates"),
                registerCounter(registry, "station.errors", "Station frames and points that were rejected"),
                registerCounter(registry, "throttled.reads", "Pauses in reading from a station above its rate limit"),
                registerGauge(registry, "linked.stations", "Stations with a link that is up"),
                registerGauge(registry, "uncommitted.batches", "Batches that the leader has not acknowledged"),
                registerGauge(registry, "leader.connected", "1 while the gateway has a connection to a leader"));
    }

    static Counter registerCounter(MeterRegistry registry, String name, String description) {
        return Counter.builder("interlock.gateway." + name)
                .description(description)
                .register(registry);
    }

    static AtomicInteger registerGauge(MeterRegistry registry, String name, String description) {
        AtomicInteger value = new AtomicInteger();
        Gauge.builder("interlock.gateway." + name, value::get)
                .description(description)
                .register(registry);
        return value;
    }
}
