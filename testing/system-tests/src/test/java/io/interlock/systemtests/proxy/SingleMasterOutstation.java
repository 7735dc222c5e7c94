package io.interlock.systemtests.proxy;

import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * An RTU at common address 5 with the double points 1 to 3, which the commands 0x11 to 0x13 operate. As in lib60870,
 * STARTDT evicts the active connection unannounced, and an I-frame on an evicted connection closes it.
 */
final class SingleMasterOutstation {
    static final String POINT_LIST = """
            station,point,type,common_address,address,command_address
            A,SPARE,double,5,1,17
            A,FEEDER,double,5,2,18
            A,EARTH,double,5,3,19
            A,tap changer,pass_through,5,,32
            """;

    final Cancellable listener;

    /** Every received ASDU except interrogations. */
    final List<String> requests = new ArrayList<>();

    /** The gateway of each STARTDT. */
    final List<String> starts = new ArrayList<>();

    /** The ASDUs that end each interrogation reply. */
    List<String> furtherReplies = List.of();

    /** The events that were not sent because of {@link #queuesEvents}. */
    final List<String> queuedEvents = new ArrayList<>();

    boolean queuesEvents;
    boolean evictsConnections = true;
    boolean mirrorsOriginator = true;

    /** Whether a started connection gets the events that the previous one has not acknowledged. */
    boolean repeatsEvents;

    /** Whether each new TCP connection closes the earlier ones. */
    boolean keepsOnlyNewestSocket;

    boolean closesNewConnections;

    int executeCount;
    boolean rejectsCommands;
    /** Returns true if it has handled a request instead of this class. */
    Predicate<String> requestInterceptor = request -> false;

    Session active;
    private final List<Session> sessions = new ArrayList<>();
    private final String[] states = {"01", "02", "01"};

    SingleMasterOutstation(EventLoop loop, Network network, String address) {
        listener = network.listen(loop, address, LinkLayer.FRAMING, () -> new Session(loop));
    }

    static TestNetworkBuilder createNetwork() {
        return new TestNetworkBuilder()
                .addSource("source", "bus")
                .addBreaker("SPARE", "bus", "stub", Position.OPEN)
                .addBreaker("FEEDER", "bus", "town", Position.CLOSED)
                .addLoad("load", "town")
                .addEarthingSwitch("EARTH", "bus", Position.OPEN);
    }

    Session findSession(String gateway) {
        return sessions.stream()
                .filter(session ->
                        !session.isClosed && session.connection.getPeer().id().equals(gateway))
                .findFirst()
                .orElseThrow();
    }

    List<Session> listStartedSessions() {
        return sessions.stream().filter(Session::isStarted).toList();
    }

    void closeConnections() {
        sessions.forEach(session -> session.connection.close("the outstation restarts"));
    }

    void setPosition(int address, String state) {
        states[address - 1] = state;
        String event = "0301 0300 0500 0" + address + "0000" + state;
        if (queuesEvents) {
            queuedEvents.add(event);
        } else {
            active.sendAsdu(event);
        }
    }

    final class Session extends LinkEnd {
        Session(EventLoop loop) {
            super(loop, LinkLayer.Role.CONTROLLED);
            sessions.add(this);
        }

        @Override
        public void onOpen(Connection openedConnection) {
            if (keepsOnlyNewestSocket) {
                sessions.stream()
                        .filter(other -> other.connection != null)
                        .forEach(other -> other.connection.close("a newer connection replaces this one"));
            }
            super.onOpen(openedConnection);
            if (closesNewConnections) {
                openedConnection.close("the outstation is starting");
            }
        }

        @Override
        public void onFrame(byte[] payload) {
            Session previous = active;
            if (LinkLayer.isStartRequest(payload)) {
                active = this;
                starts.add(
                        connection.getPeer() == null ? "" : connection.getPeer().id());
            }
            super.onFrame(payload);
            if (repeatsEvents && previous != null && !previous.equals(active)) {
                previous.sent.stream()
                        .skip(previous.link.getAcknowledgedCount())
                        .filter(asdu -> asdu.replace(" ", "").startsWith("03", 4))
                        .forEach(this::sendAsdu);
            }
        }

        @Override
        void handleAsdu(String hex) {
            if (evictsConnections && !equals(active)) {
                connection.close("the connection is not active");
            } else if (!requestInterceptor.test(hex)) {
                answerRequest(hex);
            }
        }

        private void answerRequest(String hex) {
            if (hex.startsWith("64")) {
                sendMirror(hex, "07");
                sendAsdu("0383 1400 0500 010000" + String.join("", states));
                sendAsdu("0501 1400 0500 630000 0700");
                furtherReplies.forEach(this::sendAsdu);
                sendMirror(hex, "0a");
            } else {
                requests.add(hex);
                sendMirror(hex, rejectsCommands ? "47" : "07");
                if (hex.matches("(2d|2e|3b)0106..0500" + "1[1-3]0000" + "0.*") && !rejectsCommands) {
                    executeCount++;
                    int state = (Integer.parseInt(hex.substring(18, 20), 16) & 3) + (hex.startsWith("2d") ? 1 : 0);
                    setPosition(hex.charAt(13) - '0', "0" + state);
                    sendMirror(hex, "0a");
                }
            }
        }

        private void sendMirror(String hex, String cause) {
            sendAsdu(hex.substring(0, 4) + cause + (mirrorsOriginator ? hex.substring(6, 8) : "00") + hex.substring(8));
        }
    }
}
