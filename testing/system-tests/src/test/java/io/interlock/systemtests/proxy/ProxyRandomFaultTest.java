package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.PeerStatus;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A SCADA with a main and a backup address sends commands and receives numbered events under seeded random faults, one of which is a gateway
 * that lies about its connection. Odd seeds have an outstation that evicts no connection.
 */
class ProxyRandomFaultTest extends AbstractProxyTest {
    private static final List<String> GATEWAYS = List.of("g1", "g2");
    private static final int FAULT_COUNT = 10;
    private static final String EARTH_ADDRESS = "130000";

    private final Set<LinkEnd> outstationConnections = new HashSet<>();
    private final List<LinkEnd> scadaConnections = new ArrayList<>();
    private int executeCount;
    private final List<String> violations = new ArrayList<>();
    private RandomGenerator random;
    private int eventCount;
    private int releaseCount;
    private boolean isScadaAbsent;
    private boolean isLoadRunning = true;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("simulation.seedCount", 8))
                .map(index -> index + Long.getLong("simulation.firstSeed", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesNoAcknowledgedEventAndRelaysNoUncheckedCommand(long seed) throws IOException {
        random = new SplittableRandom(seed);
        outstation.evictsConnections = seed % 2 == 0;
        outstation.requestInterceptor = this::checkRequest;
        startProxy(", 'directExecute': true");
        scadaConnections.add(scada);
        rtuProcess.schedulePeriodically(MILLISECONDS.toNanos(20), this::sendEvent);
        scadaProcess.schedulePeriodically(MILLISECONDS.toNanos(500), this::operateScada);

        for (int index = 0; index < FAULT_COUNT; index++) {
            injectFault();
            if (random.nextBoolean()) {
                injectFault();
            }
            repairFaults();
            runForMs(random.nextInt(8_000));
            releaseCommandsInDoubt();
        }
        runForMs(35_000);
        isLoadRunning = false;
        runForMs(35_000);

        assertThat(violations).isEmpty();
        checkExecutes();
        checkEvents();
        releaseCommandsInDoubt();
        boolean isClosed = getState().getPointStatus("SPARE").reading() == Reading.CLOSED;
        assertThat(sendRequest("2e01 0600 0500 110000" + (isClosed ? "01" : "02")))
                .as(() -> getLastDecision().reasons().toString())
                .containsExactly(CONFIRMED, TERMINATED);
    }

    private void injectFault() {
        String gateway = random.nextInt(3) > 0 ? outstation.starts.getLast() : GATEWAYS.get(random.nextInt(2));
        SimulatedProcess process = gateways.get(gateway);
        switch (random.nextInt(13)) {
            case 0 -> process.kill();
            case 1 -> {
                process.powerOff();
                disksByGateway.get(gateway).crash();
            }
            case 2 -> process.pause();
            case 3 -> group.getReplicas().forEach(replica -> world.partition(gateway, replica.getId()));
            case 4 -> world.partition(gateway, "rtu");
            case 5 -> world.partition("g1", "g2");
            case 6 -> listRunningReplicas().stream().limit(1).forEach(SimulatedReplica::cutPower);
            case 7 -> listRunningReplicas().forEach(SimulatedReplica::cutPower);
            case 8 -> outstation.active.connection.close("test");
            case 9 -> {
                isScadaAbsent = true;
                closeScada();
            }
            case 10 -> failDisk(gateway);
            case 11 -> {
                // Only the outstation's window then protects the events.
                isScadaAbsent = true;
                closeScada();
                failDisk(gateway);
                group.getReplicas().forEach(replica -> world.partition(gateway, replica.getId()));
                runForMs(random.nextInt(1_000));
                process.powerOff();
                disksByGateway.get(gateway).crash();
            }
            default -> startLyingPeer(gateway);
        }
        runForMs(random.nextInt(random.nextBoolean() ? 500 : 14_000));
    }

    private void repairFaults() {
        world.heal();
        isScadaAbsent = false;
        group.getReplicas().stream()
                .filter(replica -> !replica.getProcess().isAlive())
                .forEach(SimulatedReplica::start);
        for (String gateway : GATEWAYS) {
            disksByGateway.get(gateway).clearFaults();
            if (gateways.get(gateway).isAlive()) {
                gateways.get(gateway).resume();
            } else {
                startGateway(gateway);
            }
        }
    }

    private List<SimulatedReplica> listRunningReplicas() {
        return group.getReplicas().stream()
                .filter(replica -> replica.getProcess().isAlive())
                .toList();
    }

    /** Tells {@code gateway} for 10 s that another one has a leader and the active connection. */
    private void startLyingPeer(String gateway) {
        SimulatedProcess peer = world.startProcess("peer");
        peer.schedule(MILLISECONDS.toNanos(10_000), peer::kill);
        peer.createNetwork(new Identity(Identity.Role.GATEWAY, "g3"))
                .connect(
                        peer,
                        gateway + ":1",
                        new Identity(Identity.Role.GATEWAY, gateway),
                        Framing.ofLengthPrefix(StationProtocol.MAX_FRAME_BYTES),
                        new ConnectionHandler() {
                            @Override
                            public void onOpen(Connection connection) {
                                peer.schedulePeriodically(
                                        MILLISECONDS.toNanos(250),
                                        () -> connection.send(BinaryCodec.encode(new PeerStatus(List.of("A"), null))));
                            }

                            @Override
                            public void onFrame(byte[] payload) {}

                            @Override
                            public void onClose(String reason) {}
                        });
    }

    private void sendEvent() {
        if (isLoadRunning && outstation.active.isStarted()) {
            outstationConnections.add(outstation.active);
            outstation.active.sendAsdu("0f0103000500640000%08x00".formatted(eventCount++));
        }
    }

    private void operateScada() {
        if (isScadaAbsent) {
            return;
        }
        if (scada.isStarted()) {
            if (isLoadRunning && random.nextInt(4) == 0) {
                sendExecute();
            }
        } else if (scada.connection != null && !scada.isClosed && !scada.isStartRequested) {
            scada.startTransfer();
        } else {
            closeScada();
            scada = dialProxy(GATEWAYS.get(scadaConnections.size() % 2), new Identity(Identity.Role.SCADA, proxyUser));
            scadaConnections.add(scada);
        }
    }

    private void closeScada() {
        if (scada.connection != null) {
            scada.connection.close("test");
        }
    }

    /** The originator address makes each execute unique. Closing EARTH would earth the live bus. */
    private void sendExecute() {
        String command = List.of("11000001", "11000002", EARTH_ADDRESS + "02").get(random.nextInt(3));
        if (executeCount < 255) {
            scada.sendAsdu("2e0106%02x0500".formatted(++executeCount) + command);
        }
    }

    private boolean checkRequest(String request) {
        if (request.startsWith("2e") && (request.contains(EARTH_ADDRESS) || outstation.requests.contains(request))) {
            violations.add("the outstation got the unsafe or repeated command " + request);
        }
        return false;
    }

    /** Such a command would reserve its device for the rest of the run. A release that comes too early is rejected, and repeated later. */
    private void releaseCommandsInDoubt() {
        for (Permit permit : log.listChanges(Permit.class)) {
            if (group.areAllReady()
                    && permit.state() == PermitState.IN_DOUBT
                    && getState().findOutstandingPermit(permit.id()) != null) {
                for (String user : List.of("alice", "bob")) {
                    var release =
                            new Request.ReleasePermit("release" + releaseCount++, permit.id(), "checked on site", true);
                    group.waitUntil(
                            "an answer",
                            group.getLeader().getService().submitRequest(new Submission(user, release))::isDone);
                }
            }
        }
    }

    private void checkExecutes() {
        List<String> dispatchedRequestIds = log.listChanges(Decision.class).stream()
                .filter(decision -> decision.outcome() == Outcome.DISPATCHED)
                .map(Decision::requestId)
                .toList();
        assertThat(outstation.requests)
                .isNotEmpty()
                .allMatch(request -> dispatchedRequestIds.stream().anyMatch(id -> id.endsWith(request)));
    }

    private void checkEvents() {
        Set<String> delivered = new HashSet<>();
        for (LinkEnd connection : scadaConnections) {
            List<String> events = filterEvents(connection.received);
            assertThat(events).isSorted().doesNotHaveDuplicates();
            delivered.addAll(events);
        }
        Set<String> missed = new HashSet<>(listMissedEvents());
        for (LinkEnd connection : outstationConnections) {
            assertThat(filterEvents(connection.sent.subList(0, (int) connection.link.getAcknowledgedCount())))
                    .allMatch(event -> delivered.contains(event) || missed.contains(event));
        }
        assertThat(delivered).hasSizeGreaterThan(eventCount / 2);
        assertThat(getState().findAlarm(AlarmCode.SCADA_EVENTS_MISSED, "A") != null)
                .isEqualTo(!missed.isEmpty());
    }

    private static List<String> filterEvents(List<String> asdus) {
        return asdus.stream().filter(asdu -> asdu.startsWith("0f")).toList();
    }
}
