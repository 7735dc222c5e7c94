package io.interlock.systemtests.proxy;

import static io.interlock.dnp3.application.RelayControl.AUTOMATION_INHIBIT;
import static io.interlock.dnp3.application.RelayControl.DOWNSTREAM_FAIL;
import static io.interlock.dnp3.application.RelayControl.NO_SELECT;
import static io.interlock.dnp3.application.RelayControl.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.StationLink;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Dnp3ProxyControlTest extends AbstractDnp3ProxyTest {
    private static final int BROADCAST_ADDRESS = 0xFFFF;

    @Test
    void rtuGetsTheScadasOwnControlOnlyAfterTheDispatch() throws IOException {
        String control = "0c01 280100 0000 41 01 2c010000 07000000 00";
        startProxy("");
        assertThat(sendControl(SELECT, control)).isEqualTo(SUCCESS);
        runForMs(5_000);
        assertThat(sendControl(SELECT, control)).isEqualTo(SUCCESS);
        assertThat(listRtuCommands()).isEmpty();
        assertThat(log.listChanges(Decision.class)).hasSize(1);

        assertThat(sendControl(OPERATE, control)).isEqualTo(SUCCESS);
        scada.repeatRequest(ScriptedDnp3Master.OUTSTATION_ADDRESS, OPERATE + control);
        runForMs(1_000);

        assertThat(scada.responses)
                .extracting(ApplicationFragment::objects)
                .containsExactly(ScriptedDnp3Master.parseHex(control), ScriptedDnp3Master.parseHex(control));
        assertThat(listRtuCommands()).containsExactly(removeSpaces(SELECT + control), removeSpaces(OPERATE + control));
        assertThat(getLastDecision().requestId()).startsWith("dnp3-").endsWith(removeSpaces(OPERATE + control));
        assertThat(log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.COMPLETED);
    }

    @Test
    void unsafeControlIsInhibited() throws IOException {
        startProxy(", 'directExecute': true");
        assertThat(sendControl(SELECT, CLOSE_EARTH)).isEqualTo(AUTOMATION_INHIBIT);
        assertThat(sendControl(OPERATE, CLOSE_EARTH)).isEqualTo(NO_SELECT);
        assertThat(sendControl(DIRECT_OPERATE, CLOSE_EARTH)).isEqualTo(AUTOMATION_INHIBIT);
        assertThat(sendRequest("06" + CLOSE_EARTH)).isNull();
        assertThat(log.listChanges(Decision.class))
                .extracting(Decision::outcome)
                .containsExactly(Outcome.REFUSED, Outcome.REFUSED, Outcome.REFUSED);
        assertThat(listRtuCommands()).isEmpty();
    }

    @Test
    void directOperateRunsOnceAndItsRetryIsRefused() throws IOException {
        startProxy(", 'directExecute': true");
        assertThat(sendControl(OPERATE, CLOSE_SPARE)).isEqualTo(NO_SELECT);
        assertThat(sendControl(DIRECT_OPERATE, CLOSE_SPARE)).isEqualTo(SUCCESS);
        runForMs(1_000);
        moveSwitch("SPARE", false);
        runForMs(1_000);
        assertThat(sendControl(DIRECT_OPERATE, CLOSE_SPARE)).isEqualTo(AUTOMATION_INHIBIT);
        moveSwitch("SPARE", true);
        runForMs(1_000);
        assertThat(sendRequest("06" + TRIP_SPARE)).isNull();
        assertThat(listRtuCommands())
                .containsExactly(removeSpaces(DIRECT_OPERATE + CLOSE_SPARE), removeSpaces(DIRECT_OPERATE + TRIP_SPARE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {READ_EVENTS, SELECT + TRIP_FEEDER, OPERATE + TRIP_FEEDER, DIRECT_OPERATE + CLOSE_SPARE, "close"})
    void anyOtherRequestCancelsTheSelection(String request) throws IOException {
        startProxy("");
        sendControl(SELECT, CLOSE_SPARE);
        String permitId = getLastDecision().permitId();
        if (request.equals("close")) {
            scada.close();
            scada = connectMaster(getLink().activeGateway());
        } else {
            sendRequest(request);
        }
        runForMs(100);

        assertThat(log.listChanges(Permit.class))
                .anyMatch(permit -> permit.id().equals(permitId) && permit.state() == PermitState.CANCELLED);
        assertThat(sendControl(OPERATE, CLOSE_SPARE)).isEqualTo(NO_SELECT);
        assertThat(listRtuCommands()).isEmpty();
    }

    @Test
    void selectBeyondTheRateLimitIsRejected() throws IOException {
        startProxy("");
        sendControl(SELECT, CLOSE_SPARE);
        for (int count = 0; count < 2_100; count++) {
            scada.sendRequest(ScriptedDnp3Master.OUTSTATION_ADDRESS, SELECT + CLOSE_SPARE);
        }
        runForMs(1_000);
        assertThat(describeResponse(scada.responses.getLast())).isEqualTo("status " + RelayControl.TOO_MANY_OPS);
        assertThat(sendControl(OPERATE, CLOSE_SPARE)).isEqualTo(NO_SELECT);
    }

    @Test
    void operateOfAVoidedPermitIsInhibited() throws IOException {
        startProxy("");
        sendControl(SELECT, CLOSE_SPARE);
        moveSwitch("EARTH", true);
        runForMs(1_000);
        assertThat(sendControl(OPERATE, CLOSE_SPARE)).isEqualTo(AUTOMATION_INHIBIT);
        assertThat(listRtuCommands()).isEmpty();
    }

    @Test
    void scadaGetsTheRtusOwnRejection() throws IOException {
        startProxy("", OutstationBehavior.DIRECT_EXECUTE);
        sendControl(SELECT, CLOSE_SPARE);
        assertThat(sendControl(OPERATE, CLOSE_SPARE)).isEqualTo(RelayControl.NOT_SUPPORTED);
        assertThat(listRtuCommands()).containsExactly(removeSpaces(SELECT + CLOSE_SPARE));
    }

    @Test
    void accountWithoutAuthorityIsNotAuthorized() throws IOException {
        proxyUser = "unknown";
        startProxy("");
        assertThat(sendControl(SELECT, CLOSE_SPARE)).isEqualTo(RelayControl.NOT_AUTHORIZED);
        runForMs(1_000);
        assertThat(getLink().problems().values()).anyMatch(problem -> problem.contains("dnp3.proxy.user"));
    }

    @Test
    void relaysNoControlOfASwitchInAnyOtherForm() throws IOException {
        startProxy(", 'directExecute': true");
        Map<String, String> responsesByRequest = Map.ofEntries(
                Map.entry("05 0c01 1701 00 41 02 64000000 00000000 00", "status 3"),
                Map.entry("05 0c01 1701 00 41 01 60ea0000 00000000 00", "status 3"),
                Map.entry("05 0c01 1701 00 03 01 00000000 00000000 00", "status 4"),
                Map.entry("05 0c01 1701 00 51 01 64000000 00000000 00", "status 4"),
                Map.entry("05 0c01 1701 09 41 01 64000000 00000000 00", "status 4"),
                Map.entry("05 2902 1701 02 0100 00", "status 4"),
                Map.entry("05" + RAISE_TAP + CLOSE_EARTH, "status 8"),
                Map.entry("05" + CLOSE_SPARE + TRIP_FEEDER, "status 8"),
                Map.entry("05 0c01 0701 41 01 64000000 00000000 00", "PARAMETER_ERROR"),
                Map.entry("05 0c01 3901000000 14000000 01 01 64000000 00000000 00", "PARAMETER_ERROR"),
                Map.entry("05 0c02 0701 41 01 64000000 00000000 00 0c03 000202 01", "OBJECT_UNKNOWN"),
                Map.entry("05" + RAISE_TAP + "0c", "PARAMETER_ERROR"),
                Map.entry("02 0a01 000202 01", "OBJECT_UNKNOWN"),
                Map.entry("02" + CLOSE_EARTH, "OBJECT_UNKNOWN"),
                Map.entry("02 3201 5b01 1600 000000000000" + CLOSE_EARTH, "OBJECT_UNKNOWN"),
                Map.entry("02 3201 0702 000000000000 0a0100020201", "OBJECT_UNKNOWN"),
                Map.entry("02 7002 1701 00 4142", "OBJECT_UNKNOWN"),
                Map.entry("01 0c0106", "OBJECT_UNKNOWN"),
                Map.entry("01 0100 0701", "PARAMETER_ERROR"),
                Map.entry("17" + CLOSE_EARTH, "OBJECT_UNKNOWN"),
                Map.entry("0d", "FUNCTION_NOT_SUPPORTED"),
                Map.entry("16 3c0106 030006", "FUNCTION_NOT_SUPPORTED"),
                Map.entry("7f" + CLOSE_EARTH, "FUNCTION_NOT_SUPPORTED"));
        sendRequest(CLEAR_RESTART);
        sendRequest(READ_ALL);

        responsesByRequest.forEach((request, expected) ->
                assertThat(describeResponse(sendRequest(request))).as(request).isEqualTo(expected));
        for (String control : List.of(CLOSE_SPARE, RAISE_TAP)) {
            List.of(SELECT, OPERATE, DIRECT_OPERATE, "06")
                    .forEach(function -> scada.sendRequest(BROADCAST_ADDRESS, function + control));
        }
        runForMs(1_000);

        assertThat(listRtuCommands()).isEmpty();
        assertThat(log.listChanges(Decision.class)).isEmpty();
        assertThat(sendRequest(READ_EVENTS).hasIndication(InternalIndication.BROADCAST))
                .isTrue();
    }

    @Test
    void relaysWhatCannotOperateASwitch() throws IOException {
        startProxy(", 'relayedFunctions': [14]");
        List<String> requests = List.of(
                SELECT + RAISE_TAP,
                OPERATE + RAISE_TAP,
                DIRECT_OPERATE + SETPOINT + RAISE_TAP,
                "17",
                "02 3201 0701 010203040506",
                "07 140006",
                "08 140006",
                "0e");
        requests.forEach(this::sendRequest);
        scada.sendRequest(BROADCAST_ADDRESS, "18");
        runForMs(1_000);
        assertThat(listRtuCommands())
                .isEqualTo(Stream.concat(requests.stream(), Stream.of("18"))
                        .map(AbstractDnp3ProxyTest::removeSpaces)
                        .toList());
    }

    @Test
    void noPollSeparatesARelayedSelectFromItsOperate() throws IOException {
        startProxy("");
        for (int count = 0; count < 20; count++) {
            assertThat(sendControl(SELECT, RAISE_TAP)).isEqualTo(SUCCESS);
            runForMs(300);
            assertThat(sendControl(OPERATE, RAISE_TAP)).isEqualTo(SUCCESS);
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"20 7804 0701 0100", "05 7803 0701 01000000 0100" + CLOSE_SPARE})
    void reportsSecureAuthentication(String request) throws IOException {
        startProxy(", 'directExecute': true");
        assertThat(sendRequest(request).hasIndication(InternalIndication.FUNCTION_NOT_SUPPORTED))
                .isTrue();
        runForMs(1_000);
        assertThat(getLink().problems().values()).anyMatch(problem -> problem.contains("Secure Authentication"));
        assertThat(listRtuCommands()).isEmpty();
    }

    @Test
    void withoutAQuorumControlsFailForGoodAndOtherRequestsContinue() throws IOException {
        startProxy("");
        sendControl(SELECT, CLOSE_SPARE);
        group.getReplicas().forEach(replica -> replica.getProcess().pause());
        assertThat(sendControl(OPERATE, CLOSE_SPARE)).isEqualTo(DOWNSTREAM_FAIL);
        assertThat(sendControl(SELECT, TRIP_FEEDER)).isEqualTo(DOWNSTREAM_FAIL);
        assertThat(sendControl(DIRECT_OPERATE, SETPOINT)).isEqualTo(SUCCESS);
        moveSwitch("FEEDER", false);
        sendRequest(READ_EVENTS);
        assertThat(scada.listEventValues(1)).containsExactly(OPEN_VALUE);

        group.getReplicas().forEach(replica -> replica.getProcess().resume());
        runForMs(10_000);
        assertThat(listRtuCommands()).containsExactly(removeSpaces(DIRECT_OPERATE + SETPOINT));
        operateSwitch(CLOSE_SPARE);
    }

    @Test
    void operateThatWaitsInTheSocketOfAPausedGatewayNeverRuns() throws IOException {
        startProxy(", 'directExecute': true");
        moveSwitch("SPARE", true);
        gateways.get(getStandbyGateway()).kill();
        runForMs(1_000);
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());
        gateway.pause();
        scada.sendRequest(ScriptedDnp3Master.OUTSTATION_ADDRESS, DIRECT_OPERATE + SETPOINT);
        sendRequest(DIRECT_OPERATE + TRIP_SPARE);
        gateway.resume();
        runForMs(5_000);
        assertThat(log.listChanges(Decision.class)).hasSize(1);
        assertThat(listRtuCommands()).isEmpty();
    }

    @Test
    void shadowModeRelaysControlsUncheckedAndAttributesTheirMovements() throws IOException {
        startProxy(", 'shadow': true");
        operateSwitch(TRIP_FEEDER);
        scada.sendRequest(BROADCAST_ADDRESS, "06" + CLOSE_SPARE);
        runForMs(1_000);
        assertThat(sendControl(DIRECT_OPERATE, CLOSE_EARTH)).isEqualTo(SUCCESS);
        runForMs(8_000);

        assertThat(log.listChanges(Decision.class)).isEmpty();
        assertThat(log.listChanges(Movement.class))
                .extracting(Movement::device, Movement::cause)
                .containsExactly(
                        tuple("FEEDER", Movement.Cause.RELAYED_COMMAND),
                        tuple("SPARE", Movement.Cause.RELAYED_COMMAND),
                        tuple("EARTH", Movement.Cause.RELAYED_COMMAND));
    }

    private static String describeResponse(ApplicationFragment response) {
        return response.objects().length > 0
                ? "status " + response.objects()[response.objects().length - 1]
                : Stream.of(InternalIndication.values())
                        .filter(response::hasIndication)
                        .map(Enum::name)
                        .collect(Collectors.joining(" "));
    }
}
