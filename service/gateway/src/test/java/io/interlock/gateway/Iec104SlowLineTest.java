package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A station with 90 positions and 20 voltages sends at 9.6 kbit/s, and switches about every 3 s. */
class Iec104SlowLineTest extends AbstractIec104Test {
    private static final int BYTES_PER_SECOND = 1_200;

    /** The IP and TCP headers, and the start and length octets. */
    private static final int HEADER_BYTES = 42;

    private static final int TLS_RECORD_BYTES = 22;

    private int position = InformationObject.DOUBLE_OFF;
    private long idleAtNs;

    @Test
    void staysFreshWithoutTls() {
        assertThat(measureMaxAgeMs(HEADER_BYTES)).isLessThan(StationLink.MAX_AGE_MS);
    }

    @Test
    void staysFreshWithTls() {
        assertThat(measureMaxAgeMs(HEADER_BYTES + TLS_RECORD_BYTES)).isLessThan(StationLink.MAX_AGE_MS);
    }

    private long measureMaxAgeMs(int overheadBytes) {
        station.transmissionDelayNs = frame -> {
            idleAtNs = Math.max(idleAtNs, world.getTimeNs())
                    + SECONDS.toNanos(frame.length + overheadBytes) / BYTES_PER_SECOND;
            return idleAtNs - world.getTimeNs();
        };
        // The transmission time of a request.
        station.lagMs = 1_000L * (14 + overheadBytes) / BYTES_PER_SECOND;
        station.interrogationHandler = this::answerInterrogation;
        station.commandHandler = this::answerCommand;
        dialStations(
                HEADER + "A,A.Q0,double,5,1,,101\nA,A.VT,float,5,91,1\n",
                Iec104Station.of("A", "A:2404").withSettings(Map.of("interrogationIntervalMs", 900)));
        runUntil(() -> leader.hasReadings("A"));
        long maxAgeMs = 0;
        for (int round = 0; round < 100; round++) {
            deliverCommand("A.Q0", round % 2 == 0 ? Action.CLOSE : Action.OPEN);
            for (int step = 0; step < 300 + round; step++) {
                runForMs(10);
                maxAgeMs = Math.max(maxAgeMs, leader.getAgeMs("A"));
            }
        }
        assertThat(station.getExecutes()).hasSize(100);
        return maxAgeMs;
    }

    private void answerInterrogation(Asdu request) {
        station.confirmRequest(request);
        sendValues(AsduType.M_DP_NA_1, 1, 45, position);
        sendValues(AsduType.M_DP_NA_1, 46, 45, InformationObject.DOUBLE_OFF);
        sendValues(AsduType.M_ME_NC_1, 91, 20, Float.floatToIntBits(132));
        station.sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
    }

    private void answerCommand(Asdu request) {
        station.confirmRequest(request);
        if (!request.objects().getFirst().isSelect()) {
            position = InformationObject.DOUBLE_OFF + InformationObject.DOUBLE_ON - position;
            station.sendEvent(AsduType.M_DP_TB_1, 1, 0);
            station.sendEvent(AsduType.M_DP_TB_1, 1, position);
            station.sendEvent(AsduType.M_ME_NC_1, 91, Float.floatToIntBits(132));
            station.sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
        }
    }

    private void sendValues(AsduType type, int firstAddress, int count, int value) {
        station.sendAsdu(Asdu.of(
                type,
                Cause.INTERROGATED,
                FakeOutstation.COMMON_ADDRESS,
                IntStream.range(firstAddress, firstAddress + count)
                        .mapToObj(address -> new InformationObject(address, value, 0, 0))
                        .toList()));
    }
}
