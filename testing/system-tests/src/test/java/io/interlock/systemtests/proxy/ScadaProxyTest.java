package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScadaProxyTest extends AbstractProxyTest {
    @Test
    void selectReservesAndExecuteDispatchesOnce() throws IOException {
        startProxy("");
        assertThat(sendRequest(SELECT_CLOSE)).containsExactly(CONFIRMED);
        assertThat(sendRequest(SELECT_CLOSE)).containsExactly(CONFIRMED);
        assertThat(log.listChanges(Decision.class)).map(Decision::user).containsExactly(PROXY_USER);
        assertThat(sendRequest("2e01 0600 0500 110000 01")).containsExactly(REFUSED);
        assertThat(outstation.requests).isEmpty();

        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(CONFIRMED, TERMINATED);
        assertThat(scada.received).hasSize(3).element(1).isEqualTo("03010300050001000002");
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(REFUSED);
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void unsafeDirectExecuteIsRefusedWithALoggedReason() throws IOException {
        startProxy(", 'directExecute': true");
        assertRefused("2e01 0600 0500 130000 02", ReasonCode.EARTH_ENERGIZED);
        assertThat(outstation.requests).isEmpty();
        assertThat(sendRequest("2d01 0600 0500 110000 01")).containsExactly(CONFIRMED, TERMINATED);
    }

    @Test
    void executeOfAnExpiredSelectionIsNoDirectExecute() throws IOException {
        startProxy(", 'directExecute': true");
        sendRequest(SELECT_CLOSE);
        runForMs(30_000);
        assertRefused(EXECUTE_CLOSE, ReasonCode.PERMIT_EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deselect", "disconnect", "kill", "pause"})
    void abandonedSelectionIsCancelled(String cause) throws IOException {
        startProxy("");
        sendRequest(SELECT_CLOSE);
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());
        switch (cause) {
            case "deselect" ->
                assertThat(sendRequest("2e01 0800 0500 110000 82")).containsExactly("09");
            case "disconnect" -> scada.connection.close("test");
            case "kill" -> gateway.kill();
            default -> gateway.pause();
        }
        runForMs(3_000);
        assertThat(log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.CANCELLED);
        scada = connectMaster(getLink().activeGateway());
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(REFUSED);
        closeBreaker();
    }

    @Test
    void retryOnTheBackupGatewayDoesNotRecloseATrippedBreaker() throws IOException {
        startProxy("");
        closeBreaker();
        outstation.setPosition(1, "01");
        gateways.get(getLink().activeGateway()).kill();
        // The restart makes log time jump by more than the repeat window.
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(20_000);
        scada = connectMaster(getLink().activeGateway());
        assertRefused(SELECT_CLOSE, ReasonCode.DEVICE_RESERVED);
        runForMs(10_000);
        closeBreaker();
    }

    @Test
    void failedCommandTerminatesNegativelyAndMayBeRepeated() throws IOException {
        startProxy("");
        outstation.rejectsCommands = true;
        sendRequest(SELECT_CLOSE);
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(CONFIRMED, "4a");
        outstation.rejectsCommands = false;
        closeBreaker();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void executeSurvivesTheLeaderThatDecidesIt(boolean isCommitted) throws IOException {
        startProxy("");
        sendRequest(SELECT_CLOSE);
        Predicate<LogEntry> isAnswer = entry -> entry.content() instanceof EntryContent.Answer;
        if (isCommitted) {
            group.runOnLeaderCommit(isAnswer, SimulatedReplica::cutPower);
        } else {
            group.runOnAppend(isAnswer, SimulatedReplica::cutPower);
        }
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(CONFIRMED, TERMINATED);
        assertThat(log.listChanges(Decision.class)).hasSize(2);
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void onlyAnOverrideOfTheProxysOwnRefusalIsConsumed() throws IOException {
        startProxy("");
        submitRequest("alice", new Request.Command("own", "FEEDER", Action.OPEN, false, null, false));
        overrideLastDecision();
        assertRefused(SELECT_FEEDER_OPEN, ReasonCode.LOAD_INTERRUPTION);
        overrideLastDecision();
        assertThat(sendRequest(SELECT_FEEDER_OPEN)).containsExactly(CONFIRMED);
        sendRequest("2e01 0800 0500 120000 81");
        assertRefused(SELECT_FEEDER_OPEN, ReasonCode.LOAD_INTERRUPTION);
    }

    @Test
    void proxyAccountCannotOverride() throws IOException {
        startProxy("");
        assertRefused(SELECT_FEEDER_OPEN, ReasonCode.LOAD_INTERRUPTION);
        Request request =
                new Request.RequestOverride("request", getLastDecision().decisionId(), "fire");
        var override = (RuleOverride) submitRequest("alice", request);
        for (Request signature : List.of(request, new Request.ApproveOverride("approval", override.id()))) {
            assertThatThrownBy(() -> submitRequest(PROXY_USER, signature))
                    .hasMessageContaining("account of a SCADA proxy");
        }
    }

    @Test
    void missingProxyAccountIsAProblemOfTheLink() throws IOException {
        proxyUser = "missing";
        startProxy("");

        assertThat(sendRequest(SELECT_CLOSE)).containsExactly(REFUSED);
        assertThat(getLink().problems().get(getLink().activeGateway())).contains("iec104.proxy.user is 'missing'");
    }

    @Test
    void unterminatedReplyReachesTheMasterAfterTheNextPollHasStarted() throws IOException {
        startProxy(", 'interrogationTermination': false");
        String unlistedPoint = "0501140005006300000700";
        outstation.requestInterceptor = request -> {
            Stream.of(unlistedPoint, "6401 0700 0500 000000 14", "0383 1400 0500 010000 010201")
                    .forEach(outstation.active::sendAsdu);
            return true;
        };
        runForMs(1_250);

        sendRequest(INTERROGATION);

        assertThat(scada.received).hasSize(3).endsWith(unlistedPoint);
    }

    @Test
    void lateReplyToTheMastersReadDoesNotAnswerAPoll() throws IOException {
        startProxy(", 'readMissingPoints': true");
        outstation.requestInterceptor = request -> {
            LinkEnd connection = outstation.active;
            if (request.startsWith("66")) {
                scadaProcess.schedule(
                        MILLISECONDS.toNanos(3_100), () -> connection.sendAsdu("0301 0500 0500 030000 01"));
            } else {
                Stream.of("6401 0700 0500 000000 14", "0382 1400 0500 010000 0102", "6401 0a00 0500 000000 14")
                        .forEach(connection::sendAsdu);
            }
            return true;
        };
        runForMs(1_100);

        scada.sendAsdu("6601 0500 0500 030000");
        runForMs(1_000);

        for (int index = 0; index < 50; index++) {
            runForMs(100);
            assertThat(getState().getPointStatus("EARTH").reading().isUnknown()).isTrue();
        }
    }

    @Test
    void gatewayThatStartsWithoutAQuorumRelaysMonitoringData() throws IOException {
        startProxy(", 'directExecute': true");
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.values().forEach(SimulatedProcess::kill);
        startGateway("g1");
        runForMs(12_000);
        scada = connectMaster("g1");
        assertThat(sendRequest(INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(REFUSED);
        assertRelaysEvents(scada, 10);

        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);
        assertThat(outstation.requests).isEmpty();
        closeBreaker();
    }

    @Test
    void withoutAQuorumCommandsAreRefusedForGoodAndMonitoringContinues() throws IOException {
        startProxy("");
        sendRequest(SELECT_CLOSE);
        group.getReplicas().forEach(replica -> replica.getProcess().pause());
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(REFUSED);
        assertThat(sendRequest(SELECT_FEEDER_OPEN)).containsExactly(REFUSED);
        assertThat(sendRequest(TAP_COMMAND)).containsExactly(CONFIRMED);
        assertRelaysEvents(scada, 100);
        group.getReplicas().forEach(replica -> replica.getProcess().resume());
        runForMs(10_000);
        assertThat(outstation.requests).hasSize(1);
        closeBreaker();
    }

    @Test
    void executeThatWaitsInTheSocketOfAPausedGatewayNeverRuns() throws IOException {
        startProxy(", 'directExecute': true");
        outstation.setPosition(1, "02");
        gateways.get(getStandbyGateway()).kill();
        runForMs(1_000);
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());
        gateway.pause();
        sendRequest("2e01 0600 0500 110000 01");
        gateway.resume();
        runForMs(5_000);
        assertThat(log.listChanges(Decision.class)).hasSize(1);
        assertThat(outstation.requests).isEmpty();
    }

    @Test
    void selectThatFollowsAPauseOfTheGatewayIsDecided() throws IOException {
        startProxy("");
        gateways.get(getStandbyGateway()).kill();
        runForMs(1_000);
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());
        gateway.pause();
        runForMs(2_500);
        gateway.resume();
        runForMs(60);

        closeBreaker();
    }

    @Test
    void leaderlessStandbyActivatesOnceAMinute() throws IOException {
        startProxy("");
        String standby = getStandbyGateway();
        assertThat(connectMaster(standby).isClosed).isTrue();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        gateways.get(getLink().activeGateway()).kill();
        runForMs(2_000);
        assertRelaysEvents(connectMaster(standby), 10);

        outstation.closeConnections();
        runForMs(30_000);
        assertThat(connectMaster(standby).isClosed).isTrue();
        runForMs(30_000);
        assertRelaysEvents(connectMaster(standby), 10);

        group.getReplicas().forEach(SimulatedReplica::start);
        runForMs(10_000);
        assertThat(getLink().activeGateway()).isEqualTo(standby);
        assertThat(outstation.starts).hasSize(3);
    }

    @Test
    void forbiddenRequestsAreRejectedAndReachNothing() throws IOException {
        startProxy(", 'directExecute': true");
        Map<String, String> causesByRequest = Map.of(
                "2e01 0600 ffff 110000 02", "6e",
                "2e01 8600 0500 110000 02", "c7",
                "2e02 0600 0500 200000 02 130000 02", REFUSED,
                "2e01 0600 0500 200000 02 130000 02", REFUSED,
                "2e01 0600 0500 110000 03", REFUSED,
                "2e01 0300 0500 110000 02", "6d",
                "2e01 0600 0500 140000 02", "6f",
                "2f01 0600 0500 130000 02", "6f",
                "3301 0600 0500 200000 ffffffff", "6c",
                "6901 0600 0500 000000 01", "6c");
        causesByRequest.forEach(
                (request, cause) -> assertThat(sendRequest(request)).as(request).containsExactly(cause));
        assertThat(outstation.requests).isEmpty();
        assertThat(log.listChanges(Decision.class)).isEmpty();
    }

    @Test
    void responsesReachOnlyTheMasterThatAsked() throws IOException {
        startProxy("");
        LinkEnd other = connectMaster(getLink().activeGateway());
        for (String interrogation : List.of(INTERROGATION, "6401 0600 ffff 000000 14")) {
            assertThat(sendRequest(interrogation)).containsExactly(CONFIRMED, TERMINATED);
            assertThat(scada.received.subList(1, 3))
                    .containsExactly("038314000500010000010201", "0501140005006300000700");
        }
        List<String> requests = List.of(
                TAP_COMMAND,
                "6501 0600 0500 000000 05",
                "6601 0500 0500 010000",
                "6701 0600 0500 000000 0000000001011b",
                "6b01 0600 0500 000000 0100 0000000001011b");
        requests.forEach(request -> assertThat(sendRequest(request)).containsExactly(CONFIRMED));
        assertThat(outstation.requests)
                .isEqualTo(requests.stream()
                        .map(request -> request.replace(" ", ""))
                        .toList());
        assertThat(other.received).isEmpty();
    }

    @Test
    void absentMasterGetsTheLatestTenThousandEventsInOrder() throws IOException {
        startGateways(PROXY);
        List<String> events = sendEvents(10_500);
        scada = connectMaster(getLink().activeGateway());
        runForMs(3_000);
        assertThat(scada.received).isEqualTo(events.subList(500, 10_500));
        assertThat(connectMaster(getLink().activeGateway()).received).isEmpty();
    }

    @Test
    void deliveredEventsAreNotRepeatedAfterATakeover() throws IOException {
        startGateways(PROXY);
        String first = getLink().activeGateway();
        sendEvents(10);
        for (int eviction = 0; eviction < 2; eviction++) {
            outstation.active = null;
            runForMs(3_000);
            if (eviction == 0) {
                scada = connectMaster(getLink().activeGateway());
                runForMs(2_000);
                assertThat(scada.received).hasSize(10);
            }
        }
        assertThat(getState().findAlarm(AlarmCode.FOREIGN_MASTER, "A")).isNotNull();
        scada = connectMaster(first);
        assertThat(scada.isStarted()).isTrue();
        assertThat(scada.received).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"slow", "flooding", "restarting", "malformed"})
    void faultyMasterLosesOnlyItsOwnConnection(String fault) throws IOException {
        startProxy("");
        int linkEventCount = log.listChanges(StationLink.class).size();
        LinkEnd faulty = connectMaster(getLink().activeGateway());
        switch (fault) {
            case "slow" -> faulty.connection.setReading(false);
            case "restarting" ->
                IntStream.range(0, 100).forEach(index -> faulty.connection.send(new byte[] {7, 0, 0, 0}));
            case "malformed" -> faulty.sendAsdu("2e01");
            default ->
                scadaProcess.schedulePeriodically(MILLISECONDS.toNanos(1), () -> {
                    if (faulty.isStarted() && faulty.link.isWindowOpen()) {
                        Stream.of(INTERROGATION, TAP_COMMAND, SELECT_FEEDER_OPEN)
                                .forEach(faulty::sendAsdu);
                    }
                });
        }
        closeBreaker();
        assertRelaysEvents(scada, 1_000);
        runForMs(15_000);
        faulty.connection.setReading(true);
        runForMs(100);
        assertThat(faulty.isClosed).isTrue();
        assertThat(scada.isStarted()).isTrue();
        assertThat(log.listChanges(StationLink.class)).hasSize(linkEventCount);
    }

    @Test
    void clientWithAnotherCertificateIsRefused() throws IOException {
        startGateways(PROXY);
        assertThat(connectMaster(getLink().activeGateway(), new Identity(Identity.Role.STATION, PROXY_USER)).isClosed)
                .isTrue();
    }

    @Test
    void clientFromAnotherAddressIsRefused() throws IOException {
        allowedClient = "192.0.2.1";
        startProxy("");
        assertThat(scada.isClosed).isTrue();
    }

    @Test
    void shadowProxyRelaysEverythingUnchecked() throws IOException {
        startProxy(", 'shadow': true");
        assertThat(sendRequest("2e01 0600 0500 130000 02")).containsExactly(CONFIRMED, TERMINATED);
        assertThat(sendRequest("6901 0600 0500 000000 01")).containsExactly(CONFIRMED);
        assertThat(outstation.requests).containsExactly("2e010600050013000002", "69010600050000000001");
        assertThat(log.listChanges(Decision.class)).isEmpty();

        submitRequest("alice", new Request.Command("close", "SPARE", Action.CLOSE, false, null, true));
        runForMs(3_000);

        assertThat(outstation.requests).hasSize(2);
    }

    private void assertRefused(String request, ReasonCode expected) {
        assertThat(sendRequest(request)).containsExactly(REFUSED);
        assertThat(getLastDecision().reasons()).map(Reason::code).contains(expected);
    }

    private void overrideLastDecision() {
        var override = (RuleOverride) submitRequest(
                "alice",
                new Request.RequestOverride(
                        getLastDecision().decisionId(), getLastDecision().decisionId(), "fire"));
        submitRequest("bob", new Request.ApproveOverride(override.id(), override.id()));
    }

    /** Sends counter readings, which the gateway neither lists nor decodes. */
    private List<String> sendEvents(int eventCount) {
        List<String> events = IntStream.range(0, eventCount)
                .mapToObj(index -> "0f0103000500640000%08x00".formatted(index))
                .toList();
        for (String event : events) {
            outstation.active.sendAsdu(event);
            runForMs(1);
        }
        runForMs(2_000);
        return events;
    }

    private void assertRelaysEvents(LinkEnd master, int eventCount) {
        master.received.clear();
        assertThat(sendEvents(eventCount)).isEqualTo(master.received);
    }
}
