package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outstation mirrors originator addresses, and answers the interrogation of any common address with its own. */
class MirroredOriginatorTest extends AbstractProxyTest {
    private static final String UNLISTED_INTERROGATION = "64010600ff0000000014";

    @BeforeEach
    void startCluster() throws IOException {
        startProxy(", 'mirrorsOriginator': true");
        runForMs(1_000);
    }

    @Test
    void relaysTheRepliesOfTheScadaAndStaysFresh() {
        for (int index = 0; index < 20; index++) {
            scada.received.clear();
            assertThat(sendRequest(INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
            assertThat(scada.received).anyMatch(asdu -> asdu.startsWith("038314"));
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        }
        assertThat(outstation.starts).hasSize(1);
    }

    /** The outstation aborts its reply, or takes the deactivation for another activation. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void relaysTheDeactivationOfAnInterrogation(boolean isUnderstood) {
        String activation = "64010607050000000014";
        String deactivation = "64010807050000000014";
        List<String> requests = new ArrayList<>();
        outstation.requestInterceptor = request -> {
            requests.add(request);
            if (isUnderstood && request.startsWith("07", 6)) {
                outstation.active.sendAsdu("6401" + (request.equals(activation) ? "07" : "09") + request.substring(6));
                return true;
            }
            return false;
        };
        scada.sendAsdu(activation);
        group.waitUntil("the confirmation", () -> !scada.received.isEmpty());
        runForMs(20);

        List<String> causes = sendRequest(deactivation);
        runForMs(10_000);

        assertThat(requests).contains(deactivation);
        assertThat(causes).isEqualTo(isUnderstood ? List.of("09") : List.of(CONFIRMED, TERMINATED));
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(outstation.starts).hasSize(1);
    }

    /** The delay is 700 ms up to the first poll after the SCADA's request, and 3 s from the second. */
    @Test
    void lateReplyToTheScadaCountsForNoPoll() {
        List<String> requests = new ArrayList<>();
        List<Long> answeredTimesNs = new ArrayList<>(List.of(world.getTimeNs()));
        outstation.requestInterceptor = request -> {
            long arrivalNs = world.getTimeNs();
            if (!requests.isEmpty() || request.equals(UNLISTED_INTERROGATION)) {
                requests.add(request);
            }
            rtuProcess.schedule(MILLISECONDS.toNanos(requests.size() <= 2 ? 700 : 3_000), () -> {
                answeredTimesNs.add(arrivalNs);
                String originator = request.substring(6, 8);
                outstation.active.sendAsdu("6401 07" + originator + " 0500 000000 14");
                outstation.active.sendAsdu("0383 1400 0500 010000 010201");
                outstation.active.sendAsdu("6401 0a" + originator + " 0500 000000 14");
            });
            return true;
        };
        runForMs(1_000);
        scada.sendAsdu(UNLISTED_INTERROGATION);

        List<Long> freshAgesMs = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            long logTimeMs = getState().getLogTimeMs();
            runForMs(20);
            if (getState().getLogTimeMs() != logTimeMs && getLink().status() == StationLink.Status.FRESH) {
                freshAgesMs.add((world.getTimeNs() - answeredTimesNs.getLast()) / 1_000_000);
            }
        }

        assertThat(requests).hasSizeGreaterThan(2);
        assertThat(freshAgesMs).isNotEmpty().allMatch(ageMs -> ageMs < 2_050);
        assertThat(scada.received)
                .anyMatch(asdu -> asdu.startsWith("038314"))
                .anyMatch(asdu -> asdu.startsWith("64010a"));
    }
}
