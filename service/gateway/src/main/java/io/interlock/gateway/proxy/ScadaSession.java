package io.interlock.gateway.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.iec104.StationChannel;
import io.interlock.gateway.proxy.RawAsdu.Category;
import io.interlock.gateway.relay.ArrivalClock;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.RelayStream;
import io.interlock.gateway.relay.SwitchCommands;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.TokenBuckets;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One admitted SCADA connection. It decides for each request whether it is checked, relayed or rejected. */
final class ScadaSession {
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int MAX_COMMANDS_PER_SECOND = 200;
    private static final int MAX_COMMAND_BURST = 2_000;

    /** A frame that acknowledges data is not counted, because the outstation sets the rate of those. */
    private static final int MAX_FRAMES_PER_SECOND = 1_000;

    private static final int MAX_FRAME_BURST = 5_000;

    /** A STARTDT counts as this many frames, because it queues the whole event buffer. */
    private static final int FRAMES_PER_START = 100;

    private final ScadaProxy.Context proxy;
    private final Connection connection;
    private final StationChannel channel;
    private final RequestRelay relay;
    private final ScadaLink link;
    private final SwitchCommands<RawAsdu> commands;
    private final RelayStream<RawAsdu> stream;
    private final ArrivalClock arrivalClock;
    private final Cancellable timer;
    private final TokenBuckets<ScadaSession> commandTokens =
            new TokenBuckets<>(MAX_COMMANDS_PER_SECOND, MAX_COMMAND_BURST);
    private final TokenBuckets<ScadaSession> frameTokens = new TokenBuckets<>(MAX_FRAMES_PER_SECOND, MAX_FRAME_BURST);

    ScadaSession(
            ScadaProxy.Context proxy,
            Connection connection,
            RelayStream<RawAsdu> stream,
            StationChannel channel,
            RequestRelay relay,
            ExecutedCommands<RawAsdu> executedCommands) {
        this.proxy = proxy;
        this.connection = connection;
        this.channel = channel;
        this.relay = relay;
        this.stream = stream;
        link = new ScadaLink(
                proxy.loop(), connection, proxy.linkParameters(), stream.getBuffer(), proxy.recentEvents());
        commands = new SwitchCommands<>(
                proxy.loop(), proxy.client(), new CommandEncoding(link), proxy.requestIdGenerator(), executedCommands);
        arrivalClock = new ArrivalClock(channel.getStationClockMs());
        timer = proxy.loop().schedulePeriodically(TIMER_INTERVAL_NS, this::checkTimers);
    }

    ScadaLink getLink() {
        return link;
    }

    SwitchCommands<RawAsdu> getCommands() {
        return commands;
    }

    /** Throws {@link InvalidInputException} if the connection must close. */
    void receiveFrame(byte[] frame) {
        if (LinkLayer.isStartRequest(frame)) {
            IntStream.range(0, FRAMES_PER_START)
                    .forEach(
                            index -> frameTokens.consumeToken(this, proxy.loop().getMonotonicTimeNs()));
            proxy.activation().activateWithoutLeader();
            if (!proxy.activation().isActivated() || !stream.tryAdmitScada()) {
                throw new InvalidInputException(ScadaProxy.INACTIVE_REASON);
            }
        }
        long acknowledgedCount = link.getAcknowledgedCount();
        RawAsdu request = link.receiveFrame(frame);
        if ((request != null || link.getAcknowledgedCount() == acknowledgedCount) && !tryConsumeToken(frameTokens)) {
            throw new InvalidInputException("the SCADA sends more than " + MAX_FRAMES_PER_SECOND + " frames a second");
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

    void close(String reason) {
        timer.cancel();
        endRequests();
        connection.close(reason);
    }

    private void endRequests() {
        commands.endOperations();
        relay.removeRequests(link);
    }

    /** Returns the reply that rejects {@code request}, or null if it is accepted. */
    private @Nullable RawAsdu handleRequest(RawAsdu request) {
        Category category = request.getCategory();
        long arrivalMs = arrivalClock.estimateArrivalMs(channel.getStationClockMs());
        List<Iec104Station> stations = proxy.addresses().listStations(request);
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
        CommandAddresses.Target target = proxy.addresses().findTarget(request);
        if (target == null) {
            boolean isListed = proxy.addresses().getCommonAddresses().contains(request.getCommonAddress());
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
        boolean isAccepted = (request.getCause() == Cause.DEACTIVATION || tryConsumeToken(commandTokens))
                && commands.acceptCommand(
                        CommandEncoding.decodeCommand(request, target),
                        new SwitchCommands.Arrival(channel.getEpoch(), arrivalMs, channel.getStationClockMs()));
        return rejectUnless(isAccepted, request);
    }

    private boolean relayRequest(RawAsdu request, long arrivalMs) {
        return relay.addRequest(
                link,
                request,
                arrivalMs + OperatingTimes.DELIVERY_WINDOW_MS,
                () -> proxy.relayReporter().reportRequest(request));
    }

    private static @Nullable RawAsdu rejectUnless(boolean isAccepted, RawAsdu request) {
        return isAccepted ? null : request.createConfirmation(false);
    }

    private boolean tryConsumeToken(TokenBuckets<ScadaSession> tokens) {
        long nowNs = proxy.loop().getMonotonicTimeNs();
        boolean hasToken = tokens.hasToken(this, nowNs);
        if (hasToken) {
            tokens.consumeToken(this, nowNs);
        }
        return hasToken;
    }

    private void sendDueRequests() {
        if (proxy.activation().isStarted()) {
            relay.sendDueRequests();
        }
    }

    private void checkTimers() {
        arrivalClock.recordTick(channel.getStationClockMs());
        sendDueRequests();
        if (!proxy.activation().isActivated() && !proxy.activation().canActivateWithoutLeader()) {
            close(ScadaProxy.INACTIVE_REASON);
        }
        try {
            link.checkTimers();
        } catch (InvalidInputException exception) {
            close(String.valueOf(exception.getMessage()));
        }
    }
}
