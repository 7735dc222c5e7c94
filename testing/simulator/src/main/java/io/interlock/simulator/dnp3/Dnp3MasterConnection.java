package io.interlock.simulator.dnp3;

import static java.util.Objects.requireNonNull;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.dnp3.outstation.OutstationEndpoint;
import io.interlock.simulator.dnp3.InputEncoder.QueuedEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.rtu.RtuConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The RTU's end of one connection. Its first application request makes it active; requests of the link status do not. */
final class Dnp3MasterConnection extends RtuConnection<QueuedEvent> implements OutstationEndpoint.Listener {
    private static final int UNCONFIRMED_USER_DATA = 0x44;
    private static final int RESET_LINK_STATES = 0x40;
    /** With the bit that marks the frame count as valid. */
    private static final int CONFIRMED_USER_DATA = 0x53;

    private static final int FRAME_COUNT_BIT = 0x20;

    private final Dnp3StationDriver rtu;
    private final OutstationEndpoint endpoint;
    private final Map<Integer, MasterSession> sessionsByAddress = new TreeMap<>();
    private final Map<Integer, Integer> frameCountBitsByAddress = new HashMap<>();
    private boolean hasStarted;

    Dnp3MasterConnection(Dnp3StationDriver rtu, Map<Integer, SimulatedOutstation> outstationsByAddress) {
        super(rtu);
        this.rtu = rtu;
        endpoint = new OutstationEndpoint(outstationsByAddress.keySet(), this::sendLinkFrame, this);
        outstationsByAddress.forEach((address, outstation) -> sessionsByAddress.put(
                address,
                new MasterSession(rtu, this, outstation, fragment -> endpoint.sendFragment(address, fragment))));
    }

    @Override
    protected void receiveFrame(byte[] payload) {
        endpoint.receiveBytes(payload, () -> {});
    }

    @Override
    public void onFragment(int outstationAddress, ApplicationFragment fragment) {
        if (!hasStarted) {
            hasStarted = true;
            activate();
        }
        if (isActive()) {
            requireNonNull(sessionsByAddress.get(outstationAddress)).receiveFragment(fragment);
        }
    }

    @Override
    public void onBroadcast(ApplicationFragment request) {
        sessionsByAddress.values().forEach(session -> session.executeBroadcast(request));
    }

    @Override
    protected void checkTimers() {
        sessionsByAddress.values().forEach(session -> session.getAssociation().checkTimeouts());
    }

    @Override
    protected void sendQueuedEvents() {
        sessionsByAddress.values().forEach(MasterSession::scheduleUnsolicitedEvents);
    }

    @Override
    protected void onDeactivation() {
        sessionsByAddress.values().forEach(session -> session.getAssociation().close());
    }

    @Override
    protected void evict() {
        if (isActive()) {
            onClose("another master has started");
        }
    }

    private void sendLinkFrame(byte[] bytes) {
        if (rtu.hasBehavior(OutstationBehavior.CONFIRMED_LINK)) {
            new DataLinkCodec().decodeBytes(bytes, this::sendConfirmedFrame);
        } else {
            sendFrame(bytes);
        }
    }

    /** It does not wait for the acknowledgements, because TCP loses no frame. */
    private void sendConfirmedFrame(DataLinkFrame frame) {
        int control = frame.control();
        if (control == UNCONFIRMED_USER_DATA) {
            if (!frameCountBitsByAddress.containsKey(frame.source())) {
                sendFrame(DataLinkCodec.encodeFrame(
                        new DataLinkFrame(RESET_LINK_STATES, frame.destination(), frame.source(), new byte[0])));
            }
            control = CONFIRMED_USER_DATA
                    | frameCountBitsByAddress.merge(frame.source(), FRAME_COUNT_BIT, (left, right) -> left ^ right);
        }
        sendFrame(DataLinkCodec.encodeFrame(
                new DataLinkFrame(control, frame.destination(), frame.source(), frame.userData())));
    }
}
