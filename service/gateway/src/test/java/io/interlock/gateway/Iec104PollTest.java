package io.interlock.gateway;

import static io.interlock.core.api.telemetry.PointValue.BAD_QUALITY;
import static io.interlock.core.api.telemetry.PointValue.CLOSED;
import static io.interlock.core.api.telemetry.PointValue.LIVE;
import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static io.interlock.core.api.telemetry.PointValue.UNCONFIRMED;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_OFF;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_ON;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Position;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.protocol.gateway.GatewayToReplica;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Polls of stations that deviate from a prompt, complete and current general interrogation. */
class Iec104PollTest extends AbstractIec104Test {

    private void contradictReplies() {
        linkStation(Map.of());
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        station.sendEvent(AsduType.M_ME_TF_1, 3, 0);
        runForMs(3000);
    }

    @Test
    void keepsAContradictedEventAcrossReconnectionsUntilAReplyAgrees() {
        contradictReplies();
        station.sendFrame(new byte[] {0x33, 0, 0, 0});
        runForMs(30_000);
        assertThat(station.connectionCount).isEqualTo(2);
        assertThat(leader.getValues("A.Q0")).containsOnlyOnce(OPEN).endsWith(UNCONFIRMED);
        assertThat(leader.getValues("A.VT")).containsOnlyOnce(LIVE).endsWith(UNCONFIRMED);
        assertThat(leader.getWatermarks("A")).hasSizeLessThan(75);

        station.setReply(AsduType.M_DP_NA_1, 1, DOUBLE_ON, 0);
        runForMs(650);
        station.setReply(AsduType.M_DP_NA_1, 1, DOUBLE_OFF, 0);
        runForMs(650);
        assertThat(leader.getValues("A.Q0")).endsWith(UNCONFIRMED, CLOSED, OPEN);
    }

    @Test
    void discardsAContradictedEventAfterAnOverflowSignal() {
        contradictReplies();
        station.sendEvent(AsduType.M_SP_TB_1, 9, 1);
        runForMs(650);

        assertThat(leader.getValues("A.Q0")).endsWith(UNCONFIRMED, OPEN);
    }

    @Test
    void raisesAnAlarmAfterTenSecondsAndLogsTheContradiction() {
        contradictReplies();
        runForMs(6500);
        assertThat(leader.listMessages(GatewayToReplica.AlarmReport.class))
                .flatMap(GatewayToReplica.AlarmReport::conditions)
                .isEmpty();
        runForMs(1500);

        assertThat(leader.listMessages(GatewayToReplica.AlarmReport.class)
                        .getLast()
                        .conditions())
                .flatMap(GatewayToReplica.AlarmCondition::points)
                .containsExactly("A.Q0", "A.VT");
        assertThat(leader.listRecords(StreamRecord.Contradiction.class))
                .extracting(StreamRecord.Contradiction::point)
                .containsExactly("A.Q0", "A.VT");
    }

    @Test
    void reportsAnEventBeforeThePollThatItTriggersEnds() {
        linkStation(Map.of());
        holdInterrogation();
        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        runForMs(10);

        assertThat(leader.listEventPositions()).containsExactly(Position.CLOSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesAnEventOnlyOnceItIsCommittedOrSynced(boolean isCommitted) {
        linkStation(Map.of());
        leader.isCommitting = false;
        disk.failSyncs();

        station.sendEvent(AsduType.M_DP_TB_1, 1, DOUBLE_ON);
        runForMs(2500);
        assertThat(station.isWindowOpen()).isFalse();
        if (isCommitted) {
            leader.isCommitting = true;
        } else {
            disk.clearFaults();
        }
        runForMs(1100);

        assertThat(station.isWindowOpen()).isTrue();
        assertThat(station.connectionCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"700,true", "1300,false", "3100,false", "20100,false"})
    void neverDatesAnUnterminatedReplyFromALaterPoll(long delayMs, boolean isKnown) {
        station.interrogationHandler = request -> {
            station.confirmRequest(request);
            station.repliesByAddress.values().forEach(reply -> station.sendAsduLater(reply, delayMs));
        };
        linkStation(Map.of("interrogationTermination", false));
        runForMs(60_000);

        assertThat(leader.getValues("A.Q0")).containsOnly(isKnown ? OPEN : BAD_QUALITY);
    }

    @Test
    void namesTheSettingForAStationThatOmitsTheTermination() {
        station.interrogationHandler = station::confirmRequest;
        dialStation(Map.of());
        runForMs(30_000);

        assertThat(leader.listMessages(GatewayToReplica.LinkProblemReport.class)
                        .getLast()
                        .problemsByStation()
                        .get("A"))
                .contains("set interrogationTermination to false");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesABusyPollOnTheSameConnection(boolean isRejectionTerminated) {
        List<Long> requestTimesMs = new ArrayList<>();
        station.interrogationHandler = request -> {
            requestTimesMs.add(NANOSECONDS.toMillis(world.getTimeNs()));
            if (requestTimesMs.size() % 4 == 0) {
                station.answerInterrogation(request);
                return;
            }
            station.sendAsdu(request.createReply(Cause.ACTIVATION_CONFIRMATION, true));
            if (isRejectionTerminated) {
                station.sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
            }
        };
        linkStation(Map.of());
        assertStaysFresh("A", 10_000);

        assertThat(requestTimesMs.get(1) - requestTimesMs.get(0)).isBetween(50L, 150L);
        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
        assertThat(station.connectionCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"false,true,true", "true,false,false", "true,true,false"})
    void needsOnlyAConfirmationOrATermination(
            boolean isConfirmed, boolean isTerminated, boolean interrogationTermination) {
        station.interrogationHandler = request -> {
            if (isConfirmed) {
                station.confirmRequest(request);
            }
            station.repliesByAddress.values().forEach(station::sendAsdu);
            if (isTerminated) {
                station.sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
            }
        };
        linkStation(Map.of("interrogationTermination", interrogationTermination));
        assertStaysFresh("A", 10_000);
        station.repliesByAddress.remove(3);
        assertStaysFresh("A", 10_000);

        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
        assertThat(leader.getValues("A.VT")).containsExactly(LIVE, BAD_QUALITY);
    }

    @Test
    void doesNotCountDataBeforeTheConfirmationAsPartOfTheReply() {
        Asdu earlierReply = station.repliesByAddress.remove(1);
        station.interrogationHandler = request -> {
            station.sendAsdu(earlierReply);
            station.answerInterrogation(request);
        };
        linkStation(Map.of());
        runForMs(2000);

        assertThat(leader.getValues("A.Q0")).doesNotContain(OPEN);
    }

    @Test
    void pollsOneGroupAtTheIntervalOfTheStation() {
        station.repliesByAddress.replaceAll((address, reply) -> reply.createReply(23, false));
        linkStation(Map.of("interrogationGroup", 3, "interrogationIntervalMs", 1500));
        assertStaysFresh("A", 15_100);

        assertThat(leader.getWatermarks("A")).hasSize(11);
        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
        assertThat(holdInterrogation()).isEqualTo(Asdu.createInterrogation(5, 23));
    }

    @ParameterizedTest
    @CsvSource({"0,true", "600,true", "1600,false", "3000,false", "9600,false"})
    void trustsTheReadOfAMissingPointOnlyIfItIsAnsweredInTime(long delayMs, boolean isKnown) {
        Asdu value = station.repliesByAddress.remove(3).createReply(Cause.REQUESTED, false);
        station.commandHandler = read -> station.sendAsduLater(value, delayMs);
        linkStation(Map.of("readMissingPoints", true));
        assertStaysFresh("A", 8000);
        runForMs(60_000);

        assertThat(station.commands).extracting(Asdu::type).containsOnly(AsduType.C_RD_NA_1);
        assertThat(leader.getValues("A.VT").contains(LIVE)).isEqualTo(isKnown);
    }

    @Test
    void leavesASensorWithOnlyCyclicValuesUnknown() {
        Asdu value = station.repliesByAddress.remove(3).createReply(Cause.CYCLIC, false);
        linkStation(Map.of());
        for (int count = 0; count < 20; count++) {
            station.sendAsdu(value);
            runForMs(100);
        }

        assertThat(leader.getValues("A.VT")).doesNotContain(LIVE);
    }

    @Test
    void setsTheClockAfterTheStartAndPeriodically() {
        linkStation(Map.of("clockSyncIntervalSeconds", 5));
        assertThat(station.commands).hasSize(1);
        runForMs(10_500);

        assertThat(station.commands).extracting(Asdu::type).hasSize(3).containsOnly(AsduType.C_CS_NA_1);
        assertThat(TimeTag.decodeInstant(
                                station.commands.getLast().objects().getFirst().timeTag(), ZoneOffset.UTC)
                        .orElseThrow())
                .isBetween(START_TIME.plusSeconds(10), START_TIME.plusSeconds(13));
    }
}
