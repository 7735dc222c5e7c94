package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.replica.simulation.SimulatedReplica;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A station stays fresh while it sends events at a steady rate to a gateway that is far from the leader. */
class EventThroughputTest extends AbstractProxyTest {
    private static final String MEASUREMENT = "0d0103000500640000%08x00";
    private static final String COUNTER = "0f0103000500640000%08x00";

    @ParameterizedTest
    @CsvSource({"20, 357", "40, 357", "100, 357"})
    void acknowledgementOfTheMasterReleasesMeasurements(long roundTripMs, int eventsPerSecond) throws IOException {
        startProxy("");

        List<String> events = sendEventsWhileFresh(MEASUREMENT, roundTripMs, eventsPerSecond);

        assertThat(scada.received).isEqualTo(events);
    }

    /** The window k is 12, and polls need about 8 frames a second. */
    @ParameterizedTest
    @CsvSource({"20, 400", "40, 220", "100, 90"})
    void outstationSendsAWindowForEachRoundTripWithoutAMaster(long roundTripMs, int eventsPerSecond)
            throws IOException {
        startGateways(PROXY);

        List<String> events = sendEventsWhileFresh(COUNTER, roundTripMs, eventsPerSecond);

        gateways.get(getLink().activeGateway()).kill();
        runForMs(6_000);
        scada = connectMaster(getLink().activeGateway());
        runForMs(3_000);
        assertThat(scada.received).isEqualTo(events);
    }

    @ParameterizedTest
    @CsvSource({"40, 357, false", "100, 357, false", "100, 357, true", "200, 1000, false"})
    void pollsDoNotWaitBehindMoreEventsThanTheLeaderCanConfirm(
            long roundTripMs, int eventsPerSecond, boolean isMasterConnected) throws IOException {
        startGateways(PROXY);
        LinkEnd master = isMasterConnected ? connectMaster(getLink().activeGateway()) : null;

        List<String> events = sendEventsWhileFresh(COUNTER, roundTripMs, eventsPerSecond);

        scada = isMasterConnected ? master : connectMaster(getLink().activeGateway());
        runForMs(3_000);
        assertThat(scada.received).isEqualTo(events.subList(Math.max(0, events.size() - 10_000), events.size()));
    }

    @Test
    void busyStationWithoutAMasterIsFreshIfTheGatewaysCannotReachEachOther() throws IOException {
        world.partition("g1", "g2");
        startGateways(PROXY);

        sendEventsWhileFresh(COUNTER, 40, 400);
    }

    @Test
    void acknowledgementOfTheMasterEndsABacklogWithoutAStandby() throws IOException {
        startProxy("");
        gateways.get(getStandbyGateway()).kill();

        List<String> events = sendEventsWhileFresh("0101030005000%1$03x0101", 100, 255);

        assertThat(scada.received).isEqualTo(events);
    }

    /** The outstation serves one queue for each common address in turn, so polls of address 9 overtake those of address 5. */
    @Test
    void pollsDoNotWaitBehindTheEventsOfOneCommonAddress() throws IOException {
        pointList = pointList.replace("A,EARTH,double,5", "A,EARTH,double,9");
        List<Deque<String>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
        outstation.requestInterceptor = request -> {
            boolean isFirstAddress = request.startsWith("0500", 8);
            Stream.of(
                            "6401 0700 CA 000000 14",
                            isFirstAddress ? "0382 1400 CA 010000 0102" : "0301 1400 CA 030000 01",
                            "6401 0a00 CA 000000 14")
                    .forEach(asdu ->
                            queues.get(isFirstAddress ? 0 : 1).add(asdu.replace("CA", request.substring(8, 12))));
            return true;
        };
        rtuProcess.schedulePeriodically(
                MILLISECONDS.toNanos(1),
                () -> queues.reversed().forEach(queue -> {
                    if (!queue.isEmpty() && outstation.active.link.isWindowOpen()) {
                        outstation.active.sendAsdu(queue.removeFirst());
                    }
                }));
        startProxy("");
        delayUplinks(60);

        for (int index = 0; index < 15 * 357; index++) {
            queues.getFirst().add("0101030005000%03x010%d".formatted(index % 500, index / 500 % 2));
            world.runFor(SECONDS.toNanos(1) / 357);
            assertThat(getState().getPointStatus("FEEDER").reading()).isEqualTo(Reading.CLOSED);
        }
    }

    /** Replies take 700 ms, and 120 events a second are far below the 300 that the round trip allows. */
    @Test
    void slowReplyDoesNotSuspendTheProtectionOfEvents() throws IOException {
        startGateways(PROXY);
        gateways.get(getStandbyGateway()).kill();
        delayUplinks(40);
        LinkEnd connection = outstation.active;
        outstation.requestInterceptor = request -> {
            world.schedule(
                    MILLISECONDS.toNanos(700),
                    () -> Stream.of(
                                    "6401 0700 0500 000000 14",
                                    "0383 1400 0500 010000 010201",
                                    "6401 0a00 0500 000000 14")
                            .forEach(connection::sendAsdu));
            return true;
        };
        for (int index = 0; index < 720; index++) {
            connection.sendAsdu(COUNTER.formatted(index));
            world.runFor(SECONDS.toNanos(1) / 120);
        }
        failDisk(getLink().activeGateway());
        group.getReplicas().forEach(replica -> replica.getProcess().pause());

        IntStream.range(0, 10).forEach(index -> connection.sendAsdu(COUNTER.formatted(index)));
        runForMs(100);

        assertThat(connection.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);
    }

    /** No event waits, although the poll of the silent common address 9 stays outstanding. */
    @Test
    void silentCommonAddressDoesNotSuspendTheProtectionOfEvents() throws IOException {
        pointList = pointList.replace("A,EARTH,double,5", "A,EARTH,double,9");
        outstation.requestInterceptor = request -> {
            if (request.startsWith("0900", 8)) {
                Stream.of("6401 0700 0900 000000 14", "0301 1400 0900 030000 01", "6401 0a00 0900 000000 14")
                        .forEach(outstation.active::sendAsdu);
            }
            return request.startsWith("0900", 8);
        };
        startGateways(PROXY);
        gateways.get(getStandbyGateway()).kill();
        outstation.requestInterceptor = request -> request.startsWith("0900", 8);
        for (int index = 0; index < 600; index++) {
            outstation.active.sendAsdu(COUNTER.formatted(index));
            runForMs(5);
        }
        failDisk(getLink().activeGateway());
        group.getReplicas().forEach(replica -> replica.getProcess().pause());

        IntStream.range(0, 10).forEach(index -> outstation.active.sendAsdu(COUNTER.formatted(index)));
        runForMs(100);

        assertThat(outstation.active.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"40, 357, true", "100, 357, true", "200, 1000, true", "100, 357, false"})
    void backlogWithoutAMasterLosesNoAcknowledgedEvent(
            long roundTripMs, int eventsPerSecond, boolean isStandbyReachable) throws IOException {
        startGateways(PROXY);
        if (!isStandbyReachable) {
            world.partition("g1", "g2");
        }
        delayUplinks(roundTripMs);
        String active = getLink().activeGateway();
        LinkEnd connection = outstation.active;
        List<String> events = IntStream.range(0, 3 * eventsPerSecond)
                .mapToObj(COUNTER::formatted)
                .toList();
        for (String event : events) {
            connection.sendAsdu(event);
            world.runFor(SECONDS.toNanos(1) / eventsPerSecond);
        }
        group.getReplicas().forEach(replica -> world.partition(active, replica.getId()));
        runForMs(2_000);
        List<String> acknowledgedEvents =
                connection.sent.subList(0, (int) connection.link.getAcknowledgedCount()).stream()
                        .filter(asdu -> asdu.startsWith("0f"))
                        .toList();
        assertThat(acknowledgedEvents).hasSizeGreaterThan(100);

        gateways.get(active).kill();
        runForMs(6_000);
        scada = connectMaster(getLink().activeGateway());
        world.heal();
        startGateway(active);
        runForMs(10_000);

        // Only the disk of the isolated gateway had the events of its last round trip.
        assertThat(listMissedEvents()).hasSizeLessThan((int) (eventsPerSecond * (roundTripMs + 20) / 1_000));
        assertThat(Stream.concat(scada.received.stream(), listMissedEvents().stream()))
                .startsWith(acknowledgedEvents.toArray(String[]::new));
    }

    /** Otherwise a successor could repeat an earlier status without the later one. */
    @Test
    void acknowledgementOfTheMasterDoesNotReleaseAStatus() throws IOException {
        startProxy("");
        world.partition("g1", "g2");
        outstation.active.sendAsdu("0101 0300 0500 640000 01");
        runForMs(200);
        scada.received.clear();
        failDisk(getLink().activeGateway());
        group.getReplicas().forEach(replica -> replica.getProcess().pause());

        IntStream.range(0, 10).forEach(index -> outstation.active.sendAsdu("0101 0300 0500 640000 0" + index % 2));
        runForMs(400);

        assertThat(scada.received).hasSize(10);
        assertThat(outstation.active.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);
    }

    private void delayUplinks(long roundTripMs) {
        Set<String> replicas =
                group.getReplicas().stream().map(SimulatedReplica::getId).collect(Collectors.toSet());
        world.setRouteDelay((from, to) ->
                replicas.contains(from) == replicas.contains(to) ? 0 : MILLISECONDS.toNanos(roundTripMs / 2));
    }

    private List<String> sendEventsWhileFresh(String format, long roundTripMs, int eventsPerSecond) {
        delayUplinks(roundTripMs);
        List<String> events = IntStream.range(0, 15 * eventsPerSecond)
                .mapToObj(format::formatted)
                .toList();
        for (String event : events) {
            outstation.active.sendAsdu(event);
            world.runFor(SECONDS.toNanos(1) / eventsPerSecond);
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        }
        runForMs(2_000);
        return events;
    }
}
