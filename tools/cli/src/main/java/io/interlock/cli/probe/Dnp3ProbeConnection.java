package io.interlock.cli.probe;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.dnp3.master.MasterAssociation;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.gateway.dnp3.ConfiguredDnp3Station;
import io.interlock.gateway.dnp3.Dnp3Outstation;
import io.interlock.gateway.dnp3.Dnp3SessionFactory;
import io.interlock.gateway.dnp3.InputDecoder;
import io.interlock.gateway.driver.PollSchedule;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Disables unsolicited responses, and then only reads. Between two polls it reads the events, which would otherwise not arrive. */
final class Dnp3ProbeConnection extends ProbeConnection {
    private final Dnp3Outstation outstation;
    private final DataLinkCodec codec = new DataLinkCodec();
    private final Map<Integer, Association> associationsByAddress = new LinkedHashMap<>();
    private final Map<List<?>, Dnp3Point> switchesByContact = new HashMap<>();
    private boolean isWithholding;
    private long lastResponseNs;
    private long pollDeadlineNs;

    private final class Association {
        final int address;
        final FragmentChannel channel;
        final MasterAssociation master;
        boolean isPollDue;
        boolean isPollOutstanding;

        Association(int address) {
            this.address = address;
            channel = FragmentChannel.createMasterEnd(
                    outstation.getAssociationSettings(address).resolveMasterAddress(),
                    address,
                    Dnp3ProbeConnection.this::sendPayload);
            master = new MasterAssociation(0, channel::sendFragment);
        }

        void sendDuePoll() {
            if (isPollDue && master.canSendRequest()) {
                isPollDue = false;
                isPollOutstanding = true;
                recordPollSent();
                master.sendRequest(outstation.createPoll(address));
            }
        }

        void receiveFragment(ApplicationFragment fragment) {
            MasterAssociation.Match match = master.receiveFragment(fragment);
            if (match == MasterAssociation.Match.REPETITION || match == MasterAssociation.Match.UNEXPECTED) {
                return;
            }
            lastResponseNs = loop.getMonotonicTimeNs();
            boolean hasSwitchEvent = false;
            for (InputValue input : InputCodec.decodeInputs(ObjectCodec.decodeBlocks(fragment))) {
                List<?> contact = List.of(address, input.kind(), input.index());
                Dnp3Point point = switchesByContact.get(contact);
                if (point != null) {
                    hasSwitchEvent |= input.isEvent();
                    reportValue(new EventSamples.ContactValue(
                            contact, InputDecoder.decodeValue(point, input), input.isEvent() ? input : null));
                }
            }
            // An unconfirmed measurement would block the event that the probe waits for.
            if (!isWithholding || !hasSwitchEvent) {
                master.confirmThrough(master.getReceivedCount());
            }
            if (match == MasterAssociation.Match.FINAL_RESPONSE) {
                confirmStart();
                if (isPollOutstanding) {
                    isPollOutstanding = false;
                    endPoll(true);
                }
            }
            sendDuePoll();
        }
    }

    Dnp3ProbeConnection(EventLoop loop, Dnp3Outstation outstation, ConfiguredDnp3Station station) {
        super(loop);
        this.outstation = outstation;
        for (Dnp3Point point : station.points()) {
            if (point.type().isSwitch()) {
                associationsByAddress.computeIfAbsent(point.outstationAddress(), Association::new);
                point.listMonitoredAddresses()
                        .forEach(index -> switchesByContact.put(
                                List.of(point.outstationAddress(), point.type().getInputKind(), (long) index), point));
            }
        }
    }

    @Override
    Framing getFraming() {
        return Dnp3SessionFactory.FRAMING;
    }

    @Override
    @Nullable
    Boolean mirrorsOriginator() {
        return null;
    }

    @Override
    void withholdAcknowledgements() {
        isWithholding = true;
    }

    @Override
    void requestStart() {
        lastResponseNs = loop.getMonotonicTimeNs();
        associationsByAddress
                .values()
                .forEach(association -> association.master.sendRequest(MasterRequest.DISABLE_UNSOLICITED));
    }

    @Override
    void requestPoll(int outstationAddress, int pollNumber) {
        Association association = requireNonNull(associationsByAddress.get(outstationAddress));
        association.isPollDue = true;
        pollDeadlineNs = loop.getMonotonicTimeNs() + PollSchedule.TIMEOUT_NS;
        association.sendDuePoll();
    }

    @Override
    void receivePayload(byte[] payload) {
        codec.decodeBytes(payload, frame -> {
            Association association = associationsByAddress.get(frame.source());
            byte[] bytes = association != null && association.channel.acceptsFrame(frame)
                    ? association.channel.receiveFrame(frame)
                    : null;
            if (association != null && bytes != null) {
                association.receiveFragment(ApplicationFragment.decodeFragment(bytes));
            }
        });
    }

    @Override
    void checkTimers() {
        long nowNs = loop.getMonotonicTimeNs();
        for (Association association : associationsByAddress.values()) {
            boolean isPolling = association.isPollDue || association.isPollOutstanding;
            if (nowNs - lastResponseNs > PollSchedule.TIMEOUT_NS || (isPolling && nowNs - pollDeadlineNs > 0)) {
                throw new InvalidInputException("no response from outstation address " + association.address
                        + "; check outstation_address and masterAddress");
            }
            if (association.master.canSendRequest() && !readsOnlyInPolls()) {
                association.master.sendRequest(MasterRequest.EVENT_POLL);
            }
        }
    }
}
