package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After each STARTDT, the outstation repeats a reply that shows A.Q0 open. The switch has closed since. */
class Iec104RepeatedReplyTest extends AbstractIec104Test {
    private final Deque<Asdu> sendQueue = new ArrayDeque<>();
    private int backlogFrameCount;

    /** Test frames overtake the send queue. */
    @ParameterizedTest
    @CsvSource({"0,0,0", "30,0,0", "0,40,0", "0,0,400", "0,50,400"})
    void repeatedReplyCountsForNoPoll(int startDelayMs, int frameIntervalMs, int lagMs) {
        station.lagMs = lagMs;
        startRepeatingStation(startDelayMs, frameIntervalMs);
        runForMs(5_000);

        assertStaysFresh("A", 10_000);
        assertThat(leader.getValues("A.Q0")).containsOnly(PointValue.CLOSED);
        assertThat(station.connectionCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1", "20", "48"})
    void oldReplyBehindABacklogCountsForNoPoll(int frameIntervalMs) {
        backlogFrameCount = 60;
        startRepeatingStation(0, frameIntervalMs);
        runForMs(8_000);

        assertStaysFresh("A", 10_000);
        assertThat(leader.getValues("A.Q0")).doesNotContain(PointValue.OPEN).endsWith(PointValue.CLOSED);
        assertThat(station.connectionCount).isOne();
    }

    @Test
    void nextConnectionWaitsLongerForAStationThatRepeatsLate() {
        startRepeatingStation(300, 0);
        runForMs(6_000);

        assertStaysFresh("A", 10_000);
        assertThat(leader.getValues("A.Q0")).endsWith(PointValue.CLOSED);
        assertThat(station.connectionCount).isEqualTo(2);
    }

    @Test
    void continuousEventsDoNotPreventTheFirstPoll() {
        station.lagMs = 400;
        world.startProcess("meter").schedulePeriodically(MILLISECONDS.toNanos(80), () -> {
            if (station.isStarted()) {
                station.sendEvent(AsduType.M_ME_NC_1, 3, Float.floatToIntBits(132));
            }
        });
        dialStation(Map.of());
        runForMs(7_000);

        assertStaysFresh("A", 2_000);
    }

    private void startRepeatingStation(int startDelayMs, int frameIntervalMs) {
        var sender = world.startProcess("sender");
        int[] ticksUntilSend = {0};
        station.startHandler = () -> {
            sendQueue.clear();
            for (int index = 0; index < backlogFrameCount; index++) {
                sendQueue.add(FakeOutstation.createReading(
                        AsduType.M_ME_NC_1, Cause.SPONTANEOUS, 3, Float.floatToIntBits(132), 0));
            }
            queueReply(InformationObject.DOUBLE_OFF);
            ticksUntilSend[0] = startDelayMs;
        };
        station.interrogationHandler = request -> queueReply(InformationObject.DOUBLE_ON);
        sender.schedulePeriodically(MILLISECONDS.toNanos(1), () -> {
            if (--ticksUntilSend[0] <= 0 && station.isStarted() && !sendQueue.isEmpty()) {
                station.sendAsdu(sendQueue.remove());
                ticksUntilSend[0] = frameIntervalMs;
            }
        });
        dialStation(Map.of());
    }

    private void queueReply(int position) {
        Asdu request = Asdu.createInterrogation(FakeOutstation.COMMON_ADDRESS, Asdu.GENERAL_INTERROGATION);
        station.setReply(AsduType.M_DP_NA_1, 1, position, 0);
        sendQueue.add(request.createReply(Cause.ACTIVATION_CONFIRMATION, false));
        sendQueue.addAll(station.repliesByAddress.values());
        sendQueue.add(request.createReply(Cause.ACTIVATION_TERMINATION, false));
    }
}
