package io.interlock.systemtests.simulation;

import static io.interlock.core.model.Position.CLOSED;
import static io.interlock.core.model.Position.OPEN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.RuleModes;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.gateway.Gateway;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.GatewayAddress;
import io.interlock.simulator.station.ProtobufStationDriver;
import io.interlock.simulator.station.Station;
import io.interlock.simulator.station.StationHost;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The production replicas, gateways and stations on one seeded clock, network and disk.
 *
 * <pre>
 * Each of A, B and C:  bus--Q0--Q9--+--tapped line L      bus--FEEDER--load      bus--SPARE--(nothing)
 *                                   +--Q8 (earth), sensor V                      bus--PROBE, EARLY_PROBE--(nothing)
 * Infeeds of one network at A.bus and B.bus.  An island:  A.bus--A.TIE--tie line--B.TIE--generator
 * </pre>
 */
final class SimulatedCluster {
    static final List<String> STATIONS = List.of("A", "B", "C");
    static final List<String> GATEWAYS = List.of("g1", "g2");
    static final ModelDefinition MODEL = createNetwork().buildDefinition();

    /** The lease, t1 and the default {@code maxCacheAgeMs}. */
    private static final long MAX_QUARANTINE_NS = MILLISECONDS.toNanos(27_000);

    private static final String GRID_ADDRESS = "grid:1";

    final SimulatedWorld world;
    final SimulatedReplicaGroup group;
    final CommittedLog log;
    final Field field;
    final List<FieldEvent> fieldEvents = new ArrayList<>();

    private final Iec104Field iec104;
    private final Set<String> foreignOperationIds = new HashSet<>();
    private final Map<String, Station> stationById = new HashMap<>();
    private final List<PromiseChecker> checkers = new ArrayList<>();
    private final Map<String, Gateway> gatewayById = new HashMap<>();
    private final Set<SimulatedProcess> stoppingProcesses = new HashSet<>();
    private final Map<String, SimulatedStorage> diskByGateway = new TreeMap<>();
    private final Map<String, SimulatedProcess> processByGateway = new TreeMap<>();

    SimulatedCluster(long seed, int replicaCount, RuleModes rules) {
        this(seed, replicaCount, rules, Iec104Field.NONE);
    }

    SimulatedCluster(long seed, int replicaCount, RuleModes rules, Iec104Field iec104) {
        this(seed, replicaCount, rules, iec104, null);
    }

    SimulatedCluster(long seed, int replicaCount, RuleModes rules, Iec104Field iec104, String logOnlyId) {
        this(seed, replicaCount, rules, iec104, logOnlyId, MODEL);
    }

    /** {@code model} must have the points of {@link #MODEL}. */
    SimulatedCluster(
            long seed, int replicaCount, RuleModes rules, Iec104Field iec104, String logOnlyId, ModelDefinition model) {
        this.iec104 = iec104;
        world = new SimulatedWorld(seed);
        group = new SimulatedReplicaGroup(world, replicaCount, model, rules, FormatLevel.NEWEST, logOnlyId);
        checkers.addAll(List.of(
                new FreshnessChecker(device -> iec104.hidesTravel(device.substring(0, 1))),
                new SingleUseChecker(),
                new AccidentChecker()));
        log = new CommittedLog(world, group.getInitialSnapshot(), checkers);
        group.addObserver(log);
        PointCatalog catalog = new PointCatalog(model);
        field = new Field(
                createFieldEnvironment(world.startProcess("grid")),
                catalog,
                IntBuffer.allocate(catalog.getPointIds().size()),
                false);
        GATEWAYS.forEach(this::startGateway);
        STATIONS.forEach(this::startStation);
        waitUntilHealthy();
    }

    static TestNetworkBuilder createNetwork() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (String id : STATIONS) {
            builder.selectStation(id)
                    .addBreaker(id + ".Q0", id + ".bus", id + ".bay", OPEN)
                    .addDisconnector(id + ".Q9", id + ".bay", id + ".line", OPEN)
                    .addEarthingSwitch(id + ".Q8", id + ".line", OPEN)
                    .addSensor(id + ".V", id + ".line")
                    .addBreaker(id + ".FEEDER", id + ".bus", id + ".feeder", CLOSED)
                    .addLoad(id + ".load", id + ".feeder")
                    .addBreaker(id + ".SPARE", id + ".bus", id + ".spare", OPEN)
                    .addBreaker(id + ".PROBE", id + ".bus", id + ".probe", OPEN)
                    .addBreaker(id + ".EARLY_PROBE", id + ".bus", id + ".earlyProbe", OPEN);
        }
        return builder.selectStation("A")
                .addSource("A.infeed", "A.bus", "north")
                .addBreaker("A.TIE", "A.bus", "A.tie", OPEN)
                .selectStation("B")
                .addSource("B.infeed", "B.bus", "north")
                .addSource("generator", "B.island")
                .addBreaker("B.TIE", "B.island", "B.tie", OPEN)
                .addLine("tie", "A.tie", "B.tie")
                .addLine("L", "A.line", "B.line", "C.line");
    }

    void addChecker(PromiseChecker checker) {
        checkers.add(checker);
    }

    void runForMs(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }

    void waitUntilHealthy() {
        if (iec104.hasOwners()) {
            world.runUntil(this::hasFreshLeader, MAX_QUARANTINE_NS);
        }
        group.waitUntil("all replicas ready and all stations fresh", () -> group.areAllReady() && hasFreshLeader());
    }

    boolean hasFreshLeader() {
        return group.findLeader()
                .map(leader -> leader.getService().getStatus())
                .filter(status ->
                        status.term() == log.getState().getTerm() && status.freshStationCount() == STATIONS.size())
                .isPresent();
    }

    SimulatedProcess getGatewayProcess(String gatewayId) {
        return processByGateway.get(gatewayId);
    }

    SimulatedStorage getGatewayDisk(String gatewayId) {
        return diskByGateway.computeIfAbsent(
                gatewayId, absent -> new SimulatedStorage(world.createRandom().nextLong()));
    }

    /** Starts the gateway, unless it is running. */
    void startGateway(String gatewayId) {
        if (processByGateway.containsKey(gatewayId)
                && getGatewayProcess(gatewayId).isAlive()) {
            return;
        }
        SimulatedProcess process = world.startProcess(gatewayId);
        processByGateway.put(gatewayId, process);
        Map<String, String> replicas = group.getReplicas().stream()
                .collect(Collectors.toMap(SimulatedReplica::getId, SimulatedReplica::getGatewayAddress));
        Network network = process.createNetwork(new Identity(Identity.Role.GATEWAY, gatewayId));
        Gateway gateway = new Gateway(
                new GatewayConfiguration(
                        gatewayId,
                        Path.of(""),
                        null,
                        gatewayId + ":1",
                        replicas,
                        null,
                        iec104.createConfiguration(),
                        iec104.createDnp3Configuration(),
                        null),
                new Gateway.Environment(
                        process,
                        List.of(process),
                        network,
                        network,
                        world.createRandom(),
                        this::getWallTime,
                        new SimpleMeterRegistry(),
                        new OwnerPath.Disk(
                                getGatewayDisk(gatewayId),
                                getGatewayDisk(gatewayId).createExecutor(process))));
        gatewayById.put(gatewayId, gateway);
    }

    /** Hands the outstations over for at most {@code timeoutMs}, and then ends the process. */
    void stopGateway(String gatewayId, long timeoutMs) {
        SimulatedProcess process = getGatewayProcess(gatewayId);
        Gateway gateway = gatewayById.get(gatewayId);
        stoppingProcesses.add(process);
        process.schedule(MILLISECONDS.toNanos(timeoutMs), process::kill);
        process.schedulePeriodically(MILLISECONDS.toNanos(100), () -> {
            if (gateway.advanceHandover()) {
                process.kill();
            }
        });
    }

    /** Ends the gateway now if it is about to stop. */
    void abortHandover(String gatewayId) {
        if (stoppingProcesses.remove(getGatewayProcess(gatewayId))) {
            getGatewayProcess(gatewayId).kill();
        }
    }

    boolean hasOwners() {
        return iec104.hasOwners();
    }

    private Instant getWallTime() {
        return Instant.parse("2027-01-01T00:00:00Z").plusNanos(world.getTimeNs());
    }

    /** Moves a device without a command, as a protection trip or a local operation does. */
    void moveDevice(String device, ControlMessages.Indication position) {
        var unused = field.updateDevice(device, new ControlMessages.DeviceUpdate(position, null, null));
    }

    /** Starts a drive as another master does, without this service. The simulator judges it for accidents. */
    void operateDevice(String operationId, String device, boolean close) {
        foreignOperationIds.add(operationId);
        stationById.get(device.substring(0, 1)).operateDevice(operationId, device, close, false);
    }

    void impairStation(String station, boolean isSilent, int lagMs) {
        var unused = field.updateStation(station, new ControlMessages.StationUpdate(isSilent, lagMs));
    }

    void restartStation(String station, int downtimeMs) {
        var unused = field.restartStation(station, downtimeMs);
    }

    /** Closes the link to {@code gatewayId}, or both links if that is null. */
    void dropStationLinks(String station, String gatewayId) {
        var unused = field.dropLinks(station, gatewayId);
    }

    private void startStation(String stationId) {
        SimulatedProcess process = world.startProcess(stationId);
        Network network = process.createNetwork(new Identity(Identity.Role.STATION, stationId));
        List<GatewayAddress> gateways =
                GATEWAYS.stream().map(id -> new GatewayAddress(id, id + ":1")).toList();
        StationHost.start(createFieldEnvironment(process), List.of(stationId), station -> {
            stationById.put(stationId, station);
            return iec104.behaviorsByStation().containsKey(stationId)
                    ? iec104.createDriver(station, network, this::getWallTime)
                    : new ProtobufStationDriver(station, network, gateways);
        });
    }

    private SimulatorEnvironment createFieldEnvironment(SimulatedProcess process) {
        return new SimulatorEnvironment(
                process,
                process.createNetwork(SimulatorEnvironment.IDENTITY),
                GRID_ADDRESS,
                world.createRandom(),
                event -> {
                    fieldEvents.add(event);
                    if (!isForeignOperation(event)) {
                        log.runCheck(
                                () -> checkers.forEach(checker -> checker.checkFieldEvent(event, world.getTimeNs())));
                    }
                });
    }

    /** The promises cover only the commands of this service. */
    private boolean isForeignOperation(FieldEvent event) {
        return switch (event) {
            case FieldEvent.CommandStarted started -> foreignOperationIds.contains(started.permitId());
            case FieldEvent.CommandExecuted executed -> foreignOperationIds.contains(executed.permitId());
            case FieldEvent.AccidentOccurred accident -> foreignOperationIds.contains(accident.permitId());
            default -> false;
        };
    }
}
