package io.interlock.gateway.driver;

import io.interlock.gateway.metrics.GatewayMetrics;
import io.interlock.gateway.power.PowerReporter;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.gateway.stream.StationSession;
import io.interlock.gateway.stream.StreamQueue;
import io.interlock.gateway.uplink.DiagnosisReporter;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What a gateway provides to its drivers. All components are thread-safe.
 *
 * @param loops the event loops over which a driver spreads its connections
 * @param openSessions the sessions to close when the gateway stops
 */
public record DriverContext(
        List<EventLoop> loops,
        Supplier<ClusterView> cluster,
        StreamQueue queue,
        PowerReporter power,
        GatewayAlarms alarms,
        DiagnosisReporter diagnoses,

        GatewayMetrics metrics,
        int maxStationUpdatesPerSecond,
        Set<StationSession> openSessions) {}
