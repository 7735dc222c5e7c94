package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.iec104.AsduObserver;
import io.interlock.gateway.iec104.CommandFrames;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.gateway.iec104.StationChannel;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.ProxyContext;
import io.interlock.gateway.relay.ProxyEnvironment;
import io.interlock.gateway.relay.ProxyServer;
import io.interlock.gateway.relay.RecentEvents;
import io.interlock.gateway.relay.RelayStream;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Connection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves the SCADA connections of one outstation, on the event loop of the gateway's connection to it. */
public final class ScadaProxy extends ProxyServer<StationChannel, RawAsdu, RawAsdu, ScadaSession>
        implements AsduObserver {
    private final Shared shared;
    private @Nullable RequestRelay relay;

    /** What the sessions of one proxy share. */
    record Shared(
            ProxyContext context,
            CommandAddresses addresses,
            LinkParameters linkParameters,
            RecentEvents recentEvents,
            RelayReporter relayReporter) {}

    public ScadaProxy(
            ProxyEnvironment environment,
            OutstationContext outstationContext,
            Outstation outstation,
            ActivationAgent activation,
            OwnershipAgent ownership) {
        super(environment, outstationContext, activation, ownership, LinkLayer.FRAMING, RawAsdu::new);
        CommandAddresses addresses = new CommandAddresses(outstation);
        shared = new Shared(
                context,
                addresses,
                outstation.getLinkParameters(),
                new RecentEvents(outstation.getSettings().getProfile().getMaxCacheAgeNs()),
                new RelayReporter(addresses, environment.client()));
    }

    @Override
    protected ScadaSession createSession(
            Connection connection,
            RelayStream<RawAsdu> stream,
            StationChannel channel,
            ExecutedCommands<RawAsdu> executes) {
        return new ScadaSession(shared, connection, stream, channel, requireNonNull(relay), executes);
    }

    @Override
    public void onConnect(StationChannel channel) {
        relay = new RequestRelay(channel, shared.linkParameters(), this::getBroadcastTargets);
        super.onConnect(channel);
    }

    @Override
    public void onStart() {
        shared.recentEvents().restart(context.loop().getMonotonicTimeNs());
        super.onStart();
    }

    @Override
    public void onAsdu(byte[] bytes, boolean isOwnResponse) {
        RequestRelay currentRelay = requireNonNull(relay);
        RawAsdu asdu = new RawAsdu(bytes);
        if (isOwnResponse) {
            getSessions().forEach(session -> session.getLink().sendUnsentValues(asdu));
        } else {
            shared.relayReporter().reportResponse(asdu);
            if (isSpontaneousSystemReport(asdu) || (!currentRelay.routeResponse(asdu) && isMonitoringData(asdu))) {
                publishEvent(asdu);
            }
        }
        currentRelay.sendDueRequests();
    }

    @Override
    public @Nullable CommandFrames onCommand(FieldCommand command) {
        ExecutedCommands.Execute<RawAsdu> execute = acceptDelivery(command);
        return execute == null ? null : CommandEncoding.createFrames(execute);
    }

    @Override
    public void onClose(boolean isClosedByStation) {
        if (getChannel().isAwaitingBroadcastReply()) {
            getStreams().forEach(RelayStream::recordBroadcastFailure);
        }
        relay = null;
        super.onClose(isClosedByStation);
    }

    /** An unrouted mirror of a request is a late response to the gateway, or to a SCADA connection that has ended. */
    private static boolean isMonitoringData(RawAsdu asdu) {
        return asdu.getCategory() == RawAsdu.Category.MONITORING || asdu.getCategory() == RawAsdu.Category.OTHER;
    }

    /** Some outstations report their clock (type 103) without a request. */
    private static boolean isSpontaneousSystemReport(RawAsdu asdu) {
        return asdu.getCategory() == RawAsdu.Category.SYSTEM_REQUEST && asdu.getCause() == Cause.SPONTANEOUS;
    }

    private void publishEvent(RawAsdu asdu) {
        // Cyclic, background and interrogated values are sent again anyway, and would displace events.
        boolean isBuffered = asdu.getCause() >= Cause.SPONTANEOUS && !Cause.isInterrogated(asdu.getCause());
        ProcessValues values = new ProcessValues(asdu);
        boolean isStatus = !values.isMeasurement();
        if (isStatus && Cause.isEvent(asdu.getCause()) && asdu.getCause() != Cause.CYCLIC) {
            for (int index = 0; index < values.getCount(); index++) {
                shared.recentEvents()
                        .recordEvent(
                                values.readKey(index),
                                values.readValue(index),
                                context.loop().getMonotonicTimeNs());
            }
        }
        for (RelayStream<RawAsdu> stream : getStreams()) {
            EventBuffer.Entry<RawAsdu> entry =
                    isBuffered ? stream.addEvent(asdu, isStatus) : EventBuffer.Entry.createUnbuffered(asdu);
            listSessions(stream).forEach(session -> session.getLink().sendEntry(entry));
        }
    }

    /** An outstation that ignores a broadcast interrogation would otherwise lose every connection to the poll timeout. */
    private Set<Integer> getBroadcastTargets() {
        return getStreams().stream().anyMatch(RelayStream::inheritsBroadcastFailure)
                ? shared.addresses().getCommonAddresses()
                : Set.of(Asdu.BROADCAST_ADDRESS);
    }
}
