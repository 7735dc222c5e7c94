package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** One end of an IEC 104 connection that exchanges ASDUs as hexadecimal text, in which spaces are ignored. */
class LinkEnd implements ConnectionHandler {
    final List<String> received = new ArrayList<>();
    final List<String> sent = new ArrayList<>();
    final LinkLayer link;
    Connection connection;
    boolean isClosed;
    boolean isStartRequested;
    private final EventLoop loop;

    LinkEnd(EventLoop loop, LinkLayer.Role role) {
        this.loop = loop;
        link = new LinkLayer(
                role,
                new LinkParameters(12, 8, 30, 15, 1, 20),
                frame -> connection.send(frame),
                loop.getMonotonicTimeNs());
    }

    void sendAsdu(String hex) {
        sent.add(hex);
        link.sendAsdu(HexFormat.of().parseHex(hex.replace(" ", "")), loop.getMonotonicTimeNs());
    }

    void startTransfer() {
        isStartRequested = true;
        link.startTransfer(loop.getMonotonicTimeNs());
    }

    boolean isStarted() {
        return !isClosed && link.isStarted();
    }

    void handleAsdu(String hex) {
        received.add(hex);
    }

    @Override
    public void onOpen(Connection openedConnection) {
        connection = openedConnection;
        loop.schedulePeriodically(MILLISECONDS.toNanos(200), () -> {
            try {
                link.checkTimers(loop.getMonotonicTimeNs());
            } catch (InvalidInputException exception) {
                connection.close(exception.getMessage());
            }
        });
    }

    @Override
    public void onFrame(byte[] payload) {
        byte[] asdu = link.receiveFrame(payload, loop.getMonotonicTimeNs());
        if (asdu != null) {
            handleAsdu(HexFormat.of().formatHex(asdu));
        }
    }

    @Override
    public void onClose(String reason) {
        isClosed = true;
    }
}
