package io.interlock.systemtests.proxy;

import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.EventLoop;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;

/**
 * An RTU at common address 5 with the double points 1 to 3, which the commands 0x11 to 0x13 operate. As in lib60870,
 * STARTDT evicts the active connection unannounced, and an I-frame on an evicted connection closes it.
 */
final class SingleMasterOutstation {
    static final String ADDRESS = "rtu:2404";

    /** Every received ASDU except interrogations. */
    final List<String> requests = new ArrayList<>();

    /** The gateway of each STARTDT. */
    final List<String> starts = new ArrayList<>();

    int executeCount;
    boolean rejectsCommands;
    Session active;
    private final List<Session> sessions = new ArrayList<>();
    private final String[] states = {"01", "02", "01"};

    SingleMasterOutstation(SimulatedProcess process) {
        process.createNetwork(null).listen(process, ADDRESS, LinkLayer.FRAMING, () -> new Session(process));
    }

    void closeConnections() {
        sessions.forEach(session -> session.connection.close("the outstation restarts"));
    }

    void setPosition(int address, String state) {
        states[address - 1] = state;
        active.sendAsdu("0301 0300 0500 0" + address + "0000" + state);
    }

    final class Session extends LinkEnd {
        Session(EventLoop loop) {
            super(loop, LinkLayer.Role.CONTROLLED);
            sessions.add(this);
        }

        @Override
        public void onFrame(byte[] payload) {
            if (LinkLayer.isStartRequest(payload)) {
                active = this;
                starts.add(connection.getPeer().id());
            }
            super.onFrame(payload);
        }

        @Override
        void handleAsdu(String hex) {
            if (!equals(active)) {
                connection.close("the connection is not active");
            } else if (hex.startsWith("64")) {
                sendMirror(hex, "07");
                sendAsdu("0383 1400 0500 010000" + String.join("", states));
                sendAsdu("0501 1400 0500 630000 0700");
                sendMirror(hex, "0a");
            } else {
                requests.add(hex);
                sendMirror(hex, rejectsCommands ? "47" : "07");
                if (hex.matches("(2e|3b)0106000500" + "1[1-3]0000" + "0[12].*") && !rejectsCommands) {
                    executeCount++;
                    setPosition(hex.charAt(13) - '0', hex.substring(18, 20));
                    sendMirror(hex, "0a");
                }
            }
        }

        private void sendMirror(String hex, String cause) {
            sendAsdu(hex.substring(0, 4) + cause + hex.substring(6));
        }
    }
}
