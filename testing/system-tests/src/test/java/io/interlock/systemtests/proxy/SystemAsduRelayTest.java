package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import java.io.IOException;
import java.util.stream.Stream;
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

    /** The causes "07 0a" are those of a station that does not tell a deactivation from an activation. */
    @ParameterizedTest
    @ValueSource(strings = {"09", "49", "6d", "07 0a"})
    void relaysTheDeactivationOfAnEndedInterrogation(String causes) throws IOException {
        outstation.requestInterceptor = request -> {
            if (!request.equals(DEACTIVATION) || causes.startsWith(CONFIRMED)) {
                return false;
            }
            sendMirror(causes);
            return true;
        };
        startProxy("");

        assertThat(sendRequest(DEACTIVATION)).containsExactly(causes.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"09", "09 0a", "49 0a", "6d 0a"})
    void relaysTheDeactivationOfARunningInterrogationAtOnce(String causes) throws IOException {
        String activation = "64010607050000000014";
        outstation.requestInterceptor = request -> {
            if (request.equals(activation)) {
                sendMirror(CONFIRMED);
            } else if (request.equals(DEACTIVATION)) {
                Stream.of(causes.split(" ")).forEach(this::sendMirror);
            }
            return request.equals(activation) || request.equals(DEACTIVATION);
        };
        startProxy("");
        scada.sendAsdu(activation);
        runForMs(400);

        assertThat(sendRequest(DEACTIVATION)).startsWith(causes.substring(0, 2));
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
