package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNull;

import io.interlock.core.ControlCharacters;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.driver.ConnectionController;
import io.interlock.gateway.driver.ProxySettings;
import io.interlock.gateway.iec104.AsduObserver;
import io.interlock.gateway.iec104.CommandFrames;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.gateway.iec104.StationChannel;
import io.interlock.gateway.metrics.ProxyMetrics;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.gateway.relay.BacklogClient;
import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.ProxyClient;
import io.interlock.gateway.relay.RecentEvents;
import io.interlock.gateway.relay.RelayStream;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.TokenBuckets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the SCADA connections of one outstation, on the event loop of the gateway's connection to it. */
public final class ScadaProxy implements ConnectionController<StationChannel>, AsduObserver {
    static final String INACTIVE_REASON = "this gateway has no started connection to the station";

    private static final Logger LOGGER = LoggerFactory.getLogger(ScadaProxy.class);
    private static final int MAX_SESSIONS = 8;

    private final Context context;
    private final RelayStream.Context<RawAsdu> streamContext;
    private final ProxySettings settings;
    private final List<String> stationIds;

    /** The first station at each proxy address, which names its buffer on all gateways. */
    private final Map<String, String> stationsByAddress = new LinkedHashMap<>();

    private final Map<String, RelayStream<RawAsdu>> streamsByAddress = new LinkedHashMap<>();
    private final List<ScadaSession> sessions = new ArrayList<>();
    private final TokenBuckets<ScadaProxy> logTokens = new TokenBuckets<>(1, 10);
    private @Nullable StationChannel channel;
    private @Nullable RequestRelay relay;
    private ExecutedCommands<RawAsdu> executedCommands = new ExecutedCommands<>();

    /** What the sessions of one proxy share. */
    record Context(
            EventLoop loop,
            ProxyClient client,
            ActivationAgent activation,
            ProxyMetrics metrics,
            CommandAddresses addresses,
            LinkParameters linkParameters,
            RecentEvents recentEvents,
            Supplier<String> requestIdGenerator,
            RelayReporter relayReporter) {}

    /** What the proxies of one gateway share. All components are thread-safe. */
    public record Environment(
            ProxySettings settings,
            ProxyClient client,
            BacklogClient backlogs,
            ProxyMetrics metrics,
            RandomGenerator random) {}

    public ScadaProxy(
            Environment environment,
            EventLoop loop,
            Outstation outstation,
            ActivationAgent activation,
            OwnershipAgent ownership) {
        settings = environment.settings();
        stationIds = outstation.listStationIds();
        String requestIdPrefix =
                "iec104-" + Long.toHexString(environment.random().nextLong()) + "-";
        AtomicLong requestCount = new AtomicLong();
        CommandAddresses addresses = new CommandAddresses(outstation);
        context = new Context(
                loop,
                environment.client(),
                activation,
                environment.metrics(),
                addresses,
                outstation.getLinkParameters(),
                new RecentEvents(outstation.getSettings().getProfile().getMaxCacheAgeNs()),
                () -> requestIdPrefix + requestCount.incrementAndGet(),
                new RelayReporter(addresses, environment.client()));
        for (ConfiguredStation station : outstation.stations()) {
            String address = station.settings().proxyAddress();
            if (address != null) {
                stationsByAddress.merge(address, station.getId(), BinaryOperator.minBy(Comparator.naturalOrder()));
            }
        }
        streamContext =
                new RelayStream.Context<>(loop, ownership, environment.backlogs(), environment.metrics(), RawAsdu::new);
        ownership.setAdoptionListener(() -> streamsByAddress.values().forEach(stream -> stream.claimBuffer(false)));
    }

    /** Binds the proxy addresses, until the results are cancelled. */
    public List<Cancellable> startListening(Network network) {
        return stationsByAddress.keySet().stream()
                .map(address -> network.listen(context.loop(), address, LinkLayer.FRAMING, () -> new Handler(address)))
                .toList();
    }

    @Override
    public boolean tryStartDialing() {
        return context.activation().tryStartDialing();
    }

    @Override
    public void onConnect(StationChannel newChannel) {
        channel = newChannel;
        executedCommands = new ExecutedCommands<>();
        relay = new RequestRelay(newChannel, context.linkParameters(), this::getBroadcastTargets);
        stationsByAddress.forEach((address, station) ->
                streamsByAddress.put(address, new RelayStream<>(streamContext, station, newChannel.getEpoch())));
        context.activation().onConnect(newChannel);
    }

    @Override
    public void onStart() {
        context.recentEvents().restart(context.loop().getMonotonicTimeNs());
        for (RelayStream<RawAsdu> stream : streamsByAddress.values()) {
            stream.claimBuffer(sessions.stream()
                    .map(ScadaSession::getLink)
                    .noneMatch(link -> link.readsBuffer(stream.getBuffer()) && link.isStarted()));
        }
        context.activation().onStart();
    }

    @Override
    public void onData() {
        context.activation().onData();
    }

    @Override
    public void onAsdu(byte[] bytes, boolean isOwnResponse) {

        RequestRelay currentRelay = requireNonNull(relay);
        RawAsdu asdu = new RawAsdu(bytes);
        if (isOwnResponse) {
            sessions.forEach(session -> session.getLink().sendUnsentValues(asdu));
        } else {
            context.relayReporter().reportResponse(asdu);
            if (isSpontaneousSystemReport(asdu) || (!currentRelay.routeResponse(asdu) && isMonitoringData(asdu))) {
                publishEvent(asdu);
            }
        }
        currentRelay.sendDueRequests();
    }

    @Override
    public @Nullable CommandFrames onCommand(FieldCommand command) {
        ExecutedCommands.Execute<RawAsdu> execute = executedCommands.findExecute(command);
        if (execute == null) {
            return null;
        }
        String requestId = execute.request().requestId();
        sessions.forEach(session -> session.getCommands().acceptDelivery(requestId));
        return CommandEncoding.createFrames(execute);
    }

    @Override
    public void onClose(boolean isClosedByStation) {
        boolean hasUnansweredBroadcast = requireNonNull(channel).isAwaitingBroadcastReply();
        streamsByAddress.values().forEach(stream -> stream.endStream(hasUnansweredBroadcast));
        streamsByAddress.clear();
        channel = null;
        relay = null;
        context.activation().onClose(isClosedByStation);
        sessions.forEach(session -> session.close("the connection to the station ended"));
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
                context.recentEvents()
                        .recordEvent(
                                values.readKey(index),
                                values.readValue(index),
                                context.loop().getMonotonicTimeNs());
            }
        }
        for (RelayStream<RawAsdu> stream : streamsByAddress.values()) {
            EventBuffer.Entry<RawAsdu> entry =
                    isBuffered ? stream.addEvent(asdu, isStatus) : EventBuffer.Entry.createUnbuffered(asdu);
            for (ScadaSession session : sessions) {
                if (session.getLink().readsBuffer(stream.getBuffer())) {
                    session.getLink().sendEntry(entry);
                }
            }
        }
    }

    /** An outstation that ignores a broadcast interrogation would otherwise lose every connection to the poll timeout. */
    private Set<Integer> getBroadcastTargets() {
        return streamsByAddress.values().stream().anyMatch(RelayStream::inheritsBroadcastFailure)
                ? context.addresses().getCommonAddresses()
                : Set.of(Asdu.BROADCAST_ADDRESS);
    }

    /** Returns why the peer of {@code connection} is not the SCADA, or null if it is. */
    private @Nullable String findAuthorizationError(Connection connection) {
        if (!settings.isClientAllowed(connection.getRemoteAddress())) {
            return "its address is not in allowedClients";
        }
        Identity expected = new Identity(Identity.Role.SCADA, settings.user());
        return settings.plaintext() || expected.equals(connection.getPeer())
                ? null
                : "its certificate names " + connection.getPeer() + ", expected " + expected;
    }

    /** Makes room for a session, at the expense of the oldest one without data transfer. */
    private boolean reserveSession() {
        if (sessions.size() >= MAX_SESSIONS) {
            sessions.stream()
                    .filter(session -> !session.getLink().isStarted())
                    .findFirst()
                    .ifPresent(session -> removeSession(session, "a newer connection replaces this stopped one"));
        }
        return sessions.size() < MAX_SESSIONS;
    }

    private void removeSession(ScadaSession session, String reason) {
        if (sessions.remove(session)) {
            context.metrics().connections().decrementAndGet();
            session.close(reason);
        }
    }

    private void logClose(String client, String reason) {
        long nowNs = context.loop().getMonotonicTimeNs();
        if (logTokens.hasToken(this, nowNs)) {
            logTokens.consumeToken(this, nowNs);
            LOGGER.warn(
                    "The SCADA connection from {} for {} closed: {}",
                    client,
                    stationIds,
                    ControlCharacters.replaceWithQuestionMarks(reason));
        }
    }

    private final class Handler implements ConnectionHandler {
        private final String address;
        private @Nullable ScadaSession session;
        private String client = "";

        Handler(String address) {
            this.address = address;
        }

        @Override
        public void onOpen(Connection connection) {
            client = connection.getRemoteAddress().getHostAddress();
            String error = findAuthorizationError(connection);
            ActivationAgent activation = context.activation();
            RelayStream<RawAsdu> stream = streamsByAddress.get(address);
            if (error != null) {
                refuseConnection(connection, error);
            } else if (channel == null
                    || relay == null
                    || stream == null
                    || !stream.tryAdmitScada()
                    || !(activation.isStarted() || activation.canActivateWithoutLeader())) {
                activation.dialWithoutLeader();
                connection.close(INACTIVE_REASON);
            } else if (reserveSession()) {
                session = new ScadaSession(context, connection, stream, channel, relay, executedCommands);
                sessions.add(session);
                context.metrics().connections().incrementAndGet();
            } else {
                refuseConnection(connection, MAX_SESSIONS + " connections are already started");
            }
        }

        @Override
        public void onFrame(byte[] payload) {
            if (session != null) {
                session.receiveFrame(payload);
            }
        }

        @Override
        public void onClose(String reason) {
            if (session != null) {
                logClose(client, reason);
                removeSession(session, reason);
            }
        }

        private void refuseConnection(Connection connection, String reason) {
            logClose(client, reason);
            connection.close(reason);
        }
    }
}
