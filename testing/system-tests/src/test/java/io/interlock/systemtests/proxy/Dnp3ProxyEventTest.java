package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class Dnp3ProxyEventTest extends AbstractDnp3ProxyTest {
    private final List<InputValue> orderViolations = new ArrayList<>();

    /** The same script runs directly against the RTU, and then through the proxy. */
    @ParameterizedTest
    @EnumSource(
            names = {"UNTIMED_EVENTS", "UNLISTED_POINTS", "UNUSUAL_QUALIFIERS", "CONFIRMED_RESPONSES", "CONFIRMED_LINK"
            })
    void scadaSeesWhatItWouldSeeWithoutTheProxy(OutstationBehavior behavior) throws IOException {
        startRtu(Stream.of(behavior, OutstationBehavior.UNTIMED_EVENTS)
                .distinct()
                .toArray(OutstationBehavior[]::new));
        scada = connectToRtu();
        List<String> directResponses = runScript();
        startProxy("");
        assertThat(runScript()).isEqualTo(directResponses).hasSizeGreaterThan(10);
    }

    @ParameterizedTest
    @EnumSource(names = {"RELATIVE_TIMES", "SMALL_FRAGMENTS", "UNSOLICITED_EVENTS"})
    void absentScadaGetsEachEventOnceWithItsTimeAndBeforeTheStaticValues(OutstationBehavior behavior)
            throws IOException {
        startProxy("", behavior);
        toggleFeeder(600, 30);
        runForMs(1_000);
        sendRequest(READ_ALL);
        sendRequest(READ_EVENTS);

        assertThat(scada.inputs).hasSize(603);
        assertThat(scada.listEventValues(1)).isEqualTo(listToggledValues(600));
        assertThat(scada.inputs.get(599).epochMs().orElseThrow()
                        - scada.inputs.getFirst().epochMs().orElseThrow())
                .isCloseTo(599 * 30, Offset.offset(5L));
        assertThat(scada.inputs.subList(600, 603)).noneMatch(InputValue::isEvent);
    }

    @Test
    void readWithALimitLeavesEventsAndIndicatesThem() throws IOException {
        startProxy("");
        toggleFeeder(3, 10);
        assertThat(sendRequest("01 3c02 0702").hasIndication(InternalIndication.CLASS_1_EVENTS))
                .isTrue();
        assertThat(scada.inputs).hasSize(2);
        assertThat(sendRequest("01 040006").hasIndication(InternalIndication.CLASS_1_EVENTS))
                .isFalse();
        assertThat(scada.listEventValues(1)).isEqualTo(listToggledValues(3));
    }

    @Test
    void eachConnectionGetsAllEventsAndUnsolicitedOnesStayEnabled() throws IOException {
        startProxy("");
        sendRequest(ENABLE_UNSOLICITED);
        ScriptedDnp3Master first = scada;
        scada = connectMaster(getLink().activeGateway());
        sendRequest(READ_EVENTS);
        scada.isConfirming = false;
        toggleFeeder(4, 600);
        assertThat(first.listEventValues(1)).isEqualTo(listToggledValues(4));
        assertThat(scada.listEventValues(1)).hasSize(1);

        scada.isConfirming = true;
        runForMs(6_000);
        assertThat(scada.listEventValues(1)).isEqualTo(listToggledValues(4));
    }

    @Test
    void nextOwnerSendsTheUnconfirmedEventsOfEachAddressAndIndicatesARestart() throws IOException {
        pointList = pointList.replace("SPARE,double,10", "SPARE,double,11");
        startProxy("");
        sendRequest(CLEAR_RESTART);
        toggleFeeder(1, 1_000);
        assertThat(sendRequest(READ_EVENTS).hasIndication(InternalIndication.DEVICE_RESTART))
                .isFalse();
        moveSwitch("SPARE", true);
        runForMs(1_000);
        moveSwitch("FEEDER", true);
        runForMs(1_000);
        sendRequest(READ_EVENTS);
        runForMs(100);

        String successor = getStandbyGateway();
        assertThat(connectMaster(successor).isClosed).isTrue();
        gateways.get(getLink().activeGateway()).kill();
        runForMs(4_000);
        scada = connectMaster(successor);
        scada.sendRequest(11, READ_EVENTS);
        runForMs(100);

        assertThat(scada.responses.getLast().hasIndication(InternalIndication.DEVICE_RESTART))
                .isTrue();
        assertThat(scada.listEventValues(0)).containsExactly(CLOSED_VALUE);
        sendRequest(READ_EVENTS);
        assertThat(scada.listEventValues(1))
                .as("only what follows the other address's event is repeated")
                .containsExactly(CLOSED_VALUE);
    }

    @Test
    void indicatesItsOwnOverflowUntilThatIsConfirmed() throws IOException {
        startProxy("");
        sendRequest(READ_ALL);
        runForMs(100);
        scada.close();
        for (int burst = 0; burst < 11; burst++) {
            toggleFeeder(1_000, 0);
            runForMs(600);
        }
        scada = connectMaster(getLink().activeGateway());
        sendRequest(READ_ALL);

        assertThat(scada.responses.getFirst().hasIndication(InternalIndication.EVENT_BUFFER_OVERFLOW))
                .isTrue();
        assertThat(scada.listEventValues(1)).hasSize(10_000);
        assertThat(sendRequest(READ_EVENTS).hasIndication(InternalIndication.EVENT_BUFFER_OVERFLOW))
                .isFalse();
    }

    @Test
    void scadaSetsTheClock() throws IOException {
        startProxy("", OutstationBehavior.UNSET_CLOCK);
        assertThat(sendRequest(READ_ALL).hasIndication(InternalIndication.NEED_TIME))
                .isTrue();
        assertThat(sendRequest("02 3201 0701 010203040506").hasIndication(InternalIndication.NEED_TIME))
                .isFalse();
    }

    @Test
    void onlyTheOwnerAdmitsTheScadaUntilThereIsNoLeader() throws IOException {
        startProxy("");
        String standby = getStandbyGateway();
        assertThat(connectMaster(standby).isClosed).isTrue();
        assertThat(connectMaster(standby).wasRefused())
                .as("a master may fail over only after a failed attempt")
                .isTrue();
        runForMs(10_000);
        gateways.get(getLink().activeGateway()).kill();
        group.getReplicas().forEach(replica -> replica.getProcess().pause());
        runForMs(5_000);
        scada = connectMaster(standby);
        sendRequest(READ_ALL);
        assertThat(scada.inputs).hasSize(3);
    }

    @Test
    void scadaThatReadsWithoutAPauseKeepsTheStationFresh() throws IOException {
        startProxy("", OutstationBehavior.UNLISTED_POINTS);
        long endNs = world.getTimeNs() + SECONDS.toNanos(5);
        while (world.getTimeNs() < endNs) {
            assertThat(sendRequest("01 030006")).isNotNull();
            assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        }
    }

    /** Each event has its own time. None may be lost silently, and no connection may get them out of order. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void eachEventReachesTheScadaOrTheJournalUnderRandomFaults(long seed) throws IOException {
        Random random = new Random(seed + Long.getLong("fuzz.seed", 0));
        startProxy("");
        Set<Long> eventTimes = new HashSet<>();
        scada.close();
        int eventCount = 0;
        for (int step = 0; step < 600; step++) {
            if (step < 400) {
                moveSwitch("FEEDER", eventCount++ % 2 == 1);
            }
            if (step < 400 && step % 40 == 0) {
                injectFault(random);
            }
            if (scada.isClosed) {
                scada = connectRecordingMaster(random.nextBoolean() ? "g1" : "g2", eventTimes);
            }
            if (scada.isOpen() && step % 5 == 0) {
                scada.sendRequest(
                        ScriptedDnp3Master.OUTSTATION_ADDRESS, random.nextBoolean() ? READ_ALL : ENABLE_UNSOLICITED);
            }
            runForMs(100);
        }

        for (String frame : listMissedEvents()) {
            var response = new ApplicationFragment(
                    0, FunctionCode.RESPONSE, 0, ScriptedDnp3Master.parseHex(frame.substring(4)));
            InputCodec.decodeInputs(ObjectCodec.decodeBlocks(response))
                    .forEach(input -> eventTimes.add(input.epochMs().orElseThrow()));
        }
        assertThat(eventTimes).hasSize(eventCount);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(orderViolations).isEmpty();
    }

    private ScriptedDnp3Master connectRecordingMaster(String gateway, Set<Long> eventTimes) {
        ScriptedDnp3Master master = connectMaster(gateway);
        NavigableSet<Long> ownTimes = new TreeSet<>();
        master.inputListener = input -> input.epochMs().ifPresent(epochMs -> {
            eventTimes.add(epochMs);
            if (ownTimes.add(epochMs) && epochMs < ownTimes.getLast()) {
                orderViolations.add(input);
            }
        });
        return master;
    }

    private void injectFault(Random random) {
        String gateway = random.nextInt(4) > 0 && getLink().activeGateway() != null
                ? getLink().activeGateway()
                : "g1";
        SimulatedProcess process = gateways.get(gateway);
        long durationNs = MILLISECONDS.toNanos(500 + random.nextInt(3_000));
        switch (random.nextInt(5)) {
            case 0 -> {
                process.kill();
                disksByGateway.get(gateway).crash();
                world.schedule(durationNs, () -> startGateway(gateway));
            }
            case 1 -> {
                process.pause();
                world.schedule(durationNs, process::resume);
            }
            case 2 -> {
                group.getReplicas().forEach(replica -> world.partition(gateway, replica.getId()));
                world.schedule(durationNs, world::heal);
            }
            case 3 -> {
                // The SCADA is absent, and only the gateway's disk has the events that the RTU has deleted.
                world.partition(gateway, "scada");
                group.getReplicas().forEach(replica -> world.partition(gateway, replica.getId()));
                world.schedule(durationNs, () -> {
                    process.kill();
                    disksByGateway.get(gateway).crash();
                    world.heal();
                    startGateway(gateway);
                });
            }
            default -> {
                group.getReplicas().forEach(SimulatedReplica::cutPower);
                world.schedule(durationNs, () -> group.getReplicas().forEach(SimulatedReplica::start));
            }
        }
    }

    /** Returns the indications and objects of each response, without the boundaries of its fragments. */
    private List<String> runScript() {
        sendRequest(CLEAR_RESTART);
        sendRequest(READ_ALL);
        List<String> responses = new ArrayList<>();
        for (String request : List.of(
                READ_ALL,
                "trip",
                "01 0302 000101",
                READ_EVENTS,
                READ_EVENTS,
                "01 140006",
                "17",
                "07 140006",
                SELECT + RAISE_TAP,
                OPERATE + RAISE_TAP,
                OPERATE + RAISE_TAP,
                DIRECT_OPERATE + SETPOINT,
                "trip",
                READ_ALL,
                ENABLE_UNSOLICITED,
                "trip")) {
            if (request.equals("trip")) {
                scada.responses.clear();
                toggleFeeder(2, 1_000);
            } else {
                sendRequest(request);
            }
            for (ApplicationFragment response : scada.responses) {
                String header = request + ": " + response.function() + " " + describeIndications(response);
                for (ObjectBlock block : ObjectCodec.decodeBlocks(response)) {
                    block.objects()
                            .forEach(object -> responses.add(header + " "
                                    + List.of(
                                            block.variation(),
                                            block.qualifier(),
                                            object.index(),
                                            HexFormat.of().formatHex(object.bytes()))));
                }
                if (response.hasFlag(ApplicationFragment.FINAL)) {
                    responses.add(header);
                }
            }
        }
        return responses;
    }

    /** The proxy indicates all classes for any event. */
    private static String describeIndications(ApplicationFragment response) {
        return "%04x".formatted(response.indications() & ~(ReadRequest.getClassMask(2) | ReadRequest.getClassMask(3)));
    }

    private void toggleFeeder(int count, long intervalMs) {
        for (int index = 0; index < count; index++) {
            moveSwitch("FEEDER", index % 2 == 1);
            runForMs(intervalMs);
        }
    }

    private static List<Integer> listToggledValues(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> index % 2 == 0 ? OPEN_VALUE : CLOSED_VALUE)
                .toList();
    }
}
