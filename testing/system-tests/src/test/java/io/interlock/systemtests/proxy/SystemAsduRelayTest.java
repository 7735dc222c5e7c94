package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import io.interlock.core.testing.KnownBugs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rarer forms of types 100 and 103 pass the proxy, and do not disturb the gateway's polls. */
class SystemAsduRelayTest extends AbstractProxyTest {
    private static final String DEACTIVATION = "64010800050000000014";

    @AfterEach
    void checkConnection() {
        runForMs(10_000);
        assertThat(scada.isStarted()).isTrue();
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(outstation.starts).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0500", "ffff"})
    void rejectsADeactivationThatTheStationWouldIgnore(String commonAddress) throws IOException {
        outstation.requestInterceptor = request -> request.startsWith("640108");
        startProxy("");

        assertThat(sendRequest(DEACTIVATION.replace("0500", commonAddress))).containsExactly("49");
    }

    /** The outstation takes a deactivation for an activation, and answers each request at least 3 s late. */
    @Test
    void deactivationDoesNotMakeALateReplyCountForALaterPoll() throws IOException {
        String activation = "64010607050000000014";
        startProxy("");
        gateways.get(getStandbyGateway()).kill();
        List<String> delayedRequests = new ArrayList<>();
        outstation.requestInterceptor =
                request -> (request.equals(activation) || !delayedRequests.isEmpty()) && delayedRequests.add(request);
        scada.sendAsdu(activation);
        runForMs(1_000);
        sendRequest(DEACTIVATION);

        for (int index = delayedRequests.size(); index > 0; index--) {
            sendMirror(CONFIRMED);
            outstation.active.sendAsdu("0383 1400 0500 010000 010201");
            sendMirror(TERMINATED);
            runForMs(300);
        }

        StationLink.Status status = getLink().status();
        outstation.requestInterceptor = request -> false;
        sendMirror(CONFIRMED);
        sendMirror(TERMINATED);
        assertThat(status).isEqualTo(StationLink.Status.STALE);
    }

    @Test
    void doesNotRelayTheDeactivationOfAnInterrogation() throws IOException {
        List<String> requests = new ArrayList<>();
        outstation.requestInterceptor = request -> !requests.add(request);
        startProxy("");

        sendRequest(DEACTIVATION);

        assertThat(requests).isNotEmpty();
        KnownBugs.expectFailure("proxy-18", () -> assertThat(requests).contains(DEACTIVATION));
    }

    @Test
    void relaysAnInterrogationWithAPrivateQualifier() throws IOException {
        startProxy("");

        assertThat(sendRequest("6401 0600 0500 000000 40")).containsExactly(CONFIRMED, TERMINATED);
        assertThat(scada.received).hasSize(4);
    }

    @Test
    void relaysASpontaneousClockReport() throws IOException {
        String report = removeSpaces("6701 0300 0500 000000 0000000001011b");
        startProxy("");

        outstation.active.sendAsdu(report);
        runForMs(100);

        assertThat(scada.received).containsExactly(report);
    }

    @Test
    void replyThatLastsOverAMinuteKeepsItsTermination() throws IOException {
        outstation.requestInterceptor = request -> request.contains("0900000000");
        startProxy("");
        LinkEnd other = connectMaster(getLink().activeGateway());
        scada.sendAsdu("6401 0600 0900 000000 14");
        for (int index = 0; index < 14; index++) {
            runForMs(5_000);
            outstation.active.sendAsdu(index == 0 ? "6401 0700 0900 000000 14" : "0101 1400 0900 700000 01");
        }
        other.sendAsdu(INTERROGATION);
        other.sendAsdu(INTERROGATION);
        runForMs(5_000);

        outstation.active.sendAsdu("6401 0a00 0900 000000 14");
        runForMs(100);

        assertThat(scada.received).endsWith("64010a00090000000014");
    }

    private void sendMirror(String cause) {
        outstation.active.sendAsdu("6401" + cause + "00 0500 000000 14");
    }
}
