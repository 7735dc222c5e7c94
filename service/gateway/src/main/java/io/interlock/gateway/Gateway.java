package io.interlock.gateway;

import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.gateway.activation.PeerGateways;
import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.dnp3.Dnp3Outstation;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.StationDriver;
import io.interlock.gateway.driver.StationSetups;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.gateway.metrics.GatewayMetrics;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.gateway.power.PowerReporter;
import io.interlock.gateway.stationlink.StationLinkDriver;
import io.interlock.gateway.stream.StationSession;
import io.interlock.gateway.stream.StreamQueue;
import io.interlock.gateway.uplink.DiagnosisReporter;
import io.interlock.gateway.uplink.ReportLog;
import io.interlock.gateway.uplink.Uplink;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reduces station telemetry to changes and watermarks for the replicas, and delivers their commands. It has
 * no thread, socket or file of its own, so it also runs in deterministic simulation.
 */
public final class Gateway implements AutoCloseable {
    private @Nullable OwnerPath ownerPath;
    private final List<Cancellable> components = new ArrayList<>();
    private final Set<StationSession> openSessions = Collections.synchronizedSet(new LinkedHashSet<>());

    /**
     * What a gateway runs on.
     *
     * @param network authenticates with the gateway's certificate
     * @param plainNetwork reaches the dialed stations that have no TLS
     * @param random must not repeat its values after a restart
     * @param wallClock used only for the time tags of commands and events
     * @param recordDisk holds the write-ahead log, and the saved reports of the station links
     */
    public record Environment(
            EventLoop uplinkLoop,
            List<EventLoop> stationLoops,
            Network network,
            Network plainNetwork,
            RandomGenerator random,
            InstantSource wallClock,
            MeterRegistry registry,
            OwnerPath.Disk recordDisk) {}

    public Gateway(GatewayConfiguration configuration, Environment environment) {
        GatewayConfiguration.Tuning tuning = configuration.getTuning();
        GatewayMetrics metrics = GatewayMetrics.register(environment.registry());
        StreamQueue queue = new StreamQueue();
        EventLoop uplinkLoop = environment.uplinkLoop();
        Iec104Configuration iec104 = configuration.iec104();
        List<Outstation> outstations =
                iec104 == null ? List.of() : iec104.loadOutstations(environment.network()::resolveAddresses);
        Dnp3Configuration dnp3 = configuration.dnp3();
        List<Dnp3Outstation> dnp3Outstations =
                dnp3 == null ? List.of() : dnp3.loadOutstations(environment.network()::resolveAddresses);
        List<StationSetup> setups =
                new ArrayList<>(StationSetups.describeStations(outstations, iec104 == null ? null : iec104.proxy()));
        setups.addAll(StationSetups.describeStations(dnp3Outstations, dnp3 == null ? null : dnp3.proxy()));
        Uplink uplink = new Uplink(
                uplinkLoop,
                queue,
                metrics,
                setups,
                new ReportLog(
                        environment.recordDisk().storage(),
                        environment.recordDisk().executor()));
        DiagnosisReporter diagnoses = new DiagnosisReporter(uplink);
        uplink.addListener(diagnoses);

        PowerReporter power = new PowerReporter(uplink);
        uplink.addListener(power);
        DriverContext context = new DriverContext(
                environment.stationLoops(),
                uplink::getCluster,
                queue,
                power,
                uplink.getAlarms(),
                diagnoses,
                metrics,
                tuning.getMaxStationUpdatesPerSecond(),
                openSessions);
        for (StationDriver driver :
                createDrivers(configuration, outstations, dnp3Outstations, environment, uplink, diagnoses)) {
            components.add(driver.start(context));
        }

        uplinkLoop.execute(
                () -> uplink.start(environment.network(), configuration.replicas(), tuning.getBatchIntervalNs()));
        components.add(() -> uplinkLoop.execute(uplink::stop));
    }

    /** Starts a gateway on a single event loop and network. */
    public static Gateway start(
            GatewayConfiguration configuration,
            EventLoop loop,
            Network network,
            RandomGenerator random,
            OwnerPath.Disk recordDisk) {
        return new Gateway(
                configuration,
                new Environment(
                        loop,
                        List.of(loop),
                        network,
                        network,
                        random,
                        InstantSource.system(),
                        new SimpleMeterRegistry(),
                        recordDisk));
    }

    private List<StationDriver> createDrivers(
            GatewayConfiguration configuration,
            List<Outstation> outstations,
            List<Dnp3Outstation> dnp3Outstations,
            Environment environment,
            Uplink uplink,
            DiagnosisReporter diagnoses) {
        GatewayConfiguration.Tuning tuning = configuration.getTuning();
        OwnerPath path = configuration.iec104() == null && configuration.dnp3() == null
                ? null
                : createOwnerPath(configuration.id(), environment, uplink);
        PeerGateways peers = new PeerGateways(
                configuration.id(),
                configuration.stationAddress(),
                uplink,
                environment.network(),
                path == null ? null : path.getContradictionExchange());
        components.add(peers);
        if (!outstations.isEmpty() || !dnp3Outstations.isEmpty()) {
            uplink.addListener(peers);
        }
        List<StationDriver> drivers = new ArrayList<>();
        drivers.add(new StationLinkDriver(
                environment.network(),
                configuration.stationAddress(),
                tuning.getProbeIntervalNs(),
                peers::createHandler));
        if (path != null) {
            ConnectionListeners listeners = new ConnectionListeners(
                    environment, tuning.getInterrogationIntervalNs(), uplink, diagnoses, peers, path);
            components.add(listeners);
            if (configuration.iec104() != null) {
                drivers.add(listeners.createIec104Driver(
                        outstations, configuration.iec104().proxy()));
            }
            if (configuration.dnp3() != null) {
                drivers.add(listeners.createDnp3Driver(
                        dnp3Outstations, configuration.dnp3().proxy()));
            }
        }
        return drivers;
    }

    private OwnerPath createOwnerPath(String gatewayId, Environment environment, Uplink uplink) {
        OwnerPath path = new OwnerPath(
                gatewayId,
                environment.random().nextLong(),
                uplink,
                uplink::getCluster,
                uplink.getAlarms(),
                environment.wallClock(),
                environment.recordDisk());
        uplink.addListener(path);
        components.add(path);
        ownerPath = path;
        return path;
    }

    /** As {@link OwnerPath#advanceHandover}. It returns true at once without dialed stations. */
    public boolean advanceHandover() {
        return ownerPath == null || ownerPath.advanceHandover();
    }

    @Override
    public void close() {
        components.forEach(Cancellable::cancel);
        List.copyOf(openSessions).forEach(session -> session.close("the gateway is stopping"));
    }
}
