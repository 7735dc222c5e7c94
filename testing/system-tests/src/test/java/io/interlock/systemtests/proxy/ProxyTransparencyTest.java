package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Apart from refusals, the SCADA and the outstation see what they would see without the proxy. */
class ProxyTransparencyTest extends AbstractProxyTest {
    private static final String BROADCAST_INTERROGATION = "6401 0600 ffff 000000 14";
    private static final String OPTIONS_HEADER =
            "station,point,type,common_address,address,command_address,command_type,direct_execute,command_qualifier\n";

    @ParameterizedTest
    @CsvSource({
        "3b01 0607 0500 110000 86 0000000001011b, 3b01 0607 0500 110000 06 f401000001011b",
        "2d01 0600 0500 110000 89, 2d01 0600 0500 110000 09",
        ", 2e01 0603 0500 110000 0e"
    })
    void outstationGetsTheFramesOfTheScada(String select, String execute) throws IOException {
        startProxy(", 'directExecute': true, 'commandQualifier': 3, 'originatorAddress': 9");
        List<String> frames =
                Stream.of(select, execute).filter(Objects::nonNull).toList();

        for (String frame : frames) {
            scada.sendAsdu(frame);
            runForMs(500);
        }

        assertThat(outstation.requests)
                .isEqualTo(frames.stream().map(AbstractProxyTest::removeSpaces).toList());
        assertThat(log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.COMPLETED);
    }

    /** The execute follows after 13 s, with the time 01:00:13. */
    @ParameterizedTest
    @CsvSource({"0000000101011b, c832000101011b", "0000000001011b, 0000000001011b"})
    void selectThatWaitedForTheOperatorStaysAsOutdatedAsItWas(String selectTag, String expectedTag) throws IOException {
        startProxy("");
        sendRequest("3b01 0600 0500 110000 82" + selectTag);
        runForMs(10_000);
        sendRequest("3b01 0600 0500 110000 02 c832000101011b");

        assertThat(outstation.requests.getFirst()).endsWith("82" + expectedTag);
    }

    @Test
    void executeKeepsItsTimeTagAfterTheScadaDisconnects() throws IOException {
        startProxy(", 'directExecute': true");
        String execute = "3b01 0600 0500 110000 02 0000000001011b";
        group.runOnAppend(
                entry -> entry.content() instanceof EntryContent.Answer, leader -> scada.connection.close("test"));

        sendRequest(execute);

        assertThat(outstation.requests).containsExactly(removeSpaces(execute));
    }

    @Test
    void gatewaysOwnRequestsFollowTheSettingsOfTheRowAndStation() throws IOException {
        pointList = OPTIONS_HEADER + "A,SPARE,double,5,1,17,,true,1\nA,FEEDER,double,5,2,18\nA,EARTH,double,5,3,19\n";
        List<String> originators = new ArrayList<>();
        outstation.requestInterceptor = request -> !originators.add(request.substring(6, 8));
        startProxy(", 'commandQualifier': 2, 'originatorAddress': 7, 'commandTimeTags': false");

        submitRequest("alice", new Request.Command("close", "SPARE", Action.CLOSE, false, null, true));
        runForMs(1_000);

        assertThat(outstation.requests).containsExactly("2e010607050011000006");
        assertThat(originators).containsOnly("07");
    }

    @Test
    void directExecuteFollowsAnAbandonedSelect() throws IOException {
        startProxy(", 'directExecute': true");
        sendRequest(SELECT_CLOSE);
        runForMs(30_000);
        outstation.setPosition(1, "02");
        runForMs(1_000);

        assertThat(sendRequest("2e01 0600 0500 110000 01")).containsExactly(CONFIRMED, TERMINATED);
    }

    @ParameterizedTest
    @CsvSource({
        "'', 2e01 0600 0500 200000 02, 6c",
        "'', 3001 0600 0500 200000 010000, 07",
        "double, 2e01 0600 0500 200000 02, 07",
        "double, 2f01 0600 0500 200000 02, 6c",
        "step bitstring, 3301 0600 0500 200000 ffffffff, 07",
        "'', 7001 0600 0500 630000 0000803f01, 07",
        "'', 7a01 0d00 0500 630000 01000001, 07",
        "'', 7001 0600 ffff 630000 0000803f01, 47",
        "'', 6901 0600 0500 000000 01, 6c"
    })
    void relaysOnlyTheTypesThatTheRowOrStationAllows(String commandType, String request, String expectedCause)
            throws IOException {
        pointList = pointList
                .replace("command_address", "command_address,command_type")
                .replace(",32", ",32," + commandType);
        startProxy(", 'relayedTypes': [112, 122]");

        assertThat(sendRequest(request)).containsExactly(expectedCause);
        assertThat(outstation.requests).hasSize(expectedCause.equals(CONFIRMED) ? 1 : 0);
    }

    @Test
    void relaysEverythingForTheCommonAddressOfAShadowStationOnASharedOutstation() throws IOException {
        pointList += "B,tap changer,pass_through,6,,32\n";
        startProxy("}, {'station': 'B', 'address': 'rtu:2404', 'maxCacheAgeMs': 0, 'shadow': true");

        assertThat(sendRequest("2f01 0600 0600 400000 02")).containsExactly(CONFIRMED);
        assertThat(sendRequest("2f01 0600 0500 400000 02")).containsExactly("6f");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relaysOnceAValueThatOnlyPollsReturn(boolean isShadow) throws IOException {
        outstation.furtherReplies = List.of("0b82 1400 0500 640000 0a0000 0b0000", "0101 1400 0500 700000 00");
        startProxy(", 'shadow': " + isShadow);
        sendRequest(INTERROGATION);
        scada.received.clear();

        outstation.furtherReplies = List.of("0b82 1400 0500 640000 0a0000 630000", "0101 1400 0500 700000 01");
        runForMs(5_000);

        assertThat(scada.received).containsExactly("0b0101000500650000630000", "01010200050070000001");
    }

    @ParameterizedTest
    @CsvSource({"00, ''", "01, 01010200050070000001"})
    void laggingReplyRepeatsNoReplacedEventUnlessItPersists(String finalValue, String expectedCorrection)
            throws IOException {
        maxCacheAgeMs = 10_000;
        outstation.furtherReplies = List.of("0101 1400 0500 700000 00");
        startProxy("");
        sendRequest(INTERROGATION);
        outstation.active.sendAsdu("0101 0300 0500 700000 01");
        outstation.active.sendAsdu("0101 0300 0500 700000 00");
        runForMs(500);
        scada.received.clear();

        outstation.furtherReplies = List.of("0101 1400 0500 700000 01");
        runForMs(3_000);
        assertThat(scada.received).isEmpty();

        outstation.furtherReplies = List.of("0101 1400 0500 700000" + finalValue);
        runForMs(10_000);
        assertThat(String.join(" ", scada.received)).isEqualTo(expectedCorrection);
    }

    /** The cache lags by 7 s, so it returns the value of the first event until 12 s after that event. */
    @Test
    void cacheLagCountsFromTheEventThatReplacesAValue() throws IOException {
        maxCacheAgeMs = 10_000;
        outstation.furtherReplies = List.of("0101 1400 0500 700000 00");
        startProxy("");
        sendRequest(INTERROGATION);
        scada.received.clear();

        outstation.active.sendAsdu("0101 0300 0500 700000 01");
        runForMs(5_000);
        outstation.active.sendAsdu("0101 0300 0500 700000 00");
        runForMs(2_000);
        outstation.furtherReplies = List.of("0101 1400 0500 700000 01");
        runForMs(5_000);
        outstation.furtherReplies = List.of("0101 1400 0500 700000 00");
        runForMs(15_000);

        assertThat(scada.received).containsExactly("01010300050070000001", "01010300050070000000");
    }

    @Test
    void pollsRestoreTheValueOfTheLatestEventAfterACachedReplyToTheScada() throws IOException {
        maxCacheAgeMs = 10_000;
        outstation.furtherReplies = List.of("0101 1400 0500 700000 01");
        startProxy("");
        outstation.active.sendAsdu("0101 0300 0500 700000 00");
        sendRequest(INTERROGATION);
        scada.received.clear();

        outstation.furtherReplies = List.of("0101 1400 0500 700000 00");
        runForMs(3_000);

        assertThat(scada.received).containsExactly("01010200050070000000");
    }

    /** The cache lags by 5 s, and the events are 3 s apart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cachedReplyDoesNotRevertAnEventThatPrecedesAReconnection(boolean reconnects) throws IOException {
        maxCacheAgeMs = 10_000;
        outstation.furtherReplies = List.of("0101 1400 0500 700000 00");
        startProxy("");
        sendRequest(INTERROGATION);
        outstation.active.sendAsdu("0101 0300 0500 700000 01");
        runForMs(3_000);
        outstation.active.sendAsdu("0101 0300 0500 700000 00");
        runForMs(1_000);
        if (reconnects) {
            scada.connection.close("reconnecting");
            scada = connectMaster(getLink().activeGateway());
        }
        scada.sendAsdu(INTERROGATION);
        runForMs(1_000);
        assertThat(scada.received).contains("01011400050070000000");
        scada.received.clear();

        outstation.furtherReplies = List.of("0101 1400 0500 700000 01");
        runForMs(3_000);
        outstation.furtherReplies = List.of("0101 1400 0500 700000 00");
        runForMs(15_000);

        assertThat(scada.received).isEmpty();
    }

    @Test
    void cachedReplyDoesNotRevertAnEvent() throws IOException {
        maxCacheAgeMs = 10_000;
        startProxy("");
        runForMs(1_000);

        outstation.active.sendAsdu("0301 0300 0500 010000 02");
        runForMs(5_000);

        assertThat(scada.received).containsExactly("03010300050001000002");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0101 9400 0500 700000 01", "0101 1400 0900 700000 01", "0100 1400 0500"})
    void unusualAsduOfEachReplyReachesOnlyTheScadasInterrogation(String asdu) throws IOException {
        outstation.furtherReplies = List.of(asdu);
        startProxy("");

        for (int index = 0; index < 2; index++) {
            assertThat(sendRequest(INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
            assertThat(scada.received).hasSize(5).element(3).isEqualTo(removeSpaces(asdu));
        }
    }

    @Test
    void interrogationsThatTakeLongerThanThePollTimeoutComplete() throws IOException {
        startProxy("");
        outstation.requestInterceptor = request -> {
            LinkEnd connection = outstation.active;
            connection.sendAsdu("6401 0700 0500 000000 14");
            for (int second = 1; second <= 12; second++) {
                String asdu =
                        second == 12 ? "6401 0a00 0500 000000 14" : "0101 1400 0500 %02x0100 00".formatted(second);
                scadaProcess.schedule(SECONDS.toNanos(second), () -> connection.sendAsdu(asdu));
            }
            return true;
        };
        runForMs(1_000);

        scada.sendAsdu(INTERROGATION);
        scada.sendAsdu(INTERROGATION);
        runForMs(70_000);

        assertThat(scada.received).hasSize(2 * 13);
        assertThat(scada.isStarted()).isTrue();
    }

    @Test
    void groupInterrogationDoesNotCollideWithAPoll() throws IOException {
        AtomicBoolean isBusy = new AtomicBoolean();
        outstation.requestInterceptor = request -> {
            boolean isRejected = isBusy.getAndSet(true);
            outstation.active.sendAsdu(request.replaceFirst("06", isRejected ? REFUSED : CONFIRMED));
            if (!isRejected) {
                scadaProcess.schedule(MILLISECONDS.toNanos(400), () -> {
                    outstation.active.sendAsdu(request.replaceFirst("06", TERMINATED));
                    isBusy.set(false);
                });
            }
            return true;
        };
        startProxy("");

        for (int index = 0; index < 5; index++) {
            assertThat(sendRequest("6401 0600 0500 000000 16")).containsExactly(CONFIRMED, TERMINATED);
        }
    }

    @ParameterizedTest
    @CsvSource({"pause, 3", "pause, 2", "kill, 3", "kill, 2", "partition, 3"})
    void returnOfAQuorumDisconnectsNobody(String fault, int replicaCount) throws IOException {
        startProxy("");
        for (int trial = 0; trial < 6; trial++) {
            List<SimulatedReplica> replicas = group.getReplicas().stream()
                    .skip(trial % (4 - replicaCount))
                    .limit(replicaCount)
                    .toList();
            for (SimulatedReplica replica : replicas) {
                switch (fault) {
                    case "pause" -> replica.getProcess().pause();
                    case "kill" -> replica.cutPower();
                    default ->
                        Stream.of("g1", "g2", "r1", "r2", "r3")
                                .filter(host -> !host.equals(replica.getId()))
                                .forEach(host -> world.partition(host, replica.getId()));
                }
            }
            runForMs(1_500);
            outstation.setPosition(1, trial % 2 == 0 ? "02" : "01");
            runForMs(1_730L * trial);
            world.healWithBackoff();
            replicas.forEach(replica -> replica.getProcess().resume());
            replicas.forEach(SimulatedReplica::start);
            runForMs(1_000);
            group.waitUntil("a ready cluster", group::areAllReady);
            runForMs(4_000);

            assertThat(scada.isStarted()).as("trial %d", trial).isTrue();
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        }
        assertThat(outstation.starts).hasSize(1);
    }

    @Test
    void eventThatPrecedesTheCatalogContradictsACachedReply() throws IOException {
        startProxy("");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.values().forEach(SimulatedProcess::kill);
        startGateway("g1");
        runForMs(12_000);
        scada = connectMaster("g1");
        outstation.active.sendAsdu("0301 0300 0500 030000 02");
        runForMs(100);
        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(5_000);

        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(getState().getPointStatus("EARTH").reading()).isEqualTo(Reading.UNCONFIRMED);
    }

    @Test
    void scadaCannotConnectWhileTheOutstationDoesNotConfirmStartdt() throws IOException {
        startProxy("");
        rtuProcess.pause();
        runForMs(10_000);

        assertThat(List.of(connectMaster("g1"), connectMaster("g2"))).noneMatch(LinkEnd::isStarted);
    }

    @Test
    void eventsThatAReplyHasOvertakenDoNotMakeABreakerUnverified() throws IOException {
        startProxy("");
        closeBreaker();
        sendRequest("2e01 0600 0500 110000 81");
        sendRequest("2e01 0600 0500 110000 01");
        outstation.setPosition(2, "01");
        runForMs(1_000);
        outstation.requestInterceptor = request -> !request.startsWith("64");
        submitRequest("alice", new Request.Command("close", "FEEDER", Action.CLOSE, false, null, true));
        assertThat(getLastDecision().permit().state()).isEqualTo(PermitState.DISPATCHED);
        outstation.active.sendAsdu("0301 0300 0500 010000 02");
        outstation.active.sendAsdu("0301 0300 0500 010000 01");
        runForMs(1_000);

        assertThat(getState().findAlarm(AlarmCode.WRONG_DEVICE_MOVED, "A")).isNull();
    }

    @Test
    void eventsThatAReplyHasOvertakenRaiseNoTrip() throws IOException {
        startProxy("");
        runForMs(3_000);
        outstation.queuesEvents = true;
        closeBreaker();
        sendRequest("2e01 0600 0500 110000 81");
        sendRequest("2e01 0600 0500 110000 01");
        outstation.queuedEvents.forEach(outstation.active::sendAsdu);
        runForMs(1_000);

        assertThat(log.listChanges(Movement.class))
                .map(Movement::cause)
                .containsExactly(Movement.Cause.PERMIT, Movement.Cause.PERMIT);
        assertThat(getState().findAlarm(AlarmCode.TRIP, "A")).isNull();
    }

    /** Common address 9 has no row. The outstation answers for it after the gateway's next poll has started. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "6401 0700 0500 000000 14, 0383 1400 0500 010000 010201, 6401 0a00 0500 000000 14, 6401 0700 0900 000000 14;"
                        + "0101 1400 0900 700000 01, 6401 0a00 0900 000000 14",
                "6401 0700 ffff 000000 14, 0383 1400 0500 010000 010201; 0101 1400 0900 700000 01, 6401 0a00 ffff 000000 14",
                "6401 6e00 ffff 000000 14;"
            })
    void broadcastInterrogationGetsTheOutstationsOwnReply(String reply) throws IOException {
        List<List<String>> parts = Stream.of(removeSpaces(reply).split(";"))
                .map(part -> List.of(part.split(",")))
                .toList();
        outstation.requestInterceptor = request -> {
            boolean isBroadcast = request.equals(removeSpaces(BROADCAST_INTERROGATION));
            for (int index = 0; isBroadcast && index < parts.size(); index++) {
                List<String> part = parts.get(index);
                rtuProcess.schedule(
                        MILLISECONDS.toNanos(700L * index), () -> part.forEach(outstation.active::sendAsdu));
            }
            return isBroadcast;
        };
        startProxy("");

        for (int index = 0; index < 3; index++) {
            sendRequest(BROADCAST_INTERROGATION);
            assertThat(scada.received)
                    .isEqualTo(parts.stream().flatMap(List::stream).toList());
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        }
        assertThat(getState().getPointStatus("FEEDER").reading()).isEqualTo(Reading.CLOSED);
        assertThat(outstation.starts).hasSize(1);
    }

    @Test
    void outstationThatIgnoresABroadcastIsInterrogatedByCommonAddress() throws IOException {
        outstation.requestInterceptor = request -> request.equals(removeSpaces(BROADCAST_INTERROGATION));
        startProxy("");
        scada.sendAsdu(BROADCAST_INTERROGATION);
        runForMs(12_000);
        scada = connectMaster(getLink().activeGateway());

        assertThat(sendRequest(BROADCAST_INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
    }

    @Test
    void confirmedEventDoesNotStopMonitoringWithoutAQuorum() throws IOException {
        startProxy("");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        runForMs(2_000);

        outstation.setPosition(1, "02");
        runForMs(3_000);

        assertThat(sendRequest(INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
    }
}
