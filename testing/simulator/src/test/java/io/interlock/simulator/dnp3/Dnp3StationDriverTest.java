package io.interlock.simulator.dnp3;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.dnp3.master.MasterAssociation;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.StationHost;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.nio.IntBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A station with two closed breakers, and this class as its master. */
class Dnp3StationDriverTest {
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
    private static final Identity STATION = new Identity(Identity.Role.STATION, "A");
    private static final RelayControl TRIP =
            new RelayControl(0, RelayControl.TRIP | RelayControl.PULSE_ON, 1, 100, 0, 0);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("field");
    private final List<FieldEvent> fieldEvents = new ArrayList<>();
    private Dnp3StationDriver driver;

    @ParameterizedTest
    @EnumSource(
            names = {
                "EXCLUSIVE_QUEUE", "SMALL_FRAGMENTS", "UNUSUAL_QUALIFIERS", "CONFIRMED_RESPONSES", "CONFIRMED_LINK",
                "RELATIVE_TIMES", "UNSOLICITED_EVENTS", "QUEUE_PER_CONNECTION", "SHARED_QUEUE", "UNLISTED_POINTS"
            })
    void reportsTheEventsOfAnOperationOnce(OutstationBehavior behavior) {
        Master master = startStation(behavior);
        assertThat(master.sendControl(FunctionCode.SELECT)).isEqualTo(RelayControl.SUCCESS);
        assertThat(master.sendControl(FunctionCode.OPERATE)).isEqualTo(RelayControl.SUCCESS);
        master.sendRequest(MasterRequest.INTEGRITY_POLL);
        master.sendRequest(MasterRequest.INTEGRITY_POLL);

        assertThat(master.inputs)
                .filteredOn(input -> input.index() == 0)
                .extracting(
                        InputValue::isEvent,
                        InputValue::value,
                        input -> input.epochMs().orElse(0))
                .containsExactly(
                        tuple(true, 0.0, NOW.toEpochMilli()),
                        tuple(true, 1.0, NOW.toEpochMilli()),
                        tuple(false, 1.0, 0L),
                        tuple(false, 1.0, 0L));
    }

    @Test
    void operatesOnlyDirectlyAfterTheSelectAndWithinItsTimeout() {
        Master master = startStation();
        assertThat(master.sendControl(FunctionCode.OPERATE)).isEqualTo(RelayControl.NO_SELECT);
        master.sendControl(FunctionCode.SELECT);
        master.sendRequest(MasterRequest.INTEGRITY_POLL);
        assertThat(master.sendControl(FunctionCode.OPERATE)).isEqualTo(RelayControl.NO_SELECT);
        master.sendControl(FunctionCode.SELECT);
        runForMs(2000);
        assertThat(master.sendControl(FunctionCode.OPERATE)).isEqualTo(RelayControl.TIMEOUT);
        assertThat(fieldEvents).noneMatch(FieldEvent.CommandStarted.class::isInstance);

        assertThat(master.sendControl(FunctionCode.DIRECT_OPERATE)).isEqualTo(RelayControl.SUCCESS);
        assertThat(fieldEvents).anyMatch(FieldEvent.CommandExecuted.class::isInstance);
    }

    @Test
    void repeatsUnconfirmedEventsForTheNextMasterAndEvictsTheFirst() {
        Master first = startStation();
        first.sendControl(FunctionCode.DIRECT_OPERATE);
        first.isConfirming = false;
        first.sendRequest(MasterRequest.INTEGRITY_POLL);
        Master second = new Master();
        second.channel.requestLinkStatus();
        runForMs(200);
        assertThat(first.isClosed).isFalse();

        second.sendRequest(MasterRequest.INTEGRITY_POLL);
        assertThat(first.isClosed).isTrue();
        assertThat(second.inputs)
                .isEqualTo(first.inputs)
                .filteredOn(InputValue::isEvent)
                .hasSize(2);
    }

    @Test
    void indicatesAnOverflowUntilItIsConfirmed() {
        Master master = startStation();
        for (int count = 0; count < 2500; count++) {
            driver.queueUpdate(0, SWITCH_STATE_CLOSED_VALUE);
        }
        driver.flushUpdates();
        master.sendRequest(MasterRequest.INTEGRITY_POLL);

        assertThat(master.inputs).filteredOn(InputValue::isEvent).hasSize(2000);
        assertThat(master.responses).hasSize(9).allMatch(response -> response.encodeFragment().length <= 2048);
        assertThat(master.responses)
                .filteredOn(response -> response.hasIndication(InternalIndication.EVENT_BUFFER_OVERFLOW))
                .containsExactly(master.responses.getFirst());
    }

    @Test
    void indicatesARestartAndAnUnsetClockUntilTheyAreWritten() {
        Master master = startStation(OutstationBehavior.UNSET_CLOCK);
        master.sendRequest(MasterRequest.CLEAR_RESTART);
        master.sendRequest(MasterRequest.createTimeWrite(NOW.toEpochMilli()));
        assertThat(master.responses)
                .extracting(ApplicationFragment::indications)
                .containsExactly(InternalIndication.NEED_TIME.getMask(), 0);
    }

    /** Returns a master that has read the station once. */
    private Master startStation(OutstationBehavior... behaviors) {
        ModelDefinition model = new TestNetworkBuilder()
                .addBreaker("Q0", "bus", "bay", Position.CLOSED)
                .addBreaker("Q1", "bus", "bay2", Position.CLOSED)
                .buildDefinition();
        var environment = new SimulatorEnvironment(
                process,
                process.createNetwork(SimulatorEnvironment.IDENTITY),
                "field:1",
                world.createRandom(),
                fieldEvents::add);
        Field unused = new Field(environment, new PointCatalog(model), IntBuffer.allocate(2), false);
        List<Dnp3Point> points = Dnp3PointList.generate(model).getStation("A");
        StationHost.start(
                environment,
                List.of("A"),
                station -> driver = new Dnp3StationDriver(
                        station, process.createNetwork(STATION), "field:20000", points, Set.of(behaviors), () -> NOW));
        runForMs(100);
        Master master = new Master();
        master.sendRequest(MasterRequest.INTEGRITY_POLL);
        assertThat(master.responses)
                .hasSizeGreaterThan(1)
                .allMatch(response -> response.hasIndication(InternalIndication.DEVICE_RESTART));
        master.responses.clear();
        master.inputs.clear();
        return master;
    }

    private void runForMs(long durationMs) {
        world.runFor(MILLISECONDS.toNanos(durationMs));
    }

    private final class Master implements ConnectionHandler {
        final List<ApplicationFragment> responses = new ArrayList<>();
        final List<InputValue> inputs = new ArrayList<>();
        final DataLinkCodec codec = new DataLinkCodec();
        FragmentChannel channel;
        MasterAssociation association;
        boolean isConfirming = true;
        boolean isClosed;

        Master() {
            process.createNetwork(new Identity(Identity.Role.GATEWAY, "g1"))
                    .connect(process, "field:20000", STATION, Framing.ofRawStream(4096), this);
            runForMs(100);
        }

        @Override
        public void onOpen(Connection connection) {
            channel = FragmentChannel.createMasterEnd(1, Dnp3PointList.GENERATED_OUTSTATION_ADDRESS, connection::send);
            association = new MasterAssociation(0, channel::sendFragment);
        }

        @Override
        public void onFrame(byte[] payload) {
            codec.decodeBytes(payload, frame -> {
                byte[] bytes = channel.receiveFrame(frame);
                if (bytes != null) {
                    responses.add(ApplicationFragment.decodeFragment(bytes));
                    assertThat(association.receiveFragment(responses.getLast()))
                            .isNotEqualTo(MasterAssociation.Match.UNEXPECTED);
                    inputs.addAll(InputCodec.decodeInputs(ObjectCodec.decodeBlocks(responses.getLast())));
                    association.confirmThrough(isConfirming ? association.getReceivedCount() : 0);
                }
            });
        }

        @Override
        public void onClose(String reason) {
            isClosed = true;
        }

        void sendRequest(MasterRequest request) {
            association.sendRequest(request);
            runForMs(300);
        }

        int sendControl(int function) {
            int responseIndex = responses.size();
            sendRequest(MasterRequest.createControl(function, TRIP));
            return RelayControl.decodeOnlyControl(ObjectCodec.decodeBlocks(responses.get(responseIndex)))
                    .status();
        }
    }
}
