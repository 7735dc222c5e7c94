package io.interlock.gateway;

import static io.interlock.dnp3.application.ApplicationFragment.FINAL;
import static io.interlock.dnp3.application.ApplicationFragment.FIRST;
import static io.interlock.dnp3.application.ApplicationFragment.NEEDS_CONFIRMATION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.gateway.dnp3.Dnp3SessionFactory;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A scripted DNP3 station A with the indexes of {@link #POINT_LIST}. It shares no code with the outstation role. */
final class FakeDnp3Outstation implements ConnectionHandler {
    static final int ADDRESS = 10;
    static final String POINT_LIST = """
station,point,type,outstation_address,address,kv_per_unit,command_address,synchronize_address,command_type,open_command_address
A,A.Q0,double,10,0,,0,300,,
A,A.Q1,single_inverted,10,0,,1,,pulse,2
A,A.VT,analog,10,0,1,,,,
""";

    /** The static blocks by group. */
    final Map<Integer, ObjectBlock> image = new TreeMap<>();

    final List<ObjectBlock> events = new ArrayList<>();

    /** Without confirmations. */
    final List<ApplicationFragment> requests = new ArrayList<>();

    final List<ApplicationFragment> confirmations = new ArrayList<>();
    final List<RelayControl> operations = new ArrayList<>();

    /** The bytes of both directions, as {@link PacketCapture} takes them. */
    final List<String> captureLines = new ArrayList<>();

    final Set<Integer> silentAddresses = new HashSet<>();
    Predicate<ApplicationFragment> isIgnored = request -> false;
    int selectStatus;
    int operateStatus;
    int indications;
    int maxEventsPerResponse = Integer.MAX_VALUE;
    boolean clearsRestart = true;
    int connectionCount;
    int maxOutstandingCount;
    long lagMs;

    /** The byte of the next frame that noise inverts, or null. */
    Integer corruptedByteIndex;

    private final SimulatedProcess process;
    private final Map<Integer, FragmentChannel> channelsByAddress = new HashMap<>();
    private Connection connection;
    private DataLinkCodec codec;
    private ApplicationFragment previousRequest;
    private int address = ADDRESS;
    private int unconfirmedEventCount;
    private int outstandingCount;
    private Runnable nextFragmentSender;

    FakeDnp3Outstation(SimulatedProcess process) {
        this.process = process;
        setPosition(false, InputValue.ONLINE);
        setStatic(1, 2, 0x81);
        image.put(30, createBlock(30, 2, ObjectQualifier.RANGE_8, InputValue.ONLINE, 132, 0));
        process.createNetwork(new Identity(Identity.Role.STATION, "A"))
                .listen(process, "A:20000", Dnp3SessionFactory.FRAMING, () -> this);
    }

    /** Returns one object with the index 0. */
    static ObjectBlock createBlock(int group, int variation, ObjectQualifier qualifier, int... octets) {
        byte[] bytes = new byte[octets.length];
        IntStream.range(0, octets.length).forEach(index -> bytes[index] = (byte) octets[index]);
        return ObjectBlock.ofObjects(
                new ObjectVariation(group, variation), qualifier, List.of(new ObjectBlock.EncodedObject(0, bytes)));
    }

    static ObjectBlock createEvent(boolean isClosed) {
        return createBlock(4, 1, ObjectQualifier.INDEXED_16, (isClosed ? 0x80 : 0x40) | InputValue.ONLINE);
    }

    void setStatic(int group, int variation, int... octets) {
        image.put(group, createBlock(group, variation, ObjectQualifier.RANGE_8, octets));
    }

    void setPosition(boolean isClosed, int flags) {
        setStatic(3, 2, (isClosed ? 0x80 : 0x40) | flags);
    }

    void moveSwitch(boolean isClosed) {
        setPosition(isClosed, InputValue.ONLINE);
        events.add(createEvent(isClosed));
    }

    void setIndication(InternalIndication indication) {
        indications |= indication.getMask();
    }

    List<Integer> listFunctions() {
        return requests.stream().map(ApplicationFragment::function).toList();
    }

    void closeConnection() {
        connection.close("the test closes it");
    }

    void sendFragment(int control, int function, int extraIndications, List<ObjectBlock> blocks) {
        boolean hasQueuedEvents = events.size() > unconfirmedEventCount;
        int allIndications =
                indications | extraIndications | (hasQueuedEvents ? InternalIndication.CLASS_1_EVENTS.getMask() : 0);
        channelsByAddress
                .get(address)
                .sendFragment(new ApplicationFragment(
                                control, function, allIndications, ObjectCodec.encodeBlocks(function, blocks))
                        .encodeFragment());
    }

    void sendBytes(byte[] bytes) {
        Connection target = connection;
        if (corruptedByteIndex != null) {
            bytes[corruptedByteIndex] = (byte) ~bytes[corruptedByteIndex];
            corruptedByteIndex = null;
        }
        captureLines.add("I 0000 " + HexFormat.ofDelimiter(" ").formatHex(bytes));
        maxOutstandingCount = Math.max(maxOutstandingCount, ++outstandingCount);
        process.schedule(MILLISECONDS.toNanos(lagMs), () -> {
            outstandingCount--;
            target.send(bytes);
        });
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        connectionCount++;
        codec = new DataLinkCodec();
        channelsByAddress.clear();
    }

    @Override
    public void onFrame(byte[] payload) {
        captureLines.add("O 0000 " + HexFormat.ofDelimiter(" ").formatHex(payload));
        codec.decodeBytes(payload, frame -> {
            if (!silentAddresses.contains(frame.destination())) {
                address = frame.destination();
                byte[] bytes = channelsByAddress
                        .computeIfAbsent(
                                address,
                                key -> FragmentChannel.createOutstationEnd(frame.source(), key, this::sendBytes))
                        .receiveFrame(frame);
                if (bytes != null) {
                    receiveFragment(ApplicationFragment.decodeFragment(bytes));
                }
            }
        });
    }

    @Override
    public void onClose(String reason) {}

    private void receiveFragment(ApplicationFragment request) {
        if (request.function() == FunctionCode.CONFIRM) {
            acceptConfirmation(request);
            return;
        }
        requests.add(request);
        unconfirmedEventCount = 0;
        nextFragmentSender = null;
        if (!isIgnored.test(request)) {
            answerRequest(request);
        }
        previousRequest = request;
    }

    private void acceptConfirmation(ApplicationFragment confirmation) {
        confirmations.add(confirmation);
        if (!confirmation.hasFlag(ApplicationFragment.UNSOLICITED)) {
            events.subList(0, unconfirmedEventCount).clear();
            unconfirmedEventCount = 0;
            indications &= ~InternalIndication.EVENT_BUFFER_OVERFLOW.getMask();
            Runnable sender = nextFragmentSender;
            nextFragmentSender = null;
            if (sender != null) {
                sender.run();
            }
        }
    }

    private void answerRequest(ApplicationFragment request) {
        List<ObjectBlock> blocks = ObjectCodec.decodeBlocks(request);
        int sequence = request.getSequence();
        switch (request.function()) {
            case FunctionCode.READ -> answerRead(sequence, blocks.size() > 3 ? List.copyOf(image.values()) : List.of());
            case FunctionCode.SELECT, FunctionCode.OPERATE, FunctionCode.DIRECT_OPERATE -> {
                RelayControl control = RelayControl.decodeOnlyControl(blocks);
                int status = request.function() == FunctionCode.SELECT ? selectStatus : operateStatus;
                if (request.function() == FunctionCode.OPERATE
                        && (previousRequest.function() != FunctionCode.SELECT
                                || ((previousRequest.getSequence() + 1) & 15) != sequence)) {
                    status = 2;
                } else if (request.function() != FunctionCode.SELECT) {
                    operations.add(control);
                }
                sendFragment(
                        FIRST | FINAL | sequence,
                        FunctionCode.RESPONSE,
                        0,
                        List.of(control.withStatus(status).encodeBlock()));
            }
            default -> {
                if (request.function() == FunctionCode.WRITE
                        && blocks.getFirst().variation().group() == ObjectVariation.TIME_GROUP) {
                    indications &= ~InternalIndication.NEED_TIME.getMask();
                } else if (request.function() == FunctionCode.WRITE && clearsRestart) {
                    indications &= ~InternalIndication.DEVICE_RESTART.getMask();
                }
                sendFragment(FIRST | FINAL | sequence, FunctionCode.RESPONSE, 0, List.of());
            }
        }
    }

    /** Events and static values have a fragment each. */
    private void answerRead(int sequence, List<ObjectBlock> staticBlocks) {
        unconfirmedEventCount = Math.min(events.size(), maxEventsPerResponse);
        if (unconfirmedEventCount == 0) {
            sendFragment(FIRST | FINAL | sequence, FunctionCode.RESPONSE, 0, staticBlocks);
            return;
        }
        sendFragment(
                FIRST | NEEDS_CONFIRMATION | (staticBlocks.isEmpty() ? FINAL : 0) | sequence,
                FunctionCode.RESPONSE,
                0,
                events.subList(0, unconfirmedEventCount));
        if (!staticBlocks.isEmpty()) {
            nextFragmentSender =
                    () -> sendFragment(FINAL | ((sequence + 1) & 15), FunctionCode.RESPONSE, 0, staticBlocks);
        }
    }
}
