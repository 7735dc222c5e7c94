package io.interlock.gateway;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** A scripted IEC 104 station A with the addresses of {@link #POINT_LIST}. */
final class FakeOutstation implements ConnectionHandler {
    static final int COMMON_ADDRESS = 5;
    static final Map<String, Object> PROFILE = Map.of("eventQueue", "exclusive", "maxCacheAgeMs", 0);
    static final String POINT_LIST = """
            station,point,type,common_address,address,kv_per_unit,command_address,synchronize_address,command_type
            A,A.Q0,double,5,1,,101,201,
            A,A.Q1,single_inverted,5,2,,102,,single
            A,A.VT,float,5,3,1,,,
            A,buffer,overflow,5,9,,,,
            """;

    final Map<Integer, Asdu> repliesByAddress = new TreeMap<>();
    final List<Asdu> commands = new ArrayList<>();
    Consumer<Asdu> interrogationHandler = this::answerInterrogation;
    Consumer<Asdu> commandHandler = this::confirmRequest;
    Runnable startHandler = () -> {};
    int connectionCount;
    long lagMs;
    int sentCount;

    /** The latest receive sequence number of the gateway. */
    int acknowledgedCount;

    /** Returns the further delay of each sent frame. */
    ToLongFunction<byte[]> transmissionDelayNs = frame -> 0;

    private final SimulatedProcess process;
    private Connection connection;
    private LinkLayer link;

    FakeOutstation(SimulatedProcess process) {
        this.process = process;
        setReply(AsduType.M_DP_NA_1, 1, InformationObject.DOUBLE_OFF, 0);
        setReply(AsduType.M_SP_NA_1, 2, 1, 0);
        setReply(AsduType.M_ME_NC_1, 3, Float.floatToIntBits(132), 0);
        process.createNetwork(new Identity(Identity.Role.STATION, "A"))
                .listen(process, "A:2404", LinkLayer.FRAMING, () -> this);
    }

    static Asdu createReading(AsduType type, int cause, int address, int value, int quality) {
        return Asdu.of(type, cause, COMMON_ADDRESS, List.of(new InformationObject(address, value, quality, 0)));
    }

    void setReply(AsduType type, int address, int value, int quality) {
        repliesByAddress.put(address, createReading(type, Cause.INTERROGATED, address, value, quality));
    }

    void sendEvent(AsduType type, int address, int value) {
        sendAsdu(createReading(type, Cause.SPONTANEOUS, address, value, 0));
    }

    void sendAsdu(Asdu asdu) {
        sendEncodedAsdu(AsduCodec.encodeAsdu(asdu));
    }

    /** Sends {@code asdu} after {@code delayMs}, unless the current connection has closed by then. */
    void sendAsduLater(Asdu asdu, long delayMs) {
        LinkLayer target = link;
        process.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), () -> {
            if (target.equals(link)) {
                sendAsdu(asdu);
            }
        });
    }

    void sendEncodedAsdu(byte[] asdu) {
        sentCount++;
        link.sendAsdu(asdu, process.getMonotonicTimeNs());
    }

    boolean isWindowOpen() {
        return link.isWindowOpen();
    }

    void closeConnection() {
        connection.close("the test closes it");
    }

    boolean isStarted() {
        return link != null && link.isStarted();
    }

    void sendFrame(byte[] frame) {
        Connection target = connection;
        process.schedule(
                TimeUnit.MILLISECONDS.toNanos(lagMs) + transmissionDelayNs.applyAsLong(frame),
                () -> target.send(frame));
    }

    void confirmRequest(Asdu request) {
        sendAsdu(request.createReply(request.cause() + 1, false));
    }

    void answerInterrogation(Asdu request) {
        confirmRequest(request);
        repliesByAddress.values().forEach(this::sendAsdu);
        sendAsdu(request.createReply(Cause.ACTIVATION_TERMINATION, false));
    }

    List<Asdu> getExecutes() {
        return commands.stream()
                .filter(command -> !command.objects().getFirst().isSelect())
                .toList();
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        connectionCount++;
        link = new LinkLayer(
                LinkLayer.Role.CONTROLLED, LinkParameters.DEFAULT, this::sendFrame, process.getMonotonicTimeNs());
    }

    @Override
    public void onFrame(byte[] payload) {
        if ((payload[0] & 3) != 3) {
            acknowledgedCount = (Byte.toUnsignedInt(payload[2]) | Byte.toUnsignedInt(payload[3]) << Byte.SIZE) >> 1;
        }
        byte[] asduBytes = link.receiveFrame(payload, process.getMonotonicTimeNs());
        if (LinkLayer.isStartRequest(payload)) {
            startHandler.run();
        }
        if (asduBytes == null) {
            return;
        }
        Asdu request = AsduCodec.decodeAsdu(asduBytes);
        if (request.type() == AsduType.C_IC_NA_1) {
            interrogationHandler.accept(request);
        } else {
            commands.add(request);
            commandHandler.accept(request);
        }
    }

    @Override
    public void onClose(String reason) {
        link = null;
    }
}
