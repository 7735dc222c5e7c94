package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import io.interlock.core.testing.KnownBugs;
import io.interlock.replica.simulation.SimulatedReplica;
import java.io.IOException;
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
        group.getReplicas().forEach(replica -> replica.getProcess().pause());

        IntStream.range(0, 10).forEach(index -> outstation.active.sendAsdu(COUNTER.formatted(index)));
        runForMs(100);

        assertThat(outstation.active.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);
    }

    @Test
    void losesTheLastEventsOfABacklogWithItsGateway() throws IOException {
        startGateways(PROXY);
        sendEventsWhileFresh(COUNTER, 100, 357);
        String lastEvent = COUNTER.formatted(1_000_000);
        for (int index = 0; index < 1_000; index++) {
            outstation.active.sendAsdu(COUNTER.formatted(index));
            runForMs(2);
        }
        LinkEnd connection = outstation.active;
        group.getReplicas().forEach(replica -> world.partition(getLink().activeGateway(), replica.getId()));
        IntStream.range(0, 20).forEach(index -> connection.sendAsdu(lastEvent));
        runForMs(20);
        assertThat(connection.link.getUnacknowledgedCount()).isLessThan(8);

        gateways.get(getLink().activeGateway()).kill();
        runForMs(6_000);
        scada = connectMaster(getLink().activeGateway());
        runForMs(5_000);

        assertThat(scada.received).isNotEmpty();
        KnownBugs.expectFailure(
                "known bug 10", () -> assertThat(scada.received.getLast()).isEqualTo(lastEvent));
    }

    /** Otherwise a successor could repeat an earlier status without the later one. */
    @Test
    void acknowledgementOfTheMasterDoesNotReleaseAStatus() throws IOException {
        startProxy("");
        group.getReplicas().forEach(replica -> replica.getProcess().pause());

        IntStream.range(0, 10).forEach(index -> outstation.active.sendAsdu("0101 0300 0500 640000 0" + index % 2));
        runForMs(400);

        assertThat(scada.received).hasSize(10);
        assertThat(outstation.active.link.getUnacknowledgedCount()).isGreaterThanOrEqualTo(10);
    }

    private List<String> sendEventsWhileFresh(String format, long roundTripMs, int eventsPerSecond) {
        Set<String> replicas =
                group.getReplicas().stream().map(SimulatedReplica::getId).collect(Collectors.toSet());
        world.setRouteDelay((from, to) ->
                replicas.contains(from) == replicas.contains(to) ? 0 : MILLISECONDS.toNanos(roundTripMs / 2));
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
