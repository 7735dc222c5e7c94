package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.DriverContext;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials one station while the model has it, with a new session for each connection. An attempt is abandoned after t0.
 * The random delay before each attempt spreads the handshakes and interrogations of many stations over time.
 *
 * <p>A gateway without a catalog already connects, and starts the session once the catalog arrives. After a power cut
 * the TLS handshakes then overlap the start of the replicas.
 */
final class StationDialer implements Cancellable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StationDialer.class);
    private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1100);

    private final DriverContext context;
    private final EventLoop loop;
    private final Iec104Driver driver;
    private final Iec104Driver.Station station;
    private final Identity identity;
    private volatile boolean isCancelled;
    private boolean isFailureLogged;

    StationDialer(DriverContext context, EventLoop loop, Iec104Driver driver, Iec104Driver.Station station) {
        this.context = context;
        this.loop = loop;
        this.driver = driver;
        this.station = station;
        this.identity = new Identity(Identity.Role.STATION, station.addresses().station());
    }

    void scheduleAttempt() {
        loop.schedule(driver.random().nextLong(MIN_DELAY_NS, MAX_DELAY_NS), this::startAttempt);
    }

    @Override
    public void cancel() {
        isCancelled = true;
    }

    private void startAttempt() {
        if (isCancelled) {
            return;
        }
        if (hasCatalog() && !context.cluster().get().stations().containsKey(identity.id())) {
            scheduleAttempt();
            return;
        }
        Attempt attempt = new Attempt();
        attempt.timeout = loop.schedule(
                TimeUnit.SECONDS.toNanos(driver.linkParameters().t0Seconds()), () -> attempt.onClose("t0 expired"));
        station.network().connect(loop, station.socketAddress(), identity, LinkLayer.FRAMING, attempt);
    }

    private boolean hasCatalog() {
        return !context.cluster().get().stations().isEmpty();
    }

    private final class Attempt implements ConnectionHandler {
        private Cancellable timeout = () -> {};
        private @Nullable Iec104Session session;
        private @Nullable Connection idleConnection;
        private boolean isEnded;

        @Override
        public void onOpen(Connection connection) {
            timeout.cancel();
            if (isEnded || isCancelled) {
                connection.close("the attempt was abandoned");
                return;
            }
            if (!hasCatalog()) {
                idleConnection = connection;
                timeout = loop.schedule(driver.interrogationIntervalNs(), () -> onOpen(connection));
                return;
            }
            isFailureLogged = false;
            session = new Iec104Session(context, loop, driver, station);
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
            } else if (!isFailureLogged) {
                isFailureLogged = true;
                LOGGER.warn("Station {} is unreachable, retrying: {}", identity.id(), reason);
            }
            scheduleAttempt();
        }
    }
}
