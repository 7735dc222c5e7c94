package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import io.interlock.core.testing.KnownBugs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SCADA interrogates common address 255, which the outstation may ignore, or answer with its own address 5. */
class UnlistedInterrogationTest extends AbstractProxyTest {
    private static final String UNLISTED_INTERROGATION = "64010600ff0000000014";

    @BeforeEach
    void startCluster() throws IOException {
        startProxy("");
        gateways.get(getStandbyGateway()).kill();
        runForMs(1_000);
    }

    @AfterEach
    void checkConnection() {
        assertThat(scada.isStarted()).isTrue();
        assertThat(outstation.starts).hasSize(1);
    }

    @Test
    void promptReplyWithTheOwnAddressReachesTheScada() {
        outstation.requestInterceptor = request -> {
            sendReply();
            return true;
        };

        assertThat(sendRequest(UNLISTED_INTERROGATION)).containsExactly(CONFIRMED, TERMINATED);
        assertStaysFresh(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 700, 1_200, 1_800, 3_000})
    void lateReplyCountsForNoLaterPoll(int lagMs) {
        List<Long> answeredTimesNs = new ArrayList<>(List.of(world.getTimeNs()));
        outstation.requestInterceptor = request -> {
            long arrivalNs = world.getTimeNs();
            rtuProcess.schedule(MILLISECONDS.toNanos(lagMs), () -> {
                answeredTimesNs.add(arrivalNs);
                sendReply();
            });
            return true;
        };
        runForMs(600);
        scada.sendAsdu(UNLISTED_INTERROGATION);

        for (int step = 0; step < 1_000; step++) {
            long logTimeMs = getState().getLogTimeMs();
            runForMs(20);
            long trueAgeMs = (world.getTimeNs() - answeredTimesNs.getLast()) / 1_000_000;
            // The logged age is that at the last entry.
            if (getState().getLogTimeMs() != logTimeMs) {
                assertThat(getLink().ageMs()).isGreaterThan(trueAgeMs - 50);
            }
        }
        assertThat(scada.received).anyMatch(asdu -> asdu.startsWith("64010a"));
    }

    /** The delay is 700 ms up to the first poll after the SCADA's request, and 3 s from the second, which starts the pause. */
    @Test
    void replyThatOutlastsThePauseCountsForALaterPoll() {
        List<String> requests = new ArrayList<>();
        List<Long> answeredTimesNs = new ArrayList<>(List.of(world.getTimeNs()));
        outstation.requestInterceptor = request -> {
            long arrivalNs = world.getTimeNs();
            if (!requests.isEmpty() || request.equals(UNLISTED_INTERROGATION)) {
                requests.add(request);
            }
            rtuProcess.schedule(MILLISECONDS.toNanos(requests.size() <= 2 ? 700 : 3_000), () -> {
                answeredTimesNs.add(arrivalNs);
                sendReply();
            });
            return true;
        };
        // The next poll is sent before the reply to this request arrives.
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
        assertThat(freshAgesMs).isNotEmpty();
        KnownBugs.expectFailure("proxy-100", () -> assertThat(freshAgesMs).allMatch(ageMs -> ageMs < 2_050));
    }

    @Test
    void stationStaysFreshIfTheOutstationIgnoresEachRequest() {
        outstation.requestInterceptor = UNLISTED_INTERROGATION::equals;
        for (int index = 0; index < 100; index++) {
            scada.sendAsdu(UNLISTED_INTERROGATION);
        }

        assertStaysFresh(220_000);
    }

    private void sendReply() {
        outstation.active.sendAsdu("6401 0700 0500 000000 14");
        outstation.active.sendAsdu("0383 1400 0500 010000 010201");
        outstation.active.sendAsdu("6401 0a00 0500 000000 14");
    }

    private void assertStaysFresh(long durationMs) {
        int eventCount = log.listChanges(StationLink.class).size();
        runForMs(durationMs);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(log.listChanges(StationLink.class).stream().skip(eventCount))
                .allMatch(link -> link.status() == StationLink.Status.FRESH);
    }
}
