package io.interlock.gateway.driver;

import static java.util.Objects.requireNonNullElse;

import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Dials one outstation while the model has one of its stations, with a new session for each connection. An attempt is abandoned after its connect timeout.
 * The random delay before each attempt spreads the handshakes and interrogations of many stations over time.
 *
 * <p>A gateway without a catalog already connects, and starts the session once the catalog arrives. After a power cut
 * the TLS handshakes then overlap the start of the replicas.
 */
final class StationDialer implements Cancellable {

    private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1100);
    private static final long SUSPENSION_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** After this long without a catalog, a SCADA proxy gets its connection anyway, to relay monitoring data. */
    private static final long PROXY_CATALOG_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private final DriverContext context;
    private final long startNs;
    private final EventLoop loop;
    private final DriverEnvironment environment;
    private final DialedOutstation outstation;
    private final Network network;
    private final OutstationListener interpreter;
    private final SessionFactory sessionFactory;
    private volatile boolean isCancelled;

    /** The certificate may name any station of the outstation, so each failed attempt is followed by the next one. */
    private int expectedStationIndex;

    StationDialer(SessionFactory sessionFactory) {
        this.sessionFactory = sessionFactory;
        OutstationContext shared = sessionFactory.getContext();
        context = shared.driverContext();
        loop = shared.loop();
        startNs = loop.getMonotonicTimeNs();
        environment = shared.environment();
        outstation = shared.outstation();
        network = (outstation.getSettings().plaintext() ? environment.plainNetwork() : environment.tlsNetwork())
                .withDialOptions(outstation.createDialOptions());
        interpreter = shared.interpreter();
    }

    void scheduleAttempt() {
        loop.schedule(environment.random().nextLong(MIN_DELAY_NS, MAX_DELAY_NS), this::startAttempt);
    }

    @Override
    public void cancel() {
        isCancelled = true;
    }

    private void startAttempt() {
        if (isCancelled) {
            return;
        }
        List<String> stationIds = outstation.listStationIds();
        if (hasCatalog()
                && stationIds.stream().noneMatch(context.cluster().get().stations()::containsKey)) {
            scheduleAttempt();
            return;
        }
        String obstacle = interpreter.findDialObstacle();
        if (obstacle != null || !sessionFactory.getController().tryStartDialing()) {
            setProblem(requireNonNullElse(
                    obstacle, "the standby dials only to take over, so that it does not evict the active connection"));
            loop.schedule(SUSPENSION_CHECK_INTERVAL_NS, this::startAttempt);
            return;
        }
        Attempt attempt = new Attempt();
        attempt.timeout = loop.schedule(
                TimeUnit.MILLISECONDS.toNanos(outstation.getConnectTimeoutMs()), () -> attempt.onClose("t0 expired"));
        Identity identity = new Identity(Identity.Role.STATION, stationIds.get(expectedStationIndex));
        network.connect(loop, outstation.getSettings().address(), identity, sessionFactory.getFraming(), attempt);
    }

    private void setProblem(String problem) {
        outstation.listStationIds().forEach(station -> interpreter.onProblem(station, problem));
    }

    private boolean hasCatalog() {
        return !context.cluster().get().stations().isEmpty();
    }

    private void reportFailure(String reason) {
        boolean isHandshakeFailure = !outstation.getSettings().plaintext() && !reason.startsWith("cannot connect");
        String problem = isHandshakeFailure
                ? "no TLS connection (" + reason
                        + "); check the station's certificate, and set certificate if another authority issued it. Set minTlsVersion to \"1.2\" if it lacks TLS 1.3, cipherSuites if it lacks ECDHE, or plaintext if it lacks TLS"
                : reason + "; check address";
        // Reporting one attempt of each round keeps the text constant.
        if (expectedStationIndex == 0) {
            setProblem(problem);
        }
        expectedStationIndex =
                (expectedStationIndex + 1) % outstation.stations().size();
    }

    private final class Attempt implements ConnectionHandler {
        private Cancellable timeout = () -> {};
        private @Nullable OutstationSession session;
        private @Nullable Connection idleConnection;
        private boolean isEnded;

        @Override
        public void onOpen(Connection connection) {
            timeout.cancel();
            if (isEnded || isCancelled) {
                connection.close("the attempt was abandoned");
                return;
            }
            if (!hasCatalog()
                    && (outstation.listProxyAddresses().isEmpty()
                            || loop.getMonotonicTimeNs() - startNs < PROXY_CATALOG_TIMEOUT_NS)) {
                idleConnection = connection;
                timeout = loop.schedule(environment.interrogationIntervalNs(), () -> onOpen(connection));
                return;
            }

            session = sessionFactory.createSession();
            session.onOpen(connection);
        }

        @Override
        public void onFrame(byte[] payload) {
            if (session != null) {
                session.onFrame(payload);
            } else if (idleConnection != null) {
                idleConnection.close("a frame arrived before the gateway had a catalog");
            }
        }

        @Override
        public void onClose(String reason) {
            if (isEnded) {
                return;
            }
            isEnded = true;
            timeout.cancel();
            if (session != null) {
                session.onClose(reason);

            } else {
                reportFailure(reason);
            }
            scheduleAttempt();
        }
    }
}
