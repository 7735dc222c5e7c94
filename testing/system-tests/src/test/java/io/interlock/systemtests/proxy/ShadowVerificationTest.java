package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Movement;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relayed close of SPARE, the outstation's responses, and then the switch's arrival. */
class ShadowVerificationTest extends AbstractProxyTest {
    @ParameterizedTest
    @CsvSource({
        "07, true, RELAYED_COMMAND",
        "47, false, UNCOMMANDED",
        "6f, false, UNCOMMANDED",
        "07 4a, false, UNCOMMANDED",
        "07 09, false, UNCOMMANDED",
        "0a, false, RELAYED_COMMAND"
    })
    void verifiesOnlyByAnAcceptedCommand(String causes, boolean isVerified, Movement.Cause expectedCause)
            throws IOException {
        outstation.requestInterceptor = request -> !request.startsWith("64");
        startProxy(", 'shadow': true");
        sendRequest(EXECUTE_CLOSE);
        Stream.of(causes.split(" ")).forEach(cause -> outstation.active.sendAsdu("2e01" + cause + "00 0500 110000 02"));
        runForMs(500);

        outstation.setPosition(1, "02");
        runForMs(2_000);

        assertThat(getState().getPointStatus("SPARE").verified()).isEqualTo(isVerified);
        assertThat(getState()
                        .findLastMovement(getState().getModel().getPoints().requireIndex("SPARE"))
                        .cause())
                .isEqualTo(expectedCause);
    }
}
