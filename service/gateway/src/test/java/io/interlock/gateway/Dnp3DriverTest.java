package io.interlock.gateway;

import static io.interlock.dnp3.application.ApplicationFragment.FINAL;
import static io.interlock.dnp3.application.ApplicationFragment.FIRST;
import static io.interlock.dnp3.application.ApplicationFragment.NEEDS_CONFIRMATION;
import static io.interlock.dnp3.application.ApplicationFragment.UNSOLICITED;
import static io.interlock.gateway.FakeDnp3Outstation.createBlock;
import static io.interlock.gateway.FakeDnp3Outstation.createEvent;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.gateway.dnp3.Dnp3Station;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.transport.PacketCapture;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@link Dnp3ConformanceTest} cannot ask of every protocol. */
class Dnp3DriverTest extends AbstractDialedStationTest {
    private static final String STATION_B = "B,B.Q0,double,11,0,,0,,,\n";

    private final FakeDnp3Outstation station = new FakeDnp3Outstation(world.startProcess("A"));

    @Test
    void disablesUnsolicitedResponsesClearsTheRestartAndSetsTheClock() {
        station.setIndication(InternalIndication.DEVICE_RESTART);
        station.setIndication(InternalIndication.NEED_TIME);
        linkStation(Map.of("timeZone", "Europe/Paris"));
        runForMs(1_000);
        assertThat(station.listFunctions())
                .startsWith(FunctionCode.DISABLE_UNSOLICITED, FunctionCode.WRITE, FunctionCode.DISABLE_UNSOLICITED);
        assertThat(station.indications).isZero();
        byte[] time = station.requests.stream()
                .filter(request -> request.function() == FunctionCode.WRITE)
                .toList()
                .getLast()
                .objects();
        long epochMs = ByteBuffer.wrap(Arrays.copyOfRange(time, 4, 12))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getLong();
        assertThat(epochMs - START_TIME.plus(Duration.ofHours(2)).toEpochMilli())
                .isBetween(0L, NANOSECONDS.toMillis(world.getTimeNs()));
    }

    @ParameterizedTest
    @CsvSource({"shadow, true", "clockSync, false"})
    void leavesTheClockAlone(String setting, boolean value) {
        station.setIndication(InternalIndication.NEED_TIME);
        linkStation(Map.of(setting, value));
        runForMs(2_000);
        assertThat(station.listFunctions()).doesNotContain(FunctionCode.WRITE);
    }

    @ParameterizedTest
    @CsvSource({
        "DEVICE_RESTART, does not clear",
        "CONFIGURATION_CORRUPT, is corrupt",
        "EVENT_BUFFER_OVERFLOW, overflows"
    })
    void persistentIndicationKeepsTheStationUnknown(InternalIndication indication, String problem) {
        station.clearsRestart = false;
        station.setIndication(indication);
        dialStation(Map.of());
        runForMs(10_000);
        assertThat(leader.hasReadings("A")).isFalse();
        assertThat(station.requests).hasSizeLessThan(70);
        assertProblem(problem);
    }

    @Test
    void overflowLastsUntilTheKeptEventsAreRead() {
        linkStation(Map.of());
        station.maxEventsPerResponse = 1;
        IntStream.range(0, 5).forEach(index -> station.events.add(createEvent(index % 2 == 0)));
        station.setIndication(InternalIndication.EVENT_BUFFER_OVERFLOW);
        runForMs(1_500);
        assertThat(leader.listEventPositions()).hasSize(5);
        assertThat(leader.hasReadings("A")).isTrue();
        assertThat(leader.getValues("A.Q0").getLast()).isEqualTo(PointValue.OPEN);
    }

    @Test
    void cachedValueIsNotFreshWhileEventsRemainQueued() {
        linkStation(Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 5_000));
        station.maxEventsPerResponse = 1;
        station.lagMs = 100;
        IntStream.range(0, 60)
                .forEach(index ->
                        station.events.add(createBlock(32, 2, ObjectQualifier.INDEXED_8, InputValue.ONLINE, 132, 0)));
        station.events.add(createEvent(true));
        runForMs(2_100);
        while (station.events.size() > 1) {
            assertThat(leader.getAgeMs("A")).isGreaterThan(2_000);
            runForMs(20);
        }
        runForMs(1_000);
        assertStaysFresh("A", 1_000);
        assertThat(leader.getValues("A.Q0").getLast()).isEqualTo(PointValue.UNCONFIRMED);
        assertProblem("leaves events queued");
    }

    @Test
    void appliesAndConfirmsAnUnsolicitedEventOnce() {
        linkStation(Map.of());
        station.setPosition(true, InputValue.ONLINE);
        for (int copy = 0; copy < 2; copy++) {
            station.sendFragment(
                    FIRST | FINAL | NEEDS_CONFIRMATION | UNSOLICITED | 7,
                    FunctionCode.UNSOLICITED_RESPONSE,
                    0,
                    List.of(createEvent(true), createEvent(false), createEvent(true)));
            runForMs(300);
        }
        assertThat(leader.listEventPositions()).containsExactly(Position.CLOSED, Position.OPEN, Position.CLOSED);
        assertThat(station.confirmations)
                .extracting(ApplicationFragment::control)
                .containsExactly(0xD7, 0xD7);
        assertThat(leader.getValues("A.Q0").getLast()).isEqualTo(PointValue.CLOSED);
    }

    @Test
    void unsolicitedStaticValuesProveNoFreshness() {
        linkStation(Map.of());
        station.isIgnored = request -> true;
        for (int sequence = 0; sequence < 10; sequence++) {
            station.sendFragment(
                    FIRST | FINAL | UNSOLICITED | sequence,
                    FunctionCode.UNSOLICITED_RESPONSE,
                    0,
                    List.copyOf(station.image.values()));
            runForMs(300);
        }
        assertThat(leader.getAgeMs("A")).isGreaterThan(2_900);
    }

    @Test
    void recoversFromALostRequestOnTheSameConnection() {
        linkStation(Map.of());
        int lostIndex = station.requests.size();
        station.isIgnored = request -> station.requests.size() == lostIndex + 1;
        runForMs(5_000);
        assertStaysFresh("A", 2_000);
        assertThat(station.listFunctions().get(lostIndex + 1)).isEqualTo(FunctionCode.DISABLE_UNSOLICITED);
        assertThat(station.connectionCount).isEqualTo(1);
        assertThat(leader.listRecords(StreamRecord.Gap.class)).isEmpty();
    }

    @Test
    void lateReplyNeverCountsForALaterPoll() {
        linkStation(Map.of());
        station.isIgnored = request -> true;
        List<ObjectBlock> oldValues = List.copyOf(station.image.values());
        runForMs(5_000);
        int barrierSequence = station.requests.getLast().getSequence();
        station.sendFragment(FIRST | FINAL | barrierSequence, FunctionCode.RESPONSE, 0, oldValues);
        runForMs(100);
        station.sendFragment(FIRST | FINAL | ((barrierSequence + 1) & 15), FunctionCode.RESPONSE, 0, oldValues);
        runForMs(100);
        assertThat(leader.getAgeMs("A")).isGreaterThan(5_000);
    }

    @Test
    void eventWithoutConfirmationInAnUnmatchedResponseIsAGap() {
        linkStation(Map.of());
        station.sendFragment(
                FIRST | FINAL | ((station.requests.getLast().getSequence() + 8) & 15),
                FunctionCode.RESPONSE,
                0,
                List.of(createEvent(true)));
        runForMs(100);
        assertThat(leader.listRecords(StreamRecord.Gap.class)).hasSize(1);
    }

    @Test
    void takesNoEventFromASharedQueueWithoutALease() {
        linkStation(Map.of("eventQueue", "shared", "maxCacheAgeMs", 0));
        leader.isCommitting = false;
        runForMs(3_000);
        int requestCount = station.requests.size();
        runForMs(5_000);
        assertThat(station.requests).hasSize(requestCount);
    }

    @Test
    void silentOutstationLeavesTheOthersAtItsAddressFresh() {
        dialBothStations(Map.of());
        runUntil(() -> leader.hasReadings("A") && leader.hasReadings("B"));
        station.silentAddresses.add(11);
        assertStaysFresh("A", 90_000);
        assertThat(leader.getAgeMs("B")).isGreaterThan(90_000);
        assertProblem("outstation address 11 is not answered");
        station.silentAddresses.clear();
        assertStaysFresh("A", 5_000);
        assertStaysFresh("B", 2_000);
        assertThat(station.connectionCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void halfDuplexLineHasOneRequestAtATime(boolean isHalfDuplex, int outstandingCount) {
        station.lagMs = 300;
        dialBothStations(Map.of("halfDuplex", isHalfDuplex));
        runUntil(() -> leader.hasReadings("A") && leader.hasReadings("B"));
        deliverCommand("B.Q0", Action.CLOSE);
        assertStaysFresh("A", 5_000);
        assertStaysFresh("B", 5_000);
        assertThat(station.maxOutstandingCount).isEqualTo(outstandingCount);
        assertThat(station.listFunctions()).containsOnlyOnce(FunctionCode.OPERATE);
    }

    @Test
    void rejectsStationsThatShareAnInput() {
        assertThatThrownBy(() -> dialDnp3Stations(
                        FakeDnp3Outstation.POINT_LIST + "B,B.Q0,double,10,0,,,,,\n",
                        Dnp3Station.of("A", "A:20000"),
                        Dnp3Station.of("B", "A:20000")))
                .hasMessageContainingAll("stations 'A' and 'B'", "double-bit input 0 of outstation address 10");
    }

    @ParameterizedTest
    @CsvSource({
        "0x40, BAD_QUALITY",
        "0x43, BAD_QUALITY",
        "0x45, BAD_QUALITY",
        "0x49, BAD_QUALITY",
        "0x51, BAD_QUALITY",
        "0x61, BAD_QUALITY",
        "0x01, INTERMEDIATE",
        "0xC1, FAULTY",
        "0x81, CLOSED"
    })
    void decodesFlags(int octet, PointValue expected) {
        station.setStatic(3, 2, octet);
        linkStation(Map.of());
        assertThat(leader.getValues("A.Q0")).containsOnly(expected);
    }

    @ParameterizedTest
    @CsvSource({"0x01, DEAD", "0x21, BAD_QUALITY", "0x41, BAD_QUALITY", "0x00, BAD_QUALITY"})
    void decodesAnalogFlags(int flags, PointValue expected) {
        station.setStatic(30, 2, flags, 0, 0);
        linkStation(Map.of());
        assertThat(leader.getValues("A.VT")).containsOnly(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "A.Q0, CLOSE, false, 0, 0x41",
        "A.Q0, OPEN, false, 0, 0x81",
        "A.Q0, CLOSE, true, 300, 0x41",
        "A.Q1, CLOSE, false, 1, 1",
        "A.Q1, OPEN, false, 2, 1"
    })
    void encodesControl(String device, Action action, boolean synchronize, int index, int code) {
        linkStation(Map.of("pulseMs", 250));
        deliverCommand(device, action, synchronize, 0);
        assertThat(station.operations).containsExactly(new RelayControl(index, code, 1, 250, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({"4, false", "7, false", "1, true", "5, true", "18, true", "127, true"})
    void directOperateFailsAtOnceOnlyWithADefiniteRejection(int status, boolean isPending) {
        linkStation(Map.of("directExecute", true));
        station.operateStatus = status;
        deliverCommand("A.Q0", Action.CLOSE);
        runForMs(2_000);
        assertThat(leader.listRecords(StreamRecord.CommandResult.class)
                        .getLast()
                        .isPending())
                .isEqualTo(isPending);
    }

    @Test
    void selectResponseForAnotherOutputCausesNoOperate() {
        linkStation(Map.of());
        station.isIgnored = request -> request.function() == FunctionCode.SELECT;
        deliverCommand("A.Q0", Action.CLOSE);
        station.sendFragment(
                FIRST | FINAL | station.requests.getLast().getSequence(),
                FunctionCode.RESPONSE,
                0,
                List.of(new RelayControl(1, 0x41, 1, 1_000, 0, 0).encodeBlock()));
        runForMs(3_000);
        assertThat(station.listFunctions()).contains(FunctionCode.SELECT).doesNotContain(FunctionCode.OPERATE);
    }

    @Test
    void openingReplacesALostPollAndExplainsNoMovement() {
        station.setPosition(true, InputValue.ONLINE);
        linkStation(Map.of());
        runForMs(200);
        station.isIgnored = request -> request.function() == FunctionCode.READ;
        deliverCommand("A.Q0", Action.OPEN);
        runForMs(1_950);
        assertThat(station.operations).hasSize(1);
        assertThat(leader.listRecords(StreamRecord.CommandResult.class))
                .isNotEmpty()
                .noneMatch(StreamRecord.CommandResult::explainsMovement);
    }

    @Test
    void namesSecureAuthentication() {
        station.isIgnored = request -> {
            station.sendFragment(
                    FIRST | FINAL | request.getSequence(), FunctionCode.AUTHENTICATION_RESPONSE, 0, List.of());
            return true;
        };
        dialStation(Map.of());
        runForMs(3_000);
        assertProblem("Secure Authentication");
    }

    @Test
    void unknownObjectMakesTheStationUnknownAndIsNamed() {
        linkStation(Map.of());
        station.setStatic(99, 1, 0);
        runForMs(3_000);
        assertThat(leader.hasReadings("A")).isFalse();
        assertProblem("group 99 variation 1");
    }

    @Test
    void noiseCausesNoGapAndLosesNoEvent() {
        linkStation(Map.of());
        Random random = new Random(41);
        for (int index = 0; index < 20; index++) {
            station.moveSwitch(index % 2 == 0);
            station.corruptedByteIndex = random.nextInt(20);
            runForMs(6_000);
            assertStaysFresh("A", 200);
        }
        assertThat(leader.listEventPositions()).hasSize(20);
        assertThat(station.connectionCount).isEqualTo(1);
        assertThat(leader.listRecords(StreamRecord.Gap.class)).isEmpty();
    }

    /** The two segments fit together, but noise between them may have replaced the end of one fragment and the start of the next. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinsNoSegmentsAcrossNoise(boolean hasNoise) {
        linkStation(Map.of("masterAddress", 1));
        List<byte[]> frames = Stream.of("40" + "f0820000", "81" + "0401280100000081")
                .map(segment -> DataLinkCodec.encodeFrame(new DataLinkFrame(
                        0x44, 1, FakeDnp3Outstation.ADDRESS, HexFormat.of().parseHex(segment))))
                .toList();

        station.sendBytes(frames.getFirst());
        if (hasNoise) {
            station.sendBytes(new byte[40]);
        }
        station.sendBytes(frames.getLast());
        runForMs(100);

        assertThat(leader.listEventPositions()).hasSize(hasNoise ? 0 : 1);
    }

    @Test
    void namesAPeerThatSendsNoDnp3() {
        station.isIgnored = request -> {
            station.sendBytes(new byte[4_000]);
            return true;
        };
        dialStation(Map.of());
        runForMs(3_000);
        assertProblem("expected 0x0564");
    }

    @Test
    void recoversFromEachMutatedFrame() {
        linkStation(Map.of());
        Random random = new Random(40);
        for (int index = 0; index < 50; index++) {
            byte[] bytes = new byte[1 + random.nextInt(300)];
            random.nextBytes(bytes);
            station.sendBytes(
                    index % 2 == 0
                            ? bytes
                            : DataLinkCodec.encodeFrame(new DataLinkFrame(
                                    0x44,
                                    1,
                                    FakeDnp3Outstation.ADDRESS,
                                    Arrays.copyOf(bytes, Math.min(bytes.length, 250)))));
            runForMs(6_000);
            assertStaysFresh("A", 200);
        }
        assertThat(leader.getValues("A.Q0")).containsOnly(PointValue.OPEN);
    }

    @Test
    void tsharkDecodesEveryRequest() throws Exception {
        station.setIndication(InternalIndication.DEVICE_RESTART);
        station.setIndication(InternalIndication.NEED_TIME);
        linkStation(Map.of("readRanges", true));
        deliverCommand("A.Q0", Action.CLOSE, true, 0);
        station.moveSwitch(true);
        runForMs(1_000);
        PacketCapture capture = PacketCapture.writeCapture(directory, 20_000, station.captureLines);

        assertThat(capture.runTshark("-Y", "not dnp3 or _ws.malformed or _ws.expert.severity >= warning"))
                .isEmpty();
        assertThat(capture.runTshark(
                        "-Y",
                        "dnp3.src == 1",
                        "-T",
                        "fields",
                        "-E",
                        "separator=;",
                        "-e",
                        "dnp3.al.func",
                        "-e",
                        "dnp3.al.obj",
                        "-e",
                        "dnp3.al.index",
                        "-e",
                        "dnp3.ctl.op",
                        "-e",
                        "dnp3.ctl.trip",
                        "-e",
                        "dnp3.al.on_time"))
                .containsOnly(
                        "21;0x3c02,0x3c03,0x3c04;;;;",
                        "2;0x5001;;;;",
                        "2;0x3201;;;;",
                        "1;0x3c02,0x3c03,0x3c04,0x0100,0x0300,0x1e00;;;;",
                        "1;0x3c02,0x3c03,0x3c04;;;;",
                        "3;0x0c01;300;1;1;1000",
                        "4;0x0c01;300;1;1;1000",
                        "0;;;;;");
    }

    private void dialStation(Map<String, ?> settings) {
        dialDnp3Stations(
                FakeDnp3Outstation.POINT_LIST, Dnp3Station.of("A", "A:20000").withSettings(settings));
    }

    private void dialBothStations(Map<String, ?> settings) {
        dialDnp3Stations(
                FakeDnp3Outstation.POINT_LIST + STATION_B,
                Dnp3Station.of("A", "A:20000").withSettings(settings),
                Dnp3Station.of("B", "A:20000").withSettings(settings));
    }

    private void linkStation(Map<String, ?> settings) {
        dialStation(settings);
        runUntil(() -> leader.hasReadings("A"));
    }

    private void assertProblem(String text) {
        assertThat(leader.listMessages(GatewayToReplica.class).toString()).contains(text);
    }
}
