package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.testing.KnownBugs;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event that the outstation has seen acknowledged reaches the SCADA in order, or else the journal with an alarm, whatever happens to its gateway. */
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
    void newLeaderHasTheEventsIfTheWriterHasRestarted() throws IOException {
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

    @Test
    void outstationGetsNoAcknowledgementBeforeTheLeaderOrTheDiskHasTheEvent() throws IOException {
        startGateways(PROXY);
        failDisk(getLink().activeGateway());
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
    void standbyThatTheMasterStartsWithoutALeaderLeavesTheEventsToTheJournal() throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10);
        String standby = getStandbyGateway();

        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.get(getLink().activeGateway()).kill();
        runForMs(2_000);

        scada = connectMaster(standby);
        List<String> laterEvents = sendEvents(10);
        group.getReplicas().forEach(SimulatedReplica::start);

        assertReachesOnlyTheJournal(events);
        assertThat(scada.received).isEqualTo(laterEvents);
        assertThat(scada.isStarted()).isTrue();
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
            gateways.get(first).powerOff();
            disksByGateway.get(first).crash();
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
        assertThat(scada.isStarted()).isTrue();
        restartStoppedProcesses();

        assertReachesOnlyTheJournal(events);
        assertThat(scada.received).isEmpty();
    }

    /** The 5,000 events of 249 bytes exceed one reply of the leader, and the last 2,000 are only on the disk of their gateway. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeBufferSurvivesTheRestartOfEveryProcess(boolean isQuorumLostFirst) throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        List<String> events = new ArrayList<>(sendLargeEvents(3));
        if (isQuorumLostFirst) {
            group.getReplicas().forEach(SimulatedReplica::cutPower);
        }
        events.addAll(sendLargeEvents(2));
        gateways.values().forEach(SimulatedProcess::powerOff);
        disksByGateway.values().forEach(SimulatedStorage::crash);
        group.getReplicas().stream()
                .filter(replica -> replica.getProcess().isAlive())
                .forEach(SimulatedReplica::cutPower);

        group.getReplicas().forEach(SimulatedReplica::start);
        startGateway(first);
        runForMs(10_000);
        scada = connectMaster(first);
        runForMs(5_000);

        assertThat(scada.received).isEqualTo(events);
        assertThat(listMissedEvents()).isEmpty();
    }

    @Test
    void connectionClosesBeforeT2AcknowledgesAnEventFromMemory() throws IOException {
        startProxy("");
        failDisk(getLink().activeGateway());
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(2_000);
        LinkEnd connection = outstation.active;
        long firstFrameIndex = connection.link.getAcknowledgedCount() + connection.link.getUnacknowledgedCount();

        sendEvents(100);
        runForMs(30_000);

        assertThat(connection.link.getAcknowledgedCount()).isLessThanOrEqualTo(firstFrameIndex);
        assertThat(List.of(connection.isClosed, scada.isClosed)).containsOnly(true);
    }

    @Test
    void measurementsDoNotDisplaceAStatusEvent() throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(1);
        for (int index = 0; index < 500; index++) {
            outstation.active.sendAsdu("0bc0 0300 0500 640000" + "000000".repeat(64));
            runForMs(2);
        }

        scada = connectMaster(getLink().activeGateway());
        runForMs(1_000);

        assertThat(scada.received).startsWith(events.getFirst()).hasSize(1 + Math.ceilDiv(10_000, 64));
        assertThat(getState().findAlarm(AlarmCode.SCADA_EVENTS_MISSED, "A")).isNull();
    }

    @Test
    void overflowOfTheBufferRaisesAnAlarm() throws IOException {
        startGateways(PROXY);
        String event = removeSpaces("01e4 0300 0500 640000" + "01".repeat(100));
        Collections.nCopies(100, event).forEach(outstation.active::sendAsdu);
        runForMs(1_000);
        assertThat(getState().findAlarm(AlarmCode.SCADA_EVENTS_MISSED, "A")).isNull();

        outstation.active.sendAsdu(event);
        runForMs(1_000);

        assertThat(getState().findAlarm(AlarmCode.SCADA_EVENTS_MISSED, "A").message())
                .contains("is full");
    }

    /** The replaced gateway uploads them late, with the acknowledgements of its SCADA. */
    @Test
    void eventsThatAnIsolatedGatewayHasDeliveredRaiseNoAlarm() throws IOException {
        outstation.evictsConnections = false;
        startProxy("");
        world.partition("g1", "g2");
        String first = getLink().activeGateway();
        LinkEnd connection = outstation.active;
        group.getReplicas().forEach(replica -> world.partition(first, replica.getId()));
        runForMs(5_000);
        List<String> events = Stream.generate(this::createEvent).limit(4_000).toList();
        events.forEach(connection::sendAsdu);
        runForMs(10_000);

        world.heal();
        runForMs(20_000);

        assertThat(getLink().activeGateway()).isNotEqualTo(first);
        assertThat(scada.received).isEqualTo(events);
        assertThat(listMissedEvents()).isEmpty();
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
    void writerThatRestartsWithTheLeaderGetsItsEvents(int standbyDelayMs) throws IOException {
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

    /** The standby is either down too, or very slow. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheEventsIfTheWriterRestartsWithTheLeaderAndWithoutTheStandby(boolean isStandbyKilled)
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
        assertThat(scada.received).isEqualTo(events);
    }

    /** Only the disk of a dead gateway has the event. The outstation's cache shows it after 9.5 s, or never. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void doesNotBelieveACacheAfterAnEventThatOnlyADiskHas(boolean isWriterSuccessor, boolean isCacheFrozen)
            throws IOException {
        maxCacheAgeMs = 10_000;
        startGateways(PROXY);
        String first = getLink().activeGateway();
        String second = getStandbyGateway();
        long term = getState().getTerm();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        outstation.active.sendAsdu(EARTH_CLOSED);
        if (!isCacheFrozen) {
            outstation.queuesEvents = true;
            rtuProcess.schedule(MILLISECONDS.toNanos(9_500), () -> outstation.setPosition(3, "02"));
        }
        runForMs(isCacheFrozen ? 12_000 : 2_000);
        gateways.get(first).kill();
        if (isWriterSuccessor) {
            outstation.findSession(second).connection.close("test");
            world.partition(second, "rtu");
            startGateway(first);
            runForMs(3_000);
        }

        group.getReplicas().forEach(SimulatedReplica::start);
        for (int step = 0; step < 2_000; step++) {
            runForMs(10);
            assertThat(getState().getTerm() > term
                            && getState().getPointStatus("EARTH").reading() == Reading.OPEN)
                    .isFalse();
        }

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("EARTH").reading())
                .isEqualTo(isCacheFrozen ? Reading.UNCONFIRMED : Reading.CLOSED);
    }

    /** The cache reaches the value of the logged event, and never that of the later one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loggedEventDoesNotConfirmACacheAfterALaterOneWithoutAQuorum(boolean isWriterKilled) throws IOException {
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

    /** The outstation answers polls from a cache that never catches up, although its profile states that it has none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotBelieveAFrozenCacheAfterAnEventThatWasAcknowledgedWithoutAQuorum(boolean isWriterSuccessor)
            throws IOException {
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

    /** The last announcement is from before the link between the gateways failed, and the switch has since moved back. */
    @Test
    void standbyDiscardsAnAnnouncedContradictionThatHasBeenCommitted() throws IOException {
        startGateways(PROXY);
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        outstation.active.sendAsdu(EARTH_CLOSED);
        runForMs(2_000);
        world.partition("g1", "g2");
        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);
        outstation.setPosition(3, "02");
        runForMs(2_000);
        outstation.setPosition(3, "01");
        runForMs(2_000);

        gateways.get(getLink().activeGateway()).kill();
        runForMs(5_000);

        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.OPEN);
    }

    /** The cache is older than the profile says, and the gateway reaches no other process. */
    @Test
    void believesAFrozenCacheAfterAnEventThatOnlyADeadGatewayHas() throws IOException {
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

    /** The successor has started, but the leader's answer with the buffer is 400 ms away. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void masterWaitsForTheInheritedEventsOnlyWhileThereIsALeader(boolean isQuorumLost) throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10);
        String successor = getStandbyGateway();
        gateways.get(getLink().activeGateway()).kill();
        group.waitUntil("a start", () -> outstation.starts.getLast().equals(successor));
        world.setRouteDelay(
                (from, to) -> from.equals(successor) && to.matches("r[1-3]") ? MILLISECONDS.toNanos(400) : 0);
        runForMs(10);
        String laterEvent = createEvent();
        outstation.active.sendAsdu(laterEvent);
        assertThat(connectMaster(successor).isClosed).isTrue();

        if (isQuorumLost) {
            group.getReplicas().forEach(SimulatedReplica::cutPower);
        }
        runForMs(3_000);
        scada = connectMaster(successor);
        restartStoppedProcesses();

        if (isQuorumLost) {
            assertReachesOnlyTheJournal(events);
            assertThat(scada.received).containsExactly(laterEvent);
        } else {
            assertThat(scada.received)
                    .startsWith(events.toArray(String[]::new))
                    .endsWith(laterEvent)
                    .hasSize(11);
        }
    }

    private void restartStoppedProcesses() {
        group.getReplicas().stream()
                .filter(replica -> !replica.getProcess().isAlive())
                .forEach(SimulatedReplica::start);
        List.of("g1", "g2").stream().filter(id -> !gateways.get(id).isAlive()).forEach(this::startGateway);
    }

    private void assertReachesOnlyTheJournal(List<String> events) {
        runForMs(20_000);
        assertThat(listMissedEvents()).isEqualTo(events);
        assertThat(getState().findAlarm(AlarmCode.SCADA_EVENTS_MISSED, "A")).isNotNull();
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

    private List<String> sendLargeEvents(int thousandCount) {
        List<String> events = new ArrayList<>();
        for (int part = 0; part < thousandCount; part++) {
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
