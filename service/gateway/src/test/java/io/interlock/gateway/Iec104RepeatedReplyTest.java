package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.testing.KnownBugs;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.protocol.gateway.GatewayToReplica;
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
    private int oldReplyCount = 1;
    private int windowStallMs;
    private boolean mirrorsOriginator;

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

    @Test
    void replyThatIsRepeatedAfterTheStartBarrierCountsAsFresh() {
        startRepeatingStation(100, 40);

        int freshOpenMs = measureFreshOpenDurationMs();

        KnownBugs.expectFailure("field-110", () -> assertThat(freshOpenMs).isZero());
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void onlyTheSecondOldReplyBehindABacklogCountsAsFresh(int replyCount) {
        backlogFrameCount = 60;
        oldReplyCount = replyCount;
        startRepeatingStation(0, 20);

        int freshOpenMs = measureFreshOpenDurationMs();

        if (replyCount == 1) {
            assertThat(freshOpenMs).isZero();
        } else {
            KnownBugs.expectFailure("field-110", () -> assertThat(freshOpenMs).isZero());
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 40, 0, 1", "300, 0, 0, 3", "0, 20, 60, 2"})
    void mirroredOriginatorIdentifiesEachOldReply(
            int startDelayMs, int frameIntervalMs, int frameCount, int replyCount) {
        mirrorsOriginator = true;
        backlogFrameCount = frameCount;
        oldReplyCount = replyCount;
        startRepeatingStation(startDelayMs, frameIntervalMs);

        assertThat(measureFreshOpenDurationMs()).isZero();
        assertStaysFresh("A", 5_000);
        assertThat(leader.getValues("A.Q0")).endsWith(PointValue.CLOSED);
        assertThat(station.connectionCount).isOne();
    }

    @Test
    void reportsAStationThatDoesNotMirrorTheOriginator() {
        station.interrogationHandler = request -> station.answerInterrogation(request.withOriginatorAddress(0));
        dialStation(Map.of("mirrorsOriginator", true));
        runForMs(5_000);

        assertThat(leader.getWatermarks("A")).isEmpty();
        assertThat(leader.listMessages(GatewayToReplica.LinkProblemReport.class)
                        .getLast()
                        .problemsByStation()
                        .get("A"))
                .contains("remove mirrorsOriginator");
    }

    /** A station with k = 8 waits for the acknowledgement of its first frames, before its old reply. */
    @Test
    void oldReplyBehindAFullSmallWindowCountsForNoPoll() {
        backlogFrameCount = 8;
        windowStallMs = 400;
        startRepeatingStation(0, 20);

        assertThat(measureFreshOpenDurationMs()).isZero();
    }

    /** Runs for 8 s, and returns how long the leader had the old position of A.Q0 as a fresh reading. */
    private int measureFreshOpenDurationMs() {
        int durationMs = 0;
        for (int elapsedMs = 0; elapsedMs < 8_000; elapsedMs += 5) {
            runForMs(5);
            var values = leader.getValues("A.Q0");
            if (leader.hasReadings("A")
                    && !values.isEmpty()
                    && values.getLast().equals(PointValue.OPEN)
                    && !leader.getWatermarks("A").isEmpty()
                    && leader.getAgeMs("A") < 2_000) {
                durationMs += 5;
            }
        }
        assertThat(station.connectionCount).isPositive();
        return durationMs;
    }

    private void startRepeatingStation(int startDelayMs, int frameIntervalMs) {
        var sender = world.startProcess("sender");
        int[] ticksUntilSend = {0};
        int[] sentCount = {0};
        station.startHandler = () -> {
            sendQueue.clear();
            for (int index = 0; index < backlogFrameCount; index++) {
                sendQueue.add(FakeOutstation.createReading(
                        AsduType.M_ME_NC_1, Cause.SPONTANEOUS, 3, Float.floatToIntBits(132), 0));
            }
            for (int index = 0; index < oldReplyCount; index++) {
                queueReply(InformationObject.DOUBLE_OFF, mirrorsOriginator ? 100 + index : 0);
            }
            ticksUntilSend[0] = startDelayMs;
        };
        station.interrogationHandler = request -> queueReply(InformationObject.DOUBLE_ON, request.originatorAddress());
        sender.schedulePeriodically(MILLISECONDS.toNanos(1), () -> {
            if (--ticksUntilSend[0] <= 0 && station.isStarted() && !sendQueue.isEmpty()) {
                station.sendAsdu(sendQueue.remove());
                ticksUntilSend[0] =
                        windowStallMs > 0 && ++sentCount[0] == backlogFrameCount ? windowStallMs : frameIntervalMs;
            }
        });
        dialStation(Map.of("mirrorsOriginator", mirrorsOriginator));
    }

    private void queueReply(int position, int originatorAddress) {
        Asdu request = Asdu.createInterrogation(FakeOutstation.COMMON_ADDRESS, Asdu.GENERAL_INTERROGATION)
                .withOriginatorAddress(originatorAddress);
        station.setReply(AsduType.M_DP_NA_1, 1, position, 0);
        sendQueue.add(request.createReply(Cause.ACTIVATION_CONFIRMATION, false));
        sendQueue.addAll(station.repliesByAddress.values());
        sendQueue.add(request.createReply(Cause.ACTIVATION_TERMINATION, false));
    }
}
