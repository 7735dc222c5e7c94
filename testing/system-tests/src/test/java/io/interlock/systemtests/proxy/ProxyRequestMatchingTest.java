package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames, deadlines and responses belong to one request, even if another one has the same values. */
class ProxyRequestMatchingTest extends AbstractProxyTest {
    private static final String DIRECT_EXECUTE = ", 'directExecute': true";

    /** Both executes are read just after a pause, so they have the same arrival time. */
    @Test
    void outstationGetsTheDispatchedExecuteInsteadOfARefusedOne() throws IOException {
        startProxy(DIRECT_EXECUTE);
        submitRequest("alice", new Request.Command("reserve", "SPARE", Action.CLOSE, false, null, false));
        String permitId = getLastDecision().permit().id();
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());
        gateway.pause();
        scada.sendAsdu("2e01 0601 0500 110000 0e");
        runForMs(400);
        gateway.resume();
        runForMs(30);
        assertThat(getLastDecision().outcome()).isEqualTo(Outcome.REFUSED);
        submitRequest("alice", new Request.CancelPermit("cancel", permitId));

        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(CONFIRMED, TERMINATED);
        assertThat(outstation.requests).containsExactly(removeSpaces(EXECUTE_CLOSE));
    }

    @Test
    void refusedExecuteOfAnotherConnectionIsConfirmedNegatively() throws IOException {
        startProxy(DIRECT_EXECUTE);
        LinkEnd other = connectMaster(getLink().activeGateway());
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());

        gateway.pause();
        scada.sendAsdu(EXECUTE_CLOSE);
        other.sendAsdu(EXECUTE_CLOSE);
        runForMs(20);
        gateway.resume();
        runForMs(3_000);

        assertThat(List.of(listCauses(scada, "2e"), listCauses(other, "2e")))
                .containsExactlyInAnyOrder(List.of(CONFIRMED, TERMINATED), List.of(REFUSED));
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void executeExpiresDuringAPauseThatASecondStallFollows() throws IOException {
        startProxy(DIRECT_EXECUTE);
        outstation.setPosition(1, "02");
        gateways.get(getStandbyGateway()).kill();
        runForMs(3_000);
        SimulatedProcess gateway = gateways.get(getLink().activeGateway());

        // The resumed process runs its timers, stalls, and only then reads the socket.
        gateway.pause();
        runForMs(150);
        gateway.execute(() -> gateway.advanceClock(MILLISECONDS.toNanos(150)));
        scada.sendAsdu(TAP_COMMAND);
        sendRequest("2e01 0600 0500 110000 01");
        gateway.resume();
        runForMs(5_000);

        assertThat(log.listChanges(Decision.class)).hasSize(1);
        assertThat(outstation.requests).isEmpty();
        assertThat(listCauses(scada, "2f")).containsExactly(REFUSED);
        assertThat(listCauses(scada, "2e")).containsExactly(REFUSED);
    }

    /** SPARE has no synchro-check relay in the model, so neither permit has {@code synchronize}. */
    @ParameterizedTest
    @CsvSource({"2, 1", "1, 2"})
    void unsynchronizedCommandRunsAtTheSynchronizeAddress(int initialState, int targetState) throws IOException {
        pointList = pointList
                .replace("command_address", "command_address,synchronize_address")
                .replace(",17", ",17,33");
        startProxy("");
        outstation.setPosition(1, "0" + initialState);
        runForMs(1_000);
        String select = "2e01060005002100008" + targetState;
        String execute = "2e01060005002100000" + targetState;
        outstation.requestInterceptor = request -> {
            if (request.equals(execute)) {
                rtuProcess.execute(() -> outstation.setPosition(1, "0" + targetState));
            }
            return false;
        };

        assertThat(sendRequest(select)).containsExactly(CONFIRMED);
        assertThat(sendRequest(execute)).containsExactly(CONFIRMED, TERMINATED);
        assertThat(outstation.requests).containsExactly(select, execute);
    }

    @Test
    void selectGetsTheTimeTagOfADelayedExecute() throws IOException {
        startProxy("");
        sendRequest("3b01 0600 0500 110000 82 0000000101011b");
        runForMs(10_000);
        // 11 s after the select's time tag, and 13 s after its arrival.
        String executeTag = "f82a000101011b";
        sendRequest("3b01 0600 0500 110000 02" + executeTag);

        assertThat(outstation.requests.getFirst()).endsWith("82" + executeTag);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 700})
    void deselectSurvivesALeaderFailure(int selectDelayMs) throws IOException {
        startProxy("");
        outstation.setPosition(1, "02");
        runForMs(1_000);
        String select = "2e01 0600 0500 110000 81";
        assertThat(sendRequest(select)).containsExactly(CONFIRMED);

        group.getLeader().getProcess().kill();
        scada.sendAsdu("2e01 0800 0500 110000 81");
        runForMs(selectDelayMs);

        assertThat(sendRequest(select)).containsExactly(CONFIRMED);
        assertThat(getLastDecision().outcome()).isNotEqualTo(Outcome.REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"82, 47", "82, 07", "02, 47"})
    void terminationGoesToTheConnectionOfTheAcceptedExecute(String otherQualifier, String otherCause)
            throws IOException {
        LinkEnd other = startShadowProxyWithSecondMaster();

        sendRequest(EXECUTE_CLOSE);
        other.sendAsdu("2e01 0600 0500 110000" + otherQualifier);
        runForMs(100);
        sendResponses(
                "2e01 0700 0500 110000 02",
                "2e01" + otherCause + "00 0500 110000" + otherQualifier,
                "2e01 0a00 0500 110000 02");

        assertThat(listCauses(scada, "2e")).containsExactly(CONFIRMED, TERMINATED);
        assertThat(listCauses(other, "2e")).containsExactly(otherCause);
    }

    /** The delay between the two varies, so that their deadlines are equal in some trials. */
    @Test
    void commandOfTheApiNeverTakesTheFramesOfAnExecute() throws IOException {
        startProxy(DIRECT_EXECUTE);
        for (int trial = 0; trial < 40; trial++) {
            outstation.requests.clear();
            scada.received.clear();
            var reply = group.getLeader()
                    .getService()
                    .submitRequest(new Submission(
                            "alice", new Request.Command("close-" + trial, "SPARE", Action.CLOSE, false, null, true)));
            world.runFor(MICROSECONDS.toNanos(100L * trial));
            scada.sendAsdu("2e01 0607 0500 110000 02");
            runForMs(3_000);

            assertThat(reply).isCompleted();
            assertThat(getLastDecision())
                    .extracting(Decision::user, Decision::outcome)
                    .containsExactly(PROXY_USER, Outcome.REFUSED);
            assertThat(outstation.requests).isNotEmpty().noneMatch(request -> request.startsWith("2e010607"));
            assertThat(listCauses(scada, "2e")).containsExactly(REFUSED);
            outstation.setPosition(1, "01");
            runForMs(31_000);
        }
    }

    @Test
    void confirmsTheOlderOfTwoIdenticalRequestsIfTheStationDiscardsIt() throws IOException {
        LinkEnd other = startShadowProxyWithSecondMaster();
        other.sendAsdu(EXECUTE_CLOSE);
        runForMs(100);
        sendRequest(EXECUTE_CLOSE);
        assertThat(listCauses(scada, "2e")).isEmpty();

        sendResponses("2e01 0700 0500 110000 02");

        assertThat(listCauses(scada, "2e").size() + listCauses(other, "2e").size())
                .isOne();
        KnownBugs.expectFailure(
                "proxy-6", () -> assertThat(listCauses(scada, "2e")).containsExactly(CONFIRMED));
    }

    @Test
    void unansweredRequestDoesNotTakeLaterResponses() throws IOException {
        LinkEnd other = startShadowProxyWithSecondMaster();
        other.sendAsdu(EXECUTE_CLOSE);
        runForMs(10_000);

        sendRequest(EXECUTE_CLOSE);
        sendResponses("2e01 0700 0500 110000 02", "2e01 0a00 0500 110000 02");

        assertThat(listCauses(scada, "2e")).containsExactly(CONFIRMED, TERMINATED);
        assertThat(listCauses(other, "2e")).isEmpty();
    }

    @Test
    void responseToAClosedConnectionIsDropped() throws IOException {
        LinkEnd other = startShadowProxyWithSecondMaster();
        other.sendAsdu(EXECUTE_CLOSE);
        runForMs(100);
        other.connection.close("test");

        sendRequest(SELECT_CLOSE);
        sendResponses("2e01 0700 0500 110000 02", "2e01 4700 0500 110000 82", "2e01 0a00 0500 110000 02");

        assertThat(listCauses(scada, "2e")).containsExactly(REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"04", "05"})
    void slowReplyGoesToItsInterrogation(String otherCommonAddress) throws IOException {
        outstation.requestInterceptor = request -> {
            String commonAddress = request.substring(8, 12);
            if (commonAddress.equals("0500")) {
                return false;
            }
            outstation.active.sendAsdu(request.replaceFirst("06", CONFIRMED));
            rtuProcess.schedule(SECONDS.toNanos(3), () -> {
                outstation.active.sendAsdu("0101 1400" + commonAddress + "700000 01");
                outstation.active.sendAsdu(request.replaceFirst("06", TERMINATED));
            });
            return true;
        };
        startProxy("");
        LinkEnd other = connectMaster(getLink().activeGateway());

        scada.sendAsdu("6401 0600 0300 000000 14");
        runForMs(100);
        other.sendAsdu("6401 0600" + otherCommonAddress + "00 000000 14");
        runForMs(10_000);

        assertThat(scada.received)
                .containsExactly("64010700030000000014", "01011400030070000001", "64010a00030000000014");
        assertThat(listCauses(other, "")).startsWith(CONFIRMED, "14").endsWith("14", TERMINATED);
        assertThat(other.received).allMatch(asdu -> asdu.startsWith(otherCommonAddress, 8));
    }

    @Test
    void slowReplySurvivesTheRejectionOfAnEqualInterrogation() throws IOException {
        String interrogation = "64010600030000000014";
        outstation.requestInterceptor = interrogation::equals;
        startProxy("");
        LinkEnd other = connectMaster(getLink().activeGateway());
        sendRequest(interrogation);
        sendResponses("6401 0700 0300 000000 14");

        other.sendAsdu(interrogation);
        runForMs(3_000);
        sendResponses("6401 4700 0300 000000 14", "0101 1400 0300 700000 01", "6401 0a00 0300 000000 14");

        assertThat(listCauses(scada, "")).containsExactly(CONFIRMED, "14", TERMINATED);
        assertThat(listCauses(other, "")).containsExactly(REFUSED);
    }

    /** The outstation then answers only interrogations by itself. */
    private LinkEnd startShadowProxyWithSecondMaster() throws IOException {
        outstation.requestInterceptor = request -> !request.startsWith("64");
        startProxy(", 'shadow': true");
        return connectMaster(getLink().activeGateway());
    }

    private void sendResponses(String... responses) {
        List.of(responses).forEach(outstation.active::sendAsdu);
        runForMs(500);
    }

    private static List<String> listCauses(LinkEnd master, String typePrefix) {
        return master.received.stream()
                .filter(asdu -> asdu.startsWith(typePrefix))
                .map(asdu -> asdu.substring(4, 6))
                .toList();
    }
}
