package io.interlock.systemtests.proxy;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A DNP3 master that sends any bytes, and records what it receives. A request is its function code and objects in hexadecimal. */
final class ScriptedDnp3Master implements ConnectionHandler {
    static final int OUTSTATION_ADDRESS = 10;

    final List<ApplicationFragment> responses = new ArrayList<>();
    final List<InputValue> inputs = new ArrayList<>();
    boolean isConfirming = true;
    boolean isClosed;
    Consumer<InputValue> inputListener = input -> {};

    private final DataLinkCodec codec = new DataLinkCodec();
    private final Map<Integer, FragmentChannel> channelsByAddress = new HashMap<>();
    private Connection connection;
    private int sequence;
    private ApplicationFragment lastUnsolicited;

    static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex.replace(" ", ""));
    }

    boolean isOpen() {
        return connection != null && !isClosed;
    }

    boolean wasRefused() {
        return connection == null && isClosed;
    }

    void sendRequest(int outstationAddress, String request) {
        sequence = (sequence + 1) % 16;
        repeatRequest(outstationAddress, request);
    }

    void repeatRequest(int outstationAddress, String request) {
        getChannel(outstationAddress).sendFragment(parseHex("c%x%s".formatted(sequence, request)));
    }

    void sendBytes(byte[] bytes) {
        connection.send(bytes);
    }

    void close() {
        connection.close("the test closes it");
    }

    /** Returns the value of each event of the double-bit input {@code index}. */
    List<Integer> listEventValues(int index) {
        return inputs.stream()
                .filter(input -> input.isEvent() && input.index() == index)
                .map(input -> (int) input.value())
                .toList();
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
    }

    @Override
    public void onFrame(byte[] payload) {
        codec.decodeBytes(payload, frame -> {
            FragmentChannel channel = getChannel(frame.source());
            byte[] bytes = channel.receiveFrame(frame);
            if (bytes != null) {
                receiveFragment(channel, ApplicationFragment.decodeFragment(bytes));
            }
        });
    }

    @Override
    public void onClose(String reason) {
        isClosed = true;
    }

    private void receiveFragment(FragmentChannel channel, ApplicationFragment response) {
        responses.add(response);
        boolean isRepetition =
                lastUnsolicited != null && Arrays.equals(lastUnsolicited.encodeFragment(), response.encodeFragment());
        if (response.hasFlag(ApplicationFragment.UNSOLICITED)) {
            lastUnsolicited = response;
        }
        if (!isRepetition) {
            List<InputValue> values = InputCodec.decodeInputs(ObjectCodec.decodeBlocks(response));
            inputs.addAll(values);
            values.forEach(inputListener);
        }
        if (isConfirming && response.hasFlag(ApplicationFragment.NEEDS_CONFIRMATION)) {
            channel.sendFragment(response.createConfirmation().encodeFragment());
        }
    }

    private FragmentChannel getChannel(int outstationAddress) {
        return channelsByAddress.computeIfAbsent(
                outstationAddress, key -> FragmentChannel.createMasterEnd(1, key, connection::send));
    }
}
