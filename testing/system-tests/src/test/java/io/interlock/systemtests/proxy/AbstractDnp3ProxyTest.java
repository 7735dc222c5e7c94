package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.gateway.dnp3.Dnp3SessionFactory;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.dnp3.Dnp3StationDriver;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.PointCatalog;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.StationHost;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A DNP3 SCADA behind the proxy, and the simulator's RTU behind a tap that records the gateways' requests. SPARE, FEEDER and EARTH have
 * the indexes 0, 1 and 2. A control reads: group and variation, qualifier and count, index, code, count, on time, off time, status.
 */
abstract class AbstractDnp3ProxyTest extends AbstractOutstationTest {
    static final String SELECT = "03";
    static final String OPERATE = "04";
    static final String DIRECT_OPERATE = "05";
    static final String CLOSE_SPARE = "0c01 1701 00 41 01 64000000 00000000 00";
    static final String TRIP_SPARE = "0c01 1701 00 81 01 64000000 00000000 00";
    static final String TRIP_FEEDER = "0c01 1701 01 81 01 64000000 00000000 00";
    static final String CLOSE_EARTH = "0c01 1701 02 41 01 64000000 00000000 00";
    static final String RAISE_TAP = "0c01 1701 14 01 01 64000000 00000000 00";
    static final String SETPOINT = "2902 1701 00 3412 00";
    static final String READ_EVENTS = "01 3c0206 3c0306 3c0406";
    static final String READ_ALL = READ_EVENTS + "3c0106";
    static final String ENABLE_UNSOLICITED = "14 3c0206 3c0306 3c0406";
    static final String CLEAR_RESTART = "02 5001 000707 00";
    static final int OPEN_VALUE = 1;
    static final int CLOSED_VALUE = 2;

    private static final String FIELD_ADDRESS = "field:20000";
    private static final Identity STATION = new Identity(Identity.Role.STATION, "A");

    final SimulatedProcess scadaProcess = world.startProcess("scada");
    final List<FieldEvent> fieldEvents = new ArrayList<>();

    /** Without confirmations. */
    final List<ApplicationFragment> rtuRequests = new ArrayList<>();

    int rtuConnectionCount;
    Field field;
    ScriptedDnp3Master scada;

    AbstractDnp3ProxyTest() {
        usesDnp3 = true;
        pointList = """
                station,point,type,outstation_address,address,command_address,command_type
                A,SPARE,double,10,0,0,
                A,FEEDER,double,10,1,1,
                A,EARTH,double,10,2,2,
                A,tap changer,pass_through,10,,20,relay
                A,setpoint,pass_through,10,,0,setpoint
                """;
    }

    void startRtu(OutstationBehavior... behaviors) throws IOException {
        Path file = Files.writeString(directory.resolve("rtu.csv"), pointList);
        SimulatedProcess process = world.startProcess("field");
        var environment = new SimulatorEnvironment(
                process,
                process.createNetwork(SimulatorEnvironment.IDENTITY),
                "field:1",
                world.createRandom(),
                fieldEvents::add);
        field = new Field(
                environment,
                new PointCatalog(SingleMasterOutstation.createNetwork().buildDefinition()),
                IntBuffer.allocate(3),
                false);
        StationHost.start(
                environment,
                List.of("A"),
                station -> new Dnp3StationDriver(
                        station,
                        process.createNetwork(STATION),
                        FIELD_ADDRESS,
                        Dnp3PointList.readFile(file).getStation("A"),
                        Set.of(behaviors),
                        () -> Instant.parse("2027-01-01T00:00:00Z").plusNanos(world.getTimeNs())));
        rtuProcess.createNetwork(STATION).listen(rtuProcess, DNP3_ADDRESS, Dnp3SessionFactory.FRAMING, Tap::new);
        runForMs(100);
    }

    void startProxy(String furtherSettings, OutstationBehavior... behaviors) throws IOException {
        if (field == null) {
            startRtu(behaviors);
        }
        startGateways("'proxyAddress': 'GATEWAY:20000'" + furtherSettings);
        scada = connectMaster(getLink().activeGateway());
    }

    ScriptedDnp3Master connectMaster(String gateway) {
        return dialAddress(
                gateway + ":20000",
                new Identity(Identity.Role.SCADA, proxyUser),
                new Identity(Identity.Role.GATEWAY, gateway));
    }

    ScriptedDnp3Master connectToRtu() {
        return dialAddress(FIELD_ADDRESS, new Identity(Identity.Role.GATEWAY, "g1"), STATION);
    }

    /** Returns the last fragment that answers {@code request} within 3 s, or null. */
    ApplicationFragment sendRequest(String request) {
        scada.responses.clear();
        scada.sendRequest(ScriptedDnp3Master.OUTSTATION_ADDRESS, request);
        Predicate<ApplicationFragment> isFinal = response ->
                response.hasFlag(ApplicationFragment.FINAL) && !response.hasFlag(ApplicationFragment.UNSOLICITED);
        world.runUntil(() -> scada.responses.stream().anyMatch(isFinal), SECONDS.toNanos(3));
        return scada.responses.stream().filter(isFinal).findFirst().orElse(null);
    }

    /** Returns the status of the last object, and checks that the response repeats the rest. */
    int sendControl(String function, String objects) {
        byte[] response = sendRequest(function + objects).objects();
        assertThat(Arrays.copyOf(response, response.length - 1))
                .isEqualTo(Arrays.copyOf(ScriptedDnp3Master.parseHex(objects), response.length - 1));
        return response[response.length - 1];
    }

    void operateSwitch(String control) {
        assertThat(sendControl(SELECT, control)).isEqualTo(RelayControl.SUCCESS);
        assertThat(sendControl(OPERATE, control)).isEqualTo(RelayControl.SUCCESS);
        runForMs(1_000);
    }

    /** Returns the requests that the RTU got, apart from reads and the gateway's start. */
    List<String> listRtuCommands() {
        return rtuRequests.stream()
                .filter(request -> request.function() != FunctionCode.READ
                        && request.function() != FunctionCode.DISABLE_UNSOLICITED)
                .map(request ->
                        HexFormat.of().formatHex(request.encodeFragment()).substring(2))
                .filter(request -> !request.equals(removeSpaces(CLEAR_RESTART)))
                .toList();
    }

    void moveSwitch(String device, boolean isClosed) {
        var unused = field.updateDevice(
                device,
                new ControlMessages.DeviceUpdate(
                        isClosed ? ControlMessages.Indication.CLOSED : ControlMessages.Indication.OPEN, null, null));
    }

    static String removeSpaces(String hex) {
        return hex.replace(" ", "");
    }

    private ScriptedDnp3Master dialAddress(String address, Identity identity, Identity peer) {
        ScriptedDnp3Master master = new ScriptedDnp3Master();
        scadaProcess.createNetwork(identity).connect(scadaProcess, address, peer, Dnp3SessionFactory.FRAMING, master);
        runForMs(50);
        return master;
    }

    /** Forwards one gateway's connection to the RTU. */
    private final class Tap implements ConnectionHandler {
        private final DataLinkCodec codec = new DataLinkCodec();
        private final FragmentChannel channel = FragmentChannel.createOutstationEnd(1, 0, bytes -> {});
        private final List<byte[]> unsentChunks = new ArrayList<>();
        private Connection rtuConnection;
        private boolean isClosed;

        @Override
        public void onOpen(Connection gatewayConnection) {
            rtuConnectionCount++;
            rtuProcess
                    .createNetwork(gatewayConnection.getPeer())
                    .connect(rtuProcess, FIELD_ADDRESS, STATION, Dnp3SessionFactory.FRAMING, new ConnectionHandler() {
                        @Override
                        public void onOpen(Connection connection) {
                            rtuConnection = connection;
                            unsentChunks.forEach(connection::send);
                            if (isClosed) {
                                connection.close("the gateway has closed");
                            }
                        }

                        @Override
                        public void onFrame(byte[] payload) {
                            gatewayConnection.send(payload);
                        }

                        @Override
                        public void onClose(String reason) {
                            gatewayConnection.close(reason);
                        }
                    });
        }

        @Override
        public void onFrame(byte[] payload) {
            codec.decodeBytes(payload, frame -> {
                assertThat(frame.isBroadcast()).isFalse();
                byte[] bytes = channel.receiveFrame(frame);
                if (bytes != null && bytes[1] != FunctionCode.CONFIRM) {
                    rtuRequests.add(ApplicationFragment.decodeFragment(bytes));
                }
            });
            if (rtuConnection == null) {
                unsentChunks.add(payload);
            } else {
                rtuConnection.send(payload);
            }
        }

        @Override
        public void onClose(String reason) {
            isClosed = true;
            if (rtuConnection != null) {
                rtuConnection.close(reason);
            }
        }
    }
}
