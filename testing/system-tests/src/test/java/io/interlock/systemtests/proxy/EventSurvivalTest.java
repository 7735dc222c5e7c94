package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.testing.KnownBugs;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.protocol.codec.MessageCodec;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event that the outstation has seen acknowledged reaches the SCADA in order, whatever happens to its gateway. */
class EventSurvivalTest extends AbstractProxyTest {
    private static final String FEEDER_OPEN = "03010300050002000001";
    private static final String FEEDER_CLOSED = "03010300050002000002";

    private static final String EARTH_CLOSED = "03010300050003000002";

    private int eventCount;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kill",
                "pause",
                "reset",
                "kill both",
                "kill with the leader",
                "kill after a failover",
                "kill in turn"
            })
    void absentMasterGetsEachEventOnce(String fault) throws IOException {
        startGateways(PROXY);
        List<String> expected = new ArrayList<>(sendEvents(100));
        String first = getLink().activeGateway();
        String second = getStandbyGateway();

        switch (fault) {
            case "kill" -> gateways.get(first).kill();
            case "pause" -> gateways.get(first).pause();
            case "reset" -> outstation.closeConnections();
            case "kill both" -> {
                gateways.values().forEach(SimulatedProcess::kill);
                startGateway(first);
            }
            case "kill with the leader" -> {
                group.getLeader().cutPower();
                gateways.get(first).kill();
            }
            case "kill after a failover" -> {
                group.getLeader().cutPower();
                expected.addAll(sendEvents(100));
                gateways.values().forEach(SimulatedProcess::kill);
                startGateway(second);
            }
            default -> {
                gateways.get(first).kill();
                runForMs(3_000);
                expected.addAll(sendEvents(100));
                startGateway(first);
                waitForBothLinks();
                gateways.get(second).kill();
            }
        }
        runForMs(6_000);
        expected.addAll(sendEvents(100));
        if (fault.equals("pause")) {
            gateways.get(first).resume();
            runForMs(3_000);
        }

        scada = connectMaster(getLink().activeGateway());
        runForMs(1_000);
        assertThat(scada.received).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayThatFailsDuringABurstLosesNoAcknowledgedEvent(boolean isMasterConnected) throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        if (isMasterConnected) {
            connectMaster(first).connection.setReading(false);
        }
        outstation.requestInterceptor = request -> true;
        runForMs(700);
        LinkEnd connection = outstation.active;
        long firstFrameIndex = connection.link.getAcknowledgedCount() + connection.link.getUnacknowledgedCount();
        List<String> events = Stream.generate(this::createEvent).limit(4_000).toList();
        events.forEach(connection::sendAsdu);
        runForMs(30);

        gateways.get(first).kill();
        outstation.requestInterceptor = request -> false;
        runForMs(5_000);
        scada = connectMaster(getLink().activeGateway());
        runForMs(3_000);

        int acknowledgedCount = (int) (connection.link.getAcknowledgedCount() - firstFrameIndex);
        assertThat(acknowledgedCount).isBetween(1, events.size() - 1);
        assertThat(scada.received)
                .startsWith(events.subList(0, acknowledgedCount).toArray(String[]::new));
    }

    @Test
    void successorThatFailsDuringItsTakeoverLosesNothing() throws IOException {
        startGateways(PROXY);
        for (int trial = 0; trial < 30; trial++) {
            List<String> events = sendEvents(3);
            String successor = getStandbyGateway();
            int startCount = outstation.starts.size();
            outstation.active.connection.close("test");
            while (outstation.starts.size() == startCount) {
                world.runFor(MICROSECONDS.toNanos(100));
            }
            world.runFor(MICROSECONDS.toNanos(100L * trial));

            gateways.get(successor).kill();
            runForMs(5_000);
            scada = connectMaster(getLink().activeGateway());
            runForMs(2_000);

            assertThat(scada.received).as("trial %d", trial).isEqualTo(events);
            scada.connection.close("test");
            startGateway(successor);
            waitForBothLinks();
        }
    }

    /** The leader has deactivated the isolated gateway, whose last report still shows a started connection. */
    @Test
    void successorKeepsTheEventsIfItsConnectionResetsBeforeTheReplacedGatewayReports() throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        group.getReplicas().forEach(replica -> world.partition(first, replica.getId()));
        group.waitUntil("a takeover", () -> second.equals(getLink().activeGateway()));
        runForMs(100);

        outstation.closeConnections();
        runForMs(10_000);
        scada = connectMaster(second);
        runForMs(1_000);

        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEqualTo(events);
    }

    @Test
    void standbyPassesItsCopyToANewLeaderIfTheWriterHasRestarted() throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(20);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        world.partition(first, "rtu");
        world.partition(second, "rtu");

        SimulatedReplica leader = group.getLeader();
        leader.cutPower();
        gateways.get(first).kill();
        runForMs(6_000);
        leader.start();
        world.heal();
        world.partition(second, "rtu");
        startGateway(first);
        runForMs(20_000);

        scada = connectMaster(first);
        runForMs(2_000);
        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEqualTo(events);
    }

    /** A gateway of format level 3 writes no log, so its SCADA may have received later events. */
    @ParameterizedTest
    @CsvSource({"3, ACTIVE, 0", "3, STANDBY, 10", "4, ACTIVE, 10"})
    void eventsDoNotOutliveTheConnectionOfAnOlderGateway(
            int formatLevel, ConnectionState.Phase phase, int expectedCount) throws IOException {
        startGateways(PROXY);
        sendEvents(10);
        gateways.values().forEach(SimulatedProcess::kill);

        reportConnection("g2", formatLevel, phase);
        startGateway("g1");
        runForMs(6_000);

        scada = connectMaster("g1");
        runForMs(2_000);
        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).hasSize(expectedCount);
    }

    @Test
    void outstationGetsNoAcknowledgementBeforeTheLeaderHasTheEvent() throws IOException {
        startGateways(PROXY);
        world.partition("g1", "g2");
        group.getReplicas().forEach(replica -> replica.getProcess().pause());

        Stream.generate(this::createEvent).limit(10).forEach(outstation.active::sendAsdu);
        runForMs(400);
        assertThat(outstation.active.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);

        runForMs(400);
        assertThat(outstation.active.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);

        group.getReplicas().forEach(replica -> replica.getProcess().resume());
        runForMs(2_000);
        assertThat(outstation.active.link.getUnacknowledgedCount()).isLessThan(8);
    }

    @Test
    void standbyThatTheMasterStartsDuringAFailoverHasTheEvents() throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10);
        String standby = getStandbyGateway();

        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.get(getLink().activeGateway()).kill();
        runForMs(2_000);

        assertThat(connectMaster(standby).received).isEqualTo(events);
    }

    @Test
    void oldEventDoesNotFollowANewerOneWithoutALeader() throws IOException {
        startGateways(PROXY);
        world.partition("g1", "g2");
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(6_000);
        outstation.setPosition(2, "01");
        resetActiveConnection();
        scada = connectMaster(second);
        outstation.setPosition(2, "02");
        resetActiveConnection();
        assertThat(scada.received).containsExactly(FEEDER_CLOSED);

        scada = connectMaster(first);

        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEmpty();
    }

    @Test
    void pollsCorrectAnEventThatAnIsolatedGatewayHasAlreadyReplaced() throws IOException {
        startGateways(PROXY);
        world.partition("g1", "g2");
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        outstation.setPosition(2, "01");
        runForMs(1_000);
        group.getReplicas().forEach(replica -> world.partition(first, replica.getId()));
        scada = connectMaster(first);
        outstation.setPosition(2, "02");
        runForMs(5_000);
        assertThat(scada.received).containsExactly(FEEDER_OPEN, FEEDER_CLOSED);

        scada = connectMaster(second);
        runForMs(12_000);

        assertThat(scada.received).containsExactly(FEEDER_OPEN, "03010200050002000002");
    }

    @ParameterizedTest
    @ValueSource(strings = {"master starts the standby", "quorum returns", "writer restarts", "connection resets"})
    void eventsSurviveTheirGatewayWithoutAQuorum(String sequel) throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        String successor = getStandbyGateway();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(8_000);
        List<String> events = sendEvents(1_000);
        assertThat(outstation.active.link.getUnacknowledgedCount()).isLessThan(8);

        if (sequel.equals("connection resets")) {
            outstation.active.connection.close("test");
        } else {
            gateways.get(first).kill();
        }
        runForMs(8_000);
        switch (sequel) {
            case "quorum returns" -> {
                group.getReplicas().forEach(SimulatedReplica::start);
                runForMs(10_000);
            }
            case "writer restarts" -> {
                startGateway(first);
                runForMs(15_000);
                gateways.get(successor).kill();
                successor = first;
            }
            case "connection resets" -> successor = first;
            default -> {}
        }
        scada = connectMaster(successor);
        runForMs(3_000);

        assertThat(scada.received).isEqualTo(events);
    }

    /** The 5,000 events of 249 bytes exceed one frame between gateways. */
    @Test
    void restartedStandbyGetsALargeLogWithoutAQuorum() throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        List<String> events = sendLargeEvents();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.get(second).kill();
        startGateway(second);
        runForMs(15_000);
        gateways.get(first).kill();
        scada = connectMaster(second);
        runForMs(5_000);

        assertThat(scada.received).isEqualTo(events);
    }

    /** The writer sends its new generation in three parts, one in each round trip of 200 ms. The first replaces the standby's copy. */
    @ParameterizedTest
    @CsvSource({"100, true", "2000, false"})
    void largeLogSurvivesItsWriterOnlyAfterItsLastPart(int killDelayMs, boolean isTransferIncomplete)
            throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        List<String> events = sendLargeEvents();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        world.setRouteDelay(
                (from, to) -> Set.of(first, second).containsAll(List.of(from, to)) ? MILLISECONDS.toNanos(100) : 0);
        runForMs(5_000);
        resetActiveConnection();
        runForMs(3_000);
        connectMaster(first).connection.close("test");
        runForMs(killDelayMs);

        gateways.get(first).kill();
        runForMs(2_000);
        scada = connectMaster(second);
        runForMs(5_000);

        assertThat(scada.received).isNotEmpty();
        if (isTransferIncomplete) {
            KnownBugs.expectFailure(
                    "partial-log", () -> assertThat(scada.received).endsWith(events.getLast()));
        } else {
            assertThat(scada.received).endsWith(events.getLast());
        }
    }

    @Test
    void onlyT2OrTheMasterReleasesEventsWithoutAnotherProcess() throws IOException {
        startGateways(PROXY);
        gateways.get(getStandbyGateway()).kill();
        String active = getLink().activeGateway();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(2_000);
        LinkLayer link = outstation.active.link;
        long firstFrameIndex = link.getAcknowledgedCount() + link.getUnacknowledgedCount();
        List<String> events = sendEvents(100);
        runForMs(6_000);
        assertThat(link.getAcknowledgedCount()).isLessThanOrEqualTo(firstFrameIndex);
        runForMs(30_000);
        assertThat(link.getAcknowledgedCount()).isGreaterThan(firstFrameIndex);

        scada = connectMaster(active);
        runForMs(500);
        assertThat(scada.received).isEqualTo(events);
    }

    @Test
    void standbyDoesNotRepeatAnOldCopyThatTheMasterWasSent() throws IOException {
        startProxy("");
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        outstation.setPosition(2, "01");
        runForMs(300);
        group.getReplicas().forEach(replica -> world.partition(second, replica.getId()));
        world.partition(first, second);
        runForMs(5_000);
        outstation.setPosition(2, "02");
        runForMs(60_000);
        assertThat(scada.received).containsExactly(FEEDER_OPEN, FEEDER_CLOSED);

        group.getLeader().cutPower();
        gateways.get(first).kill();
        world.heal();
        runForMs(10_000);
        scada = connectMaster(second);
        runForMs(2_000);

        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void writerThatRestartsWithTheLeaderGetsTheCopyOfTheStandby(int standbyDelayMs) throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10);
        String first = getLink().activeGateway();
        outstation.findSession(getStandbyGateway()).connection.close("test");
        String second = getStandbyGateway();
        world.partition(second, "rtu");
        world.setRouteDelay((from, to) -> from.equals(second) ? MILLISECONDS.toNanos(standbyDelayMs) : 0);

        group.getLeader().cutPower();
        gateways.get(first).kill();
        startGateway(first);
        runForMs(10_000);
        scada = connectMaster(first);
        runForMs(2_000);

        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEqualTo(events);
    }

    /** The standby is either down too, or too slow to deliver its copy before the claim. */
    @ParameterizedTest
    @CsvSource({"true, known bug 10", "false, proxy-73"})
    void losesTheEventsIfTheWriterRestartsWithTheLeaderAndWithoutTheStandby(boolean isStandbyKilled, String bugId)
            throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        if (isStandbyKilled) {
            gateways.get(second).kill();
        } else {
            outstation.findSession(second).connection.close("test");
            world.partition(second, "rtu");
            world.setRouteDelay((from, to) -> from.equals(second) ? MILLISECONDS.toNanos(6_000) : 0);
        }

        group.getLeader().cutPower();
        gateways.get(first).kill();
        startGateway(first);
        runForMs(10_000);
        world.setRouteDelay((from, to) -> 0);
        runForMs(15_000);
        scada = connectMaster(first);
        runForMs(2_000);

        assertThat(scada.isStarted()).isTrue();
        KnownBugs.expectFailure(bugId, () -> assertThat(scada.received).containsAll(events));
    }

    /** The outstation answers polls from a cache that never catches up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotBelieveACacheAfterAnEventThatT2HasForced(boolean isWriterSuccessor) throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        long term = getState().getTerm();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        outstation.active.sendAsdu(EARTH_CLOSED);
        runForMs(12_000);
        gateways.get(first).kill();
        if (isWriterSuccessor) {
            outstation.findSession(second).connection.close("test");
            world.partition(second, "rtu");
            startGateway(first);
            runForMs(3_000);
        }

        group.getReplicas().forEach(SimulatedReplica::start);
        for (int step = 0; step < 1_000; step++) {
            runForMs(10);
            assertThat(getLink().status() == StationLink.Status.FRESH
                            && getState().getTerm() > term
                            && !getState().getPointStatus("EARTH").reading().isUnknown())
                    .isFalse();
        }

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("EARTH").reading().isUnknown()).isTrue();
    }

    /** The cache reaches the value of the logged event, and never that of the later one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loggedEventDoesNotConfirmACacheAfterALaterOneThatT2HasForced(boolean isWriterKilled) throws IOException {
        startProxy("");
        outstation.active.sendAsdu("0301 0300 0500 020000 01");
        runForMs(2_000);
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        outstation.queuesEvents = true;
        outstation.setPosition(2, "01");
        outstation.active.sendAsdu(FEEDER_CLOSED);
        runForMs(12_000);
        if (isWriterKilled) {
            gateways.get(getLink().activeGateway()).kill();
        }

        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("FEEDER").reading()).isEqualTo(Reading.UNCONFIRMED);
        if (!isWriterKilled) {
            outstation.setPosition(2, "02");
            runForMs(3_000);
            assertThat(getState().getPointStatus("FEEDER").reading()).isEqualTo(Reading.CLOSED);
        }
    }

    @Test
    void queuedEventFollowsTheInheritedOnesWithoutALeader() throws IOException {
        startGateways(PROXY);
        String standby = getStandbyGateway();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        List<String> events = new ArrayList<>(sendEvents(20));
        gateways.get(getLink().activeGateway()).kill();
        runForMs(2_000);
        events.add(createEvent());
        LinkEnd session = outstation.findSession(standby);
        // The gateway reads the confirmation of STARTDT and the event together.
        rtuProcess.schedulePeriodically(MICROSECONDS.toNanos(20), () -> {
            if (session.isStarted() && session.sent.isEmpty()) {
                gateways.get(standby).pause();
                session.sendAsdu(events.getLast());
                world.schedule(MILLISECONDS.toNanos(5), gateways.get(standby)::resume);
            }
        });

        scada = connectMaster(standby);
        runForMs(1_000);

        assertThat(scada.received).isEqualTo(events);
    }

    @Test
    void standbyWithoutALeaderGetsTheLogOfAGatewayThatHasOne() throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        group.getReplicas().forEach(replica -> world.partition(second, replica.getId()));
        runForMs(7_000);
        List<String> events = sendEvents(20);
        outstation.active.connection.close("test");
        world.partition(first, "rtu");
        runForMs(3_000);

        scada = connectMaster(second);
        runForMs(1_000);

        assertThat(scada.received).isEqualTo(events);
    }

    /** Both gateways poll. */
    @Test
    void announcementOfADeadGatewayDoesNotOutliveALaterMovement() throws IOException {
        outstation.evictsConnections = false;
        startGateways("'singleActiveConnection': false");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(3_000);
        outstation.findSession("g1").sendAsdu(FEEDER_OPEN);
        runForMs(700);
        gateways.get("g1").kill();
        outstation.active = outstation.findSession("g2");
        outstation.setPosition(2, "01");
        runForMs(3_000);
        outstation.setPosition(2, "02");
        runForMs(40_000);

        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(20_000);

        assertThat(getState().getPointStatus("FEEDER").reading()).isEqualTo(Reading.CLOSED);
    }

    @Test
    void standbyForgetsAnEventThatAReplyHasConfirmedWithoutAQuorum() throws IOException {
        startProxy("");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(2_000);
        outstation.active.sendAsdu(EARTH_CLOSED);
        runForMs(500);
        outstation.setPosition(3, "01");
        runForMs(12_000);
        gateways.get(getLink().activeGateway()).kill();

        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);

        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.OPEN);
    }

    /** The gateway reaches no other process when t2 forces the acknowledgement. */
    @Test
    void believesACacheAfterLosingAnEventThatT2HasForced() throws IOException {
        startGateways(PROXY);
        world.partition("g1", "g2");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        outstation.active.sendAsdu(EARTH_CLOSED);
        runForMs(12_000);
        gateways.get(getLink().activeGateway()).kill();

        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        KnownBugs.expectFailure(
                "known bug 3",
                () -> assertThat(getState().getPointStatus("EARTH").reading().isUnknown())
                        .isTrue());
    }

    /** The leader sends the logs of 60 other stations first, one in each round trip of 100 ms. */
    @Test
    void restartedGatewayWaitsForItsLogWhileTheLeaderSendsOthers() throws IOException {
        startGateways(PROXY);
        gateways.values().forEach(SimulatedProcess::kill);
        group.getLeader().cutPower();
        runForMs(3_000);
        List<EventLogUpdate> updates = IntStream.range(0, 60)
                .mapToObj(index -> new EventLogUpdate(
                        "other" + index, 1, 0, 1_100, Collections.nCopies(1_100, new byte[249]), false, false))
                .toList();
        sendReport("g3", 4, new GatewayToReplica.EventLogReport(1, List.of(), updates, true));
        startGateway("g1");
        runForMs(5_000);
        List<String> events = sendEvents(10);
        gateways.values().forEach(SimulatedProcess::kill);
        world.setRouteDelay((from, to) -> from.equals("g1") && !to.equals("rtu") ? MILLISECONDS.toNanos(100) : 0);
        startGateway("g1");
        runForMs(15_000);

        scada = connectMaster("g1");
        runForMs(2_000);
        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEqualTo(events);
    }

    private void reportConnection(String gateway, int formatLevel, ConnectionState.Phase phase) {
        sendReport(
                gateway,
                formatLevel,
                new GatewayToReplica.ConnectionReport(List.of(new ConnectionState(List.of("A"), true, phase, 0))));
    }

    /** Runs a gateway for 1 s that only sends {@code report} to the leader. */
    private void sendReport(String gateway, int formatLevel, GatewayToReplica report) {
        SimulatedProcess process = world.startProcess(gateway);
        process.createNetwork(new Identity(Identity.Role.GATEWAY, gateway))
                .connect(
                        process,
                        group.getLeader().getGatewayAddress(),
                        new Identity(Identity.Role.REPLICA, group.getLeader().getId()),
                        Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES),
                        new ConnectionHandler() {
                            @Override
                            public void onOpen(Connection connection) {
                                connection.send(MessageCodec.encodeMessage(report, formatLevel));
                            }

                            @Override
                            public void onFrame(byte[] payload) {}

                            @Override
                            public void onClose(String reason) {}
                        });
        runForMs(1_000);
        process.kill();
    }

    private void resetActiveConnection() {
        runForMs(3_000);
        outstation.active.connection.close("test");
        runForMs(100);
    }

    /** Returns a counter reading, which the gateway neither lists nor decodes. */
    private String createEvent() {
        return "0f0103000500640000%08x00".formatted(eventCount++);
    }

    private List<String> sendLargeEvents() {
        List<String> events = new ArrayList<>();
        for (int part = 0; part < 5; part++) {
            for (int index = 0; index < 1_000; index++) {
                events.add("c801" + createEvent().substring(4) + "00".repeat(235));
                outstation.active.sendAsdu(events.getLast());
            }
            runForMs(2_000);
        }
        return events;
    }

    private List<String> sendEvents(int count) {
        List<String> events = Stream.generate(this::createEvent).limit(count).toList();
        events.forEach(outstation.active::sendAsdu);
        runForMs(2_000);
        return events;
    }
}
