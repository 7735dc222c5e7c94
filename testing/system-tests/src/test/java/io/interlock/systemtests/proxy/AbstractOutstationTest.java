package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Decision;
import io.interlock.core.api.MissedEvents;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.state.InterlockState;
import io.interlock.gateway.Gateway;
import io.interlock.gateway.GatewayConfiguration;
import io.interlock.gateway.dnp3.Dnp3Configuration;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.protocol.codec.Json;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.systemtests.simulation.CommittedLog;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;

/**
 * The production replicas and two gateways on a simulated clock, with one {@link SingleMasterOutstation}.
 *
 * <pre>
 * source -- bus --/ SPARE (1) -- stub     bus --[FEEDER (2)]-- load     bus --/ EARTH (3)
 * </pre>
 */
abstract class AbstractOutstationTest {
    static final String PROXY_USER = "carol";
    static final String DNP3_ADDRESS = "rtu:20000";
    private static final String RTU_ADDRESS = "rtu:2404";

    final SimulatedWorld world = new SimulatedWorld(1);
    final SimulatedReplicaGroup group = new SimulatedReplicaGroup(
            world, 3, SingleMasterOutstation.createNetwork().buildDefinition(), RuleModes.DEFAULTS);
    final SimulatedProcess rtuProcess = world.startProcess("rtu");
    final SingleMasterOutstation outstation =
            new SingleMasterOutstation(rtuProcess, rtuProcess.createNetwork(null), RTU_ADDRESS);
    final Map<String, SimulatedProcess> gateways = new HashMap<>();
    final Map<String, SimulatedStorage> disksByGateway = new HashMap<>();

    final CommittedLog log = new CommittedLog(world, group.getInitialSnapshot(), List.of());
    /** The outstation answers from its current image. A test that gives it a cache raises this. */
    int maxCacheAgeMs;

    /** What the first quarantine lasts beyond {@link #maxCacheAgeMs}. */
    int startupDelayMs;

    boolean usesDnp3;
    String allowedClient = "127.0.0.1";
    String proxyUser = PROXY_USER;
    String pointList = SingleMasterOutstation.POINT_LIST;

    @TempDir
    Path directory;

    AbstractOutstationTest() {
        group.addObserver(log);
    }

    /** {@code settings} are JSON members of the station, in which GATEWAY stands for the gateway's id. */
    void startGateways(String settings) throws IOException {
        Files.writeString(directory.resolve("points.csv"), pointList);
        for (String id : List.of("g1", "g2")) {
            Files.writeString(directory.resolve(id + ".json"), """
                    {"pointList": "points.csv", "proxy": {"user": "%s", "allowedClients": ["%s"]},
                     "stations": [{"station": "A", "address": "%s", "requireVerified": false, "maxCacheAgeMs": %d, %s}]}
                    """.formatted(
                            proxyUser,
                            allowedClient,
                            usesDnp3 ? DNP3_ADDRESS : RTU_ADDRESS,
                            maxCacheAgeMs,
                            settings.replace("GATEWAY", id).replace('\'', '"')));
            startGateway(id);
        }
        group.waitUntil("a ready cluster", group::areAllReady);
        runForMs(maxCacheAgeMs + startupDelayMs);
        waitForBothLinks();
    }

    void startGateway(String id) {
        Map<String, String> replicas = group.getReplicas().stream()
                .collect(Collectors.toMap(SimulatedReplica::getId, SimulatedReplica::getGatewayAddress));
        SimulatedProcess process = world.startProcess(id);
        gateways.put(id, process);
        SimulatedStorage disk = disksByGateway.computeIfAbsent(id, absent -> new SimulatedStorage(id.hashCode()));
        Gateway.start(
                new GatewayConfiguration(
                        id,
                        directory,
                        null,
                        id + ":1",
                        replicas,
                        null,
                        usesDnp3 ? null : Json.read(directory.resolve(id + ".json"), Iec104Configuration.class),
                        usesDnp3 ? Json.read(directory.resolve(id + ".json"), Dnp3Configuration.class) : null,
                        null),
                process,
                process.createNetwork(new Identity(Identity.Role.GATEWAY, id)),
                world.createRandom(),
                new OwnerPath.Disk(disk, disk.createExecutor(process)));
    }

    void waitForBothLinks() {
        group.waitUntil(
                "an active and a standby link",
                () -> getLink().status() == StationLink.Status.FRESH
                        && getLink().gateways().size() == 2);
    }

    StationLink getLink() {
        return getState().getStationLink(0);
    }

    String getStandbyGateway() {
        return getLink().activeGateway().equals("g1") ? "g2" : "g1";
    }

    /** Returns the state after all committed entries. */
    InterlockState getState() {
        return log.getState();
    }

    /** Returns the frames that the journal lists as missed by the SCADA. */
    List<String> listMissedEvents() {
        return log.listChanges(MissedEvents.class).stream()
                .flatMap(missed -> missed.frames().stream())
                .toList();
    }

    /** Leaves the gateway only the leader, to make an event durable. */
    void failDisk(String gateway) {
        disksByGateway.get(gateway).failSyncs();
    }

    Decision getLastDecision() {
        return log.listChanges(Decision.class).getLast();
    }

    Resource submitRequest(String user, Request request) {
        return group.awaitResult(group.getLeader().getService().submitRequest(new Submission(user, request)));
    }

    void runForMs(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }
}
