package io.interlock.simulator.iec104;

import static io.interlock.iec104.asdu.InformationObject.DOUBLE_OFF;
import static io.interlock.iec104.asdu.InformationObject.DOUBLE_ON;
import static io.interlock.iec104.asdu.InformationObject.SELECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.station.StationHost;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.nio.IntBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A station with one closed breaker, and this class as its controlling station. */
class Iec104StationDriverTest implements ConnectionHandler {
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("field");
    private final List<FieldEvent> events = new ArrayList<>();
    private final List<Asdu> received = new ArrayList<>();
    private Iec104StationDriver driver;
    private Connection connection;
    private LinkLayer link;

    @BeforeEach
    void connectStation() {
        ModelDefinition model = new TestNetworkBuilder()
                .addBreaker("Q0", "bus", "bay", Position.CLOSED)
                .buildDefinition();
        var environment = new SimulatorEnvironment(
                process,
                process.createNetwork(SimulatorEnvironment.IDENTITY),
                "field:1",
                world.createRandom(),
                events::add);
        Field unused = new Field(environment, new PointCatalog(model), IntBuffer.allocate(1), false);
        Identity identity = new Identity(Identity.Role.STATION, "A");
        var addresses = PointListGenerator.generatePointList(model).getStation("A");
        PointListGenerator.addOverflowPoint(addresses);
        StationHost.start(
                environment,
                List.of("A"),
                station -> driver = new Iec104StationDriver(
                        station, process.createNetwork(identity), "field:2404", addresses, Set.of(), () -> NOW));
        runForMs(100);
        process.createNetwork(new Identity(Identity.Role.GATEWAY, "g1"))
                .connect(process, "field:2404", identity, LinkLayer.FRAMING, this);
        runForMs(100);
        assertThat(received).extracting(Asdu::type).containsExactly(AsduType.M_SP_TB_1);
        received.clear();
    }

    @Test
    void letsAReplyOvertakeOlderEventsAndSignalsDroppedEventsOnce() {
        connection.setReading(false);
        for (int count = 0; count < 500; count++) {
            driver.queueUpdate(0, DOUBLE_ON);
            driver.flushUpdates();
        }
        sendOpen(SELECT, NOW);
        sendOpen(0, NOW);
        sendRequest(Asdu.createInterrogation(1, Asdu.GENERAL_INTERROGATION));
        connection.setReading(true);
        runForMs(100);
        List<Asdu> fromReply = received.stream()
                .dropWhile(asdu -> asdu.cause() != Cause.INTERROGATED)
                .filter(asdu -> asdu.type() != AsduType.C_IC_NA_1)
                .toList();
        assertThat(fromReply)
                .flatMap(Asdu::objects)
                .extracting(InformationObject::value)
                .startsWith(DOUBLE_OFF, DOUBLE_ON)
                .endsWith(DOUBLE_OFF);
        assertThat(received).hasSizeLessThan(200);
        assertThat(received.stream().takeWhile(asdu -> asdu.cause() != Cause.INTERROGATED))
                .filteredOn(asdu -> asdu.type() == AsduType.M_SP_TB_1)
                .hasSize(1);
        assertThat(world.getFrameErrors()).isEmpty();
    }

    @Test
    void executesOnlyWithinTheSelectTimeout() {
        sendOpen(0, NOW);
        sendOpen(SELECT, NOW);
        runForMs(2000);
        sendOpen(0, NOW);
        assertThat(received).extracting(Asdu::isNegative).containsExactly(true, false, true);
        assertThat(events).noneMatch(FieldEvent.CommandStarted.class::isInstance);
        sendOpen(SELECT, NOW);
        sendOpen(0, NOW);
        assertThat(received.getLast().cause()).isEqualTo(Cause.ACTIVATION_TERMINATION);
        assertThat(events).anyMatch(FieldEvent.CommandExecuted.class::isInstance);
    }

    @Test
    void discardsACommandWithAnOldTimeTagWithoutAReply() {
        sendOpen(SELECT, NOW);
        sendOpen(0, NOW.minusSeconds(6));
        assertThat(received).hasSize(1);
        assertThat(events).noneMatch(FieldEvent.CommandStarted.class::isInstance);
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        link = new LinkLayer(LinkLayer.Role.CONTROLLING, LinkParameters.DEFAULT, connection::send, 0);
        link.startTransfer(0);
    }

    @Override
    public void onFrame(byte[] payload) {
        byte[] asdu = link.receiveFrame(payload, 0);
        if (asdu != null) {
            received.add(AsduCodec.decodeAsdu(asdu));
        }
    }

    @Override
    public void onClose(String reason) {
        throw new AssertionError(reason);
    }

    private void sendOpen(int selectBit, Instant time) {
        var object =
                new InformationObject(100_001, selectBit | DOUBLE_OFF, 0, TimeTag.encodeInstant(time, ZoneOffset.UTC));
        sendRequest(Asdu.of(AsduType.C_DC_TA_1, Cause.ACTIVATION, 1, List.of(object)));
    }

    private void sendRequest(Asdu request) {
        link.sendAsdu(AsduCodec.encodeAsdu(request), 0);
        runForMs(200);
    }

    private void runForMs(long durationMs) {
        world.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
