package io.interlock.gateway.relay;

import static java.util.Objects.requireNonNull;

import io.interlock.core.ControlCharacters;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.driver.ConnectionController;
import io.interlock.gateway.driver.ControlledConnection;
import io.interlock.gateway.driver.DialedStation;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.driver.ProxySettings;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.TokenBuckets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the SCADA connections of one outstation, and keeps its event buffers and executes. It runs on the event loop of the gateway's
 * connection to that outstation, which has the type {@code C}. The buffers hold frames of type {@code F}, and commands are of type {@code R}.
 */
public abstract class ProxyServer<
                C extends ControlledConnection,
                F extends RelayFrame,
                R extends RelayFrame,
                S extends ProxySession<F, R>>
        implements ConnectionController<C> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProxyServer.class);
    private static final int MAX_SESSIONS = 8;

    protected final ProxyContext context;
    private final RelayStream.Context<F> streamContext;
    private final ProxySettings settings;
    private final Framing framing;
    private final List<String> stationIds;

    /** The first station at each proxy address, which names its buffer on all gateways. */
    private final Map<String, String> stationsByAddress = new LinkedHashMap<>();

    private final Map<String, RelayStream<F>> streamsByAddress = new LinkedHashMap<>();
    private final List<S> sessions = new ArrayList<>();
    private final TokenBuckets<Object> logTokens = new TokenBuckets<>(1, 10);
    private @Nullable C channel;
    private ExecutedCommands<R> executedCommands = new ExecutedCommands<>();

    /** {@code frameParser} restores a buffered frame from its bytes. */
    protected ProxyServer(
            ProxyEnvironment environment,
            OutstationContext outstation,
            ActivationAgent activation,
            OwnershipAgent ownership,
            Framing framing,
            Function<byte[], F> frameParser) {
        this.framing = framing;
        settings = environment.settings();
        stationIds = outstation.outstation().listStationIds();
        String requestIdPrefix = environment.protocolName() + "-"
                + Long.toHexString(environment.random().nextLong()) + "-";
        AtomicLong requestCount = new AtomicLong();
        context = new ProxyContext(
                outstation.loop(),
                environment.client(),
                new ProxyClient.Account(environment.protocolName(), settings.user()),
                activation,
                environment.metrics(),
                () -> requestIdPrefix + requestCount.incrementAndGet());
        for (DialedStation station : outstation.outstation().stations()) {
            String address = station.settings().proxyAddress();
            if (address != null) {
                stationsByAddress.merge(address, station.getId(), BinaryOperator.minBy(Comparator.naturalOrder()));
            }
        }
        streamContext = new RelayStream.Context<>(
                outstation.loop(), ownership, environment.backlogs(), environment.metrics(), frameParser);
        ownership.setAdoptionListener(() -> streamsByAddress.values().forEach(stream -> stream.claimBuffer(false)));
    }

    protected abstract S createSession(
            Connection connection, RelayStream<F> stream, C currentChannel, ExecutedCommands<R> executes);

    /** Returns true if a master of this protocol may dial its backup address only when a connection attempt fails, and not after a close. */
    protected boolean needsRefusedConnections() {
        return false;
    }

    /** Binds the proxy addresses, until the results are cancelled. */
    public final List<Cancellable> startListening(Network network) {
        return stationsByAddress.keySet().stream()
                .<Cancellable>map(address -> new ProxySocket(
                        context.loop(),
                        socket -> network.listen(context.loop(), address, framing, () -> new Handler(address, socket))))
                .toList();
    }

    @Override
    public final boolean tryStartDialing() {
        return context.activation().tryStartDialing();
    }

    @Override
    public void onConnect(C newChannel) {
        channel = newChannel;
        executedCommands = new ExecutedCommands<>();
        stationsByAddress.forEach((address, station) ->
                streamsByAddress.put(address, new RelayStream<>(streamContext, station, newChannel.getEpoch())));
        context.activation().onConnect(newChannel);
    }

    @Override
    public void onStart() {
        for (RelayStream<F> stream : getStreams()) {
            stream.claimBuffer(listSessions(stream).stream().noneMatch(ProxySession::isStarted));
        }
        context.activation().onStart();
    }

    @Override
    public final void onData() {
        context.activation().onData();
    }

    @Override
    public void onClose(boolean isClosedByStation) {
        streamsByAddress.values().forEach(RelayStream::endStream);
        streamsByAddress.clear();
        channel = null;
        context.activation().onClose(isClosedByStation);
        sessions.forEach(session -> session.close("the connection to the station ended"));
    }

    /** Call it only while the outstation is connected. */
    protected final C getChannel() {
        return requireNonNull(channel);
    }

    protected final Collection<RelayStream<F>> getStreams() {
        return streamsByAddress.values();
    }

    protected final List<S> getSessions() {
        return sessions;
    }

    protected final List<S> listSessions(RelayStream<F> stream) {
        return sessions.stream()
                .filter(session -> session.getStream().equals(stream))
                .toList();
    }

    /** Returns the SCADA's execute that {@code command} delivers, and confirms it. Returns null for a command of the API. */
    protected final ExecutedCommands.@Nullable Execute<R> acceptDelivery(FieldCommand command) {
        ExecutedCommands.Execute<R> execute = executedCommands.findExecute(command);
        if (execute != null) {
            sessions.forEach(session ->
                    session.getCommands().acceptDelivery(execute.request().requestId()));
        }
        return execute;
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
                    .filter(session -> !session.isStarted())
                    .findFirst()
                    .ifPresent(session -> removeSession(session, "a newer connection replaces this stopped one"));
        }
        return sessions.size() < MAX_SESSIONS;
    }

    private void removeSession(S session, String reason) {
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
        private final ProxySocket socket;
        private @Nullable S session;
        private String client = "";

        Handler(String address, ProxySocket socket) {
            this.socket = socket;
            this.address = address;
        }

        @Override
        public void onOpen(Connection connection) {
            client = connection.getRemoteAddress().getHostAddress();
            String error = findAuthorizationError(connection);
            ActivationAgent activation = context.activation();
            RelayStream<F> stream = streamsByAddress.get(address);
            if (error != null) {
                refuseConnection(connection, error);
            } else if (channel == null
                    || stream == null
                    || !stream.tryAdmitScada()
                    || !(activation.isStarted() || activation.canActivateWithoutLeader())) {
                activation.dialWithoutLeader();
                if (needsRefusedConnections() && !activation.mayServeScada()) {
                    socket.suspendUntil(activation::mayServeScada);
                }
                connection.close(ProxySession.INACTIVE_REASON);
            } else if (reserveSession()) {
                session = createSession(connection, stream, channel, executedCommands);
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
