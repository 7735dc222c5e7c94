package io.interlock.simulator.dnp3;

import static java.util.Objects.requireNonNull;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.outstation.OutstationEndpoint;
import io.interlock.simulator.dnp3.InputEncoder.QueuedEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.rtu.RtuConnection;
import java.util.Map;
import java.util.TreeMap;

/** The RTU's end of one connection. Its first application request makes it active; requests of the link status do not. */
final class Dnp3MasterConnection extends RtuConnection<QueuedEvent> implements OutstationEndpoint.Listener {
    private final Dnp3StationDriver rtu;
    private final OutstationEndpoint endpoint;
    private final Map<Integer, MasterSession> sessionsByAddress = new TreeMap<>();
    private final ConfirmedLink confirmedLink = new ConfirmedLink(this::sendFrame);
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
        endpoint.receiveBytes(payload, confirmedLink::receiveFrame);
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
            new DataLinkCodec().decodeBytes(bytes, confirmedLink::sendFrame);
        } else {
            sendFrame(bytes);
        }
    }
}
