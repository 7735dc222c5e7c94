package io.interlock.cli.probe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.PollSchedule;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.gateway.iec104.ValueDecoder;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends only STARTDT and interrogations. */
final class Iec104ProbeConnection extends ProbeConnection {
    /** Ends the reply of a station that sends no termination. */
    private static final long END_OF_REPLY_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private final Iec104Station settings;
    private final LinkLayer link;
    private final Map<List<Integer>, PointAddress> switchesByContact = new HashMap<>();
    private @Nullable Asdu pollRequest;
    private boolean isPollConfirmed;
    private long lastResponseNs;
    private boolean mirrorsOriginator = true;

    Iec104ProbeConnection(EventLoop loop, Outstation outstation, ConfiguredStation station) {
        super(loop);
        settings = station.settings();
        link = new LinkLayer(
                LinkLayer.Role.CONTROLLING,
                outstation.getLinkParameters(),
                this::sendPayload,
                loop.getMonotonicTimeNs());
        for (PointAddress point : station.points()) {
            if (point.type().isSwitch()) {
                point.listMonitoredAddresses()
                        .forEach(address -> switchesByContact.put(List.of(point.commonAddress(), address), point));
            }
        }
    }

    @Override
    Framing getFraming() {
        return LinkLayer.FRAMING;
    }

    @Override
    Boolean mirrorsOriginator() {
        return mirrorsOriginator;
    }

    @Override
    void withholdAcknowledgements() {
        link.limitAcknowledgement(link.getReceivedCount());
    }

    @Override
    void requestStart() {
        lastResponseNs = loop.getMonotonicTimeNs();
        link.startTransfer(lastResponseNs);
    }

    @Override
    void requestPoll(int commonAddress, int pollNumber) {
        pollRequest = Asdu.createInterrogation(commonAddress, settings.getInterrogationQualifier())
                .withOriginatorAddress(1 + pollNumber % 255);
        isPollConfirmed = false;
        recordPollSent();
        lastResponseNs = loop.getMonotonicTimeNs();
        link.sendAsdu(AsduCodec.encodeAsdu(pollRequest), lastResponseNs);
    }

    @Override
    void receivePayload(byte[] payload) {
        byte[] bytes = link.receiveFrame(payload, loop.getMonotonicTimeNs());
        if (link.isStarted()) {
            confirmStart();
        }
        if (bytes != null && Cause.isInterrogated(AsduCodec.readCause(bytes))) {
            lastResponseNs = loop.getMonotonicTimeNs();
        }
        Asdu asdu = bytes == null ? null : AsduCodec.decodeAsdu(bytes);
        if (asdu == null || asdu.isTest()) {
            return;
        }
        if (asdu.type().isProcessValue()) {
            reportValues(asdu);
        } else if (asdu.type() == AsduType.C_IC_NA_1 && pollRequest != null) {
            lastResponseNs = loop.getMonotonicTimeNs();
            mirrorsOriginator &= asdu.originatorAddress() == pollRequest.originatorAddress();
            isPollConfirmed = true;
            if (asdu.isRejection() || asdu.cause() == Cause.ACTIVATION_TERMINATION) {
                pollRequest = null;
                endPoll(!asdu.isRejection());
            }
        }
    }

    @Override
    void checkTimers() {
        long silenceNs = loop.getMonotonicTimeNs() - lastResponseNs;
        if (pollRequest != null
                && isPollConfirmed
                && !settings.expectsInterrogationTermination()
                && silenceNs > END_OF_REPLY_TIMEOUT_NS) {
            pollRequest = null;
            endPoll(true);
        } else if ((pollRequest != null || !link.isStarted()) && silenceNs > PollSchedule.TIMEOUT_NS) {
            throw new InvalidInputException("no response to " + (pollRequest == null ? "STARTDT" : "an interrogation"));
        } else {
            link.checkTimers(loop.getMonotonicTimeNs());
        }
    }

    private void reportValues(Asdu asdu) {
        boolean isEvent = Cause.isEvent(asdu.cause()) && asdu.cause() != Cause.CYCLIC;
        for (InformationObject object : asdu.objects()) {
            List<Integer> contact = List.of(asdu.commonAddress(), object.address());
            PointAddress point = switchesByContact.get(contact);
            if (point != null
                    && point.type().isReportedAs(asdu.type())
                    && (isEvent || Cause.isInterrogated(asdu.cause()))) {
                reportValue(new EventSamples.ContactValue(
                        contact, ValueDecoder.decodeValue(point, asdu.type(), object), isEvent ? object : null));
            }
        }
    }
}
