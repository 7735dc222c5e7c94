package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects overlapping random faults. Its one limit is that of the guarantees: a single bad disk at a time. */
final class FaultInjector {
    static final long MAX_LATENCY_NS = MILLISECONDS.toNanos(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
    private static final long NORMAL_LATENCY_NS = MICROSECONDS.toNanos(500);

    private enum Fault {
        KILL_REPLICA,
        PAUSE_REPLICA,
        CUT_REPLICA_POWER,
        CUT_SITE_POWER,
        DAMAGE_DISK,
        SLOW_DISK,
        ISOLATE_REPLICA,
        BLOCK_ONE_WAY,
        SLOW_NETWORK,
        TRANSFER_LEADERSHIP,
        KILL_GATEWAY,
        PAUSE_GATEWAY,
        ISOLATE_GATEWAY,
        SILENCE_STATION,
        LAG_STATION,
        RESTART_STATION,
        DROP_STATION_LINKS
    }

    private final SimulatedCluster cluster;
    private final SimulatedWorld world;
    private final RandomGenerator random;
    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private final Map<String, Map<String, byte[]>> oldDiskByReplica = new HashMap<>();
    /** Null on one site. */
    private SimulatedSites sites;

    private SimulatedReplica damagedReplica;
    private boolean isStopped;
    private int gatewayStopCount;

    FaultInjector(SimulatedCluster cluster) {
        this(cluster, cluster.world.createRandom());
    }

    FaultInjector(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        world = cluster.world;
        scheduleFault(pickElement(List.of(600, 2_000, 4_000)));
    }

    /** Makes half of the faults those of {@code newSites}. */
    void addSiteFaults(SimulatedSites newSites) {
        sites = newSites;
    }

    void repairAllFaults() {
        isStopped = true;
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
    }

    private void scheduleFault(int maxIntervalMs) {
        world.schedule(random.nextLong(MILLISECONDS.toNanos(maxIntervalMs)), () -> {
            if (!isStopped) {
                Runnable repair = sites != null && random.nextBoolean()
                        ? sites.injectFault(random)
                        : injectFault(pickElement(List.of(Fault.values())));
                pendingRepairs.add(repair);
                world.schedule(random.nextLong(MILLISECONDS.toNanos(pickElement(List.of(200, 1_500, 6_000)))), () -> {
                    if (pendingRepairs.remove(repair)) {
                        repair.run();
                    }
                });
                toggleSpareBreakers();
                scheduleFault(maxIntervalMs);
            }
        });
    }

    private void restartGateway(String gateway) {
        cluster.abortHandover(gateway);
        cluster.startGateway(gateway);
    }

    /** Changes the field just after a fault, so that a reading that wrongly stays known becomes a false one. */
    private void toggleSpareBreakers() {
        for (String station : SimulatedCluster.STATIONS) {
            if (random.nextBoolean()) {
                cluster.moveDevice(station + ".SPARE", pickElement(List.of(ControlMessages.Indication.values())));
            }
        }
    }

    /** With owners, every second stop is a planned one. */
    private void endGateway(String gateway) {
        if (cluster.hasOwners() && ++gatewayStopCount % 2 == 1) {
            cluster.stopGateway(gateway, 1_500);
        } else {
            cluster.getGatewayProcess(gateway).kill();
        }
    }

    /** Injects {@code fault} and returns its repair. */
    private Runnable injectFault(Fault fault) {
        List<SimulatedReplica> replicas = cluster.group.getMembers();
        SimulatedReplica replica = cluster.group
                .findLeader()
                .filter(leader -> random.nextBoolean())
                .orElseGet(() -> pickElement(replicas));
        String gateway = pickElement(SimulatedCluster.GATEWAYS);
        String station = pickElement(SimulatedCluster.STATIONS);
        LOGGER.info(
                "{} ms: {} ({}, {}, {})",
                NANOSECONDS.toMillis(world.getTimeNs()),
                fault,
                replica.getId(),
                gateway,
                station);
        return switch (fault) {
            case KILL_REPLICA -> applyFault(replica.getProcess()::kill, replica::start);
            case PAUSE_REPLICA -> applyFault(replica.getProcess()::pause, replica.getProcess()::resume);
            case CUT_REPLICA_POWER -> applyFault(replica::cutPower, replica::start);
            case CUT_SITE_POWER ->
                applyFault(
                        () -> replicas.forEach(SimulatedReplica::cutPower),
                        () -> replicas.forEach(SimulatedReplica::start));
            case DAMAGE_DISK -> applyFault(() -> damageDisk(replica), replica::start);
            case SLOW_DISK ->
                applyFault(
                        () -> replica.getLogStorage().setMaxLatencyNs(MILLISECONDS.toNanos(random.nextInt(5, 300))),
                        () -> replica.getLogStorage().setMaxLatencyNs(NORMAL_LATENCY_NS));
            case ISOLATE_REPLICA -> applyFault(() -> cluster.group.isolateReplica(replica), world::healWithBackoff);
            case BLOCK_ONE_WAY -> applyFault(() -> blockOneWay(replica.getId()), world::healWithBackoff);
            case SLOW_NETWORK ->
                applyFault(
                        () -> world.setLatency(NORMAL_LATENCY_NS, MAX_LATENCY_NS),
                        () -> world.setLatency(1, NORMAL_LATENCY_NS));
            case TRANSFER_LEADERSHIP ->
                applyFault(
                        () -> {
                            if (cluster.group.getReplicas().contains(replica)) {
                                var unused = replica.getService().transferLeadership(null);
                            }
                        },
                        () -> {});
            case KILL_GATEWAY -> applyFault(() -> endGateway(gateway), () -> restartGateway(gateway));
            case PAUSE_GATEWAY ->
                applyFault(cluster.getGatewayProcess(gateway)::pause, cluster.getGatewayProcess(gateway)::resume);
            case ISOLATE_GATEWAY ->
                applyFault(
                        () -> world.partition(gateway, random.nextBoolean() ? station : replica.getId()),
                        world::healWithBackoff);
            case SILENCE_STATION ->
                applyFault(
                        () -> cluster.impairStation(station, true, 0), () -> cluster.impairStation(station, false, 0));
            case LAG_STATION ->
                applyFault(
                        () -> cluster.impairStation(station, false, random.nextInt(3_500)),
                        () -> cluster.impairStation(station, false, 0));
            case RESTART_STATION -> applyFault(() -> cluster.restartStation(station, random.nextInt(1_000)), () -> {});
            case DROP_STATION_LINKS ->
                applyFault(() -> cluster.dropStationLinks(station, random.nextBoolean() ? gateway : null), () -> {});
        };
    }

    private static Runnable applyFault(Runnable fault, Runnable repair) {
        fault.run();
        return repair;
    }

    private void blockOneWay(String host) {
        boolean isOutgoing = random.nextBoolean();
        Stream.concat(
                        cluster.group.getMembers().stream().map(SimulatedReplica::getId),
                        SimulatedCluster.GATEWAYS.stream())
                .filter(other -> random.nextInt(3) > 0)
                .forEach(other -> world.block(isOutgoing ? host : other, isOutgoing ? other : host));
    }

    private void damageDisk(SimulatedReplica replica) {
        Map<String, byte[]> oldDisk = oldDiskByReplica.getOrDefault(replica.getId(), Map.of());
        cluster.group
                .getMembers()
                .forEach(each ->
                        oldDiskByReplica.put(each.getId(), each.getLogStorage().copyFiles()));
        if (damagedReplica != null && !damagedReplica.isReady()) {
            return;
        }
        damagedReplica = replica;
        replica.cutPower();
        switch (random.nextInt(4)) {
            case 0 -> replica.wipeDisk();
            case 1 -> replica.getLogStorage().corruptRandomBit();
            case 2 -> replica.getLogStorage().replaceFiles(oldDisk);
            default -> {
                replica.wipeDisk();
                replica.getLogStorage().replaceFiles(oldDisk);
            }
        }
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
