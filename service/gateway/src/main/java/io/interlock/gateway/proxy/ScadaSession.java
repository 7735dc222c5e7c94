package io.interlock.gateway.proxy;

import io.interlock.core.api.PermitState;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.iec104.StationChannel;
import io.interlock.gateway.proxy.RawAsdu.Category;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.ProxySession;
import io.interlock.gateway.relay.RelayStream;
import io.interlock.gateway.relay.SwitchCommands;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Connection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One admitted SCADA connection. It decides for each request whether it is checked, relayed or rejected. */
final class ScadaSession extends ProxySession<RawAsdu, RawAsdu> {
    private final ScadaProxy.Shared shared;
    private final RequestRelay relay;
    private final ScadaLink link;

    ScadaSession(
            ScadaProxy.Shared shared,
            Connection connection,
            RelayStream<RawAsdu> stream,
            StationChannel channel,
            RequestRelay relay,
            ExecutedCommands<RawAsdu> executedCommands) {
        super(shared.context(), connection, stream, channel, executedCommands);
        this.shared = shared;
        this.relay = relay;
        link = new ScadaLink(
                proxy.loop(), connection, shared.linkParameters(), stream.getBuffer(), shared.recentEvents());
    }

    ScadaLink getLink() {
        return link;
    }

    @Override
    protected boolean isStarted() {
        return link.isStarted();
    }

    @Override
    protected void receiveFrame(byte[] frame) {
        if (LinkLayer.isStartRequest(frame)) {
            startTransfer();
        }
        long acknowledgedCount = link.getAcknowledgedCount();
        RawAsdu request = link.receiveFrame(frame);
        // A frame that acknowledges data is not counted, because the outstation sets the rate of those.
        if (request != null || link.getAcknowledgedCount() == acknowledgedCount) {
            countFrame();
        }
        if (request != null) {
            RawAsdu rejection = handleRequest(request);
            if (rejection != null) {
                proxy.metrics().rejectedRequests().increment();
                link.sendAsdu(rejection);
            }
        } else if (!link.isStarted()) {
            endRequests();
        }
        sendDueRequests();
    }

    @Override
    protected void checkTimers() {
        sendDueRequests();
        link.checkTimers();
    }

    @Override
    protected void removeRelayedRequests() {
        relay.removeRequests(link);
    }

    @Override
    public void sendConfirmation(RawAsdu request, SwitchCommands.Confirmation confirmation) {
        link.sendAsdu(request.createConfirmation(confirmation == SwitchCommands.Confirmation.POSITIVE));
    }

    @Override
    public void sendTermination(RawAsdu execute, PermitState state) {
        link.sendAsdu(execute.createReply(Cause.ACTIVATION_TERMINATION, state != PermitState.COMPLETED));
    }

    /** Returns the reply that rejects {@code request}, or null if it is accepted. */
    private @Nullable RawAsdu handleRequest(RawAsdu request) {
        Category category = request.getCategory();
        long arrivalMs = estimateArrivalMs();
        List<Iec104Station> stations = shared.addresses().listStations(request);
        if (stations.stream().allMatch(Iec104Station::isShadow) && category != Category.INTERROGATION) {
            // The mirror of a malformed ASDU would end the outstation's connection, so it must end this one instead.
            AsduCodec.decodeAsdu(request.getBytes());
            return rejectUnless(relayRequest(request, arrivalMs), request);
        }
        if (category == Category.MONITORING || category == Category.OTHER) {
            if (!stations.stream().allMatch(station -> station.isShadow() || station.relaysType(request.getType()))) {
                return request.createReply(Cause.UNKNOWN_TYPE, true);
            }
            return rejectUnless(
                    !request.isTest() && !request.isBroadcast() && relayRequest(request, arrivalMs), request);
        }
        if (request.isTest() || !request.hasSingleObject()) {
            return request.createConfirmation(false);
        }
        return switch (category) {
            case INTERROGATION -> rejectUnless(relay.addInterrogation(link, request), request);
            case SYSTEM_REQUEST -> rejectUnless(relayRequest(request, arrivalMs), request);
            default -> handleCommand(request, arrivalMs);
        };
    }

    private @Nullable RawAsdu handleCommand(RawAsdu request, long arrivalMs) {
        CommandAddresses.Target target = shared.addresses().findTarget(request);
        if (target == null) {
            boolean isListed = shared.addresses().getCommonAddresses().contains(request.getCommonAddress());
            return request.createReply(isListed ? Cause.UNKNOWN_OBJECT_ADDRESS : Cause.UNKNOWN_COMMON_ADDRESS, true);
        }
        if (request.getCause() != Cause.ACTIVATION && request.getCause() != Cause.DEACTIVATION) {
            return request.createReply(Cause.UNKNOWN_CAUSE, true);
        }
        if (target.station().isShadow() || target.isPassedThrough(request)) {
            return rejectUnless(relayRequest(request, arrivalMs), request);
        }
        if (!target.isSwitch()) {
            return request.createReply(Cause.UNKNOWN_TYPE, true);
        }
        if (request.getCategory() != Category.SWITCH_COMMAND) {
            return request.createReply(Cause.UNKNOWN_OBJECT_ADDRESS, true);
        }
        return rejectUnless(submitCommand(CommandEncoding.decodeCommand(request, target)), request);
    }

    private boolean relayRequest(RawAsdu request, long arrivalMs) {
        return relay.addRequest(
                link,
                request,
                arrivalMs + OperatingTimes.DELIVERY_WINDOW_MS,
                () -> shared.relayReporter().reportRequest(request));
    }

    private static @Nullable RawAsdu rejectUnless(boolean isAccepted, RawAsdu request) {
        return isAccepted ? null : request.createConfirmation(false);
    }

    private void sendDueRequests() {
        if (proxy.activation().isStarted()) {
            relay.sendDueRequests();
        }
    }
}
