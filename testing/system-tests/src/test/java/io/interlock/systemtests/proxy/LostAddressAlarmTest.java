package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AlarmCode;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The outstation answers no poll of common address 9 until its gateway has died. */
class LostAddressAlarmTest extends AbstractOutstationTest {
    @Test
    void alarmOfADeadGatewayEndsOnceAnotherOneReadsTheStation() throws IOException {
        pointList = pointList.replace("A,EARTH,double,5", "A,EARTH,double,9");
        answerSecondAddress();
        startGateways("'singleActiveConnection': true");
        outstation.requestInterceptor = request -> request.startsWith("0900", 8);
        runForMs(15_000);
        assertThat(getState().findAlarm(AlarmCode.COMMON_ADDRESS_LOST, "A")).isNotNull();

        gateways.get(getLink().activeGateway()).kill();
        answerSecondAddress();
        runForMs(10_000);

        assertThat(getState().findAlarm(AlarmCode.COMMON_ADDRESS_LOST, "A")).isNull();
    }

    private void answerSecondAddress() {
        outstation.requestInterceptor = request -> {
            if (request.startsWith("0900", 8)) {
                Stream.of("6401 0700 0900 000000 14", "0301 1400 0900 030000 01", "6401 0a00 0900 000000 14")
                        .forEach(outstation.active::sendAsdu);
            }
            return request.startsWith("0900", 8);
        };
    }
}
